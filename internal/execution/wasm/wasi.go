package wasm

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tetratelabs/wazero/api"
)

const (
	errnoSuccess, errnoBadFile, errnoNotSupported = 0, 8, 52
	// maxOutputBytes bounds the guest output that explains a failed initialization.
	maxOutputBytes = 256
)

// virtualSystem is the operating system that a guest's language runtime sees through WASI. It has
// no files, sockets, arguments or environment.
type virtualSystem struct {
	// nowUnixNs advances by 1 at each clock reading, and by the duration of each sleep.
	nowUnixNs uint64
	seed      [32]byte
	// random is seeded at its first use.
	random *rand.ChaCha8
	output []byte
}

func (s *virtualSystem) reset(timeUnixMs int64, seed [32]byte) {
	*s = virtualSystem{nowUnixNs: uint64(timeUnixMs) * uint64(time.Millisecond), seed: seed}
}

var wasiFunctions = map[string]hostFunction{
	"args_get":          {repeatI32(2), true, 0, returnErrno(errnoSuccess)},
	"args_sizes_get":    {repeatI32(2), true, 0, (*Instance).writeEmptySizes},
	"environ_get":       {repeatI32(2), true, 0, returnErrno(errnoSuccess)},
	"environ_sizes_get": {repeatI32(2), true, 0, (*Instance).writeEmptySizes},
	"clock_time_get":    {[]api.ValueType{api.ValueTypeI32, api.ValueTypeI64, api.ValueTypeI32}, true, 0, (*Instance).readClock},
	"random_get":        {repeatI32(2), true, 0, (*Instance).readRandom},
	"poll_oneoff":       {repeatI32(4), true, 0, (*Instance).pollClock},
	"sched_yield":       {nil, true, 0, returnErrno(errnoSuccess)},
	"fd_write":          {repeatI32(4), true, 0, (*Instance).writeOutput},
	// Language runtimes list preopened directories until this error.
	"fd_prestat_get": {repeatI32(2), true, 0, returnErrno(errnoBadFile)},
	"proc_exit":      {repeatI32(1), false, 0, func(*Instance, []uint64) { trapUnless(false) }},
}

func findWASIFunction(name string, parameters []api.ValueType) hostFunction {
	if function, found := wasiFunctions[name]; found {
		return function
	}
	return hostFunction{parameters, true, 0, returnErrno(errnoNotSupported)}
}

func returnErrno(errno uint64) func(*Instance, []uint64) {
	return func(_ *Instance, stack []uint64) { stack[0] = errno }
}

func (i *Instance) writeEmptySizes(stack []uint64) {
	i.writeMemory(stack[0], 4, encodeUint32(0))
	i.writeMemory(stack[1], 4, encodeUint32(0))
	stack[0] = errnoSuccess
}

// readClock gives every clock the same value, so the monotonic one is never behind initialization.
func (i *Instance) readClock(stack []uint64) {
	i.system.nowUnixNs++
	i.writeMemory(stack[2], 8, encodeUint64(i.system.nowUnixNs))
	stack[0] = errnoSuccess
}

func (i *Instance) readRandom(stack []uint64) {
	if i.system.random == nil {
		i.system.random = rand.NewChaCha8(i.system.seed)
	}
	buffer := i.viewMemory(stack[0], stack[1])
	i.memory.markDirty(int(uint32(stack[0])), len(buffer))
	_, _ = i.system.random.Read(buffer) // It always fills the buffer.
	stack[0] = errnoSuccess
}

// pollClock completes the first subscription, which must be a timeout, by advancing the clock.
func (i *Instance) pollClock(stack []uint64) {
	const subscriptionBytes, tagOffset, timeoutOffset, flagsOffset, eventBytes = 48, 8, 24, 40, 32
	subscription := i.viewMemory(stack[0], subscriptionBytes)
	if uint32(stack[2]) == 0 || subscription[tagOffset] != 0 {
		stack[0] = errnoNotSupported
		return
	}
	timeoutNs := binary.LittleEndian.Uint64(subscription[timeoutOffset:])
	if isAbsolute := subscription[flagsOffset]&1 != 0; isAbsolute {
		timeoutNs -= min(timeoutNs, i.system.nowUnixNs)
	}
	i.system.nowUnixNs += timeoutNs
	var event [eventBytes]byte
	copy(event[:], subscription[:tagOffset]) // The user data.
	i.writeMemory(stack[1], eventBytes, event[:])
	i.writeMemory(stack[3], 4, encodeUint32(1))
	stack[0] = errnoSuccess
}

// writeOutput discards what a transaction prints, because it may hold health data.
func (i *Instance) writeOutput(stack []uint64) {
	const vectorBytes = 8
	writtenBytes := 0
	for vector := range slices.Chunk(i.viewMemory(stack[1], stack[2]*vectorBytes), vectorBytes) {
		data := i.viewMemory(uint64(binary.LittleEndian.Uint32(vector)), uint64(binary.LittleEndian.Uint32(vector[4:])))
		if i.tx == nil {
			i.system.output = append(i.system.output, data[:min(len(data), maxOutputBytes-len(i.system.output))]...)
		}
		writtenBytes += len(data)
	}
	i.writeMemory(stack[3], 4, encodeUint32(writtenBytes))
	stack[0] = errnoSuccess
}
