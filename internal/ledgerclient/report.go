package ledgerclient

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/verify"
)

const (
	// reportTimeout bounds each request of a report.
	reportTimeout = 2 * time.Second
	// ReportRetryInterval separates two reports of a node to a validator that is down.
	ReportRetryInterval = 500 * time.Millisecond
	// maxAttemptRecipients bounds the handshakes of one attempt, because all hosts of a site that was cut off report
	// together. One honest recipient suffices to reveal a lost block: it passes that on.
	maxAttemptRecipients = 8
)

// Reporter shows a node's blocks to the validators. It is not safe for concurrent use.
type Reporter struct {
	client     *Client
	handleFork func(error)
	// responders have answered the report of reported, and acknowledgers have accepted it.
	reported                  *pb.BlockEvidence
	responders, acknowledgers []string
	// isComplete is set once responders are more than two thirds of the validators.
	isComplete bool
	// attemptCounts gives each validator its turn, however many others are unreachable.
	attemptCounts map[string]int
}

// NewReporter returns a Reporter that passes each proof of a conflicting block to handleFork, as an error.
func (c *Client) NewReporter(handleFork func(error)) *Reporter {
	return &Reporter{client: c, handleFork: handleFork}
}

// AttemptReport shows a verified block to some validators that have not answered it, and reports whether more than
// two thirds have. A final refusal is an answer too. evidence may be nil. If the previous call has completed its
// report, the answer of one random validator suffices: one that has lost the block meanwhile passes it on.
func (r *Reporter) AttemptReport(ctx context.Context, evidence *pb.BlockEvidence) (isComplete bool) {
	return r.attemptReport(ctx, evidence, maxAttemptRecipients)
}

// AttemptUrgentReport is AttemptReport with all remaining validators at once, for a node that is about to exit.
func (r *Reporter) AttemptUrgentReport(ctx context.Context, evidence *pb.BlockEvidence) (isComplete bool) {
	return r.attemptReport(ctx, evidence, math.MaxInt)
}

func (r *Reporter) attemptReport(ctx context.Context, evidence *pb.BlockEvidence, maxRecipients int) (isComplete bool) {
	if evidence == nil {
		return true
	}
	if evidence == r.reported && r.isComplete && len(r.collectResponders(ctx, selectRandom(r.responders))) > 0 {
		return true
	}
	if evidence != r.reported || r.isComplete {
		r.reported, r.responders, r.acknowledgers = evidence, nil, nil
		r.attemptCounts = map[string]int{}
	}
	r.responders = append(r.responders, r.collectResponders(ctx, r.takeRecipients(maxRecipients))...)
	_, r.isComplete = r.listOtherValidators(r.responders)
	return r.isComplete
}

// takeRecipients returns random validators among those without an answer that have had the fewest attempts.
func (r *Reporter) takeRecipients(maxCount int) []string {
	remaining, _ := r.listOtherValidators(r.responders)
	rand.Shuffle(len(remaining), func(left, right int) { remaining[left], remaining[right] = remaining[right], remaining[left] })
	slices.SortStableFunc(remaining, func(left, right string) int { return r.attemptCounts[left] - r.attemptCounts[right] })
	recipients := remaining[:min(len(remaining), maxCount)]
	for _, validator := range recipients {
		r.attemptCounts[validator]++
	}
	return recipients
}

// CollectAcknowledgements reports whether more than two thirds of the validators have compared a verified block with
// their chains and found no conflict. Only then may the caller delete it. Once that many have answered, each call
// asks one of those that have not acknowledged it, since a refusal can last for ever.
func (r *Reporter) CollectAcknowledgements(ctx context.Context, evidence *pb.BlockEvidence) (hasQuorum bool) {
	remaining, hasQuorum := r.listOtherValidators(r.acknowledgers)
	switch {
	case evidence != r.reported || !r.isComplete && len(r.acknowledgers) < maxAttemptRecipients:
		r.AttemptReport(ctx, evidence)
	case !r.isComplete:
		// So many acknowledgers almost surely include an honest one. The others only permit the deletion, which is not urgent.
		r.attemptReport(ctx, evidence, 1)
	case !hasQuorum:
		r.collectResponders(ctx, selectRandom(remaining))
	}
	_, hasQuorum = r.listOtherValidators(r.acknowledgers)
	return hasQuorum
}

// listOtherValidators returns the validators that counted omits, and whether it includes more than two thirds.
func (r *Reporter) listOtherValidators(counted []string) (others []string, hasQuorum bool) {
	validators := r.client.validators.listForRequest()
	others = slices.DeleteFunc(slices.Clone(validators), func(name string) bool { return slices.Contains(counted, name) })
	return others, 3*(len(validators)-len(others)) > 2*len(validators)
}

// selectRandom returns a slice with one of names, or with none if names is empty.
func selectRandom(names []string) []string {
	if len(names) == 0 {
		return nil
	}
	return []string{names[rand.N(len(names))]}
}

// collectResponders returns those of validators that answer one report with their registered node keys.
func (r *Reporter) collectResponders(ctx context.Context, validators []string) (responders []string) {
	for validator, answer := range r.client.sendReports(ctx, validators, r.reported, r.client.ListChangeBlocks) {
		if answer.conflicting != nil {
			if err := verify.CheckBlockOrder(r.reported.Block.Header, answer.conflicting.Header); err != nil {
				r.handleFork(err)
			}
		}
		if !answer.isAuthenticated {
			continue
		}
		responders = append(responders, validator)
		if answer.isAcknowledgement && !slices.Contains(r.acknowledgers, validator) {
			r.acknowledgers = append(r.acknowledgers, validator)
		}
	}
	return responders
}

// ReportBlockOnce shows a block to each validator once, and returns the blocks that they claim to conflict with it.
// listChangeBlocks returns the last block of each replaced validator set of the block's chain, oldest first.
func (c *Client) ReportBlockOnce(
	ctx context.Context, evidence *pb.BlockEvidence, listChangeBlocks func() []*pb.BlockEvidence,
) (conflicting []*pb.BlockEvidence) {
	for _, answer := range c.sendReports(ctx, c.validators.listForRequest(), evidence, listChangeBlocks) {
		if answer.conflicting != nil {
			conflicting = append(conflicting, c.lightClient.BuildBlockEvidence(answer.conflicting))
		}
	}
	return conflicting
}

// ListChangeBlocks returns the block of each known validator-set change, oldest first.
func (c *Client) ListChangeBlocks() (blocks []*pb.BlockEvidence) {
	for _, change := range c.lightClient.ListValidatorSetChanges() {
		blocks = append(blocks, c.lightClient.BuildBlockEvidence(change.Block))
	}
	return blocks
}

// reportAnswer is the final answer from a validator's address.
type reportAnswer struct {
	// conflicting is nil unless the validator claims a conflict.
	conflicting *pb.SignedBlock
	// isAcknowledgement is set if it has accepted the reported block itself, and claims no conflict.
	isAcknowledgement bool
	// isAuthenticated is set if every response came from its registered node key.
	isAuthenticated bool
}

// sendReports returns the answers by validator. Their conflicting blocks are verified.
func (c *Client) sendReports(
	ctx context.Context, validators []string, evidence *pb.BlockEvidence, listChangeBlocks func() []*pb.BlockEvidence,
) map[string]reportAnswer {
	listChangeBlocks = sync.OnceValue(listChangeBlocks)
	var (
		reports sync.WaitGroup
		mutex   sync.Mutex
	)
	answers := map[string]reportAnswer{}
	for _, validator := range validators {
		reports.Go(func() {
			connection, err := c.reportConnections.Get(validator)
			if err != nil {
				return
			}
			defer func() {
				// gRPC would keep dialing, and fail the next report during its backoff.
				if !c.reportConnections.IsReady(validator) {
					c.reportConnections.Disconnect(validator)
				}
			}()
			checked := transport.NewKeyCheckingConnection(connection, c.GetRegistry().Nodes[validator].GetRegistration())
			answer, err := sendVerifiableReport(ctx, checked, evidence, listChangeBlocks)
			answer.isAuthenticated = checked.IsAuthenticated()
			if answer.conflicting != nil {
				ctx, cancel := context.WithTimeout(ctx, reportTimeout)
				defer cancel()
				// A validator has answered even if its block proves nothing: a set that this chain has replaced may sign it.
				answer.conflicting, _ = c.resolveBlock(ctx, pb.NewLedgerServiceClient(connection), answer.conflicting)
			}
			if err == nil || isFinalReportError(err) {
				mutex.Lock()
				defer mutex.Unlock()
				answers[validator] = answer
			}
		})
	}
	reports.Wait()
	return answers
}

// sendVerifiableReport reports evidence, and after a refusal bisects the change blocks for the newest that the validator
// accepts. A rollback may have deleted the changes that lead to the signers of evidence. The validator knows the signers
// of the first of those, and refuses no block of its own chain, so the search ends at a lost block.
func sendVerifiableReport(
	ctx context.Context, connection grpc.ClientConnInterface, evidence *pb.BlockEvidence, listChangeBlocks func() []*pb.BlockEvidence,
) (reportAnswer, error) {
	conflicting, err := sendReportWithTimeout(ctx, connection, evidence)
	if status.Code(err) != codes.InvalidArgument {
		return reportAnswer{conflicting: conflicting, isAcknowledgement: err == nil && conflicting == nil}, err
	}
	for candidates := listChangeBlocks(); len(candidates) > 0; {
		index := len(candidates) / 2
		conflicting, err = sendReportWithTimeout(ctx, connection, candidates[index])
		switch {
		case status.Code(err) == codes.InvalidArgument:
			candidates = candidates[:index]
		case err == nil && conflicting == nil:
			candidates = candidates[index+1:]
		default:
			return reportAnswer{conflicting: conflicting}, err
		}
	}
	return reportAnswer{}, err
}

// sendReportWithTimeout repeats a request that exceeds the validator's rate limit, for at most reportTimeout.
func sendReportWithTimeout(ctx context.Context, connection grpc.ClientConnInterface, evidence *pb.BlockEvidence) (*pb.SignedBlock, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	for {
		conflicting, err := SendReport(ctx, connection, evidence)
		if status.Code(err) != codes.ResourceExhausted || wait.Sleep(ctx, ReportRetryInterval) != nil {
			return conflicting, err
		}
	}
}

// isFinalReportError reports whether a repetition would get the same error: the validator cannot verify the block,
// has halted, or runs an earlier release. One in checkpoint sync lacks the method too, and asks for blocks afterwards.
func isFinalReportError(err error) bool {
	return slices.Contains([]codes.Code{codes.InvalidArgument, codes.FailedPrecondition, codes.Unimplemented}, status.Code(err))
}

// SendReport returns the unverified block that the validator at connection claims to conflict with evidence, or nil.
func SendReport(ctx context.Context, connection grpc.ClientConnInterface, evidence *pb.BlockEvidence) (*pb.SignedBlock, error) {
	response, err := pb.NewEvidenceServiceClient(connection).ReportBlock(ctx, &pb.ReportBlockRequest{Evidence: evidence})
	return response.GetConflictingBlock(), err
}
