package protocol

import (
	"encoding/binary"
	"fmt"

	"github.com/maren-ledger/maren/internal/wire"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// SaltSize is the length of a salt in bytes.
const SaltSize = 16

// ApplicationWrites is the part of a write log that a reader may see. It shows nothing about the engine's rows.
type ApplicationWrites struct {
	// Encoded is a WriteLog that has only the writes in ApplicationSpace.
	Encoded []byte
	Salt    [SaltSize]byte
	// EngineHash covers all other bytes of the log, and with them WriteLog.salt, from which Salt does not derive.
	EngineHash Hash
}

// SplitWriteLog returns the application's part of an encoded WriteLog, which refers to encoded. It returns false
// for a log without an application_salt, which engine versions 1 to 3 write.
func (c *Chain) SplitWriteLog(encoded []byte) (_ ApplicationWrites, isSplit bool) {
	const deletedPrefixesField, writesField, saltField, applicationSaltField, keyField = 1, 2, 3, 4, 1
	fields := wire.Reader(encoded)
	fields.SkipElements(deletedPrefixesField)
	// No key sorts before ApplicationSpace, so its writes are the first.
	start := len(encoded) - len(fields)
	end, isApplicationKey := start, true
	for write, found := fields.ReadElement(writesField); found; write, found = fields.ReadElement(writesField) {
		if !isApplicationKey {
			continue
		}
		key := write.ReadBytes(keyField)
		if isApplicationKey = len(key) > 0 && key[0] == ApplicationSpace; isApplicationKey {
			end = len(encoded) - len(fields)
		}
	}
	fields.ReadBytes(saltField)
	salt := fields.ReadBytes(applicationSaltField)
	if len(salt) != SaltSize || !fields.IsDone() {
		return ApplicationWrites{}, false
	}
	engineHash := c.Hash(DomainEngineWrites, binary.BigEndian.AppendUint64(nil, uint64(start)), encoded[:start], encoded[end:])
	return ApplicationWrites{Encoded: encoded[start:end], Salt: [SaltSize]byte(salt), EngineHash: engineHash}, true
}

// HashWriteLog returns the write_log_hash of an encoded WriteLog. In both of its forms, it covers every byte.
func (c *Chain) HashWriteLog(encoded []byte) Hash {
	if part, isSplit := c.SplitWriteLog(encoded); isSplit {
		return c.hashSplitWriteLog(part)
	}
	return c.Hash(DomainWriteLog, encoded)
}

func (c *Chain) hashSplitWriteLog(part ApplicationWrites) Hash {
	applicationHash := c.Hash(DomainApplicationWrites, part.Salt[:], part.Encoded)
	return c.Hash(DomainSplitWriteLog, applicationHash[:], part.EngineHash[:])
}

// CheckApplicationWrites verifies that part holds all of the application's writes in the round of header.
func (c *Chain) CheckApplicationWrites(header *pb.RoundHeader, part ApplicationWrites) error {
	if expected := header.GetOutput().GetWriteLogHash(); !c.hashSplitWriteLog(part).Equal(expected) {
		return fmt.Errorf("round=%d: the application's writes do not match write_log_hash=%x", header.GetInput().GetRound(), expected)
	}
	return nil
}
