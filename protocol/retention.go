package protocol

import (
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const (
	// DefaultRetention is what the commands give a new runtime.
	DefaultRetention = 7 * 24 * time.Hour
	// MinRetention bounds a descriptor's retention_ms, unless that is 0.
	MinRetention = time.Second
	// MaxRetention exceeds every duty to keep records, and fits a time.Duration.
	MaxRetention = 100 * 366 * 24 * time.Hour
	// MinRetentionVersion is the first protocol and engine version with retention_ms and archive_hosts.
	MinRetentionVersion = 4
)

// GetRetention returns 0 if the members have agreed on none.
func GetRetention(descriptor *pb.RuntimeDescriptor) time.Duration {
	return time.Duration(descriptor.GetRetentionMs()) * time.Millisecond
}

// SetDefaultRetention completes the descriptor of a new runtime, whose versions must be set. Unless the members have
// named the archive hosts, the default cuts nothing that a node's operator has chosen to keep.
func SetDefaultRetention(descriptor *pb.RuntimeDescriptor) {
	if descriptor.RetentionMs == 0 && descriptor.EngineVersion >= MinRetentionVersion {
		descriptor.RetentionMs = DefaultRetention.Milliseconds()
		descriptor.AllowsLongerRetention = len(descriptor.ArchiveHosts) == 0
	}
}
