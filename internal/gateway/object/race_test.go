//go:build race

package object_test

// maxClusterCount is 1 because clusters in one process starve each other under the race detector.
const maxClusterCount = 1
