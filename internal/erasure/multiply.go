package erasure

import (
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"
	pool "github.com/libp2p/go-buffer-pool"
)

const (
	// maxKernelInputCount is the most inputs for which reedsolomon uses GFNI without starting goroutines.
	// Wider matrices are divided into tiles; see journal/code.md.
	maxKernelInputCount = 10
	// windowBytes is the length that all tiles process before advancing, so that partial sums stay in the CPU cache.
	windowBytes = 32 << 10
)

var multipliers = newCache[string, *multiplier]()

// Multiply overwrites outputs with matrix times inputs. The matrix has one row per output and one column per
// input. All slices have the same length, and no output overlaps an input. It runs on the calling goroutine, is
// safe for concurrent use, and panics on inconsistent dimensions.
func Multiply(matrix [][]byte, inputs, outputs [][]byte) {
	if len(matrix) != len(outputs) || !haveLength(matrix, len(inputs)) {
		panic(fmt.Sprintf("matrix %v does not map %d inputs to %d outputs", matrix, len(inputs), len(outputs)))
	}
	if len(outputs) == 0 {
		return
	}
	if byteCount := len(outputs[0]); !haveLength(inputs, byteCount) || !haveLength(outputs, byteCount) {
		panic(fmt.Sprintf("some inputs or outputs do not have the length %d of output 0", byteCount))
	}
	key := fmt.Appendf(make([]byte, 0, 128), "%d:", len(matrix))
	for _, row := range matrix {
		key = append(key, row...)
	}
	multipliers.getOrCompute(string(key), func() *multiplier { return newMultiplier(matrix) }).multiply(inputs, outputs)
}

func haveLength(elements [][]byte, length int) bool {
	return !slices.ContainsFunc(elements, func(element []byte) bool { return len(element) != length })
}

// multiplier is an immutable matrix, divided into tiles.
type multiplier struct {
	tiles    []tile
	zeroRows []int
	// scratchRowCount is the largest number of addedRows in a tile.
	scratchRowCount int
}

// tile is the nonzero rows of the matrix columns [startColumn,endColumn).
type tile struct {
	startColumn, endColumn int
	// writtenRows are zero in all earlier tiles, so the encoder writes them to the outputs. It writes addedRows
	// to scratch space, from which they are added to the outputs.
	writtenRows, addedRows []int
	encoder                reedsolomon.Encoder
}

func newMultiplier(matrix [][]byte) *multiplier {
	m := &multiplier{}
	isZero := func(elements []byte) bool {
		return !slices.ContainsFunc(elements, func(element byte) bool { return element != 0 })
	}
	columnCount := len(matrix[0])
	tileCount := (columnCount + maxKernelInputCount - 1) / maxKernelInputCount
	for index := range tileCount {
		t := tile{startColumn: index * columnCount / tileCount, endColumn: (index + 1) * columnCount / tileCount}
		for row, elements := range matrix {
			switch {
			case isZero(elements[t.startColumn:t.endColumn]):
			case isZero(elements[:t.startColumn]):
				t.writtenRows = append(t.writtenRows, row)
			default:
				t.addedRows = append(t.addedRows, row)
			}
		}
		if len(t.writtenRows)+len(t.addedRows) > 0 {
			t.encoder = t.newEncoder(matrix)
			m.tiles = append(m.tiles, t)
			m.scratchRowCount = max(m.scratchRowCount, len(t.addedRows))
		}
	}
	for row, elements := range matrix {
		if isZero(elements) {
			m.zeroRows = append(m.zeroRows, row)
		}
	}
	return m
}

func (t tile) newEncoder(matrix [][]byte) reedsolomon.Encoder {
	var rows [][]byte
	for _, row := range slices.Concat(t.writtenRows, t.addedRows) {
		rows = append(rows, matrix[row][t.startColumn:t.endColumn])
	}
	encoder, err := reedsolomon.New(t.endColumn-t.startColumn, len(rows), reedsolomon.WithCustomMatrix(rows),
		reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(fmt.Sprintf("create an encoder for matrix %v: %v", rows, err))
	}
	return encoder
}

func (m *multiplier) multiply(inputs, outputs [][]byte) {
	for _, row := range m.zeroRows {
		clear(outputs[row])
	}
	scratch := pool.Get(m.scratchRowCount * windowBytes)
	defer pool.Put(scratch)
	windows := make([][]byte, 0, maxKernelInputCount+len(outputs))
	for start := 0; start < len(outputs[0]); start += windowBytes {
		end := min(start+windowBytes, len(outputs[0]))
		for _, t := range m.tiles {
			windows = windows[:0]
			for _, input := range inputs[t.startColumn:t.endColumn] {
				windows = append(windows, input[start:end])
			}
			for _, row := range t.writtenRows {
				windows = append(windows, outputs[row][start:end])
			}
			for index := range t.addedRows {
				windows = append(windows, scratch[index*(end-start):][:end-start])
			}
			if err := t.encoder.Encode(windows); err != nil {
				panic(fmt.Sprintf("multiply bytes %d to %d: %v", start, end, err))
			}
			for index, partialSum := range windows[len(windows)-len(t.addedRows):] {
				MultiplyAdd(1, partialSum, outputs[t.addedRows[index]][start:end])
			}
		}
	}
}

// MultiplyAdd adds coefficient times input to output, which must be at least as long as input.
func MultiplyAdd(coefficient byte, input, output []byte) {
	reedsolomon.LowLevel{}.GalMulSliceXor(coefficient, input, output)
}

// Encode overwrites outputs[i] with the chunk of roles[i] in the row whose used slots hold data.
func Encode(roles []Role, data, outputs [][]byte) {
	Multiply(buildCoefficientMatrix(roles, len(data)), data, outputs)
}

// buildCoefficientMatrix returns one row per role and one column per used slot.
func buildCoefficientMatrix(roles []Role, usedSlots int) [][]byte {
	matrix := newMatrix(len(roles), usedSlots)
	for index, role := range roles {
		role.fillCoefficients(matrix[index])
	}
	return matrix
}
