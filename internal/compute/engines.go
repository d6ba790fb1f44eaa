package compute

import (
	"context"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/maren-ledger/maren/internal/engine"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// loadedEngineCount covers the previous, the current and the next committee.
const loadedEngineCount = 3

type loadedEngine struct {
	descriptor *pb.RuntimeDescriptor
	engine     *engine.Engine
}

// engineCache holds one runtime's engines by descriptor hash.
type engineCache struct {
	node   *node
	mutex  sync.Mutex
	loaded *simplelru.LRU[string, loadedEngine]
}

func newEngineCache(n *node) *engineCache {
	// NewLRU fails only for a size below 1.
	loaded, _ := simplelru.NewLRU(loadedEngineCount, func(_ string, evicted loadedEngine) { evicted.engine.Close() })
	return &engineCache{node: n, loaded: loaded}
}

func (c *engineCache) loadEngine(ctx context.Context, descriptorHash []byte) (code loadedEngine, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if code, found := c.loaded.Get(string(descriptorHash)); found {
		return code, nil
	}
	if code.descriptor, err = c.node.ledger.FetchDescriptor(ctx, descriptorHash); err != nil {
		return loadedEngine{}, err
	}
	if code.engine, err = engine.Load(c.node.chain, code.descriptor); err != nil {
		return loadedEngine{}, err
	}
	c.loaded.Add(string(descriptorHash), code)
	return code, nil
}

func (c *engineCache) close() { c.loaded.Purge() }
