package api

import (
	"errors"
	"fmt"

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
// answer passes through it.
func (r *Runtime) completeAnswer(response *pb.Response) *pb.Response {
	if response.RoundProof != nil && !r.replica.CanProve(response.RoundProof) {
		response = r.refuseUnprovedRound(response)
	}
	response.NodeRound = r.snapshots.GetServedRound()
	response.Proposer = r.replica.GetProposer()
	return response
}

// refuseUnprovedRound replaces an answer that no client could verify.
func (r *Runtime) refuseUnprovedRound(answer *pb.Response) *pb.Response {
	// The next round can prove everything but this round's outcomes.
	code := pb.RefusalCode_REFUSAL_CODE_BEHIND
	if answer.GetOutcome() != nil || answer.Round < r.snapshots.GetServedRound() {
		code = pb.RefusalCode_REFUSAL_CODE_PRUNED
	}
	return r.buildRefusal(protocol.Refusef(code, "the validators have pruned the block of round=%d", answer.Round))
}

// buildRefusal tells the client nothing about a local failure, whose text may name paths or keys.
func (r *Runtime) buildRefusal(err error) *pb.Response {
	refusal, isRefusal := errors.AsType[*protocol.RefusalError](err)
	if !isRefusal {
		r.replica.ReportFailure(err)
		refusal = &protocol.RefusalError{Code: pb.RefusalCode_REFUSAL_CODE_HALTED, Message: "node=" + r.node.Name + " cannot read its storage"}
	}
	r.metrics.refusals.WithLabelValues(refusal.Code.String()).Inc()
	if progress := r.replica.DescribeSync(); progress != "" && refusal.Code == pb.RefusalCode_REFUSAL_CODE_SYNCING {
		return encodeRefusal(refusal.Code, fmt.Sprintf("%s, and has restored %s", refusal.Message, progress))
	}
	return encodeRefusal(refusal.Code, refusal.Message)
}

func encodeRefusal(code pb.RefusalCode, message string) *pb.Response {
	return &pb.Response{Kind: &pb.Response_Refusal{Refusal: &pb.Refusal{Code: code, Message: message}}}
}
