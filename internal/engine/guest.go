package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Fuel ends a round long before these timeouts. They are host failures and decide no outcome.
const (
	compileTimeout = 5 * time.Minute
	roundTimeout   = 30 * time.Second
	// cancelTimeout lets a cancelled round finish, which is usually cheaper than a new process.
	cancelTimeout = time.Second
)

// A scan's answer stops at either bound.
const scanPageRows, scanPageBytes = 32, 32 << 10

// Guest runs one WebAssembly module in a child process, and replaces that process after a failure.
// It is safe for concurrent use, and executes one round at a time.
type Guest struct {
	module *pb.GuestModule
	// lifetime ends at Close, which kills the process.
	lifetime context.Context
	cancel   context.CancelFunc

	mutex   sync.Mutex
	process *guestProcess
}

// StartGuest returns once the module is compiled and initialized, or with the reason for refusing
// it. The cache directory keeps native code, so only this node's user may be able to write to it.
func StartGuest(ctx context.Context, code []byte, cacheDirectory string) (_ *Guest, err error) {
	if err := protocol.CheckSize("module", len(code), protocol.MaxWasmBytes); err != nil {
		return nil, err
	}
	g := &Guest{module: &pb.GuestModule{Code: code, CacheDirectory: cacheDirectory}}
	g.lifetime, g.cancel = context.WithCancel(context.Background())
	defer context.AfterFunc(ctx, g.cancel)()
	if g.process, err = startProcess(g.lifetime, g.module); err != nil {
		g.cancel()
		return nil, err
	}
	return g, nil
}

// CheckModule returns the reason for which a node would refuse the module, or nil.
func CheckModule(ctx context.Context, code []byte) error {
	directory, err := os.MkdirTemp("", "maren-module")
	if err != nil {
		return err
	}
	guest, err := StartGuest(ctx, code, directory)
	if err == nil {
		guest.Close()
	}
	return errors.Join(err, os.RemoveAll(directory))
}

// Close kills the process and waits for it. Running and later rounds fail.
func (g *Guest) Close() {
	g.cancel()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.process.stop()
}

func (g *Guest) executeBatch(ctx context.Context, state store.Reader, batch *pb.ExecutionBatch) (*pb.ExecutionResult, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if g.process.ctx.Err() != nil {
		g.process.stop()
		replacement, err := startProcess(g.lifetime, g.module)
		if err != nil {
			return nil, err
		}
		g.process = replacement
	}
	return g.process.call(ctx, roundTimeout, state, batch)
}

type guestProcess struct {
	pipe
	output *os.File
	// ctx ends when the process exits or is to be killed.
	ctx    context.Context
	kill   context.CancelCauseFunc
	exited chan struct{}
}

func startProcess(ctx context.Context, module *pb.GuestModule) (*guestProcess, error) {
	executable, err := findExecutable()
	if err != nil {
		return nil, err
	}
	// Cmd.StdoutPipe would close at the exit, before the failure message is read.
	output, childOutput, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	p := &guestProcess{output: output, exited: make(chan struct{})}
	p.ctx, p.kill = context.WithCancelCause(ctx)
	command := exec.CommandContext(p.ctx, executable)
	command.Args, command.Env, command.Stdout, command.Stderr = []string{guestProcessName}, []string{}, childOutput, os.Stderr
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	_ = childOutput.Close() // Nothing was written through this descriptor.
	if err != nil {
		p.kill(err)
		return nil, fmt.Errorf("start guest process: %w", errors.Join(err, output.Close()))
	}
	p.pipe = newPipe(output, input)
	go func() {
		p.kill(command.Wait())
		close(p.exited)
	}()
	_, err = p.call(ctx, compileTimeout, nil, module)
	return p, err
}

func (p *guestProcess) stop() {
	p.kill(nil)
	<-p.exited
	_ = p.output.Close() // It may be closed already.
}

// call sends a request and serves the guest's reads until its result. An error ends the process.
func (p *guestProcess) call(ctx context.Context, timeout time.Duration, state store.Reader, request proto.Message) (_ *pb.ExecutionResult, err error) {
	finished := make(chan struct{})
	defer close(finished)
	defer time.AfterFunc(timeout, func() { p.kill(fmt.Errorf("no result within timeout=%s", timeout)) }).Stop()
	defer context.AfterFunc(ctx, func() {
		select {
		case <-finished:
		case <-time.After(cancelTimeout):
			p.kill(context.Cause(ctx))
		}
	})()
	for err == nil {
		message := &pb.GuestMessage{}
		if err = p.exchange(request, message); err != nil {
			err = fmt.Errorf("guest process ended: %w", cmp.Or(context.Cause(p.ctx), err))
		} else if result := message.GetResult(); result != nil {
			return result, nil
		} else {
			request, err = answerGuest(state, message)
		}
	}
	p.stop()
	return nil, err
}

func answerGuest(state store.Reader, message *pb.GuestMessage) (*pb.GuestRows, error) {
	answer := &pb.GuestRows{}
	if state == nil || message.GetFailure() != "" {
		return nil, errors.New(message.GetFailure())
	}
	if scan := message.GetScan(); scan != nil {
		sizeBytes := 0
		return answer, state.Scan(protocol.KeyRange{Start: scan.Start, End: scan.End}, func(key, value []byte) bool {
			answer.Rows, sizeBytes = append(answer.Rows, &pb.Row{Key: key, Value: value}), sizeBytes+len(key)+len(value)
			answer.Truncated = len(answer.Rows) == scanPageRows || sizeBytes >= scanPageBytes
			return !answer.Truncated
		})
	}
	return readRows(state, message.GetGet().GetKeys())
}
