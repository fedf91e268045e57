// Package erasure defines the convertible code, the shards that each profile stores, and the planner that
// derives one set of shards from another. It does no I/O. docs/design/codes.md has the theory.
//
// Parity j of the data range [a,b) is the sum of (2^j)^i * d_i for a <= i < b in GF(256). The coefficients
// depend on the slot and not on the range, so parities of adjacent ranges add up by XOR.
package erasure

import (
	"strings"

	"restripe/internal/base/errkind"
)

// Limits of a Code. With 5 parities the matrix is MDS only up to 5 data chunks.
const (
	MaxDataSlots   = 32
	MaxParitySlots = 4
)

// Basis selects which parity ranges a parity slot stores when a row has several stripes.
type Basis string

const (
	// Nested stores the parity of the whole row and of every stripe but the first.
	Nested Basis = "nested"
	// Separate stores the parity of every stripe.
	Separate Basis = "separate"
)

// ParseBasis accepts the name of a basis, in any case and with surrounding spaces.
func ParseBasis(text string) (Basis, error) {
	basis := Basis(strings.ToLower(strings.TrimSpace(text)))
	if err := basis.validate(); err != nil {
		return "", err
	}
	return basis, nil
}

func (basis Basis) validate() error {
	if basis != Nested && basis != Separate {
		return errkind.Invalid.Errorf("invalid parity basis %q: expected %q or %q", string(basis), Nested, Separate)
	}
	return nil
}

// Code is the family of profiles among which a volume converts. Only ParitySlots can change, and only rise:
// no role depends on it.
type Code struct {
	DataSlots   int   `json:"data_slots" yaml:"data_slots" cbor:"1,keyasint"`
	ParitySlots int   `json:"parity_slots" yaml:"parity_slots" cbor:"2,keyasint"`
	Basis       Basis `json:"basis" yaml:"basis" cbor:"3,keyasint"`
}

// Validate checks the slot counts and the basis.
func (code Code) Validate() error {
	if code.DataSlots < 1 || code.DataSlots > MaxDataSlots {
		return errkind.Invalid.Errorf("data slot count %d is outside the range 1 to %d", code.DataSlots, MaxDataSlots)
	}
	if code.ParitySlots < 1 || code.ParitySlots > MaxParitySlots {
		return errkind.Invalid.Errorf("parity slot count %d is outside the range 1 to %d", code.ParitySlots, MaxParitySlots)
	}
	return code.Basis.validate()
}

// ValidateProfile checks that profile fits the slots of the code and survives any ParityCount erasures per stripe.
func (code Code) ValidateProfile(profile Profile) error {
	if err := code.Validate(); err != nil {
		return err
	}
	if profile.DataCount < 1 || code.DataSlots%profile.DataCount != 0 {
		return errkind.Invalid.Errorf("profile %s: data count %d must divide the cluster's data slot count %d",
			profile, profile.DataCount, code.DataSlots)
	}
	if profile.ParityCount < 1 || profile.ParityCount > code.ParitySlots {
		return errkind.Invalid.Errorf(
			"profile %s: parity count %d must be between 1 and the cluster's parity slot count %d, "+
				"which `restripe settings --parity-slots` raises up to %d",
			profile,
			profile.ParityCount,
			code.ParitySlots,
			MaxParitySlots,
		)
	}
	if limit := getMaxDataCount(profile.ParityCount); profile.DataCount > limit {
		return errkind.Invalid.Errorf(
			"profile %s is not MDS (some losses of %d chunks are undecodable): the data count must be at most %d",
			profile,
			profile.ParityCount,
			limit,
		)
	}
	return nil
}

// ListProfiles returns all valid profiles.
func (code Code) ListProfiles() (profiles []Profile) {
	for dataCount := code.DataSlots; dataCount > 0; dataCount-- {
		for parityCount := code.ParitySlots; parityCount > 0; parityCount-- {
			if profile := (Profile{dataCount, parityCount}); code.ValidateProfile(profile) == nil {
				profiles = append(profiles, profile)
			}
		}
	}
	return profiles
}

// getMaxDataCount returns the largest supported k for which every square submatrix of the k by parityCount
// coefficient matrix is invertible. TestMaxDataCountMatchesExhaustiveSearch derives these values.
func getMaxDataCount(parityCount int) int {
	if parityCount == 4 {
		return 21
	}
	return MaxDataSlots
}

// GetSlot returns the slot whose node stores role: i for data slot i, and DataSlots+j for parity j.
func (code Code) GetSlot(role Role) int {
	if role.IsData() {
		return int(role.Index)
	}
	return code.DataSlots + int(role.Index)
}

// ListRoles returns the shards of a volume under profile, which must be valid: the data roles by slot, then the
// parity roles by index and range.
func (code Code) ListRoles(profile Profile) []Role {
	roles := make([]Role, 0, code.DataSlots+profile.ParityCount*code.DataSlots/profile.DataCount)
	for slot := range code.DataSlots {
		roles = append(roles, NewDataRole(slot))
	}
	for index := range profile.ParityCount {
		for start := 0; start < code.DataSlots; start += profile.DataCount {
			end := start + profile.DataCount
			if start == 0 && code.Basis == Nested {
				end = code.DataSlots
			}
			roles = append(roles, NewParityRole(index, start, end))
		}
	}
	return roles
}
