package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/testing/devnet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (n *network) readConfig(node string) nodedir.Config {
	config, err := nodedir.ReadConfig(n.getNodePath(node))
	require.NoError(n.t, err)
	return config
}

// readPeakMemory fails if the node has exited.
func (n *network) readPeakMemory(node string) (sizeBytes int) {
	pid, err := (&devnet.Node{Name: node, Path: n.getNodePath(node)}).FindPID()
	require.NoError(n.t, err)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(n.t, err, "node=%s has exited", node)
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(peak, &sizeBytes)
	require.NoError(n.t, err)
	return sizeBytes << 10
}

// readLiveHeap returns the size of the node's heap after a garbage collection.
func (n *network) readLiveHeap(node string) (sizeBytes int) {
	// Pooled buffers survive one collection, and so does what is allocated during it.
	var samples [3]int
	for index := range samples {
		response, err := http.Get("http://" + n.readConfig(node).DebugAddress + "/debug/pprof/heap?gc=1&debug=1")
		require.NoError(n.t, err)
		profile, err := io.ReadAll(response.Body)
		require.NoError(n.t, err)
		require.NoError(n.t, response.Body.Close())
		_, allocated, _ := strings.Cut(string(profile), "# HeapAlloc =")
		_, err = fmt.Sscan(allocated, &samples[index])
		require.NoError(n.t, err)
	}
	return slices.Min(samples[:])
}

// sendWithoutReading sends data on each of streamCount streams, and grants no window for responses.
// The connection stays open until the test ends, unless the node closes it.
func sendWithoutReading(t *testing.T, address, method string, streamCount int, data []byte) {
	connection, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
	if !assert.NoError(t, err) {
		return
	}
	context.AfterFunc(t.Context(), func() { _ = connection.Close() })
	var headers bytes.Buffer
	for _, field := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "node"}, {":path", method}, {"content-type", "application/grpc"}} {
		assert.NoError(t, hpack.NewEncoder(&headers).WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	frames := http2.NewFramer(connection, connection)
	_, err = io.WriteString(connection, http2.ClientPreface)
	err = errors.Join(err, frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	for id := uint32(1); int(id) < 2*streamCount && err == nil; id += 2 {
		err = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: headers.Bytes(), EndHeaders: true})
		for offset := 0; offset < len(data) && err == nil; offset += 16 << 10 {
			err = frames.WriteData(id, false, data[offset:min(offset+16<<10, len(data))])
		}
	}
	// The answer to a ping shows that the node has read everything.
	for err = frames.WritePing(false, [8]byte{}); err == nil; {
		var frame http2.Frame
		if frame, err = frames.ReadFrame(); err == nil && frame.Header().Type == http2.FramePing {
			return
		}
	}
}

func frameMessage(encoded []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
}

func TestFloodFromAnonymousCallersStaysUnderMemoryCap(t *testing.T) {
	t.Parallel()
	// Eight concurrent decodings of 8 MiB, and 64 MiB for the node itself, come on top of the budget.
	const maxLiveBytes = protocol.MaxClientBufferBytes + 128<<20
	// The garbage collector lets the heap grow to a multiple of what is live.
	const maxPeakBytes = 4 * protocol.MaxClientBufferBytes
	e := startEssentialNode(t)
	emptyRequest := protocol.Marshal(&pb.Requests{Requests: []*pb.Request{{}}})
	for _, flood := range []struct {
		name, node, method           string
		connectionCount, streamCount int
		data                         []byte
	}{
		{"incomplete messages", "compute-0", pb.ModuleService_UploadModule_FullMethodName, 3, 256, frameMessage(make([]byte, 4<<20))[:3<<20]},
		{"empty elements", "compute-1", pb.RuntimeService_Session_FullMethodName, 4, 8, frameMessage(bytes.Repeat(emptyRequest, 1<<20))},
		{"unread refusals", "compute-2", pb.RuntimeService_Session_FullMethodName, 8, 16, bytes.Repeat(frameMessage(bytes.Repeat(emptyRequest, protocol.MaxMessageRequests)), 16)},
		{"concurrent decoding", "compute-3", pb.RuntimeService_Session_FullMethodName, 16, 16, frameMessage(bytes.Repeat(emptyRequest, protocol.MaxMessageElements))},
		{"incomplete submissions", "validator-0", pb.LedgerService_Submit_FullMethodName, 16, 256, frameMessage(make([]byte, 512<<10))[:500<<10]},
	} {
		var connections sync.WaitGroup
		address := e.readConfig(flood.node).ListenAddress
		for range flood.connectionCount {
			connections.Go(func() { sendWithoutReading(t, address, flood.method, flood.streamCount, flood.data) })
		}
		connections.Wait()
		e.incrementCounter()
		liveBytes := e.readLiveHeap(flood.node)
		t.Logf("%s: live_mib=%d", flood.name, liveBytes>>20)
		assert.Less(t, liveBytes, maxLiveBytes, flood.name)
		defer func() {
			peakBytes := e.readPeakMemory(flood.node)
			t.Logf("%s: peak_mib=%d", flood.name, peakBytes>>20)
			assert.Less(t, peakBytes, maxPeakBytes, flood.name)
		}()
	}
	require.NotNil(t, e.readRound(0, 0).GetRead())
}

func TestIdleSessionsLockNoClientOut(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	// Together, these exceed the budget of clients.
	for range 34 {
		sendWithoutReading(t, n.readConfig("compute-0").ListenAddress, pb.RuntimeService_Session_FullMethodName, 256, nil)
	}
	n.run("tx", "kv", "put", `{"key":"k","value":1}`, "--node", "compute-0")
}

func TestOversizedClientMessageNeverReachesABatch(t *testing.T) {
	t.Parallel()
	e := startEssentialNode(t)
	transaction := e.chain.SignMessage(e.key, protocol.DomainTransaction, &pb.TransactionBody{
		Runtime: "kv", Account: e.key.PublicBytes(), Nonce: make([]byte, protocol.NonceSize), ExpiryUnixMs: time.Now().Add(waitTimeout).UnixMilli(),
		Method: "put", Args: []byte(`{"key":"padded","value":1}`),
	})
	request := &pb.Request{Runtime: "kv", Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: transaction}}}
	setPadding := func(sizeBytes int) {
		transaction.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 15, protowire.BytesType), make([]byte, sizeBytes)))
	}
	setPadding(protocol.DefaultBatchBytes)
	require.NotNil(t, e.sendRequest(request).GetOutcome())

	setPadding(protocol.MaxClientMessageBytes)
	_, err := e.service.Call(e.ctx, request)
	require.ErrorContains(t, err, "exceeds max_bytes=4194304")
}

func TestValidatorSurvivesConnectionToItself(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	address := n.readConfig("validator-0").Validator.ConsensusListenAddress
	first, firstErr := net.Dial("tcp", address)
	second, secondErr := net.Dial("tcp", address)
	require.NoError(t, errors.Join(firstErr, secondErr))
	// Each copy ends when the validator closes its source.
	go func() { _, _ = io.Copy(first, second) }()
	_, _ = io.Copy(second, first)
	require.NoError(t, errors.Join(first.Close(), second.Close()))
	n.run("tx", "kv", "put", `{"key":"k","value":1}`)
	require.NotContains(t, n.readLog("validator-0"), "panic")
}
