package store

import "unsafe"

// Most of the time of a write to a large state is spent waiting for memory. The functions in this file start
// those loads early. They affect no result, and accept nil.

func prefetchSlice[Element any](elements []Element) {
	var element Element
	prefetchBytes(unsafe.Pointer(unsafe.SliceData(elements)), uintptr(len(elements))*unsafe.Sizeof(element))
}

func prefetchObject[Object any](object *Object) {
	if object != nil {
		prefetchBytes(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}

func (h *handle) prefetch() { prefetchObject(h) }

func (p *page) prefetchHeader() { prefetchObject(p) }

func (p *page) prefetchContent() {
	if p != nil {
		prefetchSlice(p.entries)
		prefetchSlice(p.handles)
		prefetchSlice(p.data)
		prefetchSlice(p.hashes)
	}
}

func (p *page) prefetchEntry(index int) {
	if index < len(p.handles) {
		prefetchObject(&p.handles[index])
	}
	prefetchSlice(p.getData(index, index+1))
}

// prefetchHandles also loads the headers of the unstored pages.
func (p *page) prefetchHandles() {
	for _, linked := range p.handles {
		linked.prefetch()
	}
	for _, linked := range p.handles {
		if linked != nil {
			linked.unstored.Load().prefetchHeader()
		}
	}
}

func (c *PageCache) prefetchBucket(storeID uint32, identity location) {
	b, _ := c.findBucket(storeID, identity)
	prefetchObject(b)
}

// prefetchLink loads what findChild needs first.
func (s *Store) prefetchLink(parent *page, index int) {
	if linked := parent.getHandle(index); linked != nil {
		linked.prefetch()
	} else {
		_, stored := parent.getLink(index)
		s.cache.prefetchBucket(s.id, stored.getIdentity())
	}
}
