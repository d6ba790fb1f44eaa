package store

import (
	"bytes"
	"errors"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ErrInvalidWriteLog reports a write log that is unsorted or exceeds a limit.
var ErrInvalidWriteLog = errors.New("invalid write log")

// validateWriteLog names entries by index, because keys are confidential and errors are logged.
func validateWriteLog(log *pb.WriteLog) error {
	for index := range log.GetDeletedPrefixes() {
		if err := validatePrefix(log.DeletedPrefixes, index); err != nil {
			return fmt.Errorf("%w: prefix_index=%d: %w", ErrInvalidWriteLog, index, err)
		}
	}
	for index := range log.GetWrites() {
		if err := validateWrite(log.Writes, index); err != nil {
			return fmt.Errorf("%w: write_index=%d: %w", ErrInvalidWriteLog, index, err)
		}
	}
	return nil
}

func validatePrefix(prefixes [][]byte, index int) error {
	switch prefix := prefixes[index]; {
	case len(prefix) > protocol.MaxKeyBytes:
		return fmt.Errorf("prefix_bytes=%d exceeds max_key_bytes=%d", len(prefix), protocol.MaxKeyBytes)
	case index > 0 && bytes.Compare(prefixes[index-1], prefix) >= 0:
		return errors.New("prefix is not above the previous prefix")
	case index > 0 && bytes.HasPrefix(prefix, prefixes[index-1]):
		return errors.New("prefix extends the previous prefix")
	}
	return nil
}

func validateWrite(writes []*pb.Write, index int) error {
	switch write := writes[index]; {
	case write == nil:
		return errors.New("write is nil")
	case len(write.Key) > protocol.MaxKeyBytes:
		return fmt.Errorf("key_bytes=%d exceeds max_key_bytes=%d", len(write.Key), protocol.MaxKeyBytes)
	case len(write.Value) > protocol.MaxValueBytes:
		return fmt.Errorf("value_bytes=%d exceeds max_value_bytes=%d", len(write.Value), protocol.MaxValueBytes)
	case write.Deleted && len(write.Value) > 0:
		return fmt.Errorf("deletion has value_bytes=%d, expected 0", len(write.Value))
	case index > 0 && bytes.Compare(writes[index-1].Key, write.Key) >= 0:
		return errors.New("key is not above the previous key")
	}
	return nil
}
