package compute

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// syncer stands in for a replica while checkpoint sync replaces the runtime's state.
type syncer struct {
	node     *node
	runtime  string
	logger   *slog.Logger
	progress *statesync.Progress
	cancel   context.CancelFunc
	// done is closed when the sync has ended. The next two fields are set by then.
	done              chan struct{}
	state             *store.Store
	unregisterMetrics func()

	mutex sync.Mutex
	// headers holds recent finalized headers, at their round modulo its length.
	headers  [1024]*pb.RoundHeader
	tipRound uint64
	// tipChanged is closed and replaced whenever tipRound advances.
	tipChanged chan struct{}
}

// startSyncer closes outdated first, unless that is nil.
func startSyncer(n *node, runtime string, outdated *replica) *syncer {
	metrics := prometheus.NewRegistry()
	promauto.With(metrics).NewGauge(readyGauge)
	ctx, cancel := context.WithCancel(context.Background())
	s := &syncer{
		node: n, runtime: runtime, logger: n.logger.With("runtime", runtime), progress: statesync.NewProgress(metrics),
		cancel: cancel, done: make(chan struct{}), tipChanged: make(chan struct{}),
	}
	if outdated != nil {
		outdated.metrics.unregister()
	}
	s.unregisterMetrics = n.registerRuntimeMetrics(runtime, metrics)
	go func() {
		defer close(s.done)
		var err error
		if outdated != nil {
			err = outdated.close()
		}
		if err == nil {
			s.state, err = s.syncState(ctx)
		}
		if err != nil && !errors.Is(err, context.Canceled) {
			n.stop(fmt.Errorf("sync runtime=%s: %w", runtime, err))
		}
	}()
	return s
}

func (s *syncer) isFinished() bool {
	select {
	case <-s.done:
		return s.state != nil
	default:
		return false
	}
}

func (s *syncer) close() error {
	s.cancel()
	<-s.done
	if s.unregisterMetrics(); s.state != nil {
		return s.state.Close()
	}
	return nil
}

func (s *syncer) buildRefusal() *pb.Response {
	return encodeRefusal(pb.RefusalCode_REFUSAL_CODE_SYNCING, fmt.Sprintf("runtime=%s on node=%s has restored %s", s.runtime, s.node.name, s.progress))
}

func (s *syncer) handleUpdate(update ledgerclient.Update) {
	if update.State != nil {
		s.recordHeader(update.State.Runtimes[s.runtime].Tip.GetHeader())
	}
	for _, round := range update.Rounds {
		s.recordHeader(round.Header)
	}
}

func (s *syncer) recordHeader(header *pb.RoundHeader) {
	if header.GetInput().GetRuntime() != s.runtime {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	round := header.Input.Round
	s.headers[round%uint64(len(s.headers))] = header
	if round > s.tipRound {
		close(s.tipChanged)
		s.tipRound, s.tipChanged = round, make(chan struct{})
	}
}

// waitForTip returns the newest round that the validators have shown, once it is at least minRound.
func (s *syncer) waitForTip(ctx context.Context, minRound uint64) (uint64, error) {
	for {
		s.mutex.Lock()
		tipRound, tipChanged := s.tipRound, s.tipChanged
		s.mutex.Unlock()
		if tipRound >= minRound {
			return tipRound, nil
		}
		select {
		case <-tipChanged:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// getRoot never takes a root from a host: it comes from the validators' feed, or else from a query.
func (s *syncer) getRoot(ctx context.Context, round uint64) (protocol.Hash, error) {
	if _, err := s.waitForTip(ctx, round); err != nil {
		return protocol.Hash{}, err
	}
	s.mutex.Lock()
	header := s.headers[round%uint64(len(s.headers))]
	s.mutex.Unlock()
	if header.GetInput().GetRound() != round {
		rounds, err := s.node.ledger.FetchRounds(ctx, s.runtime, round, 1)
		if err != nil {
			return protocol.Hash{}, err
		}
		header = rounds[0].Header
	}
	return protocol.Hash(header.Output.StateRoot), nil
}
