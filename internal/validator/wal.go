package validator

import (
	"bytes"
	"fmt"
	"io"
	"reflect"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/consensus"
)

const (
	maxWALRowBytes = 1 << 20
	// maxWALHeightBytes is reached only if peers flood a stalled height. A replay of that height is then
	// incomplete.
	maxWALHeightBytes = 1 << 30
)

// consensusWAL is CometBFT's write-ahead log in a table of the archive. It never syncs. CometBFT
// flushes it before each signature, and the signer's sync then covers all that led to the signature.
//
// Rows are numbered from 0 in each height, and overwrite those of earlier heights. Each holds its
// height and whole messages. Only the consensus goroutine uses the log.
type consensusWAL struct {
	rows dbm.DB
	// getCommittedHeight returns the height of the block store.
	getCommittedHeight func() int64
	maxHeightBytes     uint64

	pending                bytes.Buffer
	rowCount, flushedBytes uint64
	// refusal stops signing for the rest of a height whose replay may have missed a lock.
	refusal error
}

// install sets the field that CometBFT's tests set. It has no setter; were it renamed, every start would fail.
func (w *consensusWAL) install(machine *consensus.State) {
	field := reflect.ValueOf(machine).Elem().FieldByName("wal")
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(reflect.ValueOf(consensus.WAL(w)))
}

func (w *consensusWAL) Write(message consensus.WALMessage) error {
	if _, isEnd := message.(consensus.EndHeightMessage); isEnd {
		// The stored block replaces the messages of its height.
		w.pending.Reset()
		w.rowCount, w.flushedBytes, w.refusal = 0, 0, nil
		return nil
	}
	if w.flushedBytes >= w.maxHeightBytes {
		return nil
	}
	err := consensus.NewWALEncoder(&w.pending).Encode(&consensus.TimedWALMessage{Time: time.Now(), Msg: message})
	if err != nil || w.pending.Len() < maxWALRowBytes {
		return err
	}
	return w.FlushAndSync()
}

// WriteSync gets this validator's own messages. After the loss of a vote, the replay signs it again.
func (w *consensusWAL) WriteSync(message consensus.WALMessage) error { return w.Write(message) }

func (w *consensusWAL) FlushAndSync() error {
	if w.refusal != nil {
		return w.refusal
	}
	row := append(w.encodeHeight(), w.pending.Bytes()...)
	if err := w.rows.Set(encodeKey("", w.rowCount), row); err != nil {
		return err
	}
	w.pending.Reset()
	w.rowCount, w.flushedBytes = w.rowCount+1, w.flushedBytes+uint64(len(row))
	return nil
}

func (w *consensusWAL) encodeHeight() []byte { return encodeKey("", uint64(w.getCommittedHeight()+1)) }

// SearchForEndHeight returns the messages after the latest block. Later writes follow them.
func (w *consensusWAL) SearchForEndHeight(height int64, _ *consensus.WALSearchOptions) (io.ReadCloser, bool, error) {
	if height != w.getCommittedHeight() {
		return nil, false, nil
	}
	var messages bytes.Buffer
	for w.rowCount, w.flushedBytes = 0, 0; ; w.rowCount++ {
		row, err := w.rows.Get(encodeKey("", w.rowCount))
		content, isCurrent := bytes.CutPrefix(row, w.encodeHeight())
		if !isCurrent {
			return io.NopCloser(&messages), true, err
		}
		messages.Write(content)
		if w.flushedBytes += uint64(len(row)); w.flushedBytes >= w.maxHeightBytes {
			w.refusal = fmt.Errorf("not voting at height=%d, whose messages exceeded max_bytes=%d before a restart", height+1, w.maxHeightBytes)
		}
	}
}

func (*consensusWAL) Start() error  { return nil }
func (w *consensusWAL) Stop() error { return w.FlushAndSync() }
func (*consensusWAL) Wait()         {}
