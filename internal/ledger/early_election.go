package ledger

import (
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// A new runtime, new admins and new peers take effect only with an election. From protocol 4 on, their vote therefore requests one.
// A request is used up when it first shortens an epoch, so a vote causes at most one further draw, whatever the hosts
// state. See journal/early-elections.md.

// requestCheckIntervalBlocks bounds the blocks for which the end of a runtime's ready_wait_ms goes unnoticed.
const requestCheckIntervalBlocks = 64

func (t *transition) requestElection(runtime string) {
	if t.hasProtocol4() {
		t.buffer.Set(tableElectionRequests.Key(runtime), nil)
	}
}

// shortenEpochs ends the epochs up to the next seal early, once that seal can fulfill a request.
func (t *transition) shortenEpochs() {
	// Commitments change no host's readiness, and the check reads the whole registry.
	isCheckDue := t.transactionCount > len(t.result.Rounds) || t.height%requestCheckIntervalBlocks == 0
	if !t.hasProtocol4() || !isCheckDue || len(t.listRows(tableElectionRequests)) == 0 || !t.endReadyRequests(t.readSealInputs()) {
		return
	}
	t.summary.LastShortEpoch, t.summary.ShorteningUnixMs = t.summary.Epoch, t.timeUnixMs
	if t.summary.BeaconPhase != pb.BeaconPhase_BEACON_PHASE_DEALING {
		t.summary.LastShortEpoch++
	}
	t.writeSummary()
}

// endReadyRequests deletes the requests that a seal of inputs would fulfill, and reports whether there is one.
// It also deletes those of retired runtimes.
func (t *transition) endReadyRequests(inputs sealInputs) (hasReadyRequest bool) {
	for _, row := range t.listRows(tableElectionRequests) {
		runtime := string(row.Key[len(tableElectionRequests):])
		if latest := inputs.registry.Runtimes[runtime]; latest != nil && !latest.Retired {
			if t.isWaitingForHosts(inputs, latest) || t.selectDescriptor(inputs, runtime).AdminGeneration != latest.AdminGeneration {
				continue
			}
			hasReadyRequest = true
		}
		t.buffer.Delete(row.Key)
	}
	return hasReadyRequest
}
