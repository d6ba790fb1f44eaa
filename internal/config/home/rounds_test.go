package home

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestConcurrentCommandsNeverLowerTheHighestRound(t *testing.T) {
	opened := &Home{Path: t.TempDir(), Genesis: &pb.Genesis{ChainId: "test"}}
	var group sync.WaitGroup
	for round := range uint64(101) {
		group.Go(func() { assert.NoError(t, opened.RecordRound("kv", round)) })
	}
	group.Wait()
	assert.Equal(t, uint64(100), opened.GetHighestRound("kv"))
	assert.Zero(t, opened.GetHighestRound("claims"))

	assert.NoError(t, opened.RecordRound("kv", 101))
	assert.Equal(t, []uint64{101}, listRounds(opened.getRoundsPath("kv")))
}
