package store

import (
	"bytes"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// ApplySequence returns the version that calling Apply for each of logs in turn would. It builds and
// hashes each page once, and therefore computes none of the roots in between.
func (v *Version) ApplySequence(logs []*pb.WriteLog) (*Version, error) {
	for _, log := range logs {
		if err := validateWriteLog(log); err != nil {
			return nil, err
		}
	}
	return v.deriveVersion(mergeWriteLogs(logs), v.number+uint64(len(logs)))
}

// mergeWriteLogs returns one valid write log with the effect of the valid logs, oldest first.
func mergeWriteLogs(logs []*pb.WriteLog) *pb.WriteLog {
	merged, writtenKeys := &pb.WriteLog{}, map[string]bool{}
	// Newest first, so that merged holds what overrides the current log. A log deletes before it writes.
	for _, log := range slices.Backward(logs) {
		for _, write := range log.GetWrites() {
			if !writtenKeys[string(write.Key)] && !hasAnyPrefix(write.Key, merged.DeletedPrefixes) {
				writtenKeys[string(write.Key)] = true
				merged.Writes = append(merged.Writes, write)
			}
		}
		if len(log.GetDeletedPrefixes()) > 0 {
			merged.DeletedPrefixes = mergePrefixes(merged.DeletedPrefixes, log.DeletedPrefixes)
		}
	}
	slices.SortFunc(merged.Writes, func(a, b *pb.Write) int { return bytes.Compare(a.Key, b.Key) })
	return merged
}

// mergePrefixes returns the sorted union, without the prefixes that extend another.
func mergePrefixes(first, second [][]byte) (merged [][]byte) {
	all := slices.Concat(first, second)
	slices.SortFunc(all, bytes.Compare)
	for _, prefix := range all {
		if len(merged) == 0 || !bytes.HasPrefix(prefix, merged[len(merged)-1]) {
			merged = append(merged, prefix)
		}
	}
	return merged
}

// hasAnyPrefix requires sorted prefixes, none of which extends another.
func hasAnyPrefix(key []byte, prefixes [][]byte) bool {
	index, found := slices.BinarySearchFunc(prefixes, key, bytes.Compare)
	return found || index > 0 && bytes.HasPrefix(key, prefixes[index-1])
}
