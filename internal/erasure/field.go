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

func multiplyElements(left, right byte) byte {
	if left == 0 || right == 0 {
		return 0
	}
	return powers[logarithms[left]+logarithms[right]]
}

// invertElement requires a nonzero element.
func invertElement(element byte) byte {
	return powers[groupOrder-logarithms[element]]
}

func newMatrix(rowCount, columnCount int) [][]byte {
	elements := make([]byte, rowCount*columnCount)
	matrix := make([][]byte, rowCount)
	for row := range matrix {
		matrix[row] = elements[row*columnCount : (row+1)*columnCount : (row+1)*columnCount]
	}
	return matrix
}

func transposeMatrix(matrix [][]byte) [][]byte {
	if len(matrix) == 0 {
		return nil
	}
	transposed := newMatrix(len(matrix[0]), len(matrix))
	for row, elements := range matrix {
		for column, element := range elements {
			transposed[column][row] = element
		}
	}
	return transposed
}

// selectColumns returns a copy of the given columns of matrix.
func selectColumns(matrix [][]byte, columns []int) [][]byte {
	selected := newMatrix(len(matrix), len(columns))
	for row, elements := range matrix {
		for index, column := range columns {
			selected[row][index] = elements[column]
		}
	}
	return selected
}

// reduceMatrix converts matrix to reduced row echelon form in place and returns its pivot columns, which are
// the columns that are independent of all earlier ones. Original column c is then the sum over i of
// matrix[i][c] times original column pivots[i].
func reduceMatrix(matrix [][]byte) (pivots []int) {
	pivots = make([]int, 0, len(matrix))
	for column := 0; len(pivots) < len(matrix) && column < len(matrix[0]); column++ {
		rank := len(pivots)
		for row := rank; row < len(matrix); row++ {
			if matrix[row][column] != 0 {
				matrix[rank], matrix[row] = matrix[row], matrix[rank]
				eliminateColumn(matrix, rank, column)
				pivots = append(pivots, column)
				break
			}
		}
	}
	return pivots
}

// eliminateColumn makes column the unit vector of pivotRow, whose elements before column must be zero.
func eliminateColumn(matrix [][]byte, pivotRow, column int) {
	pivot := matrix[pivotRow][column:]
	if pivot[0] != 1 {
		inverse := invertElement(pivot[0])
		for index, element := range pivot {
			pivot[index] = multiplyElements(element, inverse)
		}
	}
	for row, elements := range matrix {
		if factor := elements[column]; factor != 0 && row != pivotRow {
			for index, element := range pivot {
				elements[column+index] ^= multiplyElements(element, factor)
			}
		}
	}
}
