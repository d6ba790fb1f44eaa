package round

import (
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// idleInterval is the deadline that Advance returns when no timer runs.
const idleInterval = time.Minute

// environment connects the parts to the caller of the Machine: it holds the time, and collects timers and actions.
//
// No action follows a Halt. A timer lasts for one Advance, so a part starts it again in each until it expires.
type environment struct {
	Config
	// now, deadline, actions and verification belong to the call in progress.
	now, deadline time.Time
	actions       []Action
	verification  Verification
	halted        bool
}

func (e *environment) sendProbe(to []string, probe *pb.Probe) {
	e.sendMessage(to, &pb.PeerMessage{Kind: &pb.PeerMessage_Probe{Probe: probe}})
}

func (e *environment) startAdvance(now time.Time) {
	e.now = now
	e.deadline = now.Add(idleInterval)
}

func (e *environment) endAdvance() (actions []Action, deadline time.Time) {
	actions = e.actions
	e.actions = nil
	return actions, e.deadline
}

func (e *environment) haltRuntime(err error) {
	e.emitAction(Halt{Err: err})
	e.halted = true
}

func (e *environment) hasPassed(deadline time.Time) bool { return !e.now.Before(deadline) }

// scheduleWakeup makes the current Advance return deadline or an earlier one, unless it has passed.
func (e *environment) scheduleWakeup(deadline time.Time) {
	if !e.hasPassed(deadline) && deadline.Before(e.deadline) {
		e.deadline = deadline
	}
}

// requestAdvance is for a change that an earlier phase of Advance must see.
func (e *environment) requestAdvance() { e.startTimer(time.Microsecond) }

// startTimer returns the time after delay, and makes Advance return it.
func (e *environment) startTimer(delay time.Duration) time.Time {
	deadline := e.now.Add(delay)
	e.scheduleWakeup(deadline)
	return deadline
}

func (e *environment) emitAction(action Action) {
	if !e.halted {
		e.actions = append(e.actions, action)
	}
}

func (e *environment) recordMark(mark Mark) {
	if e.Observe != nil {
		e.Observe(mark)
	}
}

// removeSelf returns a copy of nodes without the node's own name.
func (e *environment) removeSelf(nodes []string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return node == e.Node })
}

func (e *environment) sendMessage(to []string, message *pb.PeerMessage) {
	if len(to) > 0 {
		e.emitAction(Send{To: to, Message: message})
	}
}

// sendProposal takes the result of compressBatch, or nil.
func (e *environment) sendProposal(to []string, proposal *pb.Proposal, compressedBatch []byte) {
	if len(to) > 0 {
		message := &pb.PeerMessage{Kind: &pb.PeerMessage_Proposal{Proposal: proposal}}
		e.emitAction(Send{To: to, Message: message, Compressed: buildCompressedMessage(proposal, compressedBatch)})
	}
}

// sendCommitment takes the result of encodeVoterPace, or nil.
func (e *environment) sendCommitment(to []string, commitment *pb.Commitment, voterPace *pb.Pace) {
	e.sendMessage(to, &pb.PeerMessage{Kind: &pb.PeerMessage_Commitment{Commitment: commitment}, Pace: voterPace})
}

func (e *environment) sendRoundData(to []string, data *pb.RoundData) {
	e.sendMessage(to, &pb.PeerMessage{Kind: &pb.PeerMessage_RoundData{RoundData: data}})
}
