package knownbug

import (
	"cmp"
	"fmt"
)

// CheckMaximum returns a violation for ExpectFailure if actual exceeds maximum.
func CheckMaximum[Value cmp.Ordered](description string, actual, maximum Value) error {
	if actual > maximum {
		return fmt.Errorf("%s: %v, expected at most %v", description, actual, maximum)
	}
	return nil
}

// CheckMinimum returns a violation for ExpectFailure if actual is below minimum.
func CheckMinimum[Value cmp.Ordered](description string, actual, minimum Value) error {
	if actual < minimum {
		return fmt.Errorf("%s: %v, expected at least %v", description, actual, minimum)
	}
	return nil
}
