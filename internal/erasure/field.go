package erasure

// Scalar arithmetic in GF(256) for coefficients. Chunk bytes go through the vector kernels in multiply.go.

const (
	fieldPolynomial = 0x11d
	// groupOrder is the number of nonzero elements, all of which are powers of 2.
	groupOrder = 255
)

var powers, logarithms = buildFieldTables()

// buildFieldTables repeats the powers twice, so that a sum of two logarithms is a valid index.
func buildFieldTables() (powerTable [2 * groupOrder]byte, logarithmTable [groupOrder + 1]int) {
	element := 1
	for exponent := range groupOrder {
		powerTable[exponent], powerTable[exponent+groupOrder] = byte(element), byte(element)
		logarithmTable[element] = exponent
		if element <<= 1; element > groupOrder {
			element ^= fieldPolynomial
		}
	}
	return powerTable, logarithmTable
}

func getPowerOfTwo(exponent int) byte {
	return powers[exponent%groupOrder]
}
