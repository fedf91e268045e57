//go:build race

package object_test

// maxClusterCount is 1 because clusters in one process starve each other under the race detector.
const maxClusterCount = 1

// maxHedgeWrites allows for reads that the race detector always makes late. Each of the 3 parities can be a hedge, which also cancels a call.
const maxHedgeWrites = 2 * 3
