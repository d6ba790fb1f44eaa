package client

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// newMirrorFixture returns an account that reads all events of "claims" until addScopes, which also adds one
// event outside the account's scopes.
func newMirrorFixture(t *testing.T) (f *fixture, mirror *protocol.PrivateKey, addScopes func()) {
	f = newFixture(t, Options{})
	south := f.GrantRoles("claims", "provider:south")
	return f, f.GrantRoles("claims", "provider:north"), func() {
		f.ElectCommittee("claims", 1, 3, 2)
		f.SubmitClaims(south, "south", "acme", "c0000")
	}
}

// checkNoEventIsOmitted fails for a batch that passes the last round of "claims" without its event.
func (f *fixture) checkNoEventIsOmitted(batch *EventBatch) error {
	if batch.Cursor.Round >= uint64(len(f.ListRounds("claims"))) && len(batch.Events) == 0 {
		return fmt.Errorf("the stream omits an event before cursor=%s", batch.Cursor)
	}
	return nil
}

func TestCompleteStreamEndsWhenTheRuntimeGetsScopes(t *testing.T) {
	f, mirror, addScopes := newMirrorFixture(t)
	hasScopes := false
	err := f.client.FollowEvents(f.ctx, mirror, "claims", Cursor{}, func(batch *EventBatch) error {
		if !hasScopes {
			hasScopes = true
			addScopes()
		}
		return f.checkNoEventIsOmitted(batch)
	})
	require.True(t, HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN), err)
	require.ErrorContains(t, err, "auditor")
}

func TestCursorOfACompleteStreamResumesNoFilteredStream(t *testing.T) {
	f, mirror, addScopes := newMirrorFixture(t)
	complete, err := f.client.fetchFirstEvents(f.ctx, mirror, "claims", Cursor{})
	require.NoError(t, err)
	addScopes()
	err = f.client.FollowEvents(f.ctx, mirror, "claims", complete.Cursor, f.checkNoEventIsOmitted)
	require.True(t, HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN), err)

	filtered := complete.Cursor
	filtered.Stream = computeStreamIDs(f.client.chain, "claims").filtered
	require.ErrorContains(t, err, filtered.String())
	_, err = f.client.fetchFirstEvents(f.ctx, mirror, "claims", filtered)
	require.NoError(t, err)
}

func TestCursorOfAnEarlierReleaseResumesNoFilteredStream(t *testing.T) {
	f, mirror, addScopes := newMirrorFixture(t)
	hash := f.client.chain.Hash(protocol.DomainEventStream, []byte("claims"))
	addScopes()
	err := f.client.FollowEvents(f.ctx, mirror, "claims", Cursor{Round: 1, Stream: StreamID(hash[:8])}, f.checkNoEventIsOmitted)
	require.True(t, HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN), err)
}

func TestProofDoesNotMakeAFilteredStreamComplete(t *testing.T) {
	f, north := newScopedFixture(t, Options{}, 1)
	attested, err := f.client.fetchFirstEvents(f.ctx, north, "claims", Cursor{})
	require.NoError(t, err)
	proved, err := f.client.fetchFirstEvents(f.ctx, f.AdminKey, "claims", attested.Events[0].Cursor)
	require.NoError(t, err)
	_, err = f.client.fetchFirstEvents(f.ctx, north, "claims", proved.Cursor)
	require.NoError(t, err)
}
