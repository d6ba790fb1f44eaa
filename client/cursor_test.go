package client

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCursorWithoutItsStreamIsRefused(t *testing.T) {
	f := newFixture(t, Options{})
	f.incrementCounter()
	errAccepted := errors.New("the cursor is accepted")
	followEvents := func(text string) error {
		var cursor Cursor
		require.NoError(t, cursor.UnmarshalText([]byte(text)))
		return f.client.FollowEvents(f.ctx, f.AdminKey, "kv", cursor, func(*EventBatch) error { return errAccepted })
	}
	for _, text := range []string{"2.0.0", "1.1.0"} {
		err := followEvents(text)
		require.ErrorIs(t, err, ErrInvalidCursor)
		completed := fmt.Sprintf("%s.%x", text, computeStreamID(f.client.chain, "kv"))
		require.ErrorContains(t, err, completed)
	}
	for _, text := range []string{"0.0.0", "1.0.0", fmt.Sprintf("2.0.0.%x", computeStreamID(f.client.chain, "kv"))} {
		require.ErrorIs(t, followEvents(text), errAccepted)
	}
}
