//go:build !faults

package statesync

import pb "github.com/maren-ledger/maren/proto/maren/v1"

// InjectFaults returns parts. Only a binary built with -tags faults has Byzantine behaviours.
func InjectFaults(_ string, parts pb.SyncService_FetchChunkServer) pb.SyncService_FetchChunkServer {
	return parts
}
