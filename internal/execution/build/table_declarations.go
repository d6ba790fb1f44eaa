package build

import (
	"context"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
)

// checkTableDeclarations refuses a project whose Go module calls NewTable inside a function. The SDK of protocol 1 allows
// that, but a schema has only the tables that exist at the module's start.
func checkTableDeclarations(ctx context.Context, packageDirectory string) error {
	directory, err := findModuleDirectory(ctx, packageDirectory)
	if err != nil {
		return err
	}
	files := token.NewFileSet()
	return filepath.WalkDir(directory+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case path == filepath.Join(directory, sdkDirectory):
			return fs.SkipDir
		case entry.IsDir() || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go"):
			return nil
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		if position := findLocalTable(file); position.IsValid() {
			return fmt.Errorf("%s declares a table inside a function", files.Position(position))
		}
		return nil
	})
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

func findLocalTable(file *ast.File) token.Pos {
	for node := range ast.Preorder(file) {
		body, isBlock := node.(*ast.BlockStmt)
		if !isBlock {
			continue
		}
		for inner := range ast.Preorder(body) {
			if name, isName := inner.(*ast.Ident); isName && name.Name == "NewTable" {
				return name.Pos()
			}
		}
	}
	return token.NoPos
}
