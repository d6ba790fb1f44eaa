package protocol

import (
	"cmp"
	"fmt"
)

// CheckBounds returns an error that names the field unless minimum ≤ value ≤ maximum.
func CheckBounds[Number cmp.Ordered](field string, value, minimum, maximum Number) error {
	// Unlike the operator, cmp.Less puts NaN below minimum.
	if cmp.Less(value, minimum) || value > maximum {
		return fmt.Errorf("%s=%v is outside [%v, %v]", field, value, minimum, maximum)
	}
	return nil
}
