//go:build race

package tablet

const hasRaceDetector = true
