package maren

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeSpanPattern = regexp.MustCompile("`(\\w+)`")
	// packagePattern gives a subpackage the name of its parent.
	packagePattern = regexp.MustCompile(`maren-ledger/maren/(?:internal/)?(\w+)`)
)

func TestImportsFollowTheDocumentedLayers(t *testing.T) {
	page, err := os.ReadFile("docs/architecture.md")
	require.NoError(t, err)
	_, table, _ := strings.Cut(string(page), "| Layer |")
	table, _, _ = strings.Cut(table, "\n\n")
	rowIndexes := map[string]int{}
	for rowIndex, row := range strings.Split(table, "\n") {
		for _, match := range codeSpanPattern.FindAllStringSubmatch(row, -1) {
			rowIndexes[match[1]] = rowIndex
		}
	}

	listing, err := exec.Command("go", "list", "-tags", "faults", "-f", "{{.ImportPath}} {{.Imports}}", "./...").Output()
	require.NoError(t, err)
	require.Regexp(t, packagePattern, string(listing))
	for line := range strings.Lines(string(listing)) {
		matches := packagePattern.FindAllStringSubmatch(line, -1)
		for _, match := range matches {
			importer, imported := matches[0][1], match[1]
			require.Contains(t, rowIndexes, imported)
			assert.LessOrEqual(t, rowIndexes[importer], rowIndexes[imported], "package=%s imports %s", importer, imported)
		}
	}
}
