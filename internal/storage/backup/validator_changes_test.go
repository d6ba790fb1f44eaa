package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func TestBackupFetchesTheChangesOfAValidatorSetThatReturns(t *testing.T) {
	network := mocknet.Start(t)
	for _, label := range []string{"a", "b", "a"} {
		network.ReplaceValidators(label, 4)
	}
	network.CommitBlock()
	ledger, err := ledgerclient.New(network.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer ledger.Close()
	require.NoError(t, ledger.LightClient().AddValidatorSetChange(network.ListChanges()[0]))

	_, err = fetchFinalizedRound(t.Context(), ledger, "kv")
	require.NoError(t, err)
	require.Len(t, ledger.LightClient().ListValidatorSetChanges(), 3)
}

func TestOfflineBackupFetchesTheChangesThatItsNodeHasNotStored(t *testing.T) {
	network := mocknet.Start(t)
	for _, label := range []string{"a", "b", "a"} {
		network.ReplaceValidators(label, 4)
	}
	directory := createNode(t, network.Chain)
	restored, err := Restore(t.Context(), directory, bytes.NewReader(buildRoundBackup(t, network.Chain, "value")))
	require.NoError(t, err)
	require.NoError(t, directory.SaveValidatorChanges(network.ListChanges()[:1]))

	var output bytes.Buffer
	_, err = WriteOffline(t.Context(), directory, restored.Runtime, &output)
	require.NoError(t, err)
	r, err := openReader(network.Genesis, &output)
	require.NoError(t, err)
	require.Len(t, r.changes, 3)
}
