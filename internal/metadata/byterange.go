package metadata

// ByteRange is an HTTP byte range. Last is inclusive, and is math.MaxInt64 for an open end.
// With IsSuffix, the range is the final Last bytes.
type ByteRange struct {
	First, Last int64
	IsSuffix    bool
}

// ResolveRange returns the selected bytes of an object of size bytes. A nil range selects all of them.
func (byteRange *ByteRange) ResolveRange(size int64) (offset, length int64, isSatisfiable bool) {
	switch {
	case byteRange == nil:
		return 0, size, true
	case byteRange.IsSuffix:
		length = min(byteRange.Last, size)
		return size - length, length, length > 0
	case byteRange.First >= size:
		return 0, 0, false
	default:
		return byteRange.First, min(byteRange.Last, size-1) - byteRange.First + 1, true
	}
}
