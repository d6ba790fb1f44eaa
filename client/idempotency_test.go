package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestFetchingARepetitionReturnsTheFirstOutcome(t *testing.T) {
	f := newFixture(t, Options{})
	call := withKey(Call{Runtime: "kv", Method: "increment", Args: []byte(`{}`)}, "k")
	first, err := f.client.ExecuteCall(f.ctx, f.AdminKey, call)
	require.NoError(t, err)
	require.NotEmpty(t, first.Outcome.Error)
	repetition, err := f.client.SignTransaction(f.AdminKey, call)
	require.NoError(t, err)
	_, err = f.client.SubmitTransaction(f.ctx, repetition)
	require.NoError(t, err)

	fetched, err := f.client.FetchReceipt(f.ctx, f.AdminKey, "kv", repetition.ID)
	require.NoError(t, err)
	require.Equal(t, first.Outcome.Error, fetched.Outcome.Error)
	require.Equal(t, first.TransactionID, fetched.TransactionID)
	require.True(t, fetched.Replayed)
}

func TestSequenceSignsAnExpiredCallAgainAfterAKeyConflict(t *testing.T) {
	f := newFixture(t, Options{TransactionLifetime: time.Second})
	_, err := f.client.ExecuteCall(f.ctx, f.AdminKey, withKey(Call{Runtime: "kv", Method: "increment", Args: []byte(`{}`)}, "used"))
	require.NoError(t, err)
	f.delayUntilExpiry(func(body *pb.TransactionBody) bool { return body.IdempotencyKey == nil })

	results, err := f.client.ExecuteSequence(f.ctx, f.AdminKey, []Call{withKey(incrementCall, "used"), incrementCall, incrementCall})
	require.ErrorIs(t, err, ErrKeyConflict)
	require.ErrorContains(t, err, "index=0")
	requireCounterValues(t, results[1:])
}
