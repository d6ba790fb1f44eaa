package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/internal/wire"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const (
	// SaltSize is the length of a salt in bytes.
	SaltSize = 16
	// ChangeChunkBytes is the size of the chunks in which the application's writes are hashed. A round's writes can
	// exceed a client's message, and each message must be verifiable by itself.
	ChangeChunkBytes = 1 << 20
)

// The field numbers of WriteLog and Write.
const (
	deletedPrefixesField, writesField, saltField, applicationSaltField = 1, 2, 3, 4
	keyField, valueField, deletedField                                 = 1, 2, 3
)

// findApplicationWrites returns the span of the application's writes in an encoded WriteLog. The salt is nil for a
// log of engine versions 1 to 3.
func findApplicationWrites(encoded []byte) (start, end int, salt []byte) {
	// No key sorts before ApplicationSpace, so its writes are the first.
	start = findFirstWrite(encoded)
	fields := wire.Reader(encoded[start:])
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
	if salt = fields.ReadBytes(applicationSaltField); len(salt) != SaltSize || !fields.IsDone() {
		return 0, 0, nil
	}
	return start, end, salt
}

// findFirstWrite returns the offset of the writes in an encoded WriteLog.
func findFirstWrite(encoded []byte) int {
	fields := wire.Reader(encoded)
	fields.SkipElements(deletedPrefixesField)
	return len(encoded) - len(fields)
}

// SplitWriteLog returns the application's part of an encoded WriteLog, which refers to encoded. It returns nil
// for a log without an application_salt, which engine versions 1 to 3 write.
func (c *Chain) SplitWriteLog(encoded []byte) *pb.ApplicationWrites {
	start, end, salt := findApplicationWrites(encoded)
	if salt == nil {
		return nil
	}
	engineHash := c.Hash(DomainEngineWrites, binary.BigEndian.AppendUint64(nil, uint64(start)), encoded[:start], encoded[end:])
	return &pb.ApplicationWrites{Encoded: encoded[start:end], Salt: salt, EngineHash: engineHash[:]}
}

// AppendEngineWrites appends an encoded WriteLog without part, which is its result of SplitWriteLog.
func AppendEngineWrites(buffer, encoded []byte, part *pb.ApplicationWrites) []byte {
	start := findFirstWrite(encoded)
	return append(append(buffer, encoded[:start]...), encoded[start+len(part.GetEncoded()):]...)
}

// JoinWriteLog reverses AppendEngineWrites. It returns false if part is nil although the log had one.
func JoinWriteLog(remainder []byte, part *pb.ApplicationWrites) (encoded []byte, isComplete bool) {
	if part == nil {
		_, _, salt := findApplicationWrites(remainder)
		return remainder, salt == nil
	}
	start := findFirstWrite(remainder)
	return slices.Concat(remainder[:start], part.Encoded, remainder[start:]), true
}

// HashWriteLog returns the write_log_hash of an encoded WriteLog. In both of its forms, it covers every byte.
func (c *Chain) HashWriteLog(encoded []byte) Hash {
	if part := c.SplitWriteLog(encoded); part != nil {
		return c.hashSplitWriteLog(part.Salt, c.appendChunkHashes(nil, splitChunks(part)), part.EngineHash)
	}
	return c.Hash(DomainWriteLog, encoded)
}

// splitChunks returns at least one chunk.
func splitChunks(part *pb.ApplicationWrites) [][]byte {
	if len(part.GetEncoded()) == 0 {
		return [][]byte{nil}
	}
	return slices.Collect(slices.Chunk(part.Encoded, ChangeChunkBytes))
}

func (c *Chain) appendChunkHashes(hashes []byte, chunks [][]byte) []byte {
	for _, chunk := range chunks {
		hash := c.Hash(DomainChangeChunk, chunk)
		hashes = append(hashes, hash[:]...)
	}
	return hashes
}

func (c *Chain) hashSplitWriteLog(salt, chunkHashes, engineHash []byte) Hash {
	applicationHash := c.Hash(DomainApplicationWrites, salt, chunkHashes)
	return c.Hash(DomainSplitWriteLog, applicationHash[:], engineHash)
}

// CheckApplicationWrites verifies that an untrusted part holds all of the application's writes in the round of header.
func (c *Chain) CheckApplicationWrites(header *pb.RoundHeader, part *pb.ApplicationWrites) error {
	return c.checkChunkHashes(header, part.GetSalt(), c.appendChunkHashes(nil, splitChunks(part)), part.GetEngineHash())
}

func (c *Chain) checkChunkHashes(header *pb.RoundHeader, salt, chunkHashes, engineHash []byte) error {
	expected := header.GetOutput().GetWriteLogHash()
	if len(salt) != SaltSize || !c.hashSplitWriteLog(salt, chunkHashes, engineHash).Equal(expected) {
		return fmt.Errorf("round=%d: the application's writes do not match write_log_hash=%x", header.GetInput().GetRound(), expected)
	}
	return nil
}

// DecodeApplicationWrites visits each write of ApplicationWrites.encoded with its application key. The arguments refer
// to encoded.
func DecodeApplicationWrites(encoded []byte, visit func(key, value []byte, isDeleted bool)) error {
	for fields := wire.Reader(encoded); !fields.IsDone(); {
		write, found := fields.ReadElement(writesField)
		key, value, isDeleted := write.ReadBytes(keyField), write.ReadBytes(valueField), write.ReadVarint(deletedField) != 0
		if !found || !write.IsDone() || len(key) == 0 || key[0] != ApplicationSpace {
			return fmt.Errorf("the application's writes are malformed before offset=%d", len(encoded)-len(fields))
		}
		visit(key[1:], value, isDeleted)
	}
	return nil
}
