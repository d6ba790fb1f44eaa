package round

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// sharedTypes have fields that every part may read.
var sharedTypes = []string{"sharedState", "environment", "membership", "window"}

// listParts returns the types of this package to which the fields of a struct point, without the sharedTypes.
func listParts(holder reflect.Type) (parts []reflect.Type) {
	for field := range holder.Fields() {
		if field.Type.Kind() != reflect.Pointer {
			continue
		}
		if part := field.Type.Elem(); part.PkgPath() == holder.PkgPath() && !slices.Contains(sharedTypes, part.Name()) {
			parts = append(parts, part)
		}
	}
	return parts
}

func TestPartsHoldOnlyPartsThatAreDeclaredBeforeThem(t *testing.T) {
	machine := reflect.TypeFor[Machine]()
	parts := listParts(machine)
	require.NotEmpty(t, parts)
	for index, part := range parts {
		for _, held := range listParts(part) {
			isLater := held == machine || slices.Contains(parts[index:], held)
			assert.False(t, isLater, "part=%s holds part=%s", part.Name(), held.Name())
		}
	}
}

func TestPartsUseOnlyTheirOwnFields(t *testing.T) {
	positions := token.NewFileSet()
	files := parseSources(t, positions)
	// Imports stay unresolved, which does not affect the fields of this package's types.
	info := &types.Info{Uses: map[*ast.Ident]types.Object{}}
	checked, _ := (&types.Config{Error: func(error) {}}).Check("round", positions, files, info)

	owners := map[types.Object]string{}
	names := slices.Clone(sharedTypes)
	for _, part := range listParts(reflect.TypeFor[Machine]()) {
		names = append(names, part.Name())
	}
	for _, name := range names {
		for field := range checked.Scope().Lookup(name).Type().Underlying().(*types.Struct).Fields() {
			owners[field] = name
		}
	}
	for field := range checked.Scope().Lookup("handoverState").Type().Underlying().(*types.Struct).Fields() {
		owners[field] = "handover"
	}

	for _, file := range files {
		for _, declaration := range file.Decls {
			function, isFunction := declaration.(*ast.FuncDecl)
			if !isFunction || function.Recv == nil {
				continue
			}
			receiver := strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*")
			for field, isWritten := range findSelectedFields(function) {
				owner := owners[info.Uses[field]]
				// The Machine sets the time and the verification of each call.
				isOwn := owner == "" || owner == receiver || owner == "environment" && receiver == "Machine"
				isSharedRead := slices.Contains(sharedTypes, owner) && !isWritten
				assert.True(t, isOwn || isSharedRead, "%s: %s uses field=%s of %s", positions.Position(field.Pos()), receiver, field.Name, owner)
			}
		}
	}
}

func parseSources(t *testing.T, positions *token.FileSet) (files []*ast.File) {
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	for _, path := range paths {
		if !strings.HasSuffix(path, "_test.go") {
			file, err := parser.ParseFile(positions, path, nil, parser.SkipObjectResolution)
			require.NoError(t, err)
			files = append(files, file)
		}
	}
	return files
}

// findSelectedFields maps the name in each selector to whether a statement assigns to it, or to one of its elements.
func findSelectedFields(function *ast.FuncDecl) map[*ast.Ident]bool {
	fields := map[*ast.Ident]bool{}
	written := map[ast.Expr]bool{}
	ast.Inspect(function, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.AssignStmt:
			for _, target := range node.Lhs {
				written[target] = true
			}
		case *ast.IncDecStmt:
			written[node.X] = true
		case *ast.CallExpr:
			if name := types.ExprString(node.Fun); name == "delete" || name == "clear" {
				written[node.Args[0]] = true
			}
		case *ast.IndexExpr:
			written[node.X] = written[node]
		case *ast.SelectorExpr:
			fields[node.Sel] = written[node]
		}
		return true
	})
	return fields
}
