package explorer

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/transport"
)

const (
	refreshInterval = time.Second
	// refreshTimeout leaves time to pass over several unresponsive validators.
	refreshTimeout = 8 * time.Second
)

// monitor keeps an encoded snapshot current. Ledger reads, probes and encoding each run in a loop of
// their own, because a read or a probe takes longest during the outage that the page must show.
type monitor struct {
	chainID     string
	ledger      *ledgerclient.Client
	connections *transport.Connections
	encoded     atomic.Pointer[[]byte]
	stopLoops   context.CancelFunc
	loops       sync.WaitGroup

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// state is that of the last successful read, and readError the failure of the latest one.
	state     *ledgerState
	readError error
	samples   history
	probes    probePass
}

// startMonitor takes ownership of ledger.
func startMonitor(chainID string, ledger *ledgerclient.Client) *monitor {
	ctx, cancel := context.WithCancel(context.Background())
	m := &monitor{
		chainID: chainID, ledger: ledger, stopLoops: cancel,
		connections: transport.NewConnections(nil, ledger.GetRegistry),
	}
	m.publishSnapshot()
	m.startLoop(ctx, refreshInterval, func() { m.refreshState(ctx) })
	m.startLoop(ctx, probeInterval, func() { m.refreshProbes(ctx) })
	m.startLoop(ctx, refreshInterval, m.publishSnapshot)
	return m
}

func (m *monitor) close() {
	m.stopLoops()
	m.loops.Wait()
	m.connections.Close()
	m.ledger.Close()
}

func (m *monitor) startLoop(ctx context.Context, interval time.Duration, runStep func()) {
	m.loops.Go(func() {
		for ticks := time.Tick(interval); ctx.Err() == nil; {
			runStep()
			select {
			case <-ticks:
			case <-ctx.Done():
			}
		}
	})
}

func (m *monitor) refreshState(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	state, err := readState(ctx, m.ledger)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readError = err
	m.samples = m.samples.addSample(time.Now(), state)
	if err == nil {
		m.state = state
	}
}

func (m *monitor) refreshProbes(ctx context.Context) {
	pass := probeNodes(ctx, m.connections, m.ledger.GetRegistry())

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.probes = pass
}

func (m *monitor) buildSnapshot() snapshot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := snapshot{ChainID: m.chainID, TimeUnixMs: time.Now().UnixMilli()}
	if m.readError != nil {
		current.Error = m.readError.Error()
	}
	if m.state != nil {
		current.Network = describeNetwork(m.state, m.samples, m.probes)
	}
	return current
}

func (m *monitor) publishSnapshot() {
	encoded, err := json.Marshal(m.buildSnapshot())
	if err != nil {
		// Only a rate that is not finite could cause this, and sample times ascend strictly.
		panic(err)
	}
	m.encoded.Store(&encoded)
}
