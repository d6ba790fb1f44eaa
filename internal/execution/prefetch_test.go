package execution

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// coldState delays the first read of each application row.
type coldState struct {
	store.Reader
	loads       sync.Map
	readerCount atomic.Int32
	overlapped  atomic.Bool
}

func (s *coldState) Get(key []byte) ([]byte, bool, error) {
	if key[0] == protocol.ApplicationSpace {
		load, _ := s.loads.LoadOrStore(string(key), sync.OnceFunc(func() {
			s.overlapped.CompareAndSwap(false, s.readerCount.Add(1) > 1)
			time.Sleep(time.Millisecond)
			s.readerCount.Add(-1)
		}))
		load.(func())()
	}
	return s.Reader.Get(key)
}

func TestSlowReadsOverlapWithoutChangingTheResult(t *testing.T) {
	t.Parallel()
	for _, kind := range engineKinds {
		r := kind.newRuntime(t, "claims")
		transactions, err := testChain.DecodeBatch(r.engine.descriptor, prepareClaims(r, 512, 10))
		require.NoError(t, err)
		executeOn := func(state store.Reader) *pb.RoundData {
			effects, err := r.engine.ExecuteRound(t.Context(), state, r.parent, r.newProposal(), transactions)
			require.NoError(t, err)
			return effects.BuildRoundData(protocol.Hash{})
		}
		expected, cold, startTime := executeOn(r.state), &coldState{Reader: r.state}, time.Now()
		require.True(t, proto.Equal(expected, executeOn(cold)), kind.name)
		t.Logf("engine=%s duration=%s", kind.name, time.Since(startTime))
		require.True(t, cold.overlapped.Load(), kind.name)
	}
}
