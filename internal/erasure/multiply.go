package erasure

import (
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"
)

var encoders = newCache[string, reedsolomon.Encoder]()

// Multiply overwrites outputs with matrix times inputs. The matrix has one row per output and one column per
// input. All slices have the same length, and no output overlaps an input. It is safe for concurrent use, and it
// panics on inconsistent dimensions.
func Multiply(matrix [][]byte, inputs, outputs [][]byte) {
	if len(matrix) != len(outputs) || slices.ContainsFunc(matrix, func(row []byte) bool { return len(row) != len(inputs) }) {
		panic(fmt.Sprintf("matrix %v does not map %d inputs to %d outputs", matrix, len(inputs), len(outputs)))
	}
	if len(inputs) == 0 || len(outputs) == 0 || len(outputs[0]) == 0 {
		for _, output := range outputs {
			clear(output)
		}
		return
	}
	if err := getEncoder(matrix).Encode(slices.Concat(inputs, outputs)); err != nil {
		panic(fmt.Sprintf("multiply %d inputs into %d outputs: %v", len(inputs), len(outputs), err))
	}
}

func getEncoder(matrix [][]byte) reedsolomon.Encoder {
	key := append(make([]byte, 0, 128), byte(len(matrix)))
	for _, row := range matrix {
		key = append(key, row...)
	}
	return encoders.getOrCompute(string(key), func() reedsolomon.Encoder {
		encoder, err := reedsolomon.New(len(matrix[0]), len(matrix), reedsolomon.WithCustomMatrix(matrix),
			reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
		if err != nil {
			panic(fmt.Sprintf("create an encoder for matrix %v: %v", matrix, err))
		}
		return encoder
	})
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
