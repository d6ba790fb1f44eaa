package idempotency

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	formatVersion = 1

	identityKey = "identity"
	// recordPrefix is followed by a recordID, and agePrefix by a creation time and a recordID.
	recordPrefix = 'r'
	agePrefix    = 't'
)

// recordID is the hash of an idempotency key.
type recordID [sha256.Size]byte

func (id recordID) encodeKey() []byte { return append([]byte{recordPrefix}, id[:]...) }

func encodeAgePrefix(unixMs int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{agePrefix}, uint64(max(unixMs, 0)))
}

type recordTable struct{ *pebble.DB }

// openRecords refuses a directory of another network or account, whose records would be wrong answers.
func openRecords(directory, owner string) (recordTable, error) {
	if err := configfile.CreateDirectory(directory); err != nil {
		return recordTable{}, err
	}
	database, err := pebble.Open(directory, store.NewPebbleOptions(store.Options{}))
	if errors.Is(err, syscall.EAGAIN) {
		return recordTable{}, errors.New("another process is using it")
	} else if err != nil {
		return recordTable{}, err
	}
	records, identity := recordTable{database}, fmt.Sprintf("format_version=%d %s", formatVersion, owner)
	stored, err := records.readValue([]byte(identityKey))
	if err == nil && stored == nil {
		err = database.Set([]byte(identityKey), []byte(identity), pebble.Sync)
	} else if err == nil && string(stored) != identity {
		err = fmt.Errorf("it has %s, expected %s", stored, identity)
	}
	if err != nil {
		return recordTable{}, errors.Join(err, database.Close())
	}
	return records, nil
}

func (t recordTable) readValue(key []byte) ([]byte, error) {
	value, closer, err := t.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return slices.Clone(value), closer.Close()
}

// readRecord returns an empty record if there is none.
func (t recordTable) readRecord(id recordID) (*pb.IdempotencyRecord, error) {
	record := &pb.IdempotencyRecord{}
	encoded, err := t.readValue(id.encodeKey())
	return record, errors.Join(err, proto.Unmarshal(encoded, record))
}

// syncLog makes all earlier writes durable. Pebble syncs a full log before it writes to the next.
func (t recordTable) syncLog() error { return t.LogData(nil, pebble.Sync) }

func (t recordTable) writeRecord(id recordID, record *pb.IdempotencyRecord) error {
	batch := t.NewBatch()
	return errors.Join(
		batch.Set(id.encodeKey(), protocol.Marshal(record), nil),
		batch.Set(append(encodeAgePrefix(record.CreationUnixMs), id[:]...), nil, nil),
		batch.Commit(pebble.NoSync), batch.Close(),
	)
}

func (t recordTable) deleteRecords(ctx context.Context, createdBefore time.Time) error {
	ages, err := t.NewIter(&pebble.IterOptions{LowerBound: encodeAgePrefix(0), UpperBound: encodeAgePrefix(createdBefore.UnixMilli())})
	if err != nil {
		return err
	}
	for valid := ages.First(); valid && err == nil && ctx.Err() == nil; valid = ages.Next() {
		batch, id := t.NewBatch(), recordID(ages.Key()[len(ages.Key())-sha256.Size:])
		err = errors.Join(batch.Delete(ages.Key(), nil), batch.Delete(id.encodeKey(), nil), batch.Commit(pebble.NoSync), batch.Close())
	}
	return errors.Join(err, ages.Close())
}
