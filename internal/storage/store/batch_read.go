package store

import (
	"bytes"
	"cmp"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// lockstepKeyCount is about the number of cache misses that a processor overlaps.
	lockstepKeyCount = 16
	// minParallelMisses is the least number of searches that need the disk for which a goroutine starts.
	minParallelMisses = 16
)

// LookUpKeys is much faster than a Get for each key, since it overlaps their waits for memory and for the disk.
// It leaves to Get only the external values that are not in memory, whose size has no small bound.
func (v *Version) LookUpKeys(keys [][]byte) ([]Lookup, error) {
	source, err := v.beginOperation()
	if err != nil {
		return nil, err
	}
	defer v.store.endOperation(source)
	lookups := make([]Lookup, len(keys))
	var descents [lockstepKeyCount]descent
	var misses []descent
	for start := 0; start < len(keys); start += lockstepKeyCount {
		group := descents[:min(lockstepKeyCount, len(keys)-start)]
		for index := range group {
			group[index] = descent{key: keys[start+index], result: &lookups[start+index], page: source.top}
		}
		for len(group) > 0 {
			group, misses = v.store.descendOnePage(group, misses)
		}
	}
	if len(misses) == 0 {
		return lookups, nil
	}
	return lookups, v.store.resolveInParallel(misses)
}

// resolveInParallel divides the misses, because the kernel's work for a read takes longer than an announced read waits.
func (s *Store) resolveInParallel(misses []descent) error {
	var workers errgroup.Group
	for workerCount := min(runtime.GOMAXPROCS(0), len(misses)/minParallelMisses); workerCount > 1; workerCount-- {
		share := slices.Clip(misses[:len(misses)/workerCount])
		misses = misses[len(share):]
		workers.Go(func() error { return s.resolveMisses(share) })
	}
	err := s.resolveMisses(misses)
	return cmp.Or(workers.Wait(), err)
}

// resolveMisses queues a search again for each further page that it needs, so that the disk reads that page while
// the others are served.
func (s *Store) resolveMisses(queue []descent) error {
	l, reads := acquireLoader(s), readahead{segments: &s.segments}
	defer l.release()
	for position, announcedCount := 0, 0; position < len(queue); position++ {
		if s.segments.monitor.areReadsSlow() {
			for _, d := range queue[max(position, announcedCount):] {
				reads.addLink(s.findChild(d.page, d.index))
			}
			reads.flush()
			announcedCount = len(queue)
		}
		d := queue[position]
		if d.page.entries[d.index].isExternal() {
			continue
		}
		var err error
		l.cacheAllowance = readCacheAllowance
		if d.page, err = l.getChild(d.page, d.index); err != nil {
			return err
		}
		for group := []descent{d}; len(group) > 0; {
			group, queue = s.descendOnePage(group, queue)
		}
	}
	return nil
}

// descent is the search for one key, which has reached the entry at index of page.
type descent struct {
	key    []byte
	result *Lookup
	page   *page
	index  int
}

// descendOnePage returns the searches that continue in memory, and appends those that need a record to misses.
// Each step starts the loads of the next for all of them.
func (s *Store) descendOnePage(group, misses []descent) (remaining, _ []descent) {
	for _, d := range group {
		prefetchSlice(d.page.entries)
	}
	for index := range group {
		if d := &group[index]; len(d.page.entries) > 0 {
			d.index = d.page.findEntry(d.key)
			d.page.prefetchEntry(d.index)
		}
	}
	remaining = group[:0]
	for _, d := range group {
		switch p := d.page; {
		case len(p.entries) == 0 || !p.entries[d.index].isChild() && !bytes.Equal(p.getKey(d.index), d.key):
			*d.result = Lookup{Cached: true}
		case !p.entries[d.index].hasLink():
			*d.result = Lookup{Value: p.exportBytes(p.getPayload(d.index)), Cached: true, Found: true}
		default:
			s.prefetchLink(p, d.index)
			remaining = append(remaining, d)
		}
	}
	var links [lockstepKeyCount]childLink
	for index, d := range remaining {
		links[index] = s.findChild(d.page, d.index)
		links[index].inMemory.prefetchHeader()
	}
	group, remaining = remaining, remaining[:0]
	for index, d := range group {
		switch link, isValue := links[index], d.page.entries[d.index].isExternal(); {
		case !link.isDecoded():
			*d.result, misses = Lookup{Found: isValue}, append(misses, d)
		case isValue:
			*d.result = Lookup{Value: slices.Clip(link.inMemory.data), Cached: true, Found: true}
		default:
			d.page = link.inMemory
			remaining = append(remaining, d)
		}
	}
	return remaining, misses
}
