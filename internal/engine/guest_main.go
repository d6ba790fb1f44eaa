package engine

import (
	"errors"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/tetratelabs/wazero"

	"github.com/maren-ledger/maren/internal/wasm"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// guestProcessName is the argv[0] that makes this binary a guest process.
const guestProcessName = "maren-guest"

// Taking over in init makes every binary that can start a guest, including tests, able to be one.
func init() {
	if len(os.Args) == 0 || os.Args[0] != guestProcessName {
		return
	}
	// Initialization is locked to the main thread, which would make every coroutine switch slow.
	go func() {
		node := newPipe(os.Stdin, os.Stdout)
		// The pipe closes when the node exits for any reason, so no guest outlives its node.
		if err := serveNode(node); !errors.Is(err, io.EOF) {
			_ = node.send(&pb.GuestMessage{Kind: &pb.GuestMessage_Failure{Failure: strings.ToValidUTF8(err.Error(), "?")}})
		}
		os.Exit(1)
	}()
	select {}
}

func serveNode(node pipe) error {
	module := &pb.GuestModule{}
	if err := node.receive(module); err != nil {
		return err
	}
	executions, err := loadModule(module)
	if err != nil {
		return err
	}
	debug.FreeOSMemory()  // The compiler's.
	runtime.GOMAXPROCS(1) // A runtime takes at most one core from the node's others.
	if err := confineProcess(); err != nil {
		return err
	}
	fetch := func(request *pb.GuestMessage) (*pb.GuestRows, error) {
		rows := &pb.GuestRows{}
		return rows, node.exchange(request, rows)
	}
	predictor := newKeyPredictor()
	for result := (&pb.ExecutionResult{}); ; {
		batch := &pb.ExecutionBatch{}
		if err := node.exchange(&pb.GuestMessage{Kind: &pb.GuestMessage_Result{Result: result}}, batch); err != nil {
			return err
		}
		cache := &rowCache{fetch: fetch, rows: make(map[string]*cachedRow, 2*len(batch.Transactions))}
		if result, err = executeConcurrently(executions, predictor, cache, batch); err != nil {
			return err
		}
	}
}

func loadModule(request *pb.GuestModule) ([]*execution, error) {
	cache, err := wazero.NewCompilationCacheWithDir(request.CacheDirectory)
	if err != nil {
		return nil, err
	}
	module, err := wasm.Compile(wazero.NewRuntimeConfig().WithCompilationCache(cache), request.Code, request.CacheDirectory)
	if err != nil {
		return nil, err
	}
	executions := make([]*execution, laneCount)
	for index := range executions {
		instance, err := module.NewInstance()
		if err != nil {
			return nil, err
		}
		executions[index] = &execution{application: instance}
	}
	return executions, nil
}
