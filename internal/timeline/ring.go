package timeline

import "slices"

// ring keeps the latest capacity items. It allocates as it fills.
type ring[Item any] struct {
	capacity    int
	items       []Item
	oldestIndex int
}

func (r *ring[Item]) addItem(item Item) {
	if len(r.items) < r.capacity {
		r.items = append(r.items, item)
		return
	}
	r.items[r.oldestIndex] = item
	r.oldestIndex = (r.oldestIndex + 1) % r.capacity
}

// findRecent returns the item that laterCount others follow, or nil.
func (r *ring[Item]) findRecent(laterCount uint64) *Item {
	if laterCount >= uint64(len(r.items)) {
		return nil
	}
	return &r.items[(r.oldestIndex+len(r.items)-1-int(laterCount))%len(r.items)]
}

// listItems returns a copy, oldest first.
func (r *ring[Item]) listItems() []Item {
	return slices.Concat(r.items[r.oldestIndex:], r.items[:r.oldestIndex])
}
