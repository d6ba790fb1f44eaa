package ledger

import (
	"fmt"
	"net"
	"regexp"
	"strconv"

	"github.com/maren-ledger/maren/protocol"
)

// hostPattern admits DNS names and IP addresses, and nothing with a meaning in a dial target.
var hostPattern = regexp.MustCompile(`^[A-Za-z0-9._:-]+$`)

// validateNames checks a list of at most maxCount distinct names.
func validateNames(field string, names []string, maxCount int) error {
	if len(names) > maxCount {
		return fmt.Errorf("%s: count=%d exceeds max_count=%d", field, len(names), maxCount)
	}
	seen := make(map[string]bool, len(names))
	for _, name := range names {
		if err := protocol.ValidateName(field, name); err != nil {
			return err
		}
		if seen[name] {
			return fmt.Errorf("%s: duplicate name=%q", field, name)
		}
		seen[name] = true
	}
	return nil
}

func validateAddress(field, address string) error {
	if err := protocol.CheckSize(field, len(address), protocol.MaxAddressBytes); err != nil {
		return err
	}
	host, port, splitErr := net.SplitHostPort(address)
	_, portErr := strconv.ParseUint(port, 10, 16)
	if splitErr != nil || portErr != nil || !hostPattern.MatchString(host) {
		return fmt.Errorf("%s=%q, expected host:port", field, address)
	}
	return nil
}
