package metadata

import (
	"math/bits"
	"strings"

	"github.com/zeebo/xxh3"
)

// SlotSet selects keys by their hash. It is a bitmap that repeats: it has a key if the bit with the index of the key's
// hash modulo the number of bits is set. It always has its shortest period, so equal sets compare equal. The zero value
// is the empty set.
type SlotSet string

// AllSlots has every key.
const AllSlots SlotSet = "\xff"

// maxSlotCount bounds the tablets over which splits hash a range. The range of an earlier release can have more.
const maxSlotCount = 64

func hashKey(key string) uint64 { return xxh3.HashString(key) }

func newSlotSet(bitmap []byte) SlotSet {
	if slots := SlotSet(trimToPeriod(bitmap)); slots != "\x00" {
		return slots
	}
	return ""
}

// trimToPeriod returns the shortest prefix of elements whose repetition is elements.
func trimToPeriod[Element comparable](elements []Element) []Element {
	for period := 1; period < len(elements); period++ {
		isPeriod := len(elements)%period == 0
		for index := period; isPeriod && index < len(elements); index++ {
			isPeriod = elements[index] == elements[index-period]
		}
		if isPeriod {
			return elements[:period]
		}
	}
	return elements
}

// getCommonPeriod returns the least common multiple of two positive numbers.
func getCommonPeriod(first, second int) int {
	divisor := first
	for remainder := second; remainder != 0; {
		divisor, remainder = remainder, divisor%remainder
	}
	return first / divisor * second
}

func (slots SlotSet) getPeriod() int { return 8 * max(1, len(slots)) }

func (slots SlotSet) hasSlot(slot uint64) bool {
	slot %= uint64(slots.getPeriod())
	return slots != "" && slots[slot/8]>>(slot%8)&1 == 1
}

func (slots SlotSet) hasKey(key string) bool {
	return slots == AllSlots || slots != "" && slots.hasSlot(hashKey(key))
}

func (slots SlotSet) combineBits(other SlotSet, combine func(first, second byte) byte) SlotSet {
	bitmap := make([]byte, getCommonPeriod(slots.getPeriod(), other.getPeriod())/8)
	first, second := slots.repeatBitmap(len(bitmap)), other.repeatBitmap(len(bitmap))
	for index := range bitmap {
		bitmap[index] = combine(first[index], second[index])
	}
	return newSlotSet(bitmap)
}

// repeatBitmap takes a multiple of the set's length.
func (slots SlotSet) repeatBitmap(byteCount int) string {
	if slots == "" {
		slots = "\x00"
	}
	return strings.Repeat(string(slots), byteCount/len(slots))
}

func (slots SlotSet) addSlots(other SlotSet) SlotSet {
	return slots.combineBits(other, func(first, second byte) byte { return first | second })
}

func (slots SlotSet) removeSlots(other SlotSet) SlotSet {
	return slots.combineBits(other, func(first, second byte) byte { return first &^ second })
}

func (slots SlotSet) intersectSlots(other SlotSet) SlotSet {
	if slots == "" || other == AllSlots {
		return slots
	}
	return slots.combineBits(other, func(first, second byte) byte { return first & second })
}

// GetFraction returns the expected fraction of all keys that the set has.
func (slots SlotSet) GetFraction() float64 {
	slotCount := 0
	for index := range len(slots) {
		slotCount += bits.OnesCount8(slots[index])
	}
	return float64(slotCount) / float64(slots.getPeriod())
}

// SelectHalf returns every second of the set's maxSlotCount slots. It returns the empty set if the set has one of them,
// or another period.
func (slots SlotSet) SelectHalf() SlotSet {
	if maxSlotCount%slots.getPeriod() != 0 {
		return ""
	}
	bitmap, isSelected := make([]byte, maxSlotCount/8), false
	for slot := range uint64(maxSlotCount) {
		if !slots.hasSlot(slot) {
			continue
		}
		if isSelected {
			bitmap[slot/8] |= 1 << (slot % 8)
		}
		isSelected = !isSelected
	}
	return newSlotSet(bitmap)
}
