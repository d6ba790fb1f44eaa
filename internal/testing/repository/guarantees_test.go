package repository

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestGuaranteesNameExistingFilesAndTests(t *testing.T) {
	t.Chdir(rootDirectory)
	isTest, declaration := map[string]bool{}, regexp.MustCompile(`(?m)^func (Test\w+)`)
	for _, pattern := range []string{"*/*_test.go", "internal/*/*_test.go", "internal/*/*/*_test.go", "internal/*/*/*/*_test.go"} {
		paths, err := filepath.Glob(pattern)
		require.NoError(t, err)
		for _, path := range paths {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			for _, match := range declaration.FindAllSubmatch(source, -1) {
				isTest[string(match[1])] = true
			}
		}
	}
	page, err := os.ReadFile("docs/guarantees.md")
	require.NoError(t, err)
	references := regexp.MustCompile("`(?:(Test\\w+)|([\\w/]+\\.(?:go|txt)))`").FindAllStringSubmatch(string(page), -1)
	require.NotEmpty(t, references)
	for _, reference := range references {
		if test, path := reference[1], reference[2]; test != "" {
			assert.True(t, isTest[test], "test=%s does not exist", test)
		} else if _, err := os.Stat(path); err != nil {
			assert.FileExists(t, filepath.Join("internal", path))
		}
	}
}
