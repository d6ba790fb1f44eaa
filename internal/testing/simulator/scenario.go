package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/testing/fault"
	"github.com/maren-ledger/maren/protocol"
)

// Scenario determines a run. Its times count from the activation of the first epoch.
type Scenario struct {
	Seed                    uint64
	NodeCount               int
	PrimarySize, BackupSize int
	MaxBatchTransactions    int
	Tuning                  round.Tuning
	EpochDuration           time.Duration
	// RoundTrip applies between the four sites. ExecutionTime is that of a round, with its fsync.
	RoundTrip, BlockInterval, ExecutionTime time.Duration
	// Each host's work shares CoreCount cores. TransactionTime is what each transaction adds to an
	// execution, and its admission takes half of that. MessageTime is the CPU time of a peer's message.
	CoreCount                    int
	TransactionTime, MessageTime time.Duration
	// ContinuousBlocks stands for other runtimes, which keep the validators busy.
	ContinuousBlocks bool
	// RoundInterval is what every host asks for, as on busy machines with many runtimes.
	RoundInterval time.Duration
	// HostileValidator makes one of the four validators propose whatever the others accept.
	HostileValidator bool
	// MaxClockOffset bounds the error of each node's clock in either direction.
	MaxClockOffset time.Duration
	// ProtocolVersion is the ledger's. EngineVersion is that of the runtime's engine and application, and must
	// not exceed it. Zero selects the latest version.
	ProtocolVersion, EngineVersion uint32

	// Clients send from LoadStart until Duration, when all Faults end too.
	LoadStart, Duration   time.Duration
	TransactionsPerSecond float64
	TransactionLifetime   time.Duration
	// ResendTimeout is zero for clients that choose an honest node and rely on it while it runs.
	ResendTimeout time.Duration
	// FollowsHints makes clients send to the proposer that the last answer named.
	FollowsHints bool
	// PoisonRate is the share of transactions that make the execution of their batch fail.
	PoisonRate float64
	// OrderedRate is the share of transactions that name their account's previous one as their predecessor.
	OrderedRate float64
	// UnprivilegedPaddingBytes is added to each transaction of the account without a role.
	UnprivilegedPaddingBytes int

	// Byzantine names seats of the first committee. The behaviour stays with the seat's node, or with
	// the seat if FollowsSeats is set. More nodes than BackupSize turn honest at Duration.
	Byzantine    []ByzantineSeat
	FollowsSeats bool
	Faults       []Fault
	// fixedStrategy, if set, replaces the strategies that the adversary would draw.
	fixedStrategy *strategy
	// maxBatchBytes, if set, replaces the largest limit.
	maxBatchBytes int
	// extraAdmins are further accounts with a role, which only an extra load uses.
	extraAdmins [][]byte
	// entryNode, if set, gets the first attempt of every transaction, as from one busy client.
	entryNode string
	// hasSiteClients gives each site one client, which sends its first attempts to one near member.
	hasSiteClients bool
	// admissionTime, if set, replaces half of TransactionTime.
	admissionTime time.Duration
	// sendTime is the CPU time for each transaction of a proposal and each recipient.
	sendTime time.Duration
	// idleSiteCount is the number of last sites that have no client, under hasSiteClients.
	idleSiteCount int
	// hasContention varies the speed of every host, as on machines that lose cores to their hypervisor.
	hasContention bool
	// hasEqualHosts gives all hosts the same median speed under hasContention.
	hasEqualHosts bool
	// omitsPace makes votes those of release 6afa18a, so that no proposer finds itself slow.
	omitsPace bool
	// reportsAllOutcomesEarly treats every round as one of round.MinEarlyOutcomes transactions.
	reportsAllOutcomesEarly bool
	// startExtraLoad, if set, runs at LoadStart.
	startExtraLoad func(*simulation)
}

// ByzantineSeat assigns a behaviour to a seat.
type ByzantineSeat struct {
	Seat int
	Kind fault.Kind
}

// Twins is the behaviour of two honest processes that share a name and a key.
const Twins fault.Kind = "twins"

// Arbitrary is the behaviour of the seats that together send whatever the seed draws.
const Arbitrary fault.Kind = "arbitrary"

var byzantineKinds = []fault.Kind{
	fault.WrongRoot, fault.Slow, fault.Silent, fault.Equivocate, fault.Censor, fault.WithholdBatch, fault.WithholdWriteLog,
	Twins, Arbitrary,
}

// NewReferenceScenario returns one runtime of the reference deployment, without faults.
func NewReferenceScenario() Scenario {
	return Scenario{
		Seed: 1, NodeCount: 25, PrimarySize: 7, BackupSize: 5, MaxBatchTransactions: protocol.MaxBatchTransactions,
		Tuning: round.DefaultTuning(), EpochDuration: 55 * time.Second,
		RoundTrip: 30 * time.Millisecond, BlockInterval: 120 * time.Millisecond, ExecutionTime: 8 * time.Millisecond, ContinuousBlocks: true,
		LoadStart: 4 * time.Second, Duration: 304 * time.Second, TransactionsPerSecond: 200, TransactionLifetime: time.Minute,
		ResendTimeout: 500 * time.Millisecond, FollowsHints: true, FollowsSeats: true, CoreCount: 8,
	}
}

// GenerateScenario draws a scenario within the fault model. Each one enables only a few kinds of
// faults, because one kind tends to mask the bugs of another: an epoch change ends any livelock.
func GenerateScenario(seed uint64) Scenario {
	random := rand.New(rand.NewPCG(seed, 0))
	sizes := chooseValue(random, [][2]int{{1, 0}, {2, 1}, {2, 1}, {2, 3}, {3, 0}, {3, 2}, {3, 2}, {3, 2}, {3, 2}, {4, 3}, {7, 5}}...)
	s := Scenario{
		Seed:                 seed,
		NodeCount:            sizes[0] + sizes[1] + chooseValue(random, 0, 1, 2, 5),
		PrimarySize:          sizes[0],
		BackupSize:           sizes[1],
		MaxBatchTransactions: chooseValue(random, 1, 4, protocol.MaxBatchTransactions, protocol.MaxBatchTransactions),
		Tuning:               round.DefaultTuning(),
		EpochDuration:        chooseValue(random, time.Second, 3*time.Second, 7*time.Second, time.Hour, time.Hour),
		RoundTrip:            time.Duration(chooseValue(random, 1, 30, 30, 70, 150)) * time.Millisecond,
		BlockInterval:        time.Duration(chooseValue(random, 30, 120, 120, 700)) * time.Millisecond,
		ExecutionTime:        time.Duration(chooseValue(random, 1, 5, 5, 30, 150)) * time.Millisecond,
		HostileValidator:     chooseValue(random, false, true),
		MaxClockOffset:       chooseValue(random, 0, time.Second, time.Minute),
		Duration:             time.Duration(chooseValue(random, 2, 4, 4, 12)) * time.Second,
		TransactionLifetime:  chooseValue(random, 2*time.Second, 5*time.Minute, 5*time.Minute),
		ResendTimeout:        chooseValue(random, 0, 500*time.Millisecond, 2*time.Second),
		FollowsHints:         chooseValue(random, false, true),
	}
	// Long outages exhaust bounds and backoffs, but cost many times as much to simulate.
	if random.IntN(32) == 0 {
		s.Duration = 2 * time.Minute
	}
	s.TransactionsPerSecond = chooseValue[float64](random, 6, 30, 60, 150) / s.Duration.Seconds()
	s.Tuning.MaxPoolTransactions = chooseValue(random, 32, s.Tuning.MaxPoolTransactions, s.Tuning.MaxPoolTransactions)
	if s.TransactionLifetime < time.Minute {
		s.PoisonRate = chooseValue(random, 0, 0.05)
	}
	s.drawByzantineSeats(random)
	s.drawFaults(random)
	s.OrderedRate = chooseValue(random, 0, 0, 0.5, 1)
	s.CoreCount = chooseValue(random, 1, 2, 8)
	s.TransactionTime = chooseValue(random, 0, 2*time.Millisecond)
	s.MessageTime = chooseValue(random, 0, 0, 200*time.Microsecond)
	if random.IntN(4) == 0 {
		s.drawCoalition(random)
	}
	return s
}

// GenerateVersionedScenario is GenerateScenario under the given versions. Protocol 1 has only engine 1,
// which has no predecessors.
func GenerateVersionedScenario(seed uint64, protocolVersion, engineVersion uint32) Scenario {
	s := GenerateScenario(seed)
	s.ProtocolVersion = protocolVersion
	s.EngineVersion = engineVersion
	if protocolVersion == 1 {
		s.EngineVersion = 1
	}
	if s.EngineVersion == 1 {
		s.OrderedRate = 0
	}
	return s
}

// drawCoalition gives the proposer's seat and as many others as the progress bound allows to the adversary.
// It removes the epoch changes and most of the faults, which would end an attack by accident.
func (s *Scenario) drawCoalition(random *rand.Rand) {
	others := random.Perm(s.PrimarySize + s.BackupSize - 1)
	s.Byzantine = nil
	for index := range min(s.PrimarySize-1, s.BackupSize) {
		seat := 0
		if index > 0 {
			seat = 1 + others[index-1]
		}
		s.Byzantine = append(s.Byzantine, ByzantineSeat{Seat: seat, Kind: Arbitrary})
	}
	s.EpochDuration = time.Hour
	s.Faults = chooseValue(random, nil, nil, s.Faults)
	s.LoadStart = chooseValue(random, 0, 0, 3*protocol.MaxRoundAge/2)
	s.Duration += s.LoadStart
}

func (s *Scenario) drawByzantineSeats(random *rand.Rand) {
	// A quorum must remain after every possible conviction: in the committee, or in a later one.
	maxCount := min(s.PrimarySize-1, s.NodeCount-s.PrimarySize)
	if s.EpochDuration > time.Minute {
		maxCount = min(maxCount, s.BackupSize)
	}
	seats := random.Perm(s.PrimarySize + s.BackupSize)
	if random.IntN(2) == 0 {
		slices.Sort(seats)
	}
	kinds := chooseValue(random, byzantineKinds, []fault.Kind{fault.WrongRoot}, []fault.Kind{chooseValue(random, byzantineKinds...)})
	for _, seat := range seats[:chooseValue(random, 0, min(1, maxCount), maxCount)] {
		s.Byzantine = append(s.Byzantine, ByzantineSeat{Seat: seat, Kind: chooseValue(random, kinds...)})
	}
}

func (s *Scenario) drawFaults(random *rand.Rand) {
	var enabled []FaultType
	for range 1 + random.IntN(4) {
		enabled = append(enabled, chooseValue(random, faultTypes...))
	}
	for range chooseValue(random, 0, 1, 3, 6, 6, 16) {
		s.Faults = append(s.Faults, Fault{
			Type:     chooseValue(random, enabled...),
			Target:   chooseValue(random, TargetProposer, TargetProposer, TargetPrimary, TargetPrimaries, TargetNode, TargetSite, TargetHalf, TargetAll),
			Start:    drawDuration(random, s.Duration),
			Duration: drawDuration(random, chooseValue(random, 200*time.Millisecond, 2*time.Second, s.Duration)),
		})
	}
}

func chooseValue[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

// drawDuration returns a uniform duration from zero to limit.
func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit) + 1))
}
