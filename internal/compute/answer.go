package compute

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
	to.outbox.addResponse(runtime, response)
}

// sendAnswer states the node's round as of now, which is at least that of any earlier answer. An answer
// with a proof waits for the disk, so it must not be sent under the lock.
func (r *replica) sendAnswer(to reply, response *pb.Response) {
	if isPlaceholderProof(response.RoundProof) {
		response = r.refuseUnprovedRound(response)
	}
	if response.RoundProof != nil {
		if err := r.waitUntilDurable(response); err != nil {
			response = r.buildRefusal(err)
		}
	}
	response.NodeRound = r.snapshots.getServedRound()
	response.Proposer, _ = r.proposer.Load().(string)
	to.sendResponse(r.runtime, response)
}

// waitUntilDurable makes sure that no crash leaves the node without evidence of a round that it has
// proved to a client. The log syncs on its own goroutine, so the two fsyncs overlap.
func (r *replica) waitUntilDurable(response *pb.Response) error {
	if err := r.node.storeBlock(response.RoundProof.Block); err != nil {
		return err
	}
	return r.storage.durable.waitForRound(response.Round)
}

// buildRefusal tells the client nothing about a local failure, whose text may name paths or keys.
func (r *replica) buildRefusal(err error) *pb.Response {
	refusal, isRefusal := errors.AsType[*protocol.RefusalError](err)
	if !isRefusal {
		r.logFailure("request failed", err)
		refusal = &protocol.RefusalError{Code: pb.RefusalCode_REFUSAL_CODE_HALTED, Message: "node=" + r.node.name + " cannot read its storage"}
	}
	r.metrics.refusals.WithLabelValues(refusal.Code.String()).Inc()
	if syncing := r.syncer.Load(); syncing != nil && refusal.Code == pb.RefusalCode_REFUSAL_CODE_SYNCING {
		return encodeRefusal(refusal.Code, fmt.Sprintf("%s, and has restored %s", refusal.Message, syncing.progress))
	}
	response := encodeRefusal(refusal.Code, refusal.Message)
	response.GetRefusal().NextRound = refusal.NextRound
	return response
}

func encodeRefusal(code pb.RefusalCode, message string) *pb.Response {
	return &pb.Response{Kind: &pb.Response_Refusal{Refusal: &pb.Refusal{Code: code, Message: message}}}
}
