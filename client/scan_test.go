package client

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestFirstPagePinsTheSecondHostsRoundAtTheFirstHost(t *testing.T) {
	f := newFixture(t, Options{})
	f.putKeys("row/", 3)
	var mutex sync.Mutex
	requestedRounds := map[string]uint64{}
	for _, node := range f.ComputeNodes {
		// Each unpinned request is answered at a new round.
		f.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
			mutex.Lock()
			defer mutex.Unlock()
			if round := request.(*pb.Request).GetRead().GetRound(); round != 0 {
				requestedRounds[node] = round
			} else {
				f.FinalizeRound("kv")
			}
			return answer()
		}, node)
	}
	f.preferProposer("kv")
	s, err := f.client.newScan(f.AdminKey, PrefixQuery{Runtime: "kv", Prefix: "row/"})
	require.NoError(t, err)
	s.isLimitPerPage, s.secondHostTimeout = true, time.Minute
	page, err := s.readNextPage(f.ctx, 1)
	require.NoError(t, err)

	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, map[string]uint64{s.holders[0]: page.Round}, requestedRounds)
}
