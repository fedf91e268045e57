package cluster

import (
	"slices"
	"strings"

	"restripe/internal/rpc"
)

// SerialSet holds sorted serial numbers, those of rpc.Holder.GetSerial among them, separated by spaces. As a string it
// keeps its records comparable.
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

// FindValidHolder returns the first generation of name that is not in set.
func (set SerialSet) FindValidHolder(name string) rpc.Holder {
	holder, serials := rpc.Holder{Name: name}, set.ListSerials()
	for {
		if _, isRevoked := slices.BinarySearch(serials, holder.GetSerial()); !isRevoked {
			return holder
		}
		holder.Generation++
	}
}
