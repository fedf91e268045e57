//go:build race

package crash

// The race detector makes a cluster about ten times as expensive, and its cost grows with the number of
// goroutines. Clusters therefore run one at a time, with fewer voters, and the largest test matrices shrink.
const (
	isRaceEnabled     = true
	metadataNodeCount = 4
)
