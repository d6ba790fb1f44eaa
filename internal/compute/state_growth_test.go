package compute

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// No rule bounds the state, so nothing refuses a new row before a write fails and stops the node.
func TestOpenBugOneAccountCanFillTheDisk(t *testing.T) {
	const valueBytes = 32 << 10
	r := startServingReplica(t, mocknet.Start(t))
	disk := &sizedDisk{FS: r.storage.directory.FS}
	disk.availableBytes.Store(valueBytes / 2)
	r.storage.directory.FS = disk
	call := r.network.SignCall("kv", "put", `{"key":"new","value":"`+strings.Repeat("x", valueBytes)+`"}`)
	var violation error
	if r.sendRequest("", &pb.Request{Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: call.Signed}}}) == nil {
		require.Equal(t, 1, r.getStatus().PoolTransactions)
		violation = errors.New("the host has admitted a row that exceeds its free space")
	}
	knownbug.ExpectFailure(t, "K10", "exceeds its free space", violation)
}
