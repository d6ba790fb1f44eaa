package client

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// scopedTable is the consumer of one provider in the runtime "claims".
type scopedTable struct {
	*fixture
	north, south, payer *protocol.PrivateKey
	rows                map[string]string
	cursor              ChangeCursor
}

func newScopedTable(t *testing.T) *scopedTable {
	s := &scopedTable{fixture: newFixture(t, Options{}), rows: map[string]string{}}
	s.ElectCommittee("claims", 1, 3, 2)
	s.north, s.south = s.GrantRoles("claims", "provider:north"), s.GrantRoles("claims", "provider:northern")
	s.payer = s.GrantRoles("claims", "payer:insurer")
	s.SubmitClaims(s.north, "north", "insurer", "n1")
	s.SubmitClaims(s.south, "northern", "insurer", "hidden1")
	s.CommitBlock()
	return s
}

func (s *scopedTable) catchUp() error {
	s.client.RaiseHighestRound("claims", uint64(len(s.ListRounds("claims"))-1))
	for {
		batch, err := s.client.FetchChanges(s.ctx, s.north, "claims", s.cursor)
		if err != nil {
			return err
		}
		for _, set := range batch.Sets {
			for _, change := range set.Changes {
				if s.rows[change.Key] = string(change.Value); change.Deleted {
					delete(s.rows, change.Key)
				}
			}
		}
		require.NoError(s.t, s.cursor.UnmarshalText([]byte(batch.Cursor.String())))
		if batch.CaughtUp {
			return nil
		}
	}
}

func (s *scopedTable) requireKeys(expected ...string) {
	require.NoError(s.t, s.catchUp())
	require.True(s.t, s.cursor.IsScoped())
	require.Equal(s.t, expected, slices.Sorted(maps.Keys(s.rows)))
}

func TestScopedStreamHasOnlyItsKeysAndNoSalt(t *testing.T) {
	s := newScopedTable(t)
	s.SetFault(mocknet.AlterResponses(func(r *pb.Response) {
		sent := protocol.Marshal(r)
		secrets := [][]byte{[]byte("northern"), []byte("hidden")}
		for _, round := range s.ListRounds("claims")[1:] {
			part := s.client.chain.SplitWriteLog(round.Data.WriteLog)
			secrets = append(secrets, part.Salt, part.EngineHash)
		}
		if slices.ContainsFunc(secrets, func(secret []byte) bool { return bytes.Contains(sent, secret) }) {
			t.Errorf("response=%v has a secret", r)
		}
	}), s.ComputeNodes...)
	s.requireKeys("claim/north/n1", "service/north/n1/1/x")

	for index := range protocol.MaxEventRounds {
		s.SubmitClaims(s.south, "northern", "insurer", fmt.Sprint("hidden", index+2))
	}
	s.SubmitClaims(s.north, "north", "insurer", "n2")
	s.FinalizeRound("claims",
		s.SignCallAs(s.payer, "claims", "adjudicate", `{"provider":"north","claim":"n1","payer":"insurer","approved":0}`),
		s.SignCallAs(s.payer, "claims", "adjudicate", `{"provider":"northern","claim":"hidden1","payer":"insurer","approved":0}`),
		s.SignCall("claims", "deposit", `{"deposit":"hidden1","party":"north","amount":1}`),
		s.SignCall("claims", "deposit", `{"deposit":"hidden2","party":"northern","amount":1}`))
	s.requireKeys("balance/north", "claim/north/n1", "claim/north/n2", "service/north/n2/1/x")
	require.Contains(t, s.rows["claim/north/n1"], "denied")
}

func TestLyingHostCannotAlterScopedChanges(t *testing.T) {
	s := newScopedTable(t)
	require.NoError(t, s.catchUp())
	s.SubmitClaims(s.north, "north", "insurer", "n2")
	for expectedError, lie := range map[string]mocknet.Fault{
		"does not cover this query and answer": mocknet.AlterResponses(func(r *pb.Response) {
			answer := &pb.ScopedAnswer{}
			if proto.Unmarshal(r.GetAttested().GetAnswer(), answer) == nil && answer.Changes != nil {
				answer.Changes.Page.Chunks[0].Data = nil
				r.GetAttested().Answer = protocol.Marshal(answer)
			}
		}),
		// A proof would put other providers' rows into the table.
		"in the requested form": func(request proto.Message, _ func() proto.Message) proto.Message {
			response := s.ProveChanges(request.(*pb.Request).GetChanges(), s.ListRounds("claims"), nil)
			response.NodeRound = response.Round
			return response
		},
	} {
		s.SetFault(lie, s.ComputeNodes...)
		_ = s.waitForError(expectedError, func(ctx context.Context) error {
			_, err := s.client.FetchChanges(ctx, s.north, "claims", s.cursor)
			return err
		})
	}
	s.SetFault(nil, s.ComputeNodes[2])
	s.requireKeys("claim/north/n1", "claim/north/n2", "service/north/n1/1/x", "service/north/n2/1/x")
}

func TestCursorOfChangesIsInvalidUnderOtherScopes(t *testing.T) {
	s := newScopedTable(t)
	require.NoError(t, s.catchUp())
	scopedCursor := s.cursor
	audited, err := s.client.FetchChanges(s.ctx, s.AdminKey, "claims", ChangeCursor{})
	require.NoError(t, err)
	require.False(t, audited.Cursor.IsScoped())
	for key, cursor := range map[*protocol.PrivateKey]ChangeCursor{s.north: audited.Cursor, s.south: scopedCursor, s.AdminKey: scopedCursor} {
		_, err := s.client.FetchChanges(s.ctx, key, "claims", cursor)
		require.ErrorIs(t, err, ErrInvalidCursor)
	}
}

func TestOpenBugScopedChangesLackRowsThatAreReadableByValue(t *testing.T) {
	const claimKey = "claim/north/n1"
	s := newScopedTable(t)
	value, err := s.client.ReadKey(s.ctx, s.payer, KeyQuery{Runtime: "claims", Key: claimKey})
	require.NoError(t, err)
	require.NotNil(t, value.JSON)
	batch, err := s.client.FetchChanges(s.ctx, s.payer, "claims", ChangeCursor{})
	require.NoError(t, err)
	if !slices.ContainsFunc(batch.Sets[0].Changes, func(change Change) bool { return change.Key == claimKey }) {
		err = fmt.Errorf("the snapshot lacks key=%s", claimKey)
	}
	knownbug.ExpectFailure(t, "changes-by-value", "the snapshot lacks", err)
}
