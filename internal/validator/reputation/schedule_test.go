package reputation

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// model is a chain whose validators have their index as the address.
type model struct {
	validatorCount, quorum, faultyCount int
	random                              *rand.Rand
	schedule                            *pb.ProposerSchedule
	height                              uint64
}

// delayFunc returns when proposer gets the precommit of validator. Its block holds the first quorum.
type delayFunc func(proposer, validator int) float64

func newModel(validatorCount int) *model {
	m := &model{validatorCount: validatorCount, quorum: 2*validatorCount/3 + 1, random: rand.New(rand.NewPCG(1, 0)), height: 1}
	m.faultyCount = validatorCount - m.quorum
	m.commitBlock(0, m.drawEqualDelay)
	return m
}

func (m *model) drawEqualDelay(_, _ int) float64 { return m.random.Float64() }

func (m *model) commitBlock(proposer int, getDelay delayFunc) (commit []Vote) {
	delays, order := make([]float64, m.validatorCount), make([]int, m.validatorCount)
	for index := range m.validatorCount {
		commit = append(commit, Vote{Address: []byte{byte(index)}})
		delays[index], order[index] = getDelay(proposer, index), index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(delays[a], delays[b]) })
	for _, index := range order[:m.quorum] {
		commit[index].IsPresent = true
	}
	m.height++
	m.schedule = AdvanceSchedule(m.schedule, m.height, commit)
	return commit
}

func (m *model) getNextProposer() int { return int(GetProposer(m.schedule, m.height+1)[0]) }

func (m *model) runHeights(heightCount int, getDelay delayFunc) (proposers []int) {
	for range heightCount {
		proposers = append(proposers, m.getNextProposer())
		m.commitBlock(m.getNextProposer(), getDelay)
	}
	return proposers
}

// isNearReset reports whether only half of the validators were eligible for the latest turn.
func (m *model) isNearReset() bool {
	eligible, _ := listEligible(m.schedule.Records, m.height)
	return len(eligible) < m.validatorCount
}

// computeShare returns the fraction of the turns that went to an index below indexLimit.
func computeShare(proposers []int, indexLimit int) float64 {
	others := slices.DeleteFunc(slices.Clone(proposers), func(proposer int) bool { return proposer < indexLimit })
	return 1 - float64(len(others))/float64(len(proposers))
}

func TestTurnsStayWithinTheirBoundsWhateverFaultyProposersOmit(t *testing.T) {
	// Each strategy gives the delay that a faulty proposer pretends for an honest validator.
	strategies := map[string]func(m *model, record *pb.ProposerRecord) float64{
		"omit the same":  func(_ *model, record *pb.ProposerRecord) float64 { return float64(record.Address[0]) },
		"omit at random": func(m *model, _ *pb.ProposerRecord) float64 { return m.random.Float64() },
		"omit the best":  func(_ *model, record *pb.ProposerRecord) float64 { return float64(bits.OnesCount32(record.Presence)) },
		"omit the next": func(m *model, record *pb.ProposerRecord) float64 {
			return float64(m.height + lookaheadHeights - record.LastTurnHeight)
		},
	}
	for name, getPretendedDelay := range strategies {
		for _, validatorCount := range []int{4, 7, 31, 100} {
			for _, controlsAllCommits := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/validator_count=%d/all_commits=%t", name, validatorCount, controlsAllCommits), func(t *testing.T) {
					m := newModel(validatorCount)
					firstHeight := m.height + 1
					proposers := m.runHeights(4*resetInterval, func(proposer, validator int) float64 {
						if validator < m.faultyCount {
							return -1
						} else if proposer < m.faultyCount || controlsAllCommits {
							return getPretendedDelay(m, m.schedule.Records[validator])
						}
						return m.random.Float64()
					})
					m.checkBounds(t, firstHeight, proposers)
				})
			}
		}
	}
}

// checkBounds checks the bounds of docs/validators.md. The faulty validators have the lowest indexes.
func (m *model) checkBounds(t *testing.T, firstHeight uint64, proposers []int) {
	lastTurns := make([]uint64, m.validatorCount)
	maxGap := uint64(reservedTurnInterval*m.validatorCount + m.quorum)
	faultyRun, longestRun := 0, 0
	for offset, proposer := range proposers {
		height := firstHeight + uint64(offset)
		if last := lastTurns[proposer]; last > 0 {
			require.Greater(t, height-last, uint64(m.faultyCount), "height=%d", height)
			if last/resetInterval == (height+uint64(m.faultyCount))/resetInterval {
				require.GreaterOrEqual(t, height-last, uint64(m.quorum), "height=%d", height)
			}
		}
		require.LessOrEqual(t, height-max(firstHeight, slices.Min(lastTurns)), maxGap, "height=%d", height)
		lastTurns[proposer] = height
		if faultyRun++; proposer >= m.faultyCount {
			faultyRun = 0
		}
		longestRun = max(longestRun, faultyRun)
	}
	require.LessOrEqual(t, longestRun, m.faultyCount)
	t.Logf("faulty_share=%.3f longest_faulty_run=%d", computeShare(proposers, m.faultyCount), longestRun)
	// Each group of a quorum of turns, and the turns directly before a reset, can include every faulty validator.
	groupCount := math.Ceil(float64(resetInterval-m.faultyCount)/float64(m.quorum)) + 1
	maxShare := float64(m.faultyCount) * groupCount / resetInterval
	require.LessOrEqual(t, computeShare(proposers[resetInterval-firstHeight:][:resetInterval], m.faultyCount), maxShare)
}

func TestLateValidatorsKeepOnlyReservedTurnsUntilTheyRecover(t *testing.T) {
	for _, validatorCount := range []int{4, 100} {
		m, lateCount := newModel(validatorCount), validatorCount/4
		drawDelay := func(_, validator int) float64 {
			if validator < lateCount {
				return 1
			}
			return m.random.Float64()
		}
		m.runHeights(100, m.drawEqualDelay)
		m.runHeights(windowCommits-maxScore+1+lookaheadHeights, drawDelay)
		for range reservedTurnInterval * validatorCount {
			if proposer := m.runHeights(1, drawDelay)[0]; proposer < lateCount && !m.isNearReset() {
				require.Zero(t, m.height%reservedTurnInterval, "height=%d", m.height)
			}
		}

		m.runHeights(windowCommits, m.drawEqualDelay)
		require.InDelta(t, 0.25, computeShare(m.runHeights(4*validatorCount, m.drawEqualDelay), lateCount), 0.07)
	}
}

func TestEquidistantRegionsShareTheTurnsAndAFarOneKeepsItsReservedTurns(t *testing.T) {
	const regionSize = 25
	for firstRegionDelay, expectedShare := range map[float64]float64{15: 0.25, 100: 0.25 / reservedTurnInterval} {
		m := newModel(4 * regionSize)
		drawDelay := func(proposer, validator int) float64 {
			jitter := 10 * m.random.Float64()
			if proposer/regionSize == validator/regionSize {
				return jitter
			} else if proposer < regionSize || validator < regionSize {
				return firstRegionDelay + jitter
			}
			return 15 + jitter
		}
		m.runHeights(2*windowCommits, drawDelay)
		var proposers []int
		for range 4 * reservedTurnInterval * m.validatorCount {
			if proposer := m.runHeights(1, drawDelay); !m.isNearReset() {
				proposers = append(proposers, proposer...)
			}
		}
		require.InEpsilon(t, expectedShare, computeShare(proposers, regionSize), 0.1)
	}
}

func TestWrongScheduleAgreesAgainAfterAReset(t *testing.T) {
	for name, corrupt := range map[string]func(*pb.ProposerSchedule){
		"empty":           func(schedule *pb.ProposerSchedule) { schedule.Reset() },
		"other proposers": func(schedule *pb.ProposerSchedule) { schedule.Proposers = slices.Repeat([][]byte{{200}}, 5000) },
		"future turns": func(schedule *pb.ProposerSchedule) {
			for index, record := range schedule.Records {
				record.Presence, record.LastTurnHeight = 0, math.MaxUint64-uint64(index)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(100)
			m.runHeights(resetInterval-2*windowCommits, m.drawEqualDelay)
			wrong := proto.CloneOf(m.schedule)
			corrupt(wrong)
			for m.height < resetInterval {
				require.True(t, m.height+lookaheadHeights >= resetInterval || !proto.Equal(m.schedule, wrong))
				commit := m.commitBlock(m.getNextProposer(), m.drawEqualDelay)
				wrong = AdvanceSchedule(wrong, m.height, commit)
			}
			require.True(t, proto.Equal(m.schedule, wrong))
		})
	}
}

func TestLaterBlocksDoNotChangeAnAssignedTurn(t *testing.T) {
	m := newModel(100)
	for range 200 {
		var predicted []int
		for offset := range uint64(1 + protocol.MaxPredictedProposers) {
			predicted = append(predicted, int(GetProposer(m.schedule, m.height+1+offset)[0]))
		}
		require.Equal(t, predicted, m.runHeights(len(predicted), m.drawEqualDelay))
	}
}

func TestTurnsFollowAChangeOfTheValidatorSet(t *testing.T) {
	m := newModel(7)
	m.runHeights(50, m.drawEqualDelay)
	for _, validatorCount := range []int{4, 1, 7} {
		// A quorum of all validators makes each one present.
		m.validatorCount, m.quorum = validatorCount, validatorCount
		m.runHeights(windowCommits, m.drawEqualDelay)
		proposers := slices.Compact(slices.Sorted(slices.Values(m.runHeights(2*validatorCount, m.drawEqualDelay))))
		require.Equal(t, []int{0, 1, 2, 3, 4, 5, 6}[:validatorCount], proposers)
	}
}

// Validators of different releases must compute the same schedule.
func TestScheduleOfProtocol4IsUnchanged(t *testing.T) {
	m := newModel(31)
	proposers := m.runHeights(2*resetInterval, func(_, validator int) float64 {
		return float64(int(sha256.Sum256(fmt.Append(nil, m.height, validator))[0]) + 4*validator)
	})
	hash := sha256.Sum256(fmt.Append(nil, proposers))
	require.Equal(t, "0570379da69d85fce088737bab0f6d358b838b0d8028341b136f7de05a151ad4", hex.EncodeToString(hash[:]))
}
