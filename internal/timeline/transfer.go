package timeline

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"

	"github.com/maren-ledger/maren/internal/jsonl"
)

// URLPath is where a node's debug listener serves its Snapshot.
const URLPath = "/debug/timeline"

// maxSnapshotBytes exceeds the full records of 100 runtimes.
const maxSnapshotBytes = 1 << 30

// NewHandler serves snapshots one at a time, which bounds the memory and CPU that requests can take.
func NewHandler(recorder *Recorder) http.Handler {
	var mutex sync.Mutex
	return http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		response.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(response).Encode(recorder.TakeSnapshot()) // It fails only if the client has gone.
	})
}

// LoadSnapshot reads the file at source. If there is none, source is a node's debug address or its URL.
func LoadSnapshot(ctx context.Context, source string) (*Snapshot, error) {
	input, err := openSource(ctx, source)
	if err != nil {
		return nil, err
	}
	defer func() { _ = input.Close() }() // Nothing was written.
	snapshot := &Snapshot{}
	buffered := bufio.NewReader(io.LimitReader(input, maxSnapshotBytes))
	start, _ := buffered.Peek(4) // The decoder reports input that is shorter.
	if err := jsonl.CheckEncoding(start, "JSON"); err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(buffered)
	if err := decoder.Decode(snapshot); err != nil {
		return nil, fmt.Errorf("decode the JSON of %s: %w", URLPath, err)
	}
	if decoder.More() {
		return nil, errors.New("data follows the first timeline; save each one in its own file")
	}
	if snapshot.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("timeline has format_version=%d, expected %d", snapshot.FormatVersion, FormatVersion)
	}
	if snapshot.Node == "" {
		return nil, fmt.Errorf("field node is missing; expected the JSON of %s", URLPath)
	}
	return snapshot, nil
}

func openSource(ctx context.Context, source string) (io.ReadCloser, error) {
	file, openErr := os.Open(source)
	if openErr == nil {
		return file, nil
	}
	address, _, _ := strings.Cut(strings.TrimPrefix(source, "http://"), "/")
	if _, _, err := net.SplitHostPort(address); err != nil || !errors.Is(openErr, fs.ErrNotExist) {
		return nil, openErr
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+URLPath, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	if response.StatusCode != http.StatusOK {
		_ = response.Body.Close() // Nothing was written.
		return nil, fmt.Errorf("GET %s: status=%d, expected 200", request.URL, response.StatusCode)
	}
	return response.Body, nil
}

// ErrUnreachable is wrapped by the error for a node that does not answer.
var ErrUnreachable = errors.New("node is unreachable")
