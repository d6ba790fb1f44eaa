package compute

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const (
	// replacedBlockFileName holds, for each block, its timeGap in big-endian nanoseconds and the result of encodeEvidence.
	replacedBlockFileName = "highest-block-v1.replaced"
	timeGapBytes          = 8
	maxReplacedBlockCount = 64
)

// replacedBlock was the highest block when a feed was interrupted, so its successor may belong to a second chain.
type replacedBlock struct {
	evidence *pb.BlockEvidence
	// timeGap is the successor's block time minus that of evidence.
	timeGap time.Duration
}

// replacedBlockFile keeps replaced blocks until the validators have answered their reports.
type replacedBlockFile struct {
	path string
	// additions gets a signal after each addBlock.
	additions chan struct{}

	mutex sync.Mutex
	// blocks are in descending order of timeGap. A rollback stops the chain, unlike the failure of one feed,
	// so the last element is the least likely to precede a second chain.
	blocks []replacedBlock
}

// openReplacedBlockFile skips damaged records.
func openReplacedBlockFile(dataPath string) (*replacedBlockFile, error) {
	f := &replacedBlockFile{path: filepath.Join(dataPath, replacedBlockFileName), additions: make(chan struct{}, 1)}
	content, err := os.ReadFile(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for len(content) > timeGapBytes {
		block := replacedBlock{timeGap: time.Duration(binary.BigEndian.Uint64(content))}
		if block.evidence, content = decodeEvidence(content[timeGapBytes:]); block.evidence.GetBlock().GetHeader() != nil {
			f.blocks = append(f.blocks, block)
		}
	}
	return f, nil
}

func (f *replacedBlockFile) listBlocks() (blocks []*pb.BlockEvidence) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, block := range f.blocks {
		blocks = append(blocks, block.evidence)
	}
	return blocks
}

// addBlock returns once the file is durable. Above maxReplacedBlockCount it drops the block with the smallest timeGap.
func (f *replacedBlockFile) addBlock(added replacedBlock) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.blocks = slices.Insert(f.blocks, 0, added)
	slices.SortStableFunc(f.blocks, func(a, b replacedBlock) int { return cmp.Compare(b.timeGap, a.timeGap) })
	f.blocks = f.blocks[:min(len(f.blocks), maxReplacedBlockCount)]
	wait.SendSignal(f.additions)
	return f.writeBlocks()
}

// removeBlock takes an element of listBlocks.
func (f *replacedBlockFile) removeBlock(evidence *pb.BlockEvidence) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.blocks = slices.DeleteFunc(f.blocks, func(block replacedBlock) bool { return block.evidence == evidence })
	return f.writeBlocks()
}

// writeBlocks requires mutex.
func (f *replacedBlockFile) writeBlocks() error {
	var content []byte
	for _, block := range f.blocks {
		content = append(binary.BigEndian.AppendUint64(content, uint64(block.timeGap)), encodeEvidence(block.evidence)...)
	}
	return configfile.Write(f.path, content, configfile.PublicMode)
}
