package fault

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// fileName is the file in a node directory that holds the node's Kind.
	fileName = "fault"
	// deviationFileName holds the Kind under which the node last deviated from the protocol.
	deviationFileName = "fault-deviation"
	// ReloadInterval is the longest time for which a node keeps its Kind after SetKind.
	ReloadInterval = 100 * time.Millisecond
)

// Kind names a Byzantine behaviour.
type Kind string

// None is honest behaviour.
const None Kind = "none"

// The kinds of compute nodes.
const (
	WrongRoot        Kind = "wrong-root"
	Slow             Kind = "slow"
	SlowLink         Kind = "slow-link"
	EmptyRounds      Kind = "empty-rounds"
	Silent           Kind = "silent"
	Equivocate       Kind = "equivocate"
	Censor           Kind = "censor"
	WithholdBatch    Kind = "withhold-batch"
	WithholdWriteLog Kind = "withhold-write-log"
	StaleReads       Kind = "stale-reads"
	IncompleteReads  Kind = "incomplete-reads"
	CorruptChunks    Kind = "corrupt-chunks"
	TrickleChunks    Kind = "trickle-chunks"
	ForgeDeliveries  Kind = "forge-deliveries"
	OmitDeliveries   Kind = "omit-deliveries"
	// Rotate, set on every compute node, keeps a lying or slow primary in 5% of the committees.
	Rotate Kind = "rotate"
)

// The kinds of validators.
const (
	WithholdReveal    Kind = "withhold-reveal"
	InvalidReveal     Kind = "invalid-reveal"
	InvalidDealing    Kind = "invalid-dealing"
	InvalidCommitment Kind = "invalid-commitment"
	// WithholdPrecommit leaves a block with a round locked and uncommitted, if the quorum needs this validator.
	WithholdPrecommit Kind = "withhold-precommit"
)

// ListKinds returns the kinds that apply to a validator or to a compute node.
func ListKinds(isValidator bool) []Kind {
	if isValidator {
		return []Kind{None, WithholdReveal, InvalidReveal, InvalidDealing, InvalidCommitment, WithholdPrecommit}
	}
	return []Kind{
		None, WrongRoot, Slow, Silent, Equivocate, Censor, WithholdBatch, WithholdWriteLog,
		StaleReads, IncompleteReads, CorruptChunks, TrickleChunks, SlowLink, EmptyRounds, Rotate, ForgeDeliveries, OmitDeliveries,
	}
}

// SetKind selects the behaviour of the node in nodeDirectory, also across its restarts.
func SetKind(nodeDirectory string, isValidator bool, kind Kind) error {
	if kinds := ListKinds(isValidator); !slices.Contains(kinds, kind) {
		return fmt.Errorf("kind=%q does not apply to this node, expected one of %v", kind, kinds)
	}
	if !Enabled && kind != None {
		return errors.New("this binary has no Byzantine behaviours: build it with -tags faults")
	}
	return os.WriteFile(filepath.Join(nodeDirectory, fileName), []byte(kind), 0o600)
}

// TakeDeviation returns the Kind under which the node has last deviated from the protocol since the
// previous call, or None.
func TakeDeviation(nodeDirectory string) (Kind, error) {
	path := filepath.Join(nodeDirectory, deviationFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return None, nil
	} else if err != nil {
		return None, err
	}
	return Kind(content), os.Remove(path)
}
