package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// isProtocol1 is the gate of every rule that protocol 2 has changed. Under protocol 1, no verdict
// and no write may ever change, because validators execute its blocks again.
func (t *transition) isProtocol1() bool { return t.getProtocolVersion() == 1 }

// hasProtocol3 is the gate of every rule that protocol 3 has changed.
func (t *transition) hasProtocol3() bool { return t.getProtocolVersion() >= 3 }

// hasProtocol4 is the gate of every rule that protocol 4 has changed.
func (t *transition) hasProtocol4() bool { return t.getProtocolVersion() >= 4 }

func (t *transition) getProtocolVersion() uint32 {
	return protocol.DecodeVersion(t.summary.ProtocolVersion)
}

// CheckProtocolSupported returns an error unless this binary implements a protocol version.
func CheckProtocolSupported(version uint32) error {
	if version > protocol.LatestProtocolVersion {
		return fmt.Errorf("the network needs protocol_version=%d, and this binary implements up to %d: install a later release",
			version, protocol.LatestProtocolVersion)
	}
	return nil
}

// validateVersionField leaves version 1 a single encoding, so that equal rules have equal hashes.
func validateVersionField(field string, version uint32) error {
	if version == 1 {
		return fmt.Errorf("%s=1 must be omitted", field)
	}
	return nil
}

// versionMarker is the transaction that begins a protocol version. Nobody signs it: governance has
// authorized it with the halt, and the validators that vote for its block implement the version.
type versionMarker struct{ version uint32 }

func (m *versionMarker) getPoolKey() poolKey {
	return poolKey{group: poolGroup{kind: kindVersionMarker}}
}

func (m *versionMarker) check(t *transition) (verificationTask, error) {
	if !t.hasBlock || !followsHalt(t.summary, t.height) {
		return verificationTask{}, fmt.Errorf("a version marker is valid only in the block after halt_height=%d", t.summary.HaltHeight)
	}
	if err := protocol.CheckBounds("protocol_version", m.version, t.getProtocolVersion()+1, math.MaxUint32); err != nil {
		return verificationTask{}, err
	}
	return verificationTask{}, CheckProtocolSupported(m.version)
}

// errMarkerNotAlone keeps every other transaction under a single version's rules.
var errMarkerNotAlone = errors.New("a version marker must be the only transaction of its block")

func (m *versionMarker) include(t *transition) error {
	if t.transactionCount > 0 {
		return errMarkerNotAlone
	}
	t.beginProtocolVersion(m.version, t.height)
	t.result.BeginsVersion = true
	return nil
}

// beginProtocolVersion migrates the state from any earlier version. startHeight is the first block under version.
func (t *transition) beginProtocolVersion(version uint32, startHeight uint64) {
	wasProtocol1 := t.isProtocol1()
	t.summary.ProtocolVersion = version
	if t.hasProtocol4() {
		t.summary.ProtocolStartHeight = startHeight
	}
	if t.summary.ApprovedProtocolVersion <= version {
		t.summary.ApprovedProtocolVersion = 0
	}
	if wasProtocol1 {
		t.summary.ValidatorSetCountStartHeight = t.height
		t.recordUnstartedRuntimes()
		t.recordProtocol1Decisions()
	}
	t.writeSummary()
}

func followsHalt(summary *pb.LedgerSummary, height uint64) bool {
	return summary.HaltHeight != 0 && height-1 == summary.HaltHeight
}

// findDueMarker returns the version of the marker with which alone this binary proposes and prevotes the
// block, or 0. That is the version that the validators have signalled, and otherwise its latest.
func (t *transition) findDueMarker() uint32 {
	if !followsHalt(t.summary, t.height) || t.getProtocolVersion() == protocol.LatestProtocolVersion {
		return 0
	}
	return cmp.Or(t.findVersionWithoutHalt(), protocol.LatestProtocolVersion)
}

func encodeVersionMarker(version uint32) []byte {
	marker := &pb.VersionMarker{ProtocolVersion: version}
	return protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_VersionMarker{VersionMarker: marker}})
}

// CheckProposal returns an error if a validator must not prevote the valid block that gave this
// result. If the others commit that block, the validator still applies it.
func (r *Result) CheckProposal() error {
	if r.missingMarker != 0 {
		return fmt.Errorf("the block after the halt lacks the marker of protocol_version=%d: its proposer runs an earlier release",
			r.missingMarker)
	}
	return nil
}
