package simulator

import (
	"crypto/sha256"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/round"
)

// ComputeDigest hashes every action, deadline and status that the Machines return in a run, and the count of each mark.
// A change of the code that keeps the behaviour keeps the digest. The text of a trace omits most fields, and the text
// of a message differs between builds.
func ComputeDigest(scenario Scenario) []byte {
	digest := sha256.New()
	result := runSimulation(scenario, nil, digest)
	fmt.Fprintln(digest, result.Fingerprint, result.Marks, result.Violation != nil)
	return digest.Sum(nil)
}

func (p *process) hashAdvance(actions []round.Action, deadline time.Time) {
	if p.digest == nil {
		return
	}
	fmt.Fprintln(p.digest, p.now, p.name, deadline.UnixNano(), p.status)
	for _, action := range actions {
		fmt.Fprintf(p.digest, "%T", action)
		switch action := action.(type) {
		case round.SealBatch:
			// The proposal has the batch.
		case round.Execute:
			p.hashValues(action.Proposal, action.Job, len(action.Transactions), action.Persist)
		case round.Replay:
			p.hashValues(action.Data, action.Job, len(action.Merged))
		case round.Finalize:
			p.hashValues(action.Data, action.State, action.IsMerged, len(action.Outcomes), len(action.Expired))
		case round.Send:
			p.hashValues(action.Message, action.To)
		case round.Submit:
			p.hashValues(action.Transaction, action.Retry)
		case round.ServeRounds:
			p.hashValues(action.Request, action.To)
		default:
			fmt.Fprintln(p.digest, action)
		}
	}
}

func (p *process) hashValues(message proto.Message, values ...any) {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	fmt.Fprintln(p.digest, len(encoded), err, values)
	_, _ = p.digest.Write(encoded) // A hash never fails.
}
