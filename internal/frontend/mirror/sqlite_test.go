package mirror

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
)

func TestErasedRowsLeaveTheFilesOfSQLite(t *testing.T) {
	t.Run("at the end", func(t *testing.T) {
		testErasure(t, func(_ *databaseFixture, writer *tables) { require.NoError(t, writer.eraseOldData(t.Context(), true)) })
	})
	t.Run("after a day and a restart", func(t *testing.T) {
		testErasure(t, func(f *databaseFixture, writer *tables) {
			runPeriodicErasure(t, writer)
			f.execute("UPDATE mirror_vacuum SET attempt_time = attempt_time - 24 * 3600")
			runPeriodicErasure(t, f.openTables(false))
		})
	})
}

// runPeriodicErasure takes a writer that has not erased yet.
func runPeriodicErasure(t *testing.T, writer *tables) {
	for writer.connection.(*sqliteConnection).truncationTime.IsZero() {
		require.NoError(t, writer.eraseOldData(t.Context(), false))
		runtime.Gosched()
	}
}

func testErasure(t *testing.T, erase func(*databaseFixture, *tables)) {
	directory := t.TempDir()
	// The fixture's reader keeps the write-ahead log in existence.
	f := openDatabase(t, "sqlite:"+filepath.Join(directory, "mirror.db"))
	writer, random := f.openTables(false), rand.New(rand.NewPCG(1, 2))
	versions := map[int]int{}
	// Random writes of varying sizes make SQLite move rows between pages.
	for round := range 40 {
		var changes []client.Change
		for _, index := range random.Perm(3000)[:500] {
			change := client.Change{Key: fmt.Sprintf("key<%d>", index), Deleted: round > 0 && random.IntN(3) == 0}
			if versions[index] = round; change.Deleted {
				delete(versions, index)
			} else {
				change.Value = fmt.Appendf(nil, `"value<%d.%d>%s"`, index, round, strings.Repeat("v", random.IntN(400)))
			}
			changes = append(changes, change)
		}
		f.applyRound(writer, changes)
	}
	erase(f, writer)

	expected, found := map[string]bool{}, map[string]bool{}
	for index, round := range versions {
		expected[fmt.Sprintf("key<%d>", index)], expected[fmt.Sprintf("value<%d.%d>", index, round)] = true, true
	}
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	var remnants []string
	for _, file := range files {
		information, err := file.Info()
		require.NoError(t, err)
		require.EqualValues(t, 0o600, information.Mode())
		content, err := os.ReadFile(filepath.Join(directory, file.Name()))
		require.NoError(t, err)
		for _, text := range regexp.MustCompile(`(key|value)<[0-9.]+>`).FindAllString(string(content), -1) {
			if found[text] = true; !expected[text] {
				remnants = append(remnants, text)
			}
		}
	}
	require.Empty(t, remnants)
	require.Len(t, found, len(expected))
	require.Equal(t, []string{"ok"}, f.queryRows("PRAGMA integrity_check"))
}
