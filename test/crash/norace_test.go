//go:build !race

package crash

const (
	isRaceEnabled     = false
	metadataNodeCount = 8
)
