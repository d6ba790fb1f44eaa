// Package reuse keeps large scratch objects between the rounds that use them.
package reuse

import (
	"runtime"
	"slices"
	"sync"
)

// Pool is a sync.Pool for objects that are few and expensive to grow. A sync.Pool keeps one object for each thread,
// which no other thread can take, so work that moves between threads often starts with a new one.
//
// An object that stays unused from one garbage collection to the next is dropped. The zero value works.
type Pool[Object any] struct {
	mutex sync.Mutex
	// idle is a stack. Its first unusedCount objects have been idle since the latest collection.
	idle              []*Object
	unusedCount       int
	hasPendingCleanup bool
}

// Get returns the object that was put last, or else a zero one.
func (p *Pool[Object]) Get() *Object {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return new(Object)
	}
	object := p.idle[last]
	p.idle, p.unusedCount = slices.Delete(p.idle, last, last+1), min(p.unusedCount, last)
	return object
}

// Put takes an object that the caller no longer uses.
func (p *Pool[Object]) Put(object *Object) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, object)
	p.scheduleCleanup()
}

func (p *Pool[Object]) dropUnused() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = slices.Delete(p.idle, 0, p.unusedCount)
	p.unusedCount, p.hasPendingCleanup = len(p.idle), false
	p.scheduleCleanup()
}

// scheduleCleanup requires the mutex.
func (p *Pool[Object]) scheduleCleanup() {
	if len(p.idle) > 0 && !p.hasPendingCleanup {
		p.hasPendingCleanup = true
		// The next collection finds this object unreachable. Its pointer keeps it from sharing an allocation.
		runtime.AddCleanup(new(*byte), (*Pool[Object]).dropUnused, p)
	}
}

// ResizeZeroed returns length zero elements, in the memory of buffer if that suffices.
func ResizeZeroed[Element any](buffer []Element, length int) []Element {
	if length > cap(buffer) {
		return make([]Element, length, length+length/4)
	}
	buffer = buffer[:length]
	clear(buffer)
	return buffer
}
