package client

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (f *fixture) collectRoleEvents(key *protocol.PrivateKey, cursor Cursor) (events []Event, _ error) {
	events = []Event{}
	err := f.client.FollowRoleEvents(f.ctx, key, "claims", cursor, func(batch *EventBatch) error {
		if events = append(events, batch.Events...); batch.CaughtUp {
			return errCaughtUp
		}
		return nil
	})
	return events, err
}

func TestRoleEventsResumeAtEveryCursorAndStayOutOfOtherStreams(t *testing.T) {
	f := newFixture(t, Options{})
	f.ElectCommittee("claims", 1, 3, 2)
	start := Cursor{Round: f.FinalizeRound("claims").Number, Stream: computeStreamIDs(f.client.chain, "claims").initial}
	target := f.GrantRoles("claims", "provider:north", "provider:south")
	f.emitDeposits(1, 2)
	_, err := f.client.ExecuteCall(f.ctx, f.AdminKey, NewRevokeCall("claims", target.Public(), "provider:south"))
	require.NoError(t, err)

	events, err := f.collectRoleEvents(f.AdminKey, start)
	require.ErrorIs(t, err, errCaughtUp)
	require.Len(t, events, 3)
	for index, expected := range []struct{ name, role string }{
		{protocol.RoleGrantedEvent, "provider:north"}, {protocol.RoleGrantedEvent, "provider:south"}, {protocol.RoleRevokedEvent, "provider:south"},
	} {
		var change protocol.RoleChange
		require.NoError(t, json.Unmarshal(events[index].Data, &change))
		require.Equal(t, expected.name, events[index].Name)
		require.Equal(t, protocol.RoleChange{Grantor: f.AdminKey.Public().String(), Target: target.Public().String(), Role: expected.role}, change)
		later, err := f.collectRoleEvents(f.AdminKey, events[index].Cursor)
		require.ErrorIs(t, err, errCaughtUp)
		require.Equal(t, events[index+1:], later)
	}
	requireAmounts(t, f.collectEvents(events[0].Cursor, ignoreBatch), 1, 2)

	for _, cursor := range []Cursor{{}, {Round: 1}, start} {
		_, err = f.collectRoleEvents(target, cursor)
		require.True(t, HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN), err)
		require.ErrorContains(t, err, "need the role auditor or admin")
	}
	_, err = f.collectRoleEvents(target, Cursor{Round: 1, Stream: computeStreamIDs(f.client.chain, "claims").filtered})
	require.ErrorIs(t, err, ErrInvalidCursor)
}
