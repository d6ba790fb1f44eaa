package transport

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type mockConnection struct{ isClosed bool }

func (c *mockConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestBudgetClosesTheConnectionThatMakesNoProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var idle, stalled, busy mockConnection
		b := newBudget(3, 100)
		b.openAccount(&idle)
		b.openAccount(&stalled).addBytes(30)
		charged := b.openAccount(&busy)
		charged.addBytes(10)
		time.Sleep(time.Minute)
		charged.addBytes(-10)
		charged.addBytes(80)
		require.Equal(t, []mockConnection{{false}, {true}, {false}}, []mockConnection{idle, stalled, busy})

		b.openAccount(&mockConnection{})
		b.openAccount(&mockConnection{})
		require.Equal(t, []mockConnection{{true}, {false}}, []mockConnection{idle, busy})
		charged.close()
		charged.addBytes(1)
		require.Zero(t, b.heldBytes)
	})
}

func TestFrameScannerCountsOnlyDataHoweverReadsAreSplit(t *testing.T) {
	stream := bytes.NewBufferString(http2.ClientPreface)
	frames := http2.NewFramer(stream, nil)
	for _, sizeBytes := range []int{0, 1, 70000} {
		require.NoError(t, frames.WriteData(1, false, make([]byte, sizeBytes)))
		require.NoError(t, frames.WritePing(false, [8]byte{}))
	}
	for _, readBytes := range []int{1, 7, 9, 100, stream.Len()} {
		scanner, dataBytes := frameScanner{remainingBytes: clientPrefaceBytes}, 0
		for input := range slices.Chunk(stream.Bytes(), readBytes) {
			dataBytes += scanner.countDataBytes(input)
		}
		require.Equal(t, 70001, dataBytes)
	}
}

func TestCompletedCallsUseUpNoBudget(t *testing.T) {
	service := dialService(t, startServer(t).node, nil)
	for _, sizeBytes := range []int{0, 2 << 20} {
		for range protocol.MaxClientBufferBytes/max(sizeBytes, streamOverheadBytes) + 1 {
			_, err := service.ReadLedger(t.Context(), &pb.ReadLedgerRequest{Start: make([]byte, sizeBytes), Height: uint64(sizeBytes)})
			require.NoError(t, err)
		}
	}
}
