package timeline

import (
	"maps"
	"sync"
)

const maxBlocks = 8192

// Recorder holds one node's records. It is safe for concurrent use.
type Recorder struct {
	chainID, node string

	mutex    sync.Mutex
	runtimes map[string]*RuntimeRecorder
	blocks   ring[Block]
}

// NewRecorder returns an empty Recorder.
func NewRecorder(chainID, node string) *Recorder {
	return &Recorder{
		chainID: chainID, node: node,
		runtimes: map[string]*RuntimeRecorder{}, blocks: ring[Block]{capacity: maxBlocks},
	}
}

// AddRuntime includes records in snapshots until removeRuntime is called, which may happen repeatedly.
func (r *Recorder) AddRuntime(name string, records *RuntimeRecorder) (removeRuntime func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.runtimes[name] = records
	return sync.OnceFunc(func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.runtimes, name)
	})
}

// RecordBlock adds a committed height.
func (r *Recorder) RecordBlock(block Block) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.blocks.addItem(block)
}

// TakeSnapshot copies the records.
func (r *Recorder) TakeSnapshot() *Snapshot {
	r.mutex.Lock()
	runtimes := maps.Clone(r.runtimes)
	blocks := r.blocks.listItems()
	r.mutex.Unlock()

	snapshot := &Snapshot{
		FormatVersion: FormatVersion, ChainID: r.chainID, Node: r.node,
		Runtimes: map[string]RuntimeSnapshot{}, Blocks: blocks,
	}
	for name, records := range runtimes {
		snapshot.Runtimes[name] = records.TakeSnapshot()
	}
	return snapshot
}
