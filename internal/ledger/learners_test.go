package ledger_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// directory is a running validator process.
type directory struct {
	name string
	keys ledger.NodeKeys
}

func (f *fixture) listDirectories(names ...string) (directories []directory) {
	for _, name := range names {
		directories = append(directories, directory{name, f.NodeKeys[name]})
	}
	return directories
}

// activateWith runs to the next activation, before which only the running directories confirm. f.NodeKeys makes the beacon.
func (f *fixture) activateWith(running ...directory) []ledger.ValidatorUpdate {
	for epoch := f.ReadSummary().Epoch; ; {
		candidates := f.buildBeaconTransactions(f.ReadSummary().Validators...)
		for _, process := range running {
			sender, network := f.Runner, *f.Network
			sender.Network, network.NodeKeys = &network, map[string]ledger.NodeKeys{process.name: process.keys}
			confirmations, err := sender.BuildConfirmations(process.name)
			require.NoError(f.t, err)
			candidates = append(candidates, confirmations...)
		}
		if result := f.proposeBlock(candidates...); f.ReadSummary().Epoch > epoch {
			for _, process := range running {
				if process.keys.MatchRegistration(f.readRegistry().Nodes[process.name].GetRegistration()) {
					f.NodeKeys[process.name] = process.keys
				}
			}
			return result.ValidatorUpdates
		}
	}
}

func (f *fixture) publishRotation(name string) directory {
	rotated := directory{name, f.DeriveValidatorKeys(fmt.Sprint(name, "/", f.Height))}
	f.commitBlock(f.signUpdate(name, rotated.keys))
	return rotated
}

func TestLearnerGetsPowerOnlyIfItHasConfirmedSinceTheSeal(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	voters := f.listDirectories(f.Validators...)
	f.enactProposal(f.buildValidatorAddition("added", "operator-4"))
	f.commitNonce("added")
	require.Empty(t, f.activateWith(voters...), "it has stopped after its nonce")
	learner := f.listDirectories("added")[0]
	require.Empty(t, f.activateWith(voters[0], voters[1], learner), "three of five have confirmed")
	require.Empty(t, f.activateWith(voters...), "its confirmation is that of the previous epoch")
	require.Equal(t, []ledger.ValidatorUpdate{f.buildPowerUpdate("added", 1)}, f.activateWith(append(voters, learner)...))
	require.Empty(t, f.listRows(protocol.LedgerTable("confirmed/").Range()))
}

func TestLearnerThatHasStoppedDoesNotPrecedeTheReplacementOfALostValidator(t *testing.T) {
	for seed := range uint64(8) {
		f := newFixture(t, ledgertest.Config{Seed: seed})
		f.enactProposal(f.buildValidatorAddition("added", "operator-4"))
		f.commitNonce("added")
		replacement := f.publishRotation("validator-1")
		running := f.listDirectories("validator-0", "validator-2", "validator-3")
		require.Empty(t, f.activateWith(running...))
		expected := []ledger.ValidatorUpdate{f.buildPowerUpdate("validator-1", 0), {ConsensusKey: replacement.keys.Consensus.Public(), Power: 1}}
		require.Equal(t, expected, f.activateWith(append(running, replacement)...))
	}
}

func TestOneVoteReplacesALostValidatorOfFour(t *testing.T) {
	for _, operator := range []string{"operator-1", "operator-4"} {
		f := newFixture(t, ledgertest.Config{})
		f.enactProposal(f.parseAction(`"remove_node": "validator-1"`), f.buildValidatorAddition("added", operator))
		running := f.listDirectories("validator-0", "validator-2", "validator-3")
		require.Empty(t, f.activateWith(running...))
		require.Len(t, f.activateWith(append(running, f.listDirectories("added")...)...), 2)
		require.Equal(t, []string{"added", "validator-0", "validator-2", "validator-3"}, f.ReadSummary().Validators)
	}
}

func TestLearnersThatAreValidOnlyTogetherGetPowerTogether(t *testing.T) {
	f := newFixture(t, ledgertest.Config{OperatorCount: 5, ValidatorCount: 5})
	f.enactProposal(f.buildValidatorAddition("first", "operator-0"), f.buildValidatorAddition("second", "operator-1"))
	running := f.listDirectories(append([]string{"first"}, f.Validators...)...)
	require.Empty(t, f.activateWith(running...))
	require.Len(t, f.activateWith(append(running, f.listDirectories("second")...)...), 2)
}

func TestVoteForASetThatNoActivationReachesIsRefused(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	var additions []*pb.GovernanceAction
	for _, index := range []int{0, 1, 2, 4} {
		additions = append(additions, f.buildValidatorAddition(fmt.Sprint("added-", index), f.Operators[index]))
	}
	// One or two additions give a member a third, and three leave only four of seven unchanged.
	f.requireInvalidBlock(`validators=["added-0" "added-1" "added-2"] would never apply`, f.SignBallot("operator-0", f.buildProposal(additions[:3]...)))

	// The validator of a fifth member can precede two of them.
	f.enactProposal(additions[0], additions[1], additions[3])
	running := f.listDirectories(append([]string{"added-0", "added-1", "added-4"}, f.Validators...)...)
	require.Len(t, f.activateWith(running...), 1)
	require.Len(t, f.activateWith(running...), 2)
}

func TestEarlyElectionLeavesTimeForConfirmations(t *testing.T) {
	f := newDailyEpochFixture(t, 4, 4)
	f.enactProposal(f.buildValidatorAddition("added", "operator-4"), buildAdminReplacement(false, f.AdminKey.PublicBytes()))
	startTime := f.Time
	require.Len(t, f.activateWith(f.listDirectories(append([]string{"added"}, f.Validators...)...)...), 1)
	require.Less(t, f.Time.Sub(startTime), time.Minute)
}

func TestNewOperatorKeyCancelsTheKeysOfALearnerAtAnyTime(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	running := f.listDirectories(f.Validators...)
	f.enactProposal(f.buildValidatorAddition("added", "operator-4"))
	stolen := f.publishRotation("added")
	require.Empty(t, f.activateWith(running...))
	f.commitBlock(f.signNonceWithKeys("added", stolen.keys))
	f.enactProposal(f.parseAction(`"remove_node": "validator-1"`))
	f.commitBlock(f.signOperatorRotation("operator-4"))
	require.Empty(t, f.activateWith(append(running, stolen)...))
	require.Contains(t, f.activateWith(append(running, f.listDirectories("added")...)...), f.buildPowerUpdate("added", 1))
}

// In each epoch, any directories are down. Once all run, every approved change must apply.
func TestNoActivationOfProtocol4LacksALiveQuorum(t *testing.T) {
	t.Parallel()
	updateCount := 0
	for seed := range *governanceSeedCount {
		f := newFixture(t, ledgertest.Config{Seed: seed, OperatorCount: 5, ValidatorCount: []int{4, 4, 5, 7}[seed%4]})
		random, pendingKeys := rand.New(rand.NewPCG(seed, 0)), maps.Clone(f.NodeKeys)
		activate := func(failureRate float64) {
			var running []directory
			isLive := map[protocol.PublicKey]bool{}
			for _, node := range f.readRegistry().ListValidators() {
				for _, keys := range []ledger.NodeKeys{f.NodeKeys[node.Name], pendingKeys[node.Name]} {
					if !isLive[keys.Consensus.Public()] && random.Float64() >= failureRate {
						running, isLive[keys.Consensus.Public()] = append(running, directory{node.Name, keys}), true
					}
				}
			}
			before := f.readVotingKeys()
			updates := f.activateWith(running...)
			after := f.readVotingKeys()
			updateCount += len(updates)
			liveCount, unchangedCount, counts, expectedUpdateCount := 0, 0, map[string]int{}, len(before)
			for key, operator := range after {
				counts[operator]++
				require.Less(t, 3*counts[operator], len(after))
				if before[key] == "" {
					require.True(t, isLive[key], "seed=%d", seed)
					expectedUpdateCount++
				} else {
					expectedUpdateCount--
					unchangedCount++
				}
				if isLive[key] {
					liveCount++
				}
			}
			require.Len(t, updates, expectedUpdateCount)
			require.True(t, len(updates) == 0 || 3*liveCount > 2*len(after), "seed=%d", seed)
			require.Greater(t, 3*unchangedCount, 2*max(len(before), len(after)))
		}
		for range 6 {
			f.BlockInterval = time.Millisecond
			for range 4 {
				f.tryValidatorAction(random, pendingKeys)
			}
			f.BlockInterval = 5 * time.Second
			activate(0.2)
		}
		for range 12 {
			activate(0)
		}
		for _, row := range f.listRows(protocol.TablePendingNodes.Range()) {
			require.Fail(t, "a change is blocked", "seed=%d key=%s validators=%v", seed, row.Key, f.ReadSummary().Validators)
		}
	}
	require.Greater(t, updateCount, 2*int(*governanceSeedCount))
}

// tryValidatorAction attempts one random change. pendingKeys holds each validator's last published keys.
func (f *fixture) tryValidatorAction(random *rand.Rand, pendingKeys map[string]ledger.NodeKeys) {
	validators := f.readRegistry().ListValidators()
	node, label := validators[random.IntN(len(validators))], fmt.Sprint("v", random.Uint32())
	removal := f.parseAction(`%q: %q`, []string{"remove_node", "suspend_node", "reinstate_node"}[random.IntN(3)], node.Name)
	addition := f.buildValidatorAddition(label, f.Operators[random.IntN(len(f.Operators))])
	pendingKeys[label] = f.NodeKeys[label]
	if choice := random.IntN(4); choice < 3 {
		actions := [][]*pb.GovernanceAction{{removal}, {addition}, {removal, addition}}[choice]
		f.proposeBlock(f.signBallots(f.buildProposal(actions...))...)
		return
	}
	keys := f.DeriveValidatorKeys(label)
	if _, err := f.CommitBlock(f.signUpdate(node.Name, keys)); err == nil {
		pendingKeys[node.Name] = keys
	}
}

func TestSuccessorOfProtocol3GetsPowerUnderProtocol4(t *testing.T) {
	f := newReplacementFixture(t, 3)
	f.upgradeProtocol()
	require.Empty(t, f.activateWith(f.listDirectories(f.Validators...)...))
	require.Len(t, f.activateWith(f.listDirectories(append(slices.Clone(f.Validators), "added")...)...), 2)
	require.Empty(t, f.listRows(protocol.LedgerTable("successor/").Range()))
}
