package cluster

import (
	"slices"
	"strings"

	"restripe/internal/rpc"
)

// SerialSet holds sorted serial numbers, separated by spaces. As a string it keeps its records comparable.
type SerialSet string

// ListSerials returns the members in order.
func (set SerialSet) ListSerials() (serials []rpc.SerialNumber) {
	for serial := range strings.FieldsSeq(string(set)) {
		serials = append(serials, rpc.SerialNumber(serial))
	}
	return serials
}

// AddSerials returns the union of set and serials.
func (set SerialSet) AddSerials(serials ...rpc.SerialNumber) SerialSet {
	members := strings.Fields(string(set))
	for _, serial := range serials {
		members = append(members, string(serial))
	}
	slices.Sort(members)
	return SerialSet(strings.Join(slices.Compact(members), " "))
}
