package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func validateRetention(descriptor *pb.RuntimeDescriptor) error {
	retentionMs, archiveHosts := descriptor.GetRetentionMs(), descriptor.GetArchiveHosts()
	switch {
	case retentionMs == 0 && descriptor.GetAllowsLongerRetention():
		return errors.New("allows_longer_retention needs retention_ms")
	case retentionMs == 0 && len(archiveHosts) == 0:
		return nil
	case retentionMs == 0:
		return errors.New("archive_hosts needs retention_ms")
	case descriptor.EngineVersion < protocol.MinRetentionVersion:
		return fmt.Errorf("retention_ms=%d needs engine_version=%d or later", retentionMs, protocol.MinRetentionVersion)
	}
	return cmp.Or(
		protocol.CheckBounds("retention_ms", retentionMs, protocol.MinRetention.Milliseconds(), protocol.MaxRetention.Milliseconds()),
		validateNames("archive_hosts", archiveHosts, protocol.MaxOperators),
	)
}

// checkRetentionChange refuses the removal of a retention, after which each node's settings would decide what it deletes.
// An archive host stays one when it is delisted or removed, so that only a vote on archive_hosts cuts its history.
func (t *transition) checkRetentionChange(current, proposed *pb.RuntimeDescriptor) error {
	if proposed.GetRetentionMs() == 0 && current.GetRetentionMs() != 0 {
		return fmt.Errorf("retention_ms is missing, and the runtime has retention_ms=%d", current.RetentionMs)
	}
	addedHosts := slices.DeleteFunc(slices.Clone(proposed.GetArchiveHosts()), func(name string) bool {
		return slices.Contains(current.GetArchiveHosts(), name)
	})
	return t.checkNamesRegistered("archive_hosts", protocol.TableOperators, addedHosts...)
}
