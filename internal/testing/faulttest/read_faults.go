package faulttest

import (
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/testing/fault"
)

// behaviourChangeDelay exceeds the time for which a node caches its fault.Kind.
const behaviourChangeDelay = time.Second

// ReadFaults records until when nodes were made to answer reads wrongly. The zero value is ready for
// concurrent use.
type ReadFaults struct {
	// endTimes maps a node's name to a time.Time, which is zero while its fault lasts.
	endTimes sync.Map
}

// ExplainsAnswer reports whether a fault explains a node's wrong answer to a read that was sent at sentAt.
func (f *ReadFaults) ExplainsAnswer(node string, sentAt time.Time) bool {
	value, _ := f.endTimes.Load(node)
	endTime, found := value.(time.Time)
	return found && (endTime.IsZero() || sentAt.Before(endTime.Add(behaviourChangeDelay)))
}

func (f *ReadFaults) setEndTime(kind fault.Kind, nodes []string, endTime time.Time) {
	if kind == fault.StaleReads || kind == fault.IncompleteReads {
		for _, node := range nodes {
			f.endTimes.Store(node, endTime)
		}
	}
}
