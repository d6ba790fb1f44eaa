package ratelimit

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/protocol"
)

const firstAddress, secondAddress = "192.0.2.1:1000", "192.0.2.2:1000"

type recordingBudget struct {
	*Budget
	evicted []string
}

func (b *recordingBudget) openReservation(address, name string) *Reservation {
	return b.OpenReservation(address, func() error { b.evicted = append(b.evicted, name); return nil })
}

func TestBudgetClosesTheConnectionThatMakesNoProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := recordingBudget{Budget: NewBudget(3, 100)}
		b.openReservation(firstAddress, "idle")
		b.openReservation(firstAddress, "stalled").AddBytes(30)
		busy := b.openReservation(firstAddress, "busy")
		busy.AddBytes(10)
		time.Sleep(time.Minute)
		busy.AddBytes(-10)
		busy.AddBytes(80)
		require.Equal(t, []string{"stalled"}, b.evicted)

		b.openReservation(firstAddress, "new")
		b.openReservation(firstAddress, "new")
		require.Equal(t, []string{"stalled", "idle"}, b.evicted)
	})
}

func TestSourceThatKeepsReconnectingEvictsOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := recordingBudget{Budget: NewBudget(20, 100)}
		b.openReservation(firstAddress, "oldest and largest").AddBytes(40)
		time.Sleep(time.Hour)
		for index := range 1000 {
			b.openReservation(fmt.Sprintf("[2001:db8::%x]:%[1]d", index), "flood").AddBytes(1 + index/100)
		}
		require.Equal(t, []string{"flood"}, slices.Compact(b.evicted))
	})
}

func TestBudgetStaysWithinItsLimitsAndEndsEmpty(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := recordingBudget{Budget: NewBudget(4, 100)}
		reservations := []*Reservation{b.openReservation("", "")}
		drawReservation := func(t *rapid.T) *Reservation {
			return reservations[rapid.IntRange(0, len(reservations)-1).Draw(t, "index")]
		}
		t.Repeat(map[string]func(*rapid.T){
			"open": func(t *rapid.T) {
				reservations = append(reservations, b.openReservation(rapid.SampledFrom([]string{firstAddress, secondAddress}).Draw(t, "address"), ""))
			},
			"charge": func(t *rapid.T) { drawReservation(t).AddBytes(rapid.IntRange(-50, 150).Draw(t, "size_bytes")) },
			"close":  func(t *rapid.T) { drawReservation(t).Close() },
			"": func(t *rapid.T) {
				require.LessOrEqual(t, b.reservationCount, b.maxReservations)
				for _, reservation := range reservations {
					// Closing a reservation whose release preceded its charge raises the sum until the next change.
					reservation.AddBytes(0)
				}
				require.LessOrEqual(t, b.heldBytes, b.maxBytes)
			},
		})
		for _, reservation := range reservations {
			reservation.Close()
		}
		require.Equal(t, NewBudget(4, 100), b.Budget)
	})
}

type mockConnection struct {
	net.Conn
	address net.IP
}

func (c mockConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.address} }

func TestHandshakeRateIsLimitedForEachSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := LimitHandshakes(&tls.Config{})
		startHandshake := func(address string) error {
			_, err := config.GetConfigForClient(&tls.ClientHelloInfo{Conn: mockConnection{address: net.ParseIP(address)}})
			return err
		}
		for _, permittedCount := range []int{protocol.MaxHandshakeRate * protocol.RateBurstSeconds, protocol.MaxHandshakeRate} {
			for range permittedCount {
				require.NoError(t, startHandshake("192.0.2.1"))
			}
			require.ErrorContains(t, startHandshake("192.0.2.1"), "max_handshakes_per_second=1000")
			require.NoError(t, startHandshake("192.0.2.2"))
			time.Sleep(time.Second)
		}
	})
}

func TestIncludedBytesOfManyReservationsEvictNone(t *testing.T) {
	b := recordingBudget{Budget: NewBudget(100, 50)}
	b.SetIncludedBytes(10)
	var last *Reservation
	for index := range 90 {
		last = b.openReservation(firstAddress, "session")
		last.AddBytes(10)
		require.Equal(t, index+1 >= 75, last.IsCrowded())
	}
	large := b.openReservation(secondAddress, "large")
	large.AddBytes(60)
	require.Empty(t, b.evicted)
	last.AddBytes(1)
	require.Equal(t, []string{"large"}, b.evicted)
	last.Close()
	require.Zero(t, b.heldBytes)
}
