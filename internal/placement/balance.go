package placement

import "slices"

// BalanceSlots gives each of selectedSlots in turn the node of slots with the least load for it, by a permutation that
// changes no Quality: across racks only if none holds more than parityCount slots. Slots that share a node are left as they are.
func BalanceSlots(slots []Node, parityCount int, selectedSlots []int, getLoad func(slot int, node Node) int) {
	if hasDuplicateNode(slots) {
		return
	}
	mustKeepRacks := slices.ContainsFunc(slots, func(node Node) bool { return countInRack(slots, node.Rack) > parityCount })
	for position, slot := range selectedSlots {
		for other := range slots {
			canSwap := !slices.Contains(selectedSlots[:position], other) && (!mustKeepRacks || slots[other].Rack == slots[slot].Rack)
			if canSwap && getLoad(slot, slots[other]) < getLoad(slot, slots[slot]) {
				slots[slot], slots[other] = slots[other], slots[slot]
			}
		}
	}
}
