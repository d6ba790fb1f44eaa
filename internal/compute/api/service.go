package api

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/cpuload"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Clock compares an expiry with the network's time. Its errors are refusals that name subject.
type Clock interface {
	CheckUnexpired(subject string, expiryUnixMs int64) error
	CheckLifetime(subject string, expiryUnixMs int64, maxLifetime time.Duration) error
	// EstimateTime returns the validators' time.
	EstimateTime() time.Time
	// HasRecentBlock reports whether the feed is current.
	HasRecentBlock() bool
}

// Config holds what the runtimes of a node share.
type Config struct {
	// Name and Key are the node's.
	Name        string
	Key         *protocol.PrivateKey
	Chain       *protocol.Chain
	Clock       Clock
	GetRegistry func() *protocol.Registry
	// Connections lead to the seats that attest reads.
	Connections *transport.Connections
	// ReadRouting answers the call of that name.
	ReadRouting func(context.Context, *pb.ReadRoutingRequest) (*pb.ReadRoutingResponse, error)
	// Contention makes the runtimes serve their clients in larger groups.
	Contention *cpuload.ContentionMeter
	// FaultDirectory holds the file that selects a fault, which only a binary built with the tag faults reads.
	FaultDirectory string
}

// Service implements the RuntimeService and the AttestationService. It is safe for concurrent use.
type Service struct {
	pb.UnimplementedRuntimeServiceServer
	pb.UnimplementedAttestationServiceServer
	config                               Config
	unauthorizedRequests, newCredentials *ratelimit.RateLimiter
	credentials                          *credentialCache
	proofEncodings                       *proofEncodings
	queryWork                            nodeBudget
	indexes                              *attestation.IndexCache
	tasks                                wait.TaskGroup
	// runtimes maps the name of each open runtime to its *Runtime.
	runtimes sync.Map
}

// NewService returns a Service without runtimes.
func NewService(config Config) *Service {
	return &Service{
		config:               config,
		unauthorizedRequests: ratelimit.NewGroupRateLimiter(protocol.MaxUnauthorizedRate),
		newCredentials:       ratelimit.NewGroupRateLimiter(protocol.MaxUnauthorizedRate),
		credentials:          newCache[string, *pb.Credential](cachedCredentialCount),
		proofEncodings:       newCache[*pb.RoundProof, []byte](cachedProofCount),
		queryWork:            newNodeBudget(attestation.NewNodeAllowance()),
		indexes:              attestation.NewIndexCache(protocol.MaxRoundIndexBytes),
	}
}

// Close waits for the goroutines of the sessions. The server must have stopped, and every Runtime must be closed.
func (s *Service) Close() { s.tasks.Close() }

// findRuntime returns nil unless the runtime is open.
func (s *Service) findRuntime(name string) *Runtime {
	stored, _ := s.runtimes.Load(name)
	found, _ := stored.(*Runtime)
	return found
}

// handleRequests submits the transactions first, in one batch per runtime, and then answers the queries.
func (s *Service) handleRequests(requests []*pb.Request, responses *outbox) {
	submissions := map[*Runtime][]*submission{}
	var queries []*pb.Request
	for _, request := range requests {
		to := reply{responses, request.Id}
		if request.GetSubmit() == nil {
			queries = append(queries, request)
		} else if hosted := s.findRuntime(request.Runtime); hosted != nil {
			submissions[hosted] = append(submissions[hosted], &submission{reply: to, request: request.GetSubmit()})
		} else {
			to.sendResponse("", s.refuseAbsentRuntime(request.Runtime))
		}
	}
	for hosted, batch := range submissions {
		hosted.submitTransactions(batch)
	}
	for _, request := range queries {
		credential, isQuery := findCredential(request)
		switch hosted, to := s.findRuntime(request.Runtime), (reply{responses, request.Id}); {
		case hosted == nil:
			to.sendResponse("", s.refuseAbsentRuntime(request.Runtime))
		case isQuery:
			hosted.handleQuery(request, credential, to)
		default:
			to.sendResponse("", encodeRefusal(pb.RefusalCode_REFUSAL_CODE_MALFORMED, "request has no kind"))
		}
	}
}

func (s *Service) refuseAbsentRuntime(runtime string) *pb.Response {
	node := s.config.Name
	if registry := s.config.GetRegistry(); registry.IsHost(registry.Nodes[node], runtime) {
		return encodeRefusal(pb.RefusalCode_REFUSAL_CODE_SYNCING, fmt.Sprintf("node=%s is opening runtime=%s", node, runtime))
	}
	return encodeRefusal(pb.RefusalCode_REFUSAL_CODE_UNKNOWN_RUNTIME, fmt.Sprintf("node=%s does not host runtime=%.64q", node, runtime))
}
