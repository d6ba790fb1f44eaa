package protocol

import (
	"cmp"
	"fmt"
	"regexp"
)

// CheckBounds returns an error that names the field unless minimum ≤ value ≤ maximum.
func CheckBounds[Number cmp.Ordered](field string, value, minimum, maximum Number) error {
	// Unlike the operator, cmp.Less puts NaN below minimum.
	if cmp.Less(value, minimum) || value > maximum {
		return fmt.Errorf("%s=%v is outside [%v, %v]", field, value, minimum, maximum)
	}
	return nil
}

// Names become keys and directory names, so they contain no separator and never start with a dot.
var namePattern = regexp.MustCompile(fmt.Sprintf(`^[A-Za-z0-9][A-Za-z0-9._-]{0,%d}$`, MaxNameBytes-1))

// ValidateName checks the name of a node, operator, region or runtime.
func ValidateName(field, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s=%.80q does not match %s", field, name, namePattern)
	}
	return nil
}
