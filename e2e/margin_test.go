package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/fault"
	"github.com/maren-ledger/maren/internal/testing/load/workload"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// startDefaultRuntime leaves the committee of 25 hosts to the default.
func startDefaultRuntime(t *testing.T) referenceRuntime {
	tracePath := writeTrace(t, 20, 5*time.Second, func(options *workload.Options) { options.RuntimeCount = 1 })
	n := startNetwork(t, "--trace", tracePath, "--compute-nodes", "25", "--epoch", "24h")
	runtime := n.getStatus().Runtimes[0]
	require.Equal(t, []int{9, 6, 10}, []int{len(runtime.Primary), len(runtime.Backup), len(runtime.Reserve)})
	return referenceRuntime{network: n, RuntimeStatus: runtime, tracePath: tracePath}
}

// submitForgedRound signs an invented successor of the tip with the keys of signers, and waits for three blocks.
// It reports whether the validators have finalized that round. The runtime must be idle.
func (r referenceRuntime) submitForgedRound(signers protocol.SeatSet) (isFinalized bool) {
	_, opened := r.openClient(client.Options{})
	// Validators take commitments only from registered nodes.
	sender := r.Reserve[len(r.Reserve)-1]
	senderKeys, err := nodedir.ReadKeys(r.getNodePath(sender))
	require.NoError(r.t, err)
	ledger, err := ledgerclient.New(opened.Genesis, ledgerclient.Options{Node: sender, Key: senderKeys.Node})
	require.NoError(r.t, err)
	defer ledger.Close()
	committees := &pb.RuntimeCommittees{}
	_, err = ledger.ReadRow(r.t.Context(), protocol.TableCommittees.Key(r.Name), committees)
	require.NoError(r.t, err)
	tipRound := r.getRuntime(r.Name).Round
	rounds, err := ledger.FetchRounds(r.t.Context(), r.Name, tipRound, 1)
	require.NoError(r.t, err)

	chain := ledger.LightClient().Chain()
	header := proto.CloneOf(rounds[0].Header)
	parentHash := chain.HashHeader(header)
	header.Input.Round, header.Input.ParentHash = tipRound+1, parentHash[:]
	header.Input.ProposerSeat = slices.Collect(signers.All())[0]
	header.Output.StateRoot = parentHash[:]
	commitment := &pb.Commitment{Header: header, SignerSeats: uint64(signers)}
	for seat := range signers.All() {
		keys, err := nodedir.ReadKeys(r.getNodePath(protocol.GetSeat(committees.Current, seat).Node))
		require.NoError(r.t, err)
		commitment.Signatures = append(commitment.Signatures, keys.Node.Sign(chain.HashVote(committees.Current, chain.HashHeader(header)))...)
	}
	firstHeight := r.getStatus().Height
	r.waitUntil("the validators have had the commitment", func() bool {
		ledger.Submit(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Commitment{Commitment: commitment}}, true)
		return r.getStatus().Height >= firstHeight+3
	})
	return r.getRuntime(r.Name).Round > tipRound
}

func TestFewerThanAThirdOfTheHostsFinalizeNoWrongRound(t *testing.T) {
	t.Parallel()
	r := startDefaultRuntime(t)
	shown := r.run("runtime", "show", r.Name)
	require.Contains(t, shown, "8 colluding and 10 failed operators")
	require.Contains(t, shown, "9 votes, and one more for each skipped seat, up to 15")
	require.NotContains(t, shown, "warning")

	const firstEight, firstTen protocol.SeatSet = 1<<8 - 1, 1<<10 - 1
	require.False(t, r.submitForgedRound(firstEight))
	// Without the margin, any nine members would do.
	require.False(t, r.submitForgedRound(firstTen.Without(4)))

	colluders := r.Primary[:8]
	r.setFault(fault.WrongRoot, colluders)
	load := r.startLoad(r.tracePath)
	r.requireConvicted(colluders)
	// The convicted hosts are eight of the ten that may fail.
	r.run("devnet", "kill", r.Backup[0], r.Reserve[0])
	load.finish(colluders...)

	// This shows that the earlier forgeries had no other defect.
	r.waitUntil("fifteen colluders have finalized a wrong round", func() bool { return r.submitForgedRound((1<<15 - 1) << 8) })
}

func TestDefaultCommitteeOutlastsItsFirstTenSeats(t *testing.T) {
	t.Parallel()
	r := startDefaultRuntime(t)
	load := r.startLoad(r.tracePath)
	r.waitForRounds(r.Name, 10)
	r.run(slices.Concat([]string{"devnet", "kill"}, r.Primary, r.Backup[:1])...)
	load.finish()
	// On a slow machine, the load can end before the nodes do.
	r.openCaller()()
	require.Contains(t, r.Backup[1:], r.getRuntime(r.Name).Proposer)
}
