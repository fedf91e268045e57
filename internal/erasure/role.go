package erasure

import (
	"fmt"
	"strings"

	"restripe/internal/base/errkind"
)

// Role is what a shard holds: one data slot, or one parity of a range of data slots. In CBOR it is the array
// [Index, Start, End].
type Role struct {
	_ struct{} `cbor:",toarray"`
	// Index is the slot of a data role, or the parity index of a parity role.
	Index uint8
	// Start and End delimit the data slots [Start,End) of a parity role. Both are 0 in a data role.
	Start, End uint8
}

// NewDataRole returns the role of a data slot.
func NewDataRole(slot int) Role {
	return Role{Index: uint8(slot)}
}

// NewParityRole returns the role of parity index over the data slots [start,end), which must not be empty.
func NewParityRole(index, start, end int) Role {
	return Role{Index: uint8(index), Start: uint8(start), End: uint8(end)}
}

// ParseRole reverses Role.String. It accepts only the canonical form, so each role has one name.
func ParseRole(text string) (Role, error) {
	var fields [3]uint8
	for index, field := range strings.SplitN(strings.TrimLeft(text, "dp"), "-", len(fields)) {
		// The comparison with the canonical form below rejects a field that does not parse.
		value, _ := parseUint8(field)
		fields[index] = uint8(value)
	}
	role := Role{Index: fields[0], Start: fields[1], End: fields[2]}
	if role.String() != text {
		return Role{}, errkind.Invalid.Errorf("invalid shard role %q: expected a name such as d03 or p1-00-12", text)
	}
	if err := role.Validate(); err != nil {
		return Role{}, err
	}
	return role, nil
}

// Validate checks that some Code has this role. Call it on roles decoded from a message.
func (role Role) Validate() error {
	isValidData := role.IsData() && role.Start == 0 && role.Index < MaxDataSlots
	isValidParity := role.Start < role.End && role.End <= MaxDataSlots && role.Index < MaxParitySlots
	if !isValidData && !isValidParity {
		return errkind.Invalid.Errorf("invalid shard role: index %d, start %d, end %d", role.Index, role.Start, role.End)
	}
	return nil
}

// IsData reports whether the role is a data slot.
func (role Role) IsData() bool {
	return role.End == 0
}

// IsStored reports whether a row with usedSlots data chunks has a chunk of this role. If not, it is implicit zeros.
func (role Role) IsStored(usedSlots int) bool {
	start, end := role.getUsedRange(usedSlots)
	return start < end
}

// getUsedRange returns the data slots [start,end) below usedSlots on which the role depends.
func (role Role) getUsedRange(usedSlots int) (start, end int) {
	if role.IsData() {
		return int(role.Index), min(int(role.Index)+1, usedSlots)
	}
	return int(role.Start), min(int(role.End), usedSlots)
}

// String returns a name that is safe in a file name, such as "d03" or "p1-00-12".
func (role Role) String() string {
	if role.IsData() {
		return fmt.Sprintf("d%02d", role.Index)
	}
	return fmt.Sprintf("p%d-%02d-%02d", role.Index, role.Start, role.End)
}

// GetCoefficients returns the role's chunk as a linear combination of the first usedSlots data chunks.
func (role Role) GetCoefficients(usedSlots int) []byte {
	coefficients := make([]byte, usedSlots)
	role.fillCoefficients(coefficients)
	return coefficients
}

// fillCoefficients sets the nonzero coefficients in a zeroed slice with one element per used slot.
func (role Role) fillCoefficients(coefficients []byte) {
	start, end := role.getUsedRange(len(coefficients))
	for slot := start; slot < end; slot++ {
		coefficients[slot] = 1
		if !role.IsData() {
			coefficients[slot] = getPowerOfTwo(int(role.Index) * slot)
		}
	}
}

// getSlotMask returns the data slots below usedSlots on which the role depends.
func (role Role) getSlotMask(usedSlots int) slotMask {
	return newSlotMask(role.getUsedRange(usedSlots))
}

// slotMask is a set of data slots, one bit each.
type slotMask uint64

// newSlotMask returns the slots [start,end), or none if start >= end.
func newSlotMask(start, end int) slotMask {
	return (1<<end - 1) &^ (1<<start - 1)
}
