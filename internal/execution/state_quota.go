package execution

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

const (
	errQuotaExceeded sdk.Error = "quota_exceeded"

	// totalUsageKey is also the prefix of each account's row.
	totalUsageKey = string(protocol.UsageSpace)
	// sharedUsageKey counts all accounts without a role as one, because anyone can create them.
	sharedUsageKey = totalUsageKey + "\x00"
	usageValueSize = 8
)

// stateQuota lets an account add as many bytes to the application's rows as remain free of the descriptor's
// quota. It decides by the parent state alone, so the usage rows make no transactions of a round conflict.
// See journal/state-quota.md.
type stateQuota struct {
	parent     store.Reader
	totalBytes int64
	isExceeded map[protocol.PublicKey]bool
}

func loadStateQuota(
	parent store.Reader, descriptor *pb.RuntimeDescriptor, transactions []*protocol.Transaction,
) (*stateQuota, error) {
	totalBytes, _, err := readUsage(parent, totalUsageKey)
	if err != nil {
		return nil, err
	}
	quota := &stateQuota{parent: parent, totalBytes: totalBytes}
	freeBytes := cmp.Or(descriptor.StateQuotaBytes, protocol.DefaultStateQuotaBytes) - totalBytes
	// An account's count exceeds the total if others have deleted its rows.
	if totalBytes < freeBytes {
		return quota, nil
	}
	quota.isExceeded = map[protocol.PublicKey]bool{}
	for _, transaction := range transactions {
		if _, isKnown := quota.isExceeded[transaction.Account]; isKnown {
			continue
		}
		_, usedBytes, err := quota.findUsage(transaction.Account)
		if err != nil {
			return nil, err
		}
		quota.isExceeded[transaction.Account] = usedBytes >= freeBytes
	}
	return quota, nil
}

func readUsage(state store.Reader, key string) (usedBytes int64, found bool, _ error) {
	value, found, err := state.Get([]byte(key))
	if err != nil || !found {
		return 0, false, err
	}
	if len(value) != usageValueSize {
		return 0, false, fmt.Errorf("usage row key=%x has size_bytes=%d, expected %d", key, len(value), usageValueSize)
	}
	return int64(binary.BigEndian.Uint64(value)), true, nil
}

// findUsage returns the row that counts an account. One that has lost its roles keeps its own.
func (q *stateQuota) findUsage(account protocol.PublicKey) (key string, usedBytes int64, _ error) {
	key = totalUsageKey + string(account[:])
	usedBytes, found, err := readUsage(q.parent, key)
	if err != nil || found {
		return key, usedBytes, err
	}
	hasRole, err := HasAnyRole(q.parent, account)
	if err != nil || hasRole {
		return key, 0, err
	}
	usedBytes, _, err = readUsage(q.parent, sharedUsageKey)
	return sharedUsageKey, usedBytes, err
}

// insertUsageRows adds the rows that a round's growth changes to its sorted writes.
func (q *stateQuota) insertUsageRows(sorted []*pb.Write, growth map[protocol.PublicKey]int64) ([]*pb.Write, error) {
	counts := make(map[string]int64, len(growth)+1)
	totalBytes := q.totalBytes
	for account, addedBytes := range growth {
		if addedBytes == 0 {
			continue
		}
		key, usedBytes, err := q.findUsage(account)
		if err != nil {
			return nil, err
		}
		if _, isCounted := counts[key]; !isCounted {
			counts[key] = usedBytes
		}
		counts[key] += addedBytes
		totalBytes += addedBytes
	}
	if len(counts) == 0 {
		return sorted, nil
	}
	counts[totalUsageKey] = totalBytes
	rows := make([]*pb.Write, 0, len(counts))
	for key, usedBytes := range counts {
		// Deleting the rows of others, or those from before engine version 2, saves up no claim.
		row := &pb.Write{Key: []byte(key), Deleted: usedBytes <= 0}
		if !row.Deleted {
			row.Value = binary.BigEndian.AppendUint64(nil, uint64(usedBytes))
		}
		rows = append(rows, row)
	}
	slices.SortFunc(rows, compareWrites)
	index, _ := slices.BinarySearchFunc(sorted, rows[0], compareWrites)
	return slices.Insert(sorted, index, rows...), nil
}

// setsApplicationRow is false for deletions and role changes, which an account over its quota may still make.
func setsApplicationRow(writes map[string]*pb.Write) bool {
	for _, write := range writes {
		if !write.Deleted && write.Key[0] == protocol.ApplicationSpace {
			return true
		}
	}
	return false
}
