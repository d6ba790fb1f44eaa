package comet

import (
	"bytes"
	"log/slog"
	"testing"
	"testing/synctest"

	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestRefusedVoteIsLoggedWithItsCauseUnlessItIsOnlyLate(t *testing.T) {
	var output bytes.Buffer
	runScript(t, func(p *process) {
		p.engine.logger.logger = slog.New(slog.NewTextHandler(&output, nil))
		p.engine.pacer.options.HasWork = func() bool { return p.height.Load() == 0 }
	}, func(t *testing.T, s script) {
		forged := s.signVote(0, 0, cometpb.PrevoteType, types.BlockID{})
		forged.Signature[0]++
		must(s.getProcess().engine.machine.AddVote(forged, "peer"))
		synctest.Wait()
		forgedOutput := output.String()
		output.Reset()

		s.sendVotes(1, cometpb.PrevoteType, types.BlockID{}, 0, 1, 2)
		s.sendVotes(1, cometpb.PrecommitType, s.sendProposal(1, must(encodeBlock(s.buildBlock("a")))), 0, 1, 2)
		require.EqualValues(t, 2, s.getState().Height)
		s.sendVotes(0, cometpb.PrecommitType, types.BlockID{}, 0)
		require.Empty(t, output.String())
		require.Contains(t, forgedOutput, "invalid signature")
	})
}
