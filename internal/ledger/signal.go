package ledger

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A validator's statement signals the protocol version that its binary implements. Signals decide only when a
// version begins. The members decide whether it does, or a few large ones could change the rules alone.

// signalEpochs is how many epochs a signal counts, including that of its statement. A validator that returns
// to a release without signals cannot withdraw its last one.
const signalEpochs = 2

// ComputeSignalThreshold returns how many validators must signal a version: five sixths, so that the chain
// tolerates a further sixth of failures while the others upgrade.
func ComputeSignalThreshold(validatorCount int) int { return (5*validatorCount + 5) / 6 }

// GetSignalledVersion returns the protocol version that a status, which may be nil, signals in epoch, or 0.
func GetSignalledVersion(status *pb.NodeStatus, epoch uint64) uint32 {
	if epoch >= status.GetEpoch()+signalEpochs {
		return 0
	}
	return status.GetStatement().GetVersions().GetProtocolVersion()
}

// NeedsSignal reports whether a validator with this binary should send a statement. It repeats its signal in
// each epoch only while that is above the version in force.
func NeedsSignal(state store.Reader, validator string) (bool, error) {
	t := newReadTransition(state)
	own, status := protocol.GetSupportedVersions(t.summary), t.readStatus(validator)
	// A signal must not replace the nonce that another directory of the validator has yet to see.
	if own == nil || !slices.Contains(t.summary.Validators, validator) || t.findKeyAwaitingPower(validator) != nil {
		return false, t.failure
	}
	isAhead := own.ProtocolVersion > t.summary.ProtocolVersion
	return isAhead && status.Epoch < t.summary.Epoch || !proto.Equal(own, status.GetStatement().GetVersions()), t.failure
}

// findSignalledVersion returns the highest version for which enough of the validators signal, or 0.
func (t *transition) findSignalledVersion(validators []string) uint32 {
	if len(validators) == 0 {
		return 0
	}
	var versions []uint32
	for _, name := range validators {
		versions = append(versions, GetSignalledVersion(t.readStatus(name), t.summary.Epoch))
	}
	slices.Sort(versions)
	return versions[len(versions)-ComputeSignalThreshold(len(versions))]
}

// approveProtocolVersion sets no upper bound, which would make a verdict depend on the validator's binary.
func (t *transition) approveProtocolVersion(version uint32) error {
	if version != 0 {
		if err := protocol.CheckBounds("protocol_version", version, t.getProtocolVersion()+1, math.MaxUint32); err != nil {
			return err
		}
	}
	t.summary.ApprovedProtocolVersion = version
	return nil
}

func (t *transition) isApprovedVersionSignalled() bool {
	approved := t.summary.ApprovedProtocolVersion
	return approved != 0 && t.findSignalledVersion(t.summary.Validators) >= approved
}

// CanSignalsReplaceHalt reports whether the protocol in force has signals, but no set_protocol_version. A
// vote for a halt then serves as the approval.
func CanSignalsReplaceHalt(summary *pb.LedgerSummary) bool {
	return summary.ProtocolVersion == 2 || summary.ProtocolVersion == 3
}

// findVersionWithoutHalt returns the version that follows halt_height at once, or 0 if the validators must stop.
// It decides no verdict, only what this binary proposes and prevotes.
func (t *transition) findVersionWithoutHalt() uint32 {
	if !CanSignalsReplaceHalt(t.summary) {
		return 0
	}
	version := t.findSignalledVersion(t.summary.Validators)
	// The previous epoch's validators, which elected this one, sign the block after the activation.
	if t.summary.EpochStartHeight == t.summary.HaltHeight {
		setup := &pb.BeaconSetup{}
		t.readRow(getTranscriptTables(t.summary.Epoch).setup.Key(""), setup)
		var outgoing []string
		for _, participant := range setup.Participants {
			outgoing = append(outgoing, participant.Validator)
		}
		version = min(version, t.findSignalledVersion(outgoing))
	}
	if version <= t.getProtocolVersion() || version > protocol.LatestProtocolVersion {
		return 0
	}
	return version
}

// MaySkipHalt reports whether, in the state at halt_height, enough validators signal a later version that
// this binary implements. They then begin it without stopping.
func MaySkipHalt(state store.Reader) (bool, error) {
	t := newReadTransition(state)
	version := t.findVersionWithoutHalt()
	return version != 0, t.failure
}
