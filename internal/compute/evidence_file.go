package compute

import (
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
	files     [len(evidenceFileNames)]vfs.File
	nextIndex int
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
			f.files[index], err = vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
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

func encodeEvidence(evidence *pb.BlockEvidence) []byte {
	encoded := protocol.Marshal(evidence)
	header := binary.BigEndian.AppendUint32(nil, uint32(len(encoded)))
	return append(binary.BigEndian.AppendUint32(header, crc32.ChecksumIEEE(encoded)), encoded...)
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
	if crc32.ChecksumIEEE(encoded) != checksum || proto.Unmarshal(encoded, evidence) != nil {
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
	file := f.files[f.nextIndex]
	err := f.preserveStoredBlock(evidence.Block)
	if err == nil {
		encoded := encodeEvidence(evidence)
		_, err = file.WriteAt(append(encoded, make([]byte, evidencePageBytes-len(encoded)%evidencePageBytes)...), 0)
	}
	if err == nil {
		err = file.SyncData()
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
	for _, file := range f.files {
		if file != nil {
			_ = file.Close() // Each write is synced.
		}
	}
}
