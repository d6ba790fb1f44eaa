package attestation_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (c *committee) evaluateAnswer(key *protocol.PrivateKey, selection *pb.ScopedQuery) *pb.ScopedAnswer {
	read, err := c.evaluateRead(key, selection)
	require.NoError(c.t, err)
	answer := &pb.ScopedAnswer{}
	require.NoError(c.t, proto.Unmarshal(read.Answer.Encoded, answer))
	return answer
}

func TestRangeMustLieWithinARole(t *testing.T) {
	c := newCommittee(t)
	require.Len(t, c.evaluateAnswer(c.north, selectPrefix("claim/north/")).Rows, 3)
	for _, selection := range []*pb.ScopedQuery{
		selectPrefix(""), selectPrefix("claim/"), selectPrefix("claim/north"), selectPrefix("balance/north"),
		selectKey("claim/south/c1"), selectKey("claim/south/absent"),
		selectRows(protocol.KeyRange{Start: []byte("claim/north/")}, 1),
		selectRows(protocol.KeyRange{Start: []byte("claim/north/"), End: []byte("claim/south/d")}, 1),
	} {
		_, err := c.evaluateRead(c.north, selection)
		require.Equal(t, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN, getRefusalCode(err), "%v", selection)
	}
}

func TestRowThatItsValueHidesLooksAbsent(t *testing.T) {
	c := newCommittee(t)
	acme := c.GrantRoles("claims", "payer:acme")
	require.Len(t, c.evaluateAnswer(acme, selectKey("claim/north/c1")).Rows, 1)
	hidden, err := c.evaluateRead(acme, selectKey("claim/south/c1"))
	require.NoError(t, err)
	absent, err := c.evaluateRead(acme, selectKey("claim/south/c2"))
	require.NoError(t, err)
	require.Equal(t, absent.Answer, hidden.Answer)
	_, err = c.evaluateRead(acme, selectPrefix("claim/north/"))
	require.Equal(t, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN, getRefusalCode(err))
}

func TestEventAnswersCoverEveryOutcomeOnce(t *testing.T) {
	c := newCommittee(t)
	const largeRoundCount, batchSize = 4, 2000
	for round := range largeRoundCount + protocol.MaxEventRounds {
		claims := []string{fmt.Sprint("single", round)}
		for index := 1; round < largeRoundCount && index < batchSize; index++ {
			claims = append(claims, fmt.Sprintf("%d-%d", round, index))
		}
		c.SubmitClaims(c.north, "north", "acme", claims...)
	}
	c.FinalizeRound("claims", c.SignCallAs(c.north, "claims", "unknown", "{}"))
	var outcomeCount, splitRoundCount int
	events := map[string]bool{}
	for query := (&pb.EventQuery{FirstRound: 1}); int(query.FirstRound) < len(c.ListRounds("claims")); {
		answer := c.evaluateAnswer(c.north, selectEvents(query))
		require.LessOrEqual(t, answer.NextRound, query.FirstRound+protocol.MaxEventRounds)
		outcomeCount += len(answer.Outcomes)
		splitRoundCount += min(1, int(answer.NextIndex))
		for _, outcome := range answer.Outcomes {
			for _, event := range outcome.Events {
				require.NotContains(t, string(event.Event.Data), "south")
				events[string(event.Event.Data)] = true
			}
		}
		query = &pb.EventQuery{FirstRound: answer.NextRound, FirstIndex: answer.NextIndex}
	}
	require.Len(t, events, 3+largeRoundCount*batchSize+protocol.MaxEventRounds)
	require.Equal(t, len(events)+1, outcomeCount, "the account's own failed call is listed too")
	require.Positive(t, splitRoundCount)
}
