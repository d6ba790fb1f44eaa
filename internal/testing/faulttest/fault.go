package faulttest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/maren-ledger/maren/internal/testing/fault"
)

// The kinds that leave a node honest.
const (
	kill      fault.Kind = "kill"
	stop      fault.Kind = "stop"
	pause     fault.Kind = "pause"
	emptyDisk fault.Kind = "empty-disk"
	oldDisk   fault.Kind = "old-disk"
	tornLog   fault.Kind = "torn-log"
	fullDisk  fault.Kind = "full-disk"
)

var processKinds = []fault.Kind{kill, stop, pause, emptyDisk, oldDisk, tornLog, fullDisk}

// The targets. The first three refer to one runtime, and all but the last two take a count.
const (
	targetProposer  = "proposer"
	targetMember    = "member"
	targetHost      = "host"
	targetValidator = "validator"
	targetRegion    = "region"
	targetAll       = "all"
)

var targets = []string{targetProposer, targetMember, targetHost, targetValidator, targetRegion, targetAll}

// Fault is a kind of failure and the nodes that suffer it.
type Fault struct {
	kind      fault.Kind
	target    string
	nodeCount int
}

// ParseFault reads KIND:TARGET or KIND:TARGET:COUNT.
func ParseFault(text string) (Fault, error) {
	kind, rest, _ := strings.Cut(text, ":")
	target, count, hasCount := strings.Cut(rest, ":")
	parsed := Fault{kind: fault.Kind(kind), target: target, nodeCount: 1}
	if hasCount {
		var err error
		if parsed.nodeCount, err = strconv.Atoi(count); err != nil || parsed.nodeCount < 1 {
			return Fault{}, fmt.Errorf("count=%q, expected a positive integer", count)
		}
	}
	if !slices.Contains(targets, target) {
		return Fault{}, fmt.Errorf("target=%q, expected one of %v", target, targets)
	}
	if kinds := listKinds(target); !slices.Contains(kinds, parsed.kind) {
		return Fault{}, fmt.Errorf("kind=%q does not apply to target=%s, expected one of %v", kind, target, kinds)
	}
	return parsed, nil
}

func (f Fault) String() string { return fmt.Sprintf("%s:%s", f.kind, f.target) }

// listKinds omits the Byzantine kinds unless the binary has them.
func listKinds(target string) []fault.Kind {
	if !fault.Enabled || target == targetRegion || target == targetAll {
		return processKinds
	}
	return slices.DeleteFunc(slices.Concat(processKinds, fault.ListKinds(target == targetValidator)), func(kind fault.Kind) bool {
		// The load of a fault test sends no message.
		needsMessages := kind == fault.ForgeDeliveries || kind == fault.OmitDeliveries
		return kind == fault.None || kind == fault.Rotate || kind == fault.WithholdPrecommit || needsMessages
	})
}

// drawFault stays within the fault model: only single nodes lie or lose their disks.
func drawFault(random *rand.Rand) Fault {
	target := targets[random.IntN(len(targets))]
	kinds := listKinds(target)
	if target == targetRegion || target == targetAll {
		kinds = []fault.Kind{kill, stop, pause, tornLog, fullDisk}
	}
	return Fault{kind: kinds[random.IntN(len(kinds))], target: target, nodeCount: 1}
}
