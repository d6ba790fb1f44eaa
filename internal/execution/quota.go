package execution

import (
	"encoding/binary"
	"fmt"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const counterValueBytes = 8

// quota bounds one kind of row. An owner may hold as many bytes as remain free, so one alone gets half. It decides
// by the parent state alone, so its counters make no transactions of a round conflict.
type quota struct {
	parent store.Reader
	// prefix is the key of the total. With an owner appended, it is that of the owner's counter.
	prefix                 string
	limitBytes, totalBytes int64
	// shares holds the owners of the round's transactions.
	shares map[string]*quotaShare
}

// quotaShare is one owner's part of a quota in one round.
type quotaShare struct {
	isExceeded  bool
	growthBytes int64
}

// loadShare returns the owner's share, and keeps it in cached for the next call.
func (q *quota) loadShare(cached **quotaShare, owner []byte) (_ *quotaShare, err error) {
	if *cached == nil {
		*cached = q.shares[string(owner)]
	}
	if *cached == nil {
		*cached = &quotaShare{}
		q.shares[string(owner)] = *cached
		(*cached).isExceeded, err = q.isExceeded(string(owner))
	}
	return *cached, err
}

func (q *quota) readCounter(owner string) (usedBytes int64, _ error) {
	value, found, err := q.parent.Get([]byte(q.prefix + owner))
	if err != nil || !found {
		return 0, err
	}
	if len(value) != counterValueBytes {
		return 0, fmt.Errorf("quota counter key=%x has size_bytes=%d, expected %d", q.prefix+owner, len(value), counterValueBytes)
	}
	return int64(binary.BigEndian.Uint64(value)), nil
}

// isExceeded refuses nobody below half of the limit, not even an owner whose counter includes rows that others have deleted.
func (q *quota) isExceeded(owner string) (bool, error) {
	if !q.isHalfUsed() {
		return false, nil
	}
	usedBytes, err := q.readCounter(owner)
	return usedBytes >= q.limitBytes-q.totalBytes, err
}

func (q *quota) isHalfUsed() bool { return q.totalBytes >= q.limitBytes-q.totalBytes }

// encodeCounter stores no negative count, so deleting the rows of others, or uncounted ones, saves up no claim.
func (q *quota) encodeCounter(owner string, usedBytes int64) *pb.Write {
	write := &pb.Write{Key: []byte(q.prefix + owner), Deleted: usedBytes <= 0}
	if !write.Deleted {
		write.Value = binary.BigEndian.AppendUint64(nil, uint64(usedBytes))
	}
	return write
}

// appendWrites adds the counters that the round changes, in any order. The total includes the owners' counters themselves.
func (q *quota) appendWrites(writes []*pb.Write) ([]*pb.Write, error) {
	totalBytes := q.totalBytes
	for owner, share := range q.shares {
		addedBytes := share.growthBytes
		if addedBytes == 0 {
			continue
		}
		usedBytes, err := q.readCounter(owner)
		if err != nil {
			return nil, err
		}
		write := q.encodeCounter(owner, usedBytes+addedBytes)
		totalBytes += addedBytes + measureWrite(write) - measureWrite(q.encodeCounter(owner, usedBytes))
		writes = append(writes, write)
	}
	if totalBytes != q.totalBytes {
		writes = append(writes, q.encodeCounter("", totalBytes))
	}
	return writes, nil
}
