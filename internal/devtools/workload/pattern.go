package workload

// Pattern selects the content of an Object. All but RandomPattern suit only measurements of latency, because they do
// not reveal misplaced bytes. An in-memory file system stores them in little space.
type Pattern string

const (
	// RandomPattern is incompressible.
	RandomPattern Pattern = ""
	// UniformPattern repeats one nonzero byte.
	UniformPattern Pattern = "uniform"
	// SparsePattern is UniformPattern in which every other run of sparseRunBytes is zero, as in a disk image.
	SparsePattern Pattern = "sparse"
)

const (
	sparseRunBytes = 32 << 10
	// patternHeader is absent for RandomPattern.
	patternHeader = "X-Amz-Meta-Workload-Pattern"
)

// patternReader yields UniformPattern or SparsePattern from offset on, without end.
type patternReader struct {
	pattern Pattern
	value   byte
	offset  int64
}

func (reader *patternReader) Read(buffer []byte) (int, error) {
	value := reader.value
	if reader.pattern == SparsePattern {
		buffer = buffer[:min(int64(len(buffer)), sparseRunBytes-reader.offset%sparseRunBytes)]
		if reader.offset/sparseRunBytes%2 == 0 {
			value = 0
		}
	}
	for filledCount := copy(buffer, []byte{value}); filledCount < len(buffer); {
		filledCount += copy(buffer[filledCount:], buffer[:filledCount])
	}
	reader.offset += int64(len(buffer))
	return len(buffer), nil
}
