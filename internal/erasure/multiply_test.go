package erasure

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMultiplyMatchesReference(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, byteCount := range []int{0, 8, 64, 72, 4104, 9 * 4104} {
		t.Run(fmt.Sprint(byteCount), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(11, 12))
			for _, inputCount := range []int{0, 1, 2, 6, 10, 11, 12, 21, 32} {
				for _, outputCount := range []int{0, 1, 3, 6, 12} {
					matrix := newRandomChunks(random, outputCount, inputCount)
					inputs, outputs := newRandomChunks(random, inputCount, byteCount), newRandomChunks(random, outputCount, byteCount)
					Multiply(matrix, inputs, outputs)
					for row, output := range outputs {
						expected := make([]byte, byteCount)
						for column, input := range inputs {
							addScaledReference(expected, matrix[row][column], input)
						}
						require.Equal(t, expected, output, "%d inputs, %d outputs", inputCount, outputCount)
					}
				}
			}
		})
	}
}

func TestMultiplyDistinguishesShapesWithEqualElements(t *testing.T) {
	outputs := newMatrix(2, 1)
	Multiply([][]byte{{1, 2}}, [][]byte{{1}, {1}}, outputs[:1])
	require.Equal(t, []byte{3}, outputs[0])
	Multiply([][]byte{{1}, {2}}, [][]byte{{1}}, outputs)
	require.Equal(t, [][]byte{{1}, {2}}, outputs)
}

func TestMultiplyPanicsOnInconsistentDimensions(t *testing.T) {
	require.Panics(t, func() { Multiply([][]byte{{1, 2}}, newMatrix(1, 8), newMatrix(1, 8)) })
	require.Panics(t, func() { Multiply([][]byte{{1}}, newMatrix(1, 8), newMatrix(2, 8)) })
	require.Panics(t, func() { Multiply([][]byte{{1}}, newMatrix(1, 16), newMatrix(1, 8)) })
	require.Panics(t, func() { Multiply([][]byte{{1}}, newMatrix(1, 8), newMatrix(1, 0)) })
}

func TestMultiplyAddMatchesReference(t *testing.T) {
	chunks := newRandomChunks(rand.New(rand.NewPCG(13, 14)), 2, 4104)
	for coefficient := range 256 {
		expected := slices.Clone(chunks[1])
		addScaledReference(expected, byte(coefficient), chunks[0])
		MultiplyAdd(byte(coefficient), chunks[0], chunks[1])
		require.Equal(t, expected, chunks[1], "coefficient %d", coefficient)
	}
}

// The parity of half a row makes the matrix sparse, which exercises tiles that skip rows.
func TestEncodeMatchesReference(t *testing.T) {
	random := rand.New(rand.NewPCG(15, 16))
	for _, code := range defaultCodes {
		roles := code.ListRoles(narrowProfile)
		for usedSlots := 1; usedSlots <= 12; usedSlots++ {
			data, outputs := newRandomChunks(random, usedSlots, 200), newRandomChunks(random, len(roles), 200)
			Encode(roles, data, outputs)
			for index, role := range roles {
				require.Equal(t, encodeReference(role, data), outputs[index], "%s, %d used slots", role, usedSlots)
			}
		}
	}
}

// BenchmarkEncode reports data bytes per second.
func BenchmarkEncode(b *testing.B) {
	for _, benchmark := range []struct {
		name       string
		roles      []Role
		inputCount int
	}{
		{"half row", nestedCode.ListRoles(wideProfile)[12:], 6},
		{"12+3", nestedCode.ListRoles(wideProfile)[12:], 12},
		{"6+3 nested", nestedCode.ListRoles(narrowProfile)[12:], 12},
		{"6+3 separate", separateCode.ListRoles(narrowProfile)[12:], 12},
	} {
		for _, blockCount := range []int{1, 16, 256, 1024} {
			b.Run(fmt.Sprintf("%s/%dKiB", benchmark.name, 4*blockCount), func(b *testing.B) {
				random, byteCount := rand.New(rand.NewPCG(17, 18)), blockCount*4104
				data, outputs := newRandomChunks(
					random,
					benchmark.inputCount,
					byteCount,
				), newRandomChunks(
					random,
					len(benchmark.roles),
					byteCount,
				)
				b.SetBytes(int64(benchmark.inputCount * byteCount))
				for b.Loop() {
					Encode(benchmark.roles, data, outputs)
				}
			})
		}
	}
}

// BenchmarkEncodeParallel encodes nested 6+3 rows on 4 goroutines per core, as a saturated gateway does.
func BenchmarkEncodeParallel(b *testing.B) {
	roles := nestedCode.ListRoles(narrowProfile)[12:]
	for _, blockCount := range []int{1, 11, 256} {
		b.Run(fmt.Sprintf("%dKiB", 4*blockCount), func(b *testing.B) {
			byteCount := blockCount * 4104
			b.SetBytes(int64(12 * byteCount))
			b.SetParallelism(4)
			b.RunParallel(func(iterations *testing.PB) {
				data, outputs := newMatrix(12, byteCount), newMatrix(len(roles), byteCount)
				for _, chunk := range data {
					copy(chunk, bytes.Repeat([]byte{0x5a}, byteCount))
				}
				for iterations.Next() {
					Encode(roles, data, outputs)
				}
			})
		})
	}
}
