package modules

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamagedFileOfARunningModuleIsRepaired(t *testing.T) {
	code, hash := buildModule(1)
	damaged, _ := buildModule(2)
	set := openSet(t, t.TempDir(), code)
	damageCount := 0
	set.config.RecordDamage = func() { damageCount++ }
	set.Pin([]Key{NewKey(hash, 2)})
	_, err := set.WaitForGuest(t.Context(), NewKey(hash, 2))
	require.NoError(t, err)
	requireRepair := func(expectedCount int) {
		stored, err := os.ReadFile(set.getCodePath(hash))
		require.NoError(t, err)
		require.Equal(t, code, stored)
		require.Equal(t, expectedCount, damageCount)
	}
	require.NoError(t, set.RepairCode())
	requireRepair(0)

	require.NoError(t, os.WriteFile(set.getCodePath(hash), damaged, 0o600))
	served, found := set.ReadCode(hash)
	require.True(t, found)
	require.Equal(t, code, served)
	requireRepair(1)

	require.NoError(t, os.RemoveAll(set.config.Directory))
	require.NoError(t, set.RepairCode())
	requireRepair(2)
}

func TestModuleIsNoCopyWhileItsRepairFails(t *testing.T) {
	testFailedRepair(t, func(set *Set, _ []byte) error { return set.RepairCode() })
}

func TestUploadEndsAFailedRepair(t *testing.T) { testFailedRepair(t, (*Set).Upload) }

func testFailedRepair(t *testing.T, restoreFile func(set *Set, code []byte) error) {
	code, hash := buildModule(1)
	set, key := openSet(t, t.TempDir(), code), NewKey(hash, 2)
	set.Pin([]Key{key}, key)
	_, err := set.WaitForGuest(t.Context(), key)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(set.config.Directory))
	require.NoError(t, os.WriteFile(set.config.Directory, nil, 0o600))
	require.Error(t, set.RepairCode())
	require.True(t, set.AwaitsCodeInForce())
	require.False(t, set.IsReady())

	require.NoError(t, os.Remove(set.config.Directory))
	require.NoError(t, restoreFile(set, code))
	require.False(t, set.AwaitsCodeInForce())
	require.True(t, set.IsReady())
}
