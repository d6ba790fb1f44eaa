package modules

import (
	"context"
	"iter"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/protocol"
)

var testChain = protocol.NewChain("modules-test")

// buildModule returns a valid module that does nothing, with the version in a custom section.
func buildModule(version byte) ([]byte, protocol.Hash) {
	code := append([]byte("\x00asm\x01\x00\x00\x00\x01\x04\x01\x60\x00\x00\x03\x02\x01\x00\x07\x11\x01\x0dmaren_execute\x00\x00\x0a\x04\x01\x02\x00\x0b\x00\x02\x00"), version)
	return code, testChain.Hash(protocol.DomainWasm, code)
}

func openSet(t *testing.T, directory string, candidates ...[]byte) *Set {
	set := NewSet(Config{
		Chain: testChain, Directory: directory, Logger: slog.New(slog.DiscardHandler),
		ListCandidates: func(context.Context, protocol.Hash, *TransferLimiter) iter.Seq2[[]byte, error] {
			return func(yield func([]byte, error) bool) {
				for _, code := range candidates {
					if !yield(code, nil) {
						return
					}
				}
			}
		},
	})
	t.Cleanup(set.Close)
	return set
}

func TestWrongCopiesOnDiskAndAtPeersAreSkipped(t *testing.T) {
	code, hash := buildModule(1)
	other, _ := buildModule(2)
	set := openSet(t, t.TempDir(), other, nil, code)
	require.NoError(t, set.storeCode(hash, other))
	_, err := set.WaitForGuest(t.Context(), NewKey(hash, 2))
	require.NoError(t, err)
	stored, _ := set.ReadCode(hash)
	require.Equal(t, code, stored)
}

func TestOnlyANamedAndValidModuleBecomesCompiled(t *testing.T) {
	code, hash := buildModule(1)
	invalid, directory := code[:20], t.TempDir()
	set := openSet(t, directory)
	require.ErrorIs(t, set.Upload(code), ErrNotNeeded)
	set.Pin([]Key{NewKey(testChain.Hash(protocol.DomainWasm, invalid), 2), NewKey(hash, 2)})
	require.Empty(t, set.ListCompiled(2))
	require.NoError(t, set.Upload(invalid))
	require.NoError(t, set.Upload(code))
	_, err := set.WaitForGuest(t.Context(), NewKey(hash, 2))
	require.NoError(t, err)
	require.Equal(t, [][]byte{hash[:]}, set.ListCompiled(2))

	set.Close()
	_, err = openSet(t, directory).WaitForGuest(t.Context(), NewKey(hash, 2))
	require.NoError(t, err)
}

func TestRetiredModulesAreBounded(t *testing.T) {
	set := openSet(t, t.TempDir())
	for version := range byte(2 * maxRetiredCount) {
		code, hash := buildModule(version)
		set.Pin([]Key{NewKey(hash, 2)})
		require.NoError(t, set.Upload(code))
		_, err := set.WaitForGuest(t.Context(), NewKey(hash, 2))
		require.NoError(t, err)
	}
	require.Len(t, set.modules, 1+maxUnpinnedCount)
	entries, err := os.ReadDir(set.config.Directory)
	require.NoError(t, err)
	require.Len(t, entries, len(set.modules)+maxRetiredCount+1, "the modules and prunedDirectoryName")
}

func TestEngine3HasItsOwnGuest(t *testing.T) {
	code, hash := buildModule(1)
	set := openSet(t, t.TempDir(), code)
	set.Pin([]Key{NewKey(hash, 2), NewKey(hash, 3)})
	waitForGuest := func(engineVersion uint32) *execution.Guest {
		guest, err := set.WaitForGuest(t.Context(), NewKey(hash, engineVersion))
		require.NoError(t, err)
		return guest
	}
	require.Same(t, waitForGuest(0), waitForGuest(2))
	require.NotSame(t, waitForGuest(2), waitForGuest(3))
	require.Equal(t, [][]byte{hash[:]}, set.ListCompiled(2))
}

func TestHashIsNotListedUntilEveryPinnedEngineVersionIsCompiled(t *testing.T) {
	code, hash := buildModule(1)
	set := openSet(t, t.TempDir(), code)
	current, next := NewKey(hash, 2), NewKey(hash, 3)
	set.Pin([]Key{current})
	_, err := set.WaitForGuest(t.Context(), current)
	require.NoError(t, err)

	compileSlot <- struct{}{}
	set.Pin([]Key{current, next})
	listedDuringCompilation, listedUnderProtocol3 := set.ListCompiled(2), set.ListCompiled(3)
	<-compileSlot
	require.Empty(t, listedDuringCompilation)
	require.Equal(t, [][]byte{hash[:]}, listedUnderProtocol3)
	_, err = set.WaitForGuest(t.Context(), next)
	require.NoError(t, err)
	require.ElementsMatch(t, [][]byte{hash[:], protocol.ComputeCompiledHash(hash[:], 3, 3)}, set.ListCompiled(3))
	require.Equal(t, [][]byte{hash[:]}, set.ListCompiled(2))
}
