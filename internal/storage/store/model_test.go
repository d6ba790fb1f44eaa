package store

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pgregory.net/rapid"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const testChainID = "test"

var testChain = protocol.NewChain(testChainID)

// model is the reference state. It follows docs/store.md and shares no code with the store.
type model map[string]string

type modelRow struct{ key, value string }

func (m model) applyLog(log *pb.WriteLog) model {
	child := model{}
	maps.Copy(child, m)
	for _, prefix := range log.GetDeletedPrefixes() {
		maps.DeleteFunc(child, func(key, _ string) bool { return strings.HasPrefix(key, string(prefix)) })
	}
	for _, write := range log.GetWrites() {
		if write.Deleted {
			delete(child, string(write.Key))
		} else {
			child[string(write.Key)] = string(write.Value)
		}
	}
	return child
}

func (m model) listKeys() []string { return slices.Sorted(maps.Keys(m)) }

func (m model) listRows(keys protocol.KeyRange) []modelRow {
	rows := []modelRow{}
	for _, key := range m.listKeys() {
		if keys.Contains([]byte(key)) {
			rows = append(rows, modelRow{key, m[key]})
		}
	}
	return rows
}

func (m model) buildLog() *pb.WriteLog {
	log := &pb.WriteLog{}
	for _, key := range m.listKeys() {
		log.Writes = append(log.Writes, &pb.Write{Key: []byte(key), Value: []byte(m[key])})
	}
	return log
}

func (m model) computeRoot() protocol.Hash {
	leafHashes := map[string]string{}
	for key, value := range m {
		var path strings.Builder
		for _, keyByte := range []byte(key) {
			fmt.Fprintf(&path, "1%08b", keyByte)
		}
		leafHashes[path.String()+"0"] = hashInDomain("trie-leaf", hashInDomain("trie-value", value)+key)
	}
	return protocol.Hash([]byte(hashInDomain("trie-root", hashPaths(slices.Sorted(maps.Keys(leafHashes)), 0, leafHashes))))
}

func hashPaths(paths []string, depth int, leafHashes map[string]string) string {
	if len(paths) <= 1 {
		return leafHashes[strings.Join(paths, "")]
	}
	middle := slices.IndexFunc(paths, func(path string) bool { return path[depth] == '1' })
	if middle <= 0 {
		return hashPaths(paths, depth+1, leafHashes)
	}
	return hashInDomain("trie-branch", hashPaths(paths[:middle], depth+1, leafHashes)+hashPaths(paths[middle:], depth+1, leafHashes))
}

func hashInDomain(domain, data string) string {
	tag := sha256.Sum256([]byte("maren/v1/" + domain + "\x00" + testChainID))
	hash := sha256.Sum256(append(tag[:], data...))
	return string(hash[:])
}

// keyGenerator draws from a small alphabet, so that keys collide and extend each other. The stems
// give long shared prefixes, and keys at the length limit.
var keyGenerator = rapid.Custom(func(t *rapid.T) []byte {
	const maxSuffixBytes = 4
	stemBytes := rapid.SampledFrom([]int{0, 0, 0, 0, 35, protocol.MaxKeyBytes - maxSuffixBytes}).Draw(t, "stem_bytes")
	suffix := rapid.SliceOfN(rapid.SampledFrom([]byte{0x00, 'a', 0xff, 0x01, 'b', 0x80}), 0, maxSuffixBytes).Draw(t, "suffix")
	return append(bytes.Repeat([]byte{'a'}, stemBytes), suffix...)
})

// valueGenerator draws few distinct values, so that forks create identical pages.
var valueGenerator = rapid.Custom(func(t *rapid.T) []byte {
	sizeBytes := rapid.SampledFrom([]int{0, maxInlineValueBytes + 1, 1, maxInlineValueBytes, 100}).Draw(t, "size_bytes")
	return bytes.Repeat([]byte{rapid.ByteRange(0, 2).Draw(t, "fill")}, sizeBytes)
})

// drawKey draws an existing key about half of the time.
func (m model) drawKey(t *rapid.T) []byte {
	if len(m) > 0 && rapid.Bool().Draw(t, "exists") {
		return []byte(rapid.SampledFrom(m.listKeys()).Draw(t, "key"))
	}
	return keyGenerator.Draw(t, "key")
}

func (m model) drawPrefix(t *rapid.T) []byte {
	key := m.drawKey(t)
	return key[:max(min(1, len(key)), len(key)-rapid.IntRange(0, 3).Draw(t, "trimmed_bytes"))]
}

func (m model) drawRange(t *rapid.T) protocol.KeyRange {
	switch rapid.IntRange(0, 2).Draw(t, "range_kind") {
	case 0:
		return protocol.KeyRange{Start: m.drawKey(t), End: m.drawKey(t)}
	case 1:
		return protocol.NewPrefixRange(m.drawPrefix(t))
	}
	return protocol.NewPointRange(m.drawKey(t))
}

// drawWrite makes one random write to buffer, and returns the equivalent log.
func (m model) drawWrite(t *rapid.T, buffer *Buffer) *pb.WriteLog {
	switch kind := rapid.IntRange(0, 19).Draw(t, "write_kind"); {
	case kind == 13:
		prefix := m.drawPrefix(t)
		buffer.DeletePrefix(prefix)
		return &pb.WriteLog{DeletedPrefixes: [][]byte{prefix}}
	case kind > 9:
		key := m.drawKey(t)
		buffer.Delete(key)
		return &pb.WriteLog{Writes: []*pb.Write{{Key: key, Deleted: true}}}
	}
	key, value := m.drawKey(t), valueGenerator.Draw(t, "value")
	buffer.Set(key, value)
	return &pb.WriteLog{Writes: []*pb.Write{{Key: key, Value: value}}}
}

func (m model) drawLog(t *rapid.T) *pb.WriteLog {
	buffer := NewBuffer(nil)
	for range rapid.SampledFrom([]int{0, 1, 4, 20, 60}).Draw(t, "write_count") {
		m.drawWrite(t, buffer)
	}
	return buffer.BuildWriteLog()
}

func drawModel(t *rapid.T) model {
	state := model{}
	for range rapid.SampledFrom([]int{0, 40, 10, 120, 2, 1}).Draw(t, "row_count") {
		state[string(keyGenerator.Draw(t, "key"))] = string(valueGenerator.Draw(t, "value"))
	}
	return state
}
