package probe

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const (
	pollInterval   = 100 * time.Millisecond
	requestTimeout = 2 * time.Second
)

// Result counts a probe's observations.
type Result struct {
	AnswerCount  int `json:"answer_count"`
	RefusalCount int `json:"refusal_count"`
	// RestartCount counts the first answers of hosts that had no process before.
	RestartCount int `json:"restart_count"`
	// Violations holds the first violation of each node, by name.
	Violations map[string]string `json:"violations"`
}

func (r *Result) String() string {
	return fmt.Sprintf("probe: answers=%d refusals=%d restarts=%d violating_nodes=%d", r.AnswerCount, r.RefusalCount, r.RestartCount, len(r.Violations))
}

// CheckHonestNodes fails if nothing was observed, or if a node outside faultyNodes violated a rule.
func (r *Result) CheckHonestNodes(faultyNodes []string) error {
	var failures []string
	if r.AnswerCount == 0 {
		failures = append(failures, "no node answered the probe")
	}
	for node, violation := range r.Violations {
		if !slices.Contains(faultyNodes, node) {
			failures = append(failures, fmt.Sprintf("node=%s %s", node, violation))
		}
	}
	if slices.Sort(failures); len(failures) > 0 {
		return errors.New(strings.Join(failures, "\n"))
	}
	return nil
}

type prober struct {
	ledger     *ledgerclient.Client
	chain      *protocol.Chain
	key        *protocol.PrivateKey
	isExpected func(node string, sentAt time.Time) bool

	mutex  sync.Mutex
	result Result
}

// Run polls the hosts that are registered at its start until ctx ends. The home's development
// account needs a role in every runtime. isExpected, unless nil, exempts wrong answers to reads sent at sentAt.
func Run(ctx context.Context, network *home.Home, isExpected func(node string, sentAt time.Time) bool) (*Result, error) {
	ledger, err := ledgerclient.New(network.Genesis, ledgerclient.Options{})
	if err != nil {
		return nil, err
	}
	defer ledger.Close()
	registry, err := ledger.FetchRegistry(ctx)
	if err != nil {
		return nil, err
	}
	p := &prober{
		ledger: ledger, chain: ledger.LightClient().Chain(), key: network.GetDefaultAccountKey(), isExpected: isExpected,
		result: Result{Violations: map[string]string{}},
	}
	tasks, ctx := errgroup.WithContext(ctx)
	for runtime := range registry.Runtimes {
		record := newRuntimeRecord(p.chain)
		for _, node := range registry.Nodes {
			if registry.IsHost(node, runtime) {
				poller := &hostPoller{prober: p, node: node.Registration, runtime: runtime, record: hostRecord{runtime: record}}
				tasks.Go(func() error { return poller.pollHost(ctx) })
			}
		}
	}
	return &p.result, tasks.Wait()
}

type hostPoller struct {
	*prober
	node         *pb.NodeRegistration
	runtime      string
	record       hostRecord
	isRestarting bool
}

// pollHost dials anew after each failure, because gRPC's backoff would miss a node's first answers.
func (p *hostPoller) pollHost(ctx context.Context) error {
	for ticks := time.Tick(pollInterval); ctx.Err() == nil; <-ticks {
		connection, err := transport.Dial(p.node, nil)
		if err != nil {
			return err
		}
		for p.sendRead(ctx, pb.NewRuntimeServiceClient(connection)) == nil {
			<-ticks
		}
		if err := errors.Join(connection.Close(), p.detectExit(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// detectExit tells a node without a process from a paused or partitioned one, which may stay behind.
func (p *hostPoller) detectExit(ctx context.Context) error {
	finalizedRound := p.record.runtime.getHighestRound()
	connection, err := (&net.Dialer{Timeout: requestTimeout}).DialContext(ctx, "tcp", p.node.Address)
	if err == nil {
		return connection.Close()
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		p.record.restartRound, p.isRestarting = finalizedRound, true
	}
	return nil
}

func (p *hostPoller) sendRead(ctx context.Context, service pb.RuntimeServiceClient) error {
	requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	credential := p.chain.SignMessage(p.key, protocol.DomainCredential, &pb.Credential{
		Account: p.key.PublicBytes(), Runtime: p.runtime, Node: p.node.Name, ExpiryUnixMs: time.Now().Add(protocol.MaxCredentialLifetime / 2).UnixMilli(),
	})
	sentAt := time.Now()
	response, err := service.Call(requestCtx, &pb.Request{Runtime: p.runtime, Kind: &pb.Request_Read{Read: &pb.ReadRequest{Credential: credential, Limit: 1}}})
	if err != nil {
		return err
	}
	var violation error
	if response.GetRefusal() == nil {
		violation = p.checkAnswer(ctx, response)
	}
	if p.isExpected != nil && p.isExpected(p.node.Name, sentAt) {
		violation = nil
	}
	// The end of ctx can fail a fetch of validator sets, which is no violation.
	if ctx.Err() == nil {
		p.countResponse(response, violation)
	}
	return ctx.Err()
}

func (p *hostPoller) checkAnswer(ctx context.Context, response *pb.Response) error {
	round, err := p.ledger.ResolveRound(ctx, p.runtime, response.Round, response.RoundProof)
	if err == nil {
		_, err = round.CheckRead(verify.ReadQuery{Runtime: p.runtime}, response.GetRead().GetProof())
	}
	if err != nil {
		return fmt.Errorf("rule=proof: %w", err)
	}
	return p.record.addAnswer(round.Header, response.NodeRound)
}

func (p *hostPoller) countResponse(response *pb.Response, violation error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if response.GetRefusal() != nil {
		p.result.RefusalCount++
		return
	}
	p.result.AnswerCount++
	if p.isRestarting {
		p.isRestarting = false
		p.result.RestartCount++
	}
	if violation != nil && p.result.Violations[p.node.Name] == "" {
		p.result.Violations[p.node.Name] = fmt.Sprintf("runtime=%s: %v", p.runtime, violation)
	}
}
