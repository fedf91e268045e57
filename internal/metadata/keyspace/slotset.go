package keyspace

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

// MaxSlotCount bounds the tablets over which splits hash a range. The range of an earlier release can have more.
const MaxSlotCount = 64

// HashKey returns the slot of key, before its reduction to the period of a set.
func HashKey(key string) uint64 { return xxh3.HashString(key) }

// NewSlotSet returns the canonical form of the set that repeats bitmap.
func NewSlotSet(bitmap []byte) SlotSet {
	if slots := SlotSet(TrimToPeriod(bitmap)); slots != "\x00" {
		return slots
	}
	return ""
}

// TrimToPeriod returns the shortest prefix of elements whose repetition is elements.
func TrimToPeriod[Element comparable](elements []Element) []Element {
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

// GetCommonPeriod returns the least common multiple of two positive numbers.
func GetCommonPeriod(first, second int) int {
	divisor := first
	for remainder := second; remainder != 0; {
		divisor, remainder = remainder, divisor%remainder
	}
	return first / divisor * second
}

// GetPeriod returns the number of slots after which the set repeats.
func (slots SlotSet) GetPeriod() int { return 8 * max(1, len(slots)) }

// HasSlot reduces slot to the period of the set.
func (slots SlotSet) HasSlot(slot uint64) bool {
	slot %= uint64(slots.GetPeriod())
	return slots != "" && slots[slot/8]>>(slot%8)&1 == 1
}

// HasKey reports whether the set has the slot of key.
func (slots SlotSet) HasKey(key string) bool {
	return slots == AllSlots || slots != "" && slots.HasSlot(HashKey(key))
}

func (slots SlotSet) combineBits(other SlotSet, combine func(first, second byte) byte) SlotSet {
	bitmap := make([]byte, GetCommonPeriod(slots.GetPeriod(), other.GetPeriod())/8)
	first, second := slots.repeatBitmap(len(bitmap)), other.repeatBitmap(len(bitmap))
	for index := range bitmap {
		bitmap[index] = combine(first[index], second[index])
	}
	return NewSlotSet(bitmap)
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

// RemoveSlots returns the slots that other lacks.
func (slots SlotSet) RemoveSlots(other SlotSet) SlotSet {
	return slots.combineBits(other, func(first, second byte) byte { return first &^ second })
}

// IntersectSlots returns the slots that both sets have.
func (slots SlotSet) IntersectSlots(other SlotSet) SlotSet {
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
	return float64(slotCount) / float64(slots.GetPeriod())
}

// SelectHalf returns every second of the set's MaxSlotCount slots. It returns the empty set if the set has one of them,
// or another period.
func (slots SlotSet) SelectHalf() SlotSet {
	if MaxSlotCount%slots.GetPeriod() != 0 {
		return ""
	}
	bitmap, isSelected := make([]byte, MaxSlotCount/8), false
	for slot := range uint64(MaxSlotCount) {
		if !slots.HasSlot(slot) {
			continue
		}
		if isSelected {
			bitmap[slot/8] |= 1 << (slot % 8)
		}
		isSelected = !isSelected
	}
	return NewSlotSet(bitmap)
}
