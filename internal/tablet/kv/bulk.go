package kv

import "bytes"

// minBulkWriteCount is the number of writes from which one scan costs far less than a lookup for each.
const minBulkWriteCount = 256

// isBulkInsert reports whether writes are many puts of ascending keys into an empty range, as those of a restore are.
// None of them replaces a value, so the byte count needs no lookup.
func (view View) isBulkInsert(writes []Write) bool {
	if len(writes) < minBulkWriteCount {
		return false
	}
	for index, write := range writes {
		if write.Operation != OperationPut || index > 0 && bytes.Compare(writes[index-1].Key, write.Key) >= 0 {
			return false
		}
	}
	isEmpty := true
	view.Scan(writes[0].Key, append(bytes.Clone(writes[len(writes)-1].Key), 0), func(_, _ []byte, _ uint64) bool {
		isEmpty = false
		return false
	})
	return isEmpty
}
