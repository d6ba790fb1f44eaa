//go:build faults

package statesync

import (
	"time"

	"github.com/maren-ledger/maren/internal/testing/fault"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// trickleDelay per part gives about 350 KB/s.
const trickleDelay = 1500 * time.Millisecond

// InjectFaults returns a stream with the Byzantine behaviour of the node in nodeDirectory.
func InjectFaults(nodeDirectory string, parts pb.SyncService_FetchChunkServer) pb.SyncService_FetchChunkServer {
	return faultyStream{parts, fault.NewSwitch(nodeDirectory).GetKind()}
}

type faultyStream struct {
	pb.SyncService_FetchChunkServer
	kind fault.Kind
}

func (s faultyStream) Send(part *pb.ChunkPart) error {
	switch s.kind {
	case fault.CorruptChunks:
		part.Data[len(part.Data)/2] ^= 1
	case fault.TrickleChunks:
		_ = wait.Sleep(s.Context(), trickleDelay)
	}
	return s.SyncService_FetchChunkServer.Send(part)
}
