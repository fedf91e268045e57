// Package placement chooses the nodes of volumes and of Raft groups. It does no I/O.
//
// Slots 0 to DataSlots-1 of a volume hold data, and the next ParityCount slots hold parity. A stripe of profile
// k+r is k consecutive data slots and all parity slots.
package placement

import (
	"iter"
	"slices"

	"restripe/internal/erasure"
)

// Node is a storage or metadata node. ID 0 marks an empty slot.
type Node struct {
	ID                 uint64
	Rack, Host, Cohort string
	FreeBytes          int64
	// JoinedRack is empty unless unconfirmed names say that Rack and other racks are one. It then names their union.
	JoinedRack string
}

// Quality says which failures every stripe of a profile survives.
type Quality struct {
	// HasDistinctNodes means that no node holds two chunks of a stripe.
	HasDistinctNodes bool
	// IsRackTolerant means that no rack holds more than ParityCount chunks of a stripe.
	IsRackTolerant bool
}

// Evaluate returns the quality of slots for the stripes of profile. Empty and absent slots count as chunks on no
// node: they rule out HasDistinctNodes and are in no rack.
func Evaluate(dataSlots int, profile erasure.Profile, slots []Node) Quality {
	volume := newVolume(dataSlots, profile, slots)
	quality := Quality{HasDistinctNodes: true, IsRackTolerant: true}
	for stripe := range volume.getStripeCount() {
		nodes := volume.listStripeNodes(stripe)
		if len(nodes) < profile.DataCount+profile.ParityCount || hasDuplicateNode(nodes) {
			quality.HasDistinctNodes = false
		}
		if slices.ContainsFunc(nodes, func(node Node) bool { return countInRack(nodes, node.Rack) > profile.ParityCount }) {
			quality.IsRackTolerant = false
		}
	}
	return quality
}

// CountRackChunks yields, for each stripe of profile, each of its racks with the number of its chunks there.
func CountRackChunks(dataSlots int, profile erasure.Profile, slots []Node) iter.Seq2[string, int] {
	return func(yield func(string, int) bool) {
		volume := newVolume(dataSlots, profile, slots)
		for stripe := range volume.getStripeCount() {
			nodes := volume.listStripeNodes(stripe)
			for index, node := range nodes {
				isFirstInRack := countInRack(nodes[:index], node.Rack) == 0
				if isFirstInRack && !yield(node.Rack, countInRack(nodes, node.Rack)) {
					return
				}
			}
		}
	}
}

// GetMaxRackChunkCount returns the most chunks of a stripe of profile that the loss of one rack costs.
func GetMaxRackChunkCount(dataSlots int, profile erasure.Profile, slots []Node) (maxCount int) {
	for _, chunkCount := range CountRackChunks(dataSlots, profile, slots) {
		maxCount = max(maxCount, chunkCount)
	}
	return maxCount
}

// volume is a possibly incomplete assignment of nodes to slots.
type volume struct {
	dataSlots int
	profile   erasure.Profile
	slots     []Node
}

// newVolume copies slots, truncated or padded with empty slots to the slot count of profile.
func newVolume(dataSlots int, profile erasure.Profile, slots []Node) volume {
	v := volume{dataSlots: dataSlots, profile: profile, slots: make([]Node, dataSlots+profile.ParityCount)}
	copy(v.slots, slots)
	return v
}

func (v volume) clone() volume {
	return newVolume(v.dataSlots, v.profile, v.slots)
}

func (v volume) getStripeCount() int {
	return v.dataSlots / v.profile.DataCount
}

// getDataSlots returns the data slots of a stripe, aliasing v.slots.
func (v volume) getDataSlots(stripe int) []Node {
	return v.slots[stripe*v.profile.DataCount : (stripe+1)*v.profile.DataCount]
}

// getParitySlots returns the parity slots, aliasing v.slots.
func (v volume) getParitySlots() []Node {
	return v.slots[v.dataSlots:]
}

// listStripeNodes returns the node of each filled slot of a stripe.
func (v volume) listStripeNodes(stripe int) []Node {
	return slices.DeleteFunc(slices.Concat(v.getDataSlots(stripe), v.getParitySlots()), isEmpty)
}

func isEmpty(slot Node) bool {
	return slot.ID == 0
}

// fillFirstEmpty requires an empty slot in slots.
func fillFirstEmpty(slots []Node, node Node) {
	slots[slices.IndexFunc(slots, isEmpty)] = node
}

// countOnNode counts the slots on a node, or the empty slots if id is 0.
func countOnNode(slots []Node, id uint64) int {
	count := 0
	for index := range slots {
		if slots[index].ID == id {
			count++
		}
	}
	return count
}

func countEmpty(slots []Node) int {
	return countOnNode(slots, 0)
}

func countInRack(slots []Node, rack string) int {
	count := 0
	for index := range slots {
		if slots[index].ID != 0 && slots[index].Rack == rack {
			count++
		}
	}
	return count
}

func hasDuplicateNode(nodes []Node) bool {
	return slices.ContainsFunc(nodes, func(node Node) bool { return countOnNode(nodes, node.ID) > 1 })
}
