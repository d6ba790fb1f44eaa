package compute

import (
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestNeitherALargeMessageNorACallerWithoutARoleBlocksTheAdmissionSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &replica{
			admissionSlots: make(chan struct{}, 1),
			metrics:        &replicaMetrics{refusals: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "refusals"}, []string{"code"})},
			snapshots:      snapshotSet{refusal: protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_SYNCING, "node has no state")},
		}
		var answeredCallers []string
		startCaller := func(name string, hasRole bool, submissionCount int) {
			responses := newOutbox(func(int) { answeredCallers = append(answeredCallers, name) })
			if hasRole {
				responses.caller.recordRequest(true)
			}
			submissions := make([]*submission, submissionCount)
			for index := range submissions {
				submissions[index] = &submission{reply: reply{outbox: responses}}
			}
			go r.submitTransactions(submissions)
			synctest.Wait()
		}
		r.admissionSlots <- struct{}{}
		startCaller("large", true, 3*maxChunkSubmissions)
		startCaller("anonymous", false, 1)
		startCaller("small", true, 1)
		require.Equal(t, []string{"anonymous"}, answeredCallers)

		<-r.admissionSlots
		synctest.Wait()
		require.Len(t, answeredCallers, 2+3*maxChunkSubmissions)
		require.Equal(t, "small", answeredCallers[1+maxChunkSubmissions])
	})
}
