package ledger_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// readVotingKeys returns the operator of each consensus key with power.
func (f *fixture) readVotingKeys() map[protocol.PublicKey]string {
	operators, nodes := map[protocol.PublicKey]string{}, f.readRegistry().Nodes
	for _, name := range f.ReadSummary().Validators {
		require.False(f.t, nodes[name].Suspended)
		operators[protocol.PublicKey(nodes[name].Registration.Validator.ConsensusKey)] = nodes[name].Registration.Operator
	}
	return operators
}

// checkActivation requires a valid next set that a quorum enters unchanged, and updates that give that set.
func (f *fixture) checkActivation() (updateCount int) {
	before := f.readVotingKeys()
	updates := f.runToActivation().ValidatorUpdates
	after := f.readVotingKeys()
	var expected []ledger.ValidatorUpdate
	for key := range before {
		if after[key] == "" {
			expected = append(expected, ledger.ValidatorUpdate{ConsensusKey: key})
		}
	}
	require.Greater(f.t, 3*(len(before)-len(expected)), 2*max(len(before), len(after)))
	counts := map[string]int{}
	for key, operator := range after {
		counts[operator]++
		require.Less(f.t, 3*counts[operator], len(after))
		if before[key] == "" {
			expected = append(expected, ledger.ValidatorUpdate{ConsensusKey: key, Power: 1})
		}
	}
	require.ElementsMatch(f.t, expected, updates)
	return len(updates)
}

// tryValidatorChange attempts one random change. pendingKeys holds each validator's last published keys.
func (f *fixture) tryValidatorChange(random *rand.Rand, pendingKeys map[string]ledger.NodeKeys) {
	validators := f.readRegistry().ListValidators()
	node, label := validators[random.IntN(len(validators))], fmt.Sprint("v", random.Uint32())
	tryBlock := func(transactions ...[]byte) bool {
		_, err := f.CommitBlock(transactions...)
		if err != nil {
			require.ErrorAs(f.t, err, new(*ledger.InvalidBlockError))
		}
		return err == nil
	}
	tryVote := func(actions ...*pb.GovernanceAction) { tryBlock(f.signBallots(f.buildProposal(actions...))...) }
	switch random.IntN(8) {
	case 0:
		if keys := f.DeriveValidatorKeys(label); tryBlock(f.signUpdate(node.Name, keys)) {
			pendingKeys[node.Name] = keys
		}
	case 1:
		// No state of the validators may prevent this.
		f.commitBlock(f.signOperatorRotation(node.Operator))
	case 2:
		tryVote(f.parseAction(`"remove_node": %q`, node.Name), f.buildValidatorAddition(label, node.Operator))
	case 3:
		tryVote(f.buildValidatorAddition(label, f.Operators[random.IntN(len(f.Operators))]))
	case 4, 5:
		tryVote(f.parseAction(`%q: %q`, []string{"remove_node", "suspend_node", "reinstate_node"}[random.IntN(3)], node.Name))
	default:
		for _, validator := range validators {
			if f.findKeyWithoutNonce(validator.Name) != nil && random.IntN(2) == 0 && !tryBlock(f.signNonceWithKeys(validator.Name, pendingKeys[validator.Name])) {
				f.commitNonce(validator.Name)
			}
		}
	}
	pendingKeys[label] = f.NodeKeys[label]
}

func TestNoHistoryOfValidatorChangesGivesAnInvalidSet(t *testing.T) {
	t.Parallel()
	updateCount := 0
	for seed := range *governanceSeedCount {
		f := newFixture(t, ledgertest.Config{ProtocolVersion: 3, Seed: seed, OperatorCount: 5, ValidatorCount: []int{4, 4, 5, 7}[seed%4]})
		random, pendingKeys := rand.New(rand.NewPCG(seed, 0)), maps.Clone(f.NodeKeys)
		for range 8 {
			f.BlockInterval = time.Millisecond
			for range 6 {
				f.tryValidatorChange(random, pendingKeys)
			}
			f.BlockInterval = 5 * time.Second
			updateCount += f.checkActivation()
			f.Validators = f.ReadSummary().Validators
			for _, node := range f.readRegistry().ListValidators() {
				if keys := pendingKeys[node.Name]; keys.MatchRegistration(node) {
					f.NodeKeys[node.Name] = keys
				}
			}
		}
	}
	require.Greater(t, updateCount, 2*int(*governanceSeedCount))
}
