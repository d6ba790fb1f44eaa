package wait

import (
	"context"
	"sync"
	"time"
)

// TimedRead bounds the wait for a function that cannot be cancelled, such as one whose lock is held during a
// write to a stalled disk. At most one call of the function runs. Its zero value is ready for concurrent use.
type TimedRead[T any] struct {
	mutex  sync.Mutex
	latest T
	// running ends when the running call returns or times out. It is nil between calls.
	running context.Context
}

// GetValue returns the result of read, or of its call that is already running. Once that call has lasted for
// timeout, it returns the previous result, or the zero value, and false.
func (r *TimedRead[T]) GetValue(timeout time.Duration, read func() T) (value T, isCurrent bool) {
	running := r.joinCall(timeout, read)
	<-running.Done()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.latest, r.running != running
}

func (r *TimedRead[T]) joinCall(timeout time.Duration, read func() T) context.Context {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.running == nil {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		r.running = ctx
		go func() {
			defer cancel()
			value := read()
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.latest, r.running = value, nil
		}()
	}
	return r.running
}
