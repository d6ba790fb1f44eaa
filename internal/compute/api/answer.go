package api

import (
	"errors"
	"fmt"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// reply addresses the response to one request.
type reply struct {
	outbox    *outbox
	requestID uint64
}

func (to reply) isFromClient() bool { return to.outbox != nil }

func (to reply) sendResponse(runtime string, response *pb.Response) {
	response.Id = to.requestID
	to.outbox.addResponses(runtime, response)
}

func (r *Runtime) sendAnswer(to reply, response *pb.Response) {
	to.sendResponse(r.name, r.completeAnswer(response))
}

// completeAnswer states the node's round as of now, which is at least that of any earlier answer. Every
// answer passes through it. One with a proof waits for the disk, so it must not be completed under the lock.
func (r *Runtime) completeAnswer(response *pb.Response) *pb.Response {
	if response.RoundProof != nil && !r.replica.CanProve(response.RoundProof) {
		response = r.refuseUnprovedRound(response)
	}
	if response.RoundProof != nil {
		if err := r.replica.WaitUntilDurable(response.Round, response.RoundProof.Block); err != nil {
			response = r.buildRefusal(err)
		}
	}
	response.NodeRound = r.snapshots.GetServedRound()
	response.Proposer = r.replica.GetProposer()
	return response
}

// refuseUnprovedRound replaces an answer that no client could verify.
func (r *Runtime) refuseUnprovedRound(answer *pb.Response) *pb.Response {
	message := fmt.Sprintf("the validators have pruned the block of round=%d", answer.Round)
	// The next round can prove everything but this round's outcomes.
	if answer.GetOutcome() == nil && answer.Round >= r.snapshots.GetServedRound() {
		return r.buildRefusal(protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_BEHIND, "%s", message))
	}
	if r.replica.IsBackfillPending() {
		return r.buildRefusal(protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_SYNCING, "node=%s may still fetch the proof of round=%d", r.node.Name, answer.Round))
	}
	return r.buildRefusal(r.refusePrunedRound(answer.Round, message))
}

// buildRefusal tells the client nothing about a local failure, whose text may name paths or keys.
func (r *Runtime) buildRefusal(err error) *pb.Response {
	// With this code a client asks other hosts, and does not take their PRUNED as final. The cause stays in the node's log.
	if errors.Is(err, roundlog.ErrArchiveUnavailable) {
		err = protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_OVERLOADED, "node=%s cannot read its archive store now; ask another host", r.node.Name)
	}
	refusal, isRefusal := errors.AsType[*protocol.RefusalError](err)
	if !isRefusal {
		r.replica.ReportFailure(err)
		refusal = &protocol.RefusalError{Code: pb.RefusalCode_REFUSAL_CODE_HALTED, Message: "node=" + r.node.Name + " cannot read its storage"}
	}
	r.metrics.refusals.WithLabelValues(refusal.Code.String()).Inc()
	if progress := r.replica.DescribeSync(); progress != "" && refusal.Code == pb.RefusalCode_REFUSAL_CODE_SYNCING {
		return encodeRefusal(refusal.Code, fmt.Sprintf("%s, and has restored %s", refusal.Message, progress))
	}
	response := encodeRefusal(refusal.Code, refusal.Message)
	response.GetRefusal().NextRound = refusal.NextRound
	response.GetRefusal().RetryAfterMs = max(response.GetRefusal().RetryAfterMs, uint32(refusal.RetryAfter.Milliseconds()))
	return response
}

func encodeRefusal(code pb.RefusalCode, message string) *pb.Response {
	refusal := &pb.Refusal{Code: code, Message: message}
	if code == pb.RefusalCode_REFUSAL_CODE_OVERLOADED {
		refusal.RetryAfterMs = uint32(minRetryAfter.Milliseconds())
	}
	return &pb.Response{Kind: &pb.Response_Refusal{Refusal: refusal}}
}
