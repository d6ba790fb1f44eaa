package build

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
)

// CheckTableDeclarations refuses a package if it or one of its dependencies calls NewTable inside a function. The SDKs of
// 50018ec and earlier allow that, but a schema has only the tables that exist at the module's start.
func CheckTableDeclarations(ctx context.Context, packageDirectory string) error {
	paths, err := listSDKCallers(ctx, packageDirectory)
	if err != nil {
		return err
	}
	files := token.NewFileSet()
	for _, path := range paths {
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		if position := findLocalTable(file); position.IsValid() {
			return fmt.Errorf("%s declares a table inside a function", files.Position(position))
		}
	}
	return nil
}

// listSDKCallers returns the source files of the build's packages that import the SDK.
func listSDKCallers(ctx context.Context, packageDirectory string) (paths []string, _ error) {
	environment, err := buildEnvironment(ctx, packageDirectory)
	if err != nil {
		return nil, err
	}
	output, err := runGo(ctx, packageDirectory, environment, "list", "-deps", "-buildvcs=false", "-json=Dir,GoFiles,Imports", ".")
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed struct {
			Dir              string
			GoFiles, Imports []string
		}
		if err := decoder.Decode(&listed); err != nil {
			return nil, err
		}
		if slices.Contains(listed.Imports, modulePath+"/sdk") {
			for _, name := range listed.GoFiles {
				paths = append(paths, filepath.Join(listed.Dir, name))
			}
		}
	}
	return paths, nil
}

func findModuleDirectory(ctx context.Context, packageDirectory string) (string, error) {
	var settings struct{ GOMOD string }
	if err := queryGo(ctx, packageDirectory, &settings, "env", "-json", "GOMOD"); err != nil {
		return "", err
	}
	if filepath.Base(settings.GOMOD) != "go.mod" {
		return "", fmt.Errorf("directory=%s belongs to no Go module", packageDirectory)
	}
	return filepath.Dir(settings.GOMOD), nil
}

// findLocalTable returns the first use of NewTable other than a call outside all functions. That includes
// a variable that holds NewTable itself, which any function can call.
func findLocalTable(file *ast.File) (position token.Pos) {
	ast.PreorderStack(file, nil, func(node ast.Node, ancestors []ast.Node) bool {
		if name, isName := node.(*ast.Ident); !isName || name.Name != "NewTable" || position.IsValid() {
			return true
		}
		isCalled, isInFunction := false, false
		for _, ancestor := range ancestors {
			switch typed := ancestor.(type) {
			case *ast.BlockStmt:
				isInFunction = true
			case *ast.CallExpr:
				isCalled = node.Pos() < typed.Lparen
			}
		}
		if isInFunction || !isCalled {
			position = node.Pos()
		}
		return false
	})
	return position
}
