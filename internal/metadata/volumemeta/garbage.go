package volumemeta

import (
	"time"

	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// TimeKeySize is the size of the time in a key of GarbageTable or rewriteTable.
const TimeKeySize = 8

// EnqueueGarbage schedules the extents under prefix, a content ID or a body key, to be freed. The caller
// guarantees that no record references them and that none can be added.
func EnqueueGarbage(transaction *tablet.Transaction, prefix []byte) {
	GarbageTable.Put(transaction, NewGarbageKey(transaction.GetTime(), prefix), struct{}{})
}

// NewGarbageKey returns a key of GarbageTable, which is ordered by time.
func NewGarbageKey(enqueuedAt time.Time, prefix []byte) []byte {
	return append(table.AppendInteger(nil, enqueuedAt.UnixNano()), prefix...)
}

// GetEnqueueTime takes a key of GarbageTable.
func GetEnqueueTime(garbageKey []byte) time.Time {
	return time.Unix(0, table.GetFinalInteger(garbageKey[:TimeKeySize]))
}

// GetGarbagePrefix returns the prefix that was passed to EnqueueGarbage.
func GetGarbagePrefix(garbageKey []byte) []byte { return garbageKey[TimeKeySize:] }
