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

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/configfile"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// evidenceFileNames start with the version of their format: the size and the CRC-32 of an encoded
// BlockEvidence, in big-endian order, and then its bytes.
var evidenceFileNames = [...]string{"highest-block-v1.0", "highest-block-v1.1"}

const evidenceHeaderBytes = 8

// evidenceFile keeps the node's highest block. It overwrites two files in turn, so a write takes one
// fsync, and a torn one leaves the previous block.
type evidenceFile struct {
	// stored is nil if neither file is valid.
	stored atomic.Pointer[pb.BlockEvidence]

	mutex     sync.Mutex
	files     [len(evidenceFileNames)]*os.File
	nextIndex int
}

func openEvidenceFile(dataPath string) (*evidenceFile, error) {
	f := &evidenceFile{}
	for index, name := range evidenceFileNames {
		path := filepath.Join(dataPath, name)
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			err = configfile.Write(path, nil, configfile.PublicMode)
		}
		if err == nil {
			f.files[index], err = os.OpenFile(path, os.O_WRONLY, 0)
		}
		if err != nil {
			f.close()
			return nil, err
		}
		if evidence := decodeEvidence(content); evidence.GetBlock().GetHeader().GetHeight() > f.getHeight() {
			f.stored.Store(evidence)
			f.nextIndex = 1 - index
		}
	}
	return f, nil
}

// decodeEvidence returns nil for an empty, torn or damaged file.
func decodeEvidence(content []byte) *pb.BlockEvidence {
	if len(content) < evidenceHeaderBytes {
		return nil
	}
	sizeBytes, checksum := binary.BigEndian.Uint32(content), binary.BigEndian.Uint32(content[4:])
	encoded := content[evidenceHeaderBytes:]
	encoded = encoded[:min(uint64(sizeBytes), uint64(len(encoded)))]
	evidence := &pb.BlockEvidence{}
	if crc32.ChecksumIEEE(encoded) != checksum || proto.Unmarshal(encoded, evidence) != nil {
		return nil
	}
	return evidence
}

func (f *evidenceFile) getHeight() uint64 { return f.stored.Load().GetBlock().GetHeader().GetHeight() }

// storeEvidence returns once evidence or a higher block is durable.
func (f *evidenceFile) storeEvidence(evidence *pb.BlockEvidence) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	height := evidence.Block.Header.Height
	if height <= f.getHeight() {
		return nil
	}
	encoded := protocol.Marshal(evidence)
	header := binary.BigEndian.AppendUint32(nil, uint32(len(encoded)))
	header = binary.BigEndian.AppendUint32(header, crc32.ChecksumIEEE(encoded))
	file := f.files[f.nextIndex]
	_, err := file.WriteAt(append(header, encoded...), 0)
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		return fmt.Errorf("store block height=%d: %w", height, err)
	}
	f.stored.Store(evidence)
	f.nextIndex = 1 - f.nextIndex
	return nil
}

func (f *evidenceFile) close() {
	for _, file := range f.files {
		_ = file.Close() // Each write is synced, and a file that was not opened is nil.
	}
}
