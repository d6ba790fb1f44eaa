package comet

import (
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/libs/log"
)

// timeout is the underlying type of the unexported parameter of consensus.TimeoutTicker. If a
// release of CometBFT changes it, this package no longer compiles.
type timeout = struct {
	Duration time.Duration         `json:"duration"`
	Height   int64                 `json:"height"`
	Round    int32                 `json:"round"`
	Step     cstypes.RoundStepType `json:"step"`
}

// ticker adapts a pacer to consensus.TimeoutTicker.
type ticker[Timeout ~timeout] struct {
	pacer   *pacer
	expired chan Timeout
}

// newTicker infers Timeout from its second argument.
func newTicker[Timeout ~timeout](timeouts *pacer, _ func(consensus.TimeoutTicker, Timeout)) *ticker[Timeout] {
	created := &ticker[Timeout]{pacer: timeouts, expired: make(chan Timeout, 1)}
	timeouts.expire = func(latest timeout) {
		// A later timeout makes an unread one obsolete.
		select {
		case <-created.expired:
		default:
		}
		created.expired <- Timeout(latest)
	}
	return created
}

func (t *ticker[Timeout]) ScheduleTimeout(next Timeout) { t.pacer.scheduleTimeout(timeout(next)) }
func (t *ticker[Timeout]) Chan() <-chan Timeout         { return t.expired }
func (*ticker[Timeout]) Start() error                   { return nil }
func (*ticker[Timeout]) Stop() error                    { return nil }
func (*ticker[Timeout]) SetLogger(log.Logger)           {}
