package simulator

import (
	"math"
	"math/rand/v2"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// strategy biases the adversary's choices. Uniform choices would never repeat one action for long
// enough to hold up a runtime, so each strategy enables only one or two values of each choice.
type strategy struct {
	signers      options[signerChoice]
	batches      options[batchChoice]
	times        options[timeChoice]
	voters       options[audience]
	burstLengths options[int]
	releases     options[releaseChoice]
	heartbeats   options[audience]
	// paces holds what the coalition's votes for honest rounds state. It casts no such vote if this is empty.
	paces options[*pb.Pace]
	// departureRate is the probability that a seat announces its departure after such a vote.
	departureRate float64
	// pause is the time between the submission of one burst of rounds and the next burst.
	pause time.Duration
	// noiseRate is the probability of a message outside the adversary's own rounds, at each step.
	noiseRate float64
	lifetime  time.Duration
}

// options holds the enabled values of one choice.
type options[Value any] []Value

func drawOptions[Value any](random *rand.Rand, values ...Value) (enabled options[Value]) {
	for range chooseValue(random, 1, 1, 1, 2) {
		enabled = append(enabled, chooseValue(random, values...))
	}
	return enabled
}

func (o options[Value]) draw(random *rand.Rand) Value { return chooseValue(random, o...) }

// signerChoice selects the faulty seat that signs a burst.
type signerChoice string

const (
	signAsProposer  signerChoice = "proposer"
	signAsOtherSeat signerChoice = "other-seat"
)

type batchChoice string

const (
	batchEmpty batchChoice = "empty"
	// The next two fill a round with the adversary's own transactions.
	batchOfNewKeys    batchChoice = "new-keys"
	batchOfOwnAccount batchChoice = "own-account"
	// batchOfNewest holds the latest transaction of one account, which may have executed or expired.
	batchOfNewest batchChoice = "newest"
)

type timeChoice string

const (
	timeCurrent  timeChoice = "current"
	timeOfParent timeChoice = "parent"
	timeAhead    timeChoice = "ahead"
)

// audience selects among the seats outside the coalition.
type audience string

const (
	audienceAll audience = "all"
	// audienceMinimal is just enough to complete the coalition's quorum, so no other seat can build it.
	audienceMinimal audience = "minimal"
	// audienceRemainder is the complement of audienceMinimal.
	audienceRemainder audience = "remainder"
	audienceNone      audience = "none"
)

// releaseChoice says when the commitments of a burst go to the validators.
type releaseChoice string

const (
	releaseEach releaseChoice = "each"
	// releaseTogether announces each one to the seats, and submits them once the burst is complete.
	releaseTogether releaseChoice = "together"
	// releaseAgainstChallenger hides each one until another seat proposes for its round.
	releaseAgainstChallenger releaseChoice = "against-challenger"
)

// A FinalizationTimeUs of zero stands for no sample.
var (
	fastestPace = &pb.Pace{FinalizationTimeUs: 1}
	slowestPace = &pb.Pace{ExecutionTimeUs: math.MaxUint32, FinalizationTimeUs: math.MaxUint32}
)

func drawStrategy(random *rand.Rand) strategy {
	return strategy{
		signers:      drawOptions(random, signAsProposer, signAsProposer, signAsOtherSeat),
		batches:      drawOptions(random, batchEmpty, batchEmpty, batchOfNewKeys, batchOfNewKeys, batchOfOwnAccount, batchOfNewest),
		times:        drawOptions(random, timeCurrent, timeCurrent, timeOfParent, timeOfParent, timeAhead),
		voters:       drawOptions(random, audienceAll, audienceMinimal),
		burstLengths: drawOptions(random, 1, 1, 4, protocol.MaxPipelineDepth),
		releases:     drawOptions(random, releaseEach, releaseTogether, releaseAgainstChallenger),
		heartbeats:   drawOptions(random, audienceAll, audienceAll, audienceAll, audienceRemainder, audienceNone),
		pause:        chooseValue(random, 0, 200*time.Millisecond, 200*time.Millisecond, 2500*time.Millisecond),
		noiseRate:    chooseValue(random, 0, 0, 0.5),
		lifetime:     chooseValue(random, 2*time.Second, time.Hour, time.Hour),

		paces:         chooseValue(random, nil, nil, drawOptions(random, fastestPace, fastestPace, slowestPace, &pb.Pace{})),
		departureRate: chooseValue(random, 0, 0, 0.1, 1),
	}
}
