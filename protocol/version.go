package protocol

import (
	"crypto/sha256"
	"encoding/binary"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// The highest versions of the replicated rules that this release implements. It implements all lower
// ones too, because a node executes every block and round under the version that was in force for it.
const (
	// LatestProtocolVersion covers the ledger's rules, and who proposes a block.
	LatestProtocolVersion = 4
	// LatestEngineVersion covers the execution of a round.
	LatestEngineVersion = 4
	// LatestApplicationVersion covers all builtin applications.
	LatestApplicationVersion = 3
)

// DecodeVersion returns the version that a message's field names. Version 1 had no such fields.
func DecodeVersion(field uint32) uint32 { return max(field, 1) }

// SetLatestVersions makes a descriptor, whose code must be set, name the latest versions.
func SetLatestVersions(descriptor *pb.RuntimeDescriptor) {
	SetNetworkVersions(descriptor, &pb.LedgerSummary{ProtocolVersion: LatestProtocolVersion})
}

// SetNetworkVersions makes a descriptor, whose code must be set, name the versions that were released with
// the network's protocol. Its compute nodes may lack later ones, and protocol 1 refuses all versions.
func SetNetworkVersions(descriptor *pb.RuntimeDescriptor, summary *pb.LedgerSummary) {
	protocolVersion := DecodeVersion(summary.GetProtocolVersion())
	if protocolVersion == 1 {
		return
	}
	descriptor.EngineVersion = max(descriptor.EngineVersion, min(protocolVersion, LatestEngineVersion))
	descriptor.ApplicationVersion = 0
	if descriptor.GetBuiltin() != "" {
		descriptor.ApplicationVersion = SelectApplicationVersion(protocolVersion)
	}
}

// SelectApplicationVersion returns the version of the builtin applications that was released with a protocol or an
// engine version from 2 on.
func SelectApplicationVersion(releasedVersion uint32) uint32 {
	if releasedVersion < 4 {
		return 2
	}
	return LatestApplicationVersion
}

// HashVote returns what the seats of committee sign to vote for a header. It covers the committee's
// versions unless all are 1, so the vote of a binary that ignores them counts neither toward a quorum
// nor as evidence.
func (c *Chain) HashVote(committee *pb.Committee, headerHash Hash) Hash {
	engineVersion := DecodeVersion(committee.GetEngineVersion())
	applicationVersion := DecodeVersion(committee.GetApplicationVersion())
	if engineVersion == 1 && applicationVersion == 1 {
		return headerHash
	}
	var versions [8]byte
	binary.BigEndian.PutUint32(versions[0:], engineVersion)
	binary.BigEndian.PutUint32(versions[4:], applicationVersion)
	return c.Hash(DomainVersionedVote, versions[:], headerHash[:])
}

// GetSupportedVersions returns what this binary states about itself in the ledger that summary
// describes. That is nil under protocol 1, which refuses a statement with versions.
func GetSupportedVersions(summary *pb.LedgerSummary) *pb.SupportedVersions {
	if DecodeVersion(summary.GetProtocolVersion()) == 1 {
		return nil
	}
	return &pb.SupportedVersions{
		ProtocolVersion:    LatestProtocolVersion,
		EngineVersion:      LatestEngineVersion,
		ApplicationVersion: LatestApplicationVersion,
	}
}

// EncodeObservedHeight returns a statement's observed_height, which protocols 1 and 2 lack.
func EncodeObservedHeight(summary *pb.LedgerSummary, height uint64) uint64 {
	if summary.GetProtocolVersion() < 3 {
		return 0
	}
	return height
}

// ComputeCompiledHash returns the entry of a statement's compiled_wasm_hashes for a module under engineVersion.
// Engine 3 needs a compilation of its own, which only protocol 3 tells from the earlier one.
func ComputeCompiledHash(wasmHash []byte, engineVersion, protocolVersion uint32) []byte {
	if engineVersion < 3 || protocolVersion < 3 {
		return wasmHash
	}
	hash := sha256.Sum256(append([]byte("maren/compiled/engine-3/"), wasmHash...))
	return hash[:]
}

// RuntimeVersions is a RuntimeDescriptor or a Committee.
type RuntimeVersions interface {
	GetEngineVersion() uint32
	GetApplicationVersion() uint32
}

// SupportsVersions reports whether the node of a statement, which may be nil, implements the required
// versions. A node that does not is unready, and must get no data of rounds under those versions.
func SupportsVersions(statement *pb.NodeStatement, required RuntimeVersions) bool {
	supported := statement.GetVersions()
	return DecodeVersion(supported.GetEngineVersion()) >= required.GetEngineVersion() &&
		DecodeVersion(supported.GetApplicationVersion()) >= required.GetApplicationVersion()
}
