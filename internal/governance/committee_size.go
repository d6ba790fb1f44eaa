package governance

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/maren-ledger/maren/protocol"
)

// CommitteeSize is the number of seats in each of a runtime's committees.
type CommitteeSize struct {
	Primary, Backup int
}

func (s CommitteeSize) String() string { return fmt.Sprintf("%d+%d", s.Primary, s.Backup) }

// Set parses the form "7+5".
func (s *CommitteeSize) Set(text string) error {
	primaryText, backupText, _ := strings.Cut(text, "+")
	primary, primaryErr := strconv.ParseUint(primaryText, 10, 16)
	backup, backupErr := strconv.ParseUint(backupText, 10, 16)
	if primaryErr != nil || backupErr != nil || primary == 0 || primary+backup > protocol.MaxCommitteeSeats {
		return fmt.Errorf("expected sizes such as 7+5, with at least 1 primary and at most %d seats in all", protocol.MaxCommitteeSeats)
	}
	*s = CommitteeSize{int(primary), int(backup)}
	return nil
}

// CountSeats returns the size of both committees together.
func (s CommitteeSize) CountSeats() int { return s.Primary + s.Backup }
