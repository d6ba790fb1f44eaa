package statesync

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestReceiverJoinsChunksOfDifferentBoundaries(t *testing.T) {
	chain := protocol.NewChain("upload-test")
	var rows []*pb.Row
	for index := range 3000 {
		rows = append(rows, &pb.Row{Key: fmt.Appendf(nil, "a%04d", index), Value: []byte("1")})
	}
	rows = append(rows, &pb.Row{Key: []byte(protocol.ApplicationSecretKey), Value: []byte("salt")})
	openRestorer := func(path string) *store.Restorer {
		restorer, err := store.OpenRestorer(path, chain, store.Options{})
		require.NoError(t, err)
		return restorer
	}
	restorer := openRestorer(filepath.Join(t.TempDir(), "source"))
	chunk, err := store.ImportRows(chain, protocol.KeyRange{}, rows)
	require.NoError(t, err)
	require.NoError(t, NewChunkWriter(restorer).AddChunk(chunk))
	source, err := restorer.FinishImport()
	require.NoError(t, err)
	defer func() { require.NoError(t, source.Close()) }()
	version := source.AcquireLatest()
	defer version.Release()
	root := version.Root()

	saltProof, err := ProveSalt(version)
	require.NoError(t, err)
	salt, err := OpenSalt(chain, root[:], saltProof)
	require.NoError(t, err)
	require.Equal(t, "salt", string(salt))
	_, err = OpenSalt(chain, make([]byte, protocol.HashSize), saltProof)
	require.Error(t, err)

	targetPath := filepath.Join(t.TempDir(), "target")
	receiver := NewReceiver(chain, root, openRestorer(targetPath))
	sendRows := func(start string, count int) (nextStart string) {
		proof, err := version.Prove(protocol.KeyRange{Start: []byte(start)}, count, protocol.MaxChunkBytes)
		require.NoError(t, err)
		data := new(Codec).encodeProof(proof)
		proof.Rows[0] = &pb.Row{Key: proof.Rows[0].Key, Value: []byte("2")}
		require.ErrorIs(t, receiver.AddChunk([]byte(start), new(Codec).encodeProof(proof)), ErrInvalidUpload)
		require.NoError(t, receiver.AddChunk([]byte(start), data))
		key, _ := receiver.GetNextStart()
		return string(key)
	}
	require.Empty(t, sendRows("a1000", 1000), "a gap")
	require.Equal(t, "a0336\x00", sendRows("", 337))
	require.Equal(t, "a0999\x00", sendRows("", 1000))
	require.Equal(t, "a0999\x00", sendRows("", 1000), "a repetition")
	require.Equal(t, "a2000\x00", sendRows("a0001", 2000))
	sendRows("a1500", 2000)
	_, isComplete := receiver.GetNextStart()
	require.True(t, isComplete)

	target, err := store.Open(targetPath, chain, store.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, target.Close()) }()
	received := target.AcquireLatest()
	defer received.Release()
	proof, err := received.Prove(protocol.KeyRange{}, len(rows), protocol.MaxChunkBytes)
	require.NoError(t, err)
	_, err = store.VerifyChunk(chain, 0, root, protocol.KeyRange{}, proof)
	require.NoError(t, err)
	require.Len(t, proof.Rows, len(rows))
}
