package compute

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// evidenceFileNames start with the version of their format: the size and the CRC-32 of an encoded
// BlockEvidence, in big-endian order, and then its bytes.
var evidenceFileNames = [...]string{"highest-block-v1.0", "highest-block-v1.1"}

const (
	evidenceHeaderBytes = 8
	// Zeros pad a record to a multiple of evidencePageBytes, so that the size of its file rarely changes.
	evidencePageBytes = 4 << 10
	// paddingField is unknown to BlockEvidence. Its tag has two bytes.
	paddingField protowire.Number = 2047
	// maxPartialWrites bounds how long damage to the unchanged end of a file stays.
	maxPartialWrites = 32
)

// evidenceFile keeps the node's highest block. It overwrites two files in turn, so a write takes one
// fdatasync without a commit of the file system's journal, and a torn one leaves the previous block.
type evidenceFile struct {
	// stored is nil if neither file is valid.
	stored atomic.Pointer[pb.BlockEvidence]
	// isInterrupted is set from the start, and from each requestReport, until a block above interruptedHeight replaces stored.
	isInterrupted atomic.Bool
	// queuedHeight is that of the feed's latest block, and interruptedHeight its value at the last requestReport.
	queuedHeight, interruptedHeight atomic.Uint64

	reportRequests chan struct{}
	replaced       *replacedBlockFile

	mutex     sync.Mutex
	files     [len(evidenceFileNames)]evidenceCopy
	nextIndex int
}

// evidenceCopy is one of the two files.
type evidenceCopy struct {
	file vfs.File
	// content is that of the latest write, or nil.
	content           []byte
	partialWriteCount int
}

// writeDurably takes whole pages, and omits those at the end that the file already holds.
func (c *evidenceCopy) writeDurably(content []byte) error {
	previous := c.content
	c.content = nil
	if c.partialWriteCount++; c.partialWriteCount > maxPartialWrites {
		previous, c.partialWriteCount = nil, 0
	}
	end := len(content)
	for end > 0 && end <= len(previous) && bytes.Equal(content[end-evidencePageBytes:end], previous[end-evidencePageBytes:end]) {
		end -= evidencePageBytes
	}
	if _, err := c.file.WriteAt(content[:end], 0); err != nil {
		return err
	}
	if err := c.file.SyncData(); err != nil {
		return err
	}
	c.content = content
	return nil
}

func openEvidenceFile(dataPath string) (*evidenceFile, error) {
	replaced, err := openReplacedBlockFile(dataPath)
	if err != nil {
		return nil, err
	}
	f := &evidenceFile{reportRequests: make(chan struct{}, 1), replaced: replaced}
	f.requestReport()
	for index, name := range evidenceFileNames {
		path := filepath.Join(dataPath, name)
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			err = configfile.Write(path, nil, configfile.PublicMode)
		}
		if err == nil {
			f.files[index].file, err = vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		}
		if err != nil {
			f.close()
			return nil, err
		}
		if evidence, _ := decodeEvidence(content); evidence.GetBlock().GetHeader().GetHeight() > f.getHeight() {
			f.stored.Store(evidence)
			f.nextIndex = 1 - index
		}
	}
	return f, nil
}

// ReadHighestBlock returns the highest block that the node in dataPath has stored, or nil. The node may be running.
func ReadHighestBlock(dataPath string) (highest *pb.SignedBlock, err error) {
	for _, name := range evidenceFileNames {
		content, err := os.ReadFile(filepath.Join(dataPath, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if evidence, _ := decodeEvidence(content); evidence.GetBlock().GetHeader().GetHeight() > highest.GetHeader().GetHeight() {
			highest = evidence.Block
		}
	}
	return highest, nil
}

// encodeEvidence starts the validators' keys on a page of their own if they need a further one anyway. They rarely
// change, and take a third of a record.
func encodeEvidence(evidence *pb.BlockEvidence) []byte {
	block := protocol.MarshalBlock(evidence.Block)
	rest := protocol.Marshal(&pb.BlockEvidence{ConsensusKeys: evidence.ConsensusKeys, Commitment: evidence.Commitment})
	record := make([]byte, evidenceHeaderBytes, len(block)+len(rest)+2*evidencePageBytes)
	record = protowire.AppendBytes(protowire.AppendTag(record, 1, protowire.BytesType), block)
	// The length of the padding always takes two bytes, as it does from 128 on.
	const paddingHeaderBytes, minPaddingBytes = 4, 128
	paddingBytes := evidencePageBytes - len(record)%evidencePageBytes - paddingHeaderBytes
	if paddingBytes >= minPaddingBytes && len(rest) > paddingHeaderBytes+paddingBytes {
		record = protowire.AppendVarint(protowire.AppendTag(record, paddingField, protowire.BytesType), uint64(paddingBytes))
		record = append(record, make([]byte, paddingBytes)...)
	}
	record = append(record, rest...)
	encoded := record[evidenceHeaderBytes:]
	binary.BigEndian.PutUint32(record, uint32(len(encoded)))
	binary.BigEndian.PutUint32(record[4:], crc32.ChecksumIEEE(encoded))
	return record
}

// decodeEvidence returns the first record of content, or nil if that is absent, torn or damaged.
func decodeEvidence(content []byte) (evidence *pb.BlockEvidence, remainder []byte) {
	if len(content) < evidenceHeaderBytes {
		return nil, nil
	}
	sizeBytes, checksum := binary.BigEndian.Uint32(content), binary.BigEndian.Uint32(content[4:])
	content = content[evidenceHeaderBytes:]
	encoded := content[:min(uint64(sizeBytes), uint64(len(content)))]
	evidence = &pb.BlockEvidence{}
	if crc32.ChecksumIEEE(encoded) != checksum || (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, evidence) != nil {
		evidence = nil
	}
	return evidence, content[len(encoded):]
}

func (f *evidenceFile) getHeight() uint64 { return f.stored.Load().GetBlock().GetHeader().GetHeight() }

// requestReport records that a feed has failed or is silent.
func (f *evidenceFile) requestReport() {
	f.interruptedHeight.Store(f.queuedHeight.Load())
	f.isInterrupted.Store(true)
	wait.SendSignal(f.reportRequests)
}

// measureTimeGap reveals an interruption too. After a pause of the process, successor can arrive before the failure of
// the previous feed.
func measureTimeGap(stored *pb.BlockEvidence, successor *pb.SignedBlock) time.Duration {
	return verify.GetBlockTime(successor).Sub(verify.GetBlockTime(stored.Block))
}

// followsInterruption reports whether successor may belong to a second chain.
func (f *evidenceFile) followsInterruption(successor *pb.SignedBlock) bool {
	stored := f.stored.Load()
	return f.isInterrupted.Load() || stored != nil && measureTimeGap(stored, successor) >= feedTimeout
}

// preserveStoredBlock copies stored to replaced if successor may belong to a second chain. It requires mutex.
func (f *evidenceFile) preserveStoredBlock(successor *pb.SignedBlock) error {
	stored, isInterrupted := f.stored.Load(), f.isInterrupted.Swap(false)
	// A block that was queued before the interruption does not end it.
	if isInterrupted && successor.Header.Height <= f.interruptedHeight.Load() {
		f.isInterrupted.Store(true)
	}
	if stored == nil {
		return nil
	}
	timeGap := measureTimeGap(stored, successor)
	if !isInterrupted && timeGap < feedTimeout {
		return nil
	}
	return f.replaced.addBlock(replacedBlock{evidence: stored, timeGap: timeGap})
}

// storeEvidence returns once evidence or a higher block is durable.
func (f *evidenceFile) storeEvidence(evidence *pb.BlockEvidence) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	height := evidence.Block.Header.Height
	if height <= f.getHeight() {
		return nil
	}
	err := f.preserveStoredBlock(evidence.Block)
	if err == nil {
		encoded := encodeEvidence(evidence)
		err = f.files[f.nextIndex].writeDurably(append(encoded, make([]byte, evidencePageBytes-len(encoded)%evidencePageBytes)...))
	}
	if err != nil {
		return fmt.Errorf("store block height=%d: %w", height, err)
	}
	f.stored.Store(evidence)
	f.nextIndex = 1 - f.nextIndex
	if f.isInterrupted.Load() {
		wait.SendSignal(f.reportRequests)
	}
	return nil
}

func (f *evidenceFile) close() {
	for _, opened := range f.files {
		if opened.file != nil {
			_ = opened.file.Close() // Each write is synced.
		}
	}
}
