package execution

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

// Guest runs one WebAssembly module in a child process, and replaces that process after a failure.
// It is safe for concurrent use, and executes one batch at a time on each of its threads.
type Guest struct {
	module *pb.GuestModule
	// lifetime ends at Close, which kills the process.
	lifetime context.Context
	cancel   context.CancelFunc

	// idleThreads holds the indexes of the pipes that no call uses, in this process or its replacement.
	idleThreads chan int

	mutex   sync.Mutex
	process *guestProcess
}

// StartGuest returns once the module is compiled and initialized, or with the reason for refusing
// it. The cache directory keeps native code, so only this node's user may be able to write to it.
// The guest is for the engine versions that share instrument.SelectCodeVersion with engineVersion.
func StartGuest(ctx context.Context, code []byte, engineVersion uint32, cacheDirectory string) (_ *Guest, err error) {
	if err := protocol.CheckSize("module", len(code), protocol.MaxWasmBytes); err != nil {
		return nil, err
	}
	g := &Guest{module: &pb.GuestModule{
		Code: code, EngineVersion: engineVersion, CacheDirectory: cacheDirectory, MaxCompilationBytes: protocol.MaxWasmCompilationBytes,
	}}
	g.idleThreads = make(chan int, maxPartitions)
	for index := range maxPartitions {
		g.idleThreads <- index
	}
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
	guest, err := StartGuest(ctx, code, protocol.LatestEngineVersion, directory)
	if err == nil {
		guest.Close()
	}
	removeErr := os.RemoveAll(directory)
	return errors.Join(err, removeErr)
}

// Close kills the process and waits for it. Running and later rounds fail.
func (g *Guest) Close() {
	g.cancel()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.process.stop()
}

func (g *Guest) executeBatch(ctx context.Context, batch *pb.ExecutionBatch, fetch fetchFunction) (*pb.ExecutionResult, error) {
	threadIndex := <-g.idleThreads
	defer func() { g.idleThreads <- threadIndex }()
	process, err := g.ensureProcess()
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return nil, err
	}
	return process.call(ctx, threadIndex, roundTimeout, batch, fetch)
}

func (g *Guest) ensureProcess() (*guestProcess, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.process.ctx.Err() != nil {
		g.process.stop()
		replacement, err := startProcess(g.lifetime, g.module)
		if err != nil {
			return nil, err
		}
		g.process = replacement
	}
	return g.process, nil
}

type guestProcess struct {
	pipes [maxPartitions]pipe
	// files are the node's ends of the pipes.
	files []*os.File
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
	p := &guestProcess{exited: make(chan struct{})}
	p.ctx, p.kill = context.WithCancelCause(ctx)
	command := exec.CommandContext(p.ctx, executable)
	command.Args, command.Env, command.Stderr = []string{guestProcessName}, []string{}, os.Stderr
	if command.ExtraFiles, err = p.openPipes(); err == nil {
		// Nothing is written to this pipe. The guest exits when it closes.
		_, err = command.StdinPipe()
	}
	if err == nil {
		err = startCommand(command)
	}
	closeFiles(command.ExtraFiles)
	if err != nil {
		p.kill(err)
		closeFiles(p.files)
		return nil, fmt.Errorf("start guest process: %w", err)
	}
	go func() {
		p.kill(command.Wait())
		close(p.exited)
	}()
	_, err = p.call(ctx, 0, compileTimeout, module, nil)
	return p, err
}

// openPipes returns the input and output of each guest thread, and after an error those that it has opened.
func (p *guestProcess) openPipes() (childFiles []*os.File, _ error) {
	for index := range p.pipes {
		childInput, input, inputErr := os.Pipe()
		output, childOutput, outputErr := os.Pipe()
		p.files, childFiles = append(p.files, input, output), append(childFiles, childInput, childOutput)
		if err := cmp.Or(inputErr, outputErr); err != nil {
			return childFiles, err
		}
		p.pipes[index] = newPipe(output, input)
	}
	return childFiles, nil
}

func closeFiles(files []*os.File) {
	for _, file := range files {
		_ = file.Close() // It may be nil or closed already, and has no buffered data.
	}
}

func (p *guestProcess) stop() {
	p.kill(nil)
	<-p.exited
	closeFiles(p.files)
}

// call sends a request and serves the thread's reads until its result. An error ends the process, and is
// the cause with which the calls to other threads fail.
func (p *guestProcess) call(ctx context.Context, threadIndex int, timeout time.Duration, request proto.Message, fetch fetchFunction) (_ *pb.ExecutionResult, err error) {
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
		var message *pb.GuestMessage
		if message, err = p.pipes[threadIndex].exchangeWithGuest(request); err != nil {
			err = fmt.Errorf("guest process ended: %w", cmp.Or(context.Cause(p.ctx), err))
		} else if result := message.GetResult(); result != nil {
			return result, nil
		} else if fetch == nil || message.GetFailure() != "" {
			err = errors.New(message.GetFailure())
		} else {
			request, err = fetch(message)
		}
	}
	p.kill(err)
	p.stop()
	return nil, err
}
