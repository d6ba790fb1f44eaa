package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestFirstCallSucceedsAtARoundTripAboveOneSecond(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	f.SetFault(func(_ proto.Message, answer func() proto.Message) proto.Message {
		time.Sleep(1100 * time.Millisecond)
		return answer()
	}, f.Validators...)
	ctx, cancel := context.WithTimeout(f.ctx, 90*time.Second)
	defer cancel()
	_, err := f.client.ExecuteCall(ctx, f.AdminKey, incrementCall)
	require.NoError(t, err)
}
