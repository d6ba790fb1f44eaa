package execution

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/storage/trie"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// proveNonExecution returns the neighbors' keys and the hashes that a verified proof shows.
func (r *testRuntime) proveNonExecution(expiryUnixMs int64) (neighborKeys, hashes []string) {
	database, err := store.Open("state", testChain, store.Options{FS: vfs.NewMem()})
	require.NoError(r.t, err)
	defer func() { require.NoError(r.t, database.Close()) }()
	rows := store.NewBuffer(nil)
	require.NoError(r.t, r.state.Scan(protocol.KeyRange{}, func(key, value []byte) bool {
		rows.Set(key, value)
		return true
	}))
	version, err := database.AcquireLatest().Apply(rows.BuildWriteLog())
	require.NoError(r.t, err)
	keys := protocol.NewPointRange(protocol.EncodeExecutedKey(expiryUnixMs, protocol.Hash{}))
	proof, err := version.Prove(keys, 1, protocol.MaxPageBytes)
	require.NoError(r.t, err)
	_, err = verify.CheckRange(testChain, new(version.Root())[:], keys, proof)
	require.NoError(r.t, err)
	for encoded := bytes.NewBuffer(proof.Trie); encoded.Len() > 0; {
		switch encoded.Next(1)[0] {
		case trie.TagPruned:
			hashes = append(hashes, string(encoded.Next(protocol.HashSize)))
		case trie.TagNeighbor:
			neighborKeys = append(neighborKeys, string(encoded.Next(int(binary.BigEndian.Uint16(encoded.Next(2))))))
			encoded.Next(protocol.HashSize)
		}
	}
	return neighborKeys, hashes
}

// The guesser knows every transaction, and all entropy but that of one earlier round.
func TestNoPublicHashConfirmsACorrectGuess(t *testing.T) {
	listPublicHashes := func(firstVersion uint32, entropy byte) []string {
		r := newBuiltinRuntime(t, "kv")
		r.engine.descriptor.EngineVersion = firstVersion
		r.grantRoles("writer")
		r.engine.descriptor.EngineVersion = 2
		r.entropy[0] = entropy
		r.executeRound()
		r.entropy[0] = 0
		r.executeRound(r.newTransaction("increment", incrementArgs, setKey("a", r.timeUnixMs)), r.newTransaction("increment", incrementArgs))
		require.NotEqual(t, r.outcomes[0].Salt, r.outcomes[1].Salt)
		hashes := []string{string(r.parent.Output.StateRoot), string(r.parent.Output.OutcomesRoot), string(r.parent.Output.WriteLogHash)}
		// Once the executed IDs are pruned, every hash of a proof is that of other rows.
		r.timeUnixMs += 1_000_000
		r.executeRound()
		neighborKeys, proofHashes := r.proveNonExecution(r.timeUnixMs - 1)
		require.Equal(t, []string{protocol.LowerSentinelKey, protocol.UpperSentinelKey}, neighborKeys)
		require.Len(t, proofHashes, 2)

		r.executeRound()
		_, laterHashes := r.proveNonExecution(r.timeUnixMs - 1)
		for _, hash := range laterHashes {
			require.NotContains(t, proofHashes, hash, "a proof shows that a subtree has not changed")
		}
		return append(hashes, proofHashes...)
	}
	for _, firstVersion := range []uint32{1, 2} {
		actual := listPublicHashes(firstVersion, 1)
		require.Equal(t, actual, listPublicHashes(firstVersion, 1))
		for _, guessed := range listPublicHashes(firstVersion, 2) {
			require.NotContains(t, actual, guessed)
		}
	}
}

func TestBatchWithoutEntropyIsInvalid(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	for _, size := range []int{0, protocol.BatchEntropySize - 1, protocol.BatchEntropySize + 1} {
		batch := protocol.EncodeBatch(make([]byte, size), nil)
		_, err := testChain.DecodeBatch(r.engine.descriptor, batch)
		require.ErrorContains(t, err, "entropy")
		_, err = r.engine.ExecuteRound(t.Context(), r.state, nil, &pb.Proposal{Input: r.newInput(), Batch: batch}, nil)
		require.ErrorContains(t, err, "entropy")
	}
}
