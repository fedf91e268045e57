package erasure

import (
	"fmt"
	"strconv"
	"strings"

	"restripe/internal/base/errkind"
)

// Profile is the shape of a stripe: k data chunks and r parity chunks.
type Profile struct {
	DataCount   int `cbor:"1,keyasint"`
	ParityCount int `cbor:"2,keyasint"`
}

// ParseProfile accepts "k+r" and "k-of-n", in any case and with surrounding spaces.
func ParseProfile(text string) (Profile, error) {
	normalized := strings.ToLower(text)
	left, right, hasTotalCount := strings.Cut(normalized, "-of-")
	if !hasTotalCount {
		left, right, _ = strings.Cut(normalized, "+")
	}
	dataCount, dataErr := parseUint8(strings.TrimSpace(left))
	parityCount, parityErr := parseUint8(strings.TrimSpace(right))
	if dataErr != nil || parityErr != nil {
		return Profile{}, errkind.Invalid.Errorf(
			"invalid profile %q: expected DATA+PARITY (12+3) or DATA-of-TOTAL (12-of-15), with counts below 256", text)
	}
	if hasTotalCount {
		parityCount -= dataCount
	}
	if dataCount < 1 || parityCount < 1 {
		return Profile{}, errkind.Invalid.Errorf(
			"invalid profile %q: a stripe needs at least 1 data chunk and 1 parity chunk", text)
	}
	return Profile{DataCount: dataCount, ParityCount: parityCount}, nil
}

func parseUint8(text string) (int, error) {
	value, err := strconv.ParseUint(text, 10, 8)
	return int(value), err
}

// String returns the form "12+3".
func (profile Profile) String() string {
	return fmt.Sprintf("%d+%d", profile.DataCount, profile.ParityCount)
}

// GetWidth returns the number of chunks in a stripe.
func (profile Profile) GetWidth() int { return profile.DataCount + profile.ParityCount }

// GetOverhead returns the stored bytes per logical byte of a full row.
func (profile Profile) GetOverhead() float64 {
	return float64(profile.GetWidth()) / float64(profile.DataCount)
}

// MarshalText returns the form "12+3", or no text for the zero Profile, which means "not set".
func (profile Profile) MarshalText() ([]byte, error) {
	if profile == (Profile{}) {
		return []byte{}, nil
	}
	return []byte(profile.String()), nil
}

// UnmarshalText accepts what ParseProfile accepts, and empty text for the zero Profile.
func (profile *Profile) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		*profile = Profile{}
		return nil
	}
	parsed, err := ParseProfile(string(text))
	if err != nil {
		return err
	}
	*profile = parsed
	return nil
}
