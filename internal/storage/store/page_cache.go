package store

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	// bucketSlots makes a bucket one cache line.
	bucketSlots = 7
	// bytesPerSlot is well below the size of a usual page, so that few buckets are full.
	bytesPerSlot = 1024
	// Pages of rows are evicted first while they take more than this part of the cache. A page above them is
	// needed about twenty times as often as one of them.
	rowPageShareDivisor = 4
)

// A slot's state is a byte of bucket.states, and 0 if the slot is free.
const (
	stateUsed    = 0x80
	stateInner   = 0x40
	stateTagMask = 0x3f
)

// PageCache holds decoded pages and external values that have records, by their origin. It is a hash table with second-chance eviction,
// whose readers take no lock. Several stores may share it. It is safe for concurrent use.
type PageCache struct {
	buckets  []bucket
	maxBytes int

	// mutex serializes the changes to the slots, and guards the remaining fields.
	mutex                sync.Mutex
	rowBytes, innerBytes int
	// clockHand is the next bucket from which to evict.
	clockHand int
}

type bucket struct {
	states atomic.Uint64
	pages  [bucketSlots]atomic.Pointer[page]
}

// NewPageCache returns a cache that holds up to sizeBytes of pages. Its table takes another 1% of that at once.
func NewPageCache(sizeBytes int) *PageCache {
	return &PageCache{buckets: make([]bucket, 1+sizeBytes/(bucketSlots*bytesPerSlot)), maxBytes: sizeBytes}
}

func (c *PageCache) findBucket(storeID uint32, identity location) (b *bucket, tag uint8) {
	const goldenRatio = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(uint64(identity.segment^storeID<<20)<<32|uint64(identity.offset), goldenRatio)
	hash := (high ^ low) * goldenRatio
	index, _ := bits.Mul64(hash, uint64(len(c.buckets)))
	return &c.buckets[index], max(1, uint8(hash>>16)&stateTagMask)
}

func (b *bucket) getState(slot int) uint8 { return uint8(b.states.Load() >> (8 * slot)) }

// findSlot returns a nil page if the bucket lacks it.
func (b *bucket) findSlot(tag uint8, storeID uint32, identity location) (slot int, found *page) {
	for slot = range bucketSlots {
		if b.getState(slot)&stateTagMask == tag {
			if found = b.pages[slot].Load(); found != nil && found.origin == identity && found.storeID == storeID {
				return slot, found
			}
		}
	}
	return 0, nil
}

// getPage returns nil if the page is not cached.
func (c *PageCache) getPage(storeID uint32, identity location) *page {
	b, tag := c.findBucket(storeID, identity)
	slot, found := b.findSlot(tag, storeID, identity)
	if found != nil && b.getState(slot)&stateUsed == 0 {
		b.states.Or(stateUsed << (8 * slot))
	}
	return found
}

// addPage takes a page that no other goroutine has yet, and replaces one with the same origin.
func (c *PageCache) addPage(storeID uint32, added *page) {
	if added.computeSizeBytes() > c.maxBytes {
		return
	}
	added.storeID = storeID
	b, state := c.findBucket(storeID, added.origin)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slot, found := b.findSlot(state, storeID, added.origin)
	if found == nil {
		slot = b.chooseSlot()
	}
	c.clearSlot(b, slot)
	if *c.getCounter(added) += added.computeSizeBytes(); added.height > 1 {
		state |= stateInner
	}
	b.pages[slot].Store(added)
	b.states.Or(uint64(state|stateUsed) << (8 * slot))
	for c.rowBytes+c.innerBytes > c.maxBytes {
		c.evictFromNextBucket()
	}
}

// chooseSlot prefers a free slot, then an unused page, and then a page of rows.
func (b *bucket) chooseSlot() (chosen int) {
	for slot := range bucketSlots {
		if b.pages[slot].Load() == nil {
			return slot
		}
		if b.getState(slot) < b.getState(chosen) {
			chosen = slot
		}
	}
	return chosen
}

func (c *PageCache) getCounter(p *page) *int {
	if p.height > 1 {
		return &c.innerBytes
	}
	return &c.rowBytes
}

func (c *PageCache) clearSlot(b *bucket, slot int) {
	if removed := b.pages[slot].Swap(nil); removed != nil {
		*c.getCounter(removed) -= removed.computeSizeBytes()
	}
	b.states.And(^(0xff << (8 * slot)))
}

func (c *PageCache) evictFromNextBucket() {
	b, evictsInner := &c.buckets[c.clockHand], c.rowBytes <= c.maxBytes/rowPageShareDivisor
	c.clockHand = (c.clockHand + 1) % len(c.buckets)
	for slot := range bucketSlots {
		switch state := b.getState(slot); {
		case state&stateTagMask == 0 || (state&stateInner != 0) != evictsInner:
		case state&stateUsed != 0:
			b.states.And(^(stateUsed << (8 * slot)))
		default:
			c.clearSlot(b, slot)
		}
	}
}

func (c *PageCache) removePage(storeID uint32, identity location) {
	b, tag := c.findBucket(storeID, identity)
	if slot, found := b.findSlot(tag, storeID, identity); found != nil {
		c.removeIfUnchanged(b, slot, found)
	}
}

func (c *PageCache) removeIfUnchanged(b *bucket, slot int, expected *page) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if b.pages[slot].Load() == expected {
		c.clearSlot(b, slot)
	}
}

func (c *PageCache) removeStore(storeID uint32) {
	for index := range c.buckets {
		b := &c.buckets[index]
		for slot := range bucketSlots {
			if cached := b.pages[slot].Load(); cached != nil && cached.storeID == storeID {
				c.removeIfUnchanged(b, slot, cached)
			}
		}
	}
}
