//go:build race

package routing

import (
	"os"
	"runtime"
	"testing"
)

// All timers of a synctest bubble share one context of the race detector in Go 1.26, and the detector can crash if two
// threads run them at once. See journal/bugs/f650-race-detector-crash-in-synctest.md.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	os.Exit(m.Run())
}
