package replica

import (
	"os"
	"runtime/debug"
	"testing"
)

// TestMain collects garbage less often: a simulation allocates gigabytes, and keeps a few megabytes.
func TestMain(m *testing.M) {
	debug.SetGCPercent(800)
	os.Exit(m.Run())
}
