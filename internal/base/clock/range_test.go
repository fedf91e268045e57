package clock

import (
	"os"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessExitsIfItsClockHasNoMonotonicReading(t *testing.T) {
	const childVariable = "RESTRIPE_TEST_CLOCK_CHILD"
	for name, useClock := range map[string]func(*Shared, Reading){
		"local":  func(*Shared, Reading) { ReadWallClock() },
		"remote": func(shared *Shared, reading Reading) { shared.ApplyReading(reading) },
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(childVariable) != "" {
				synctest.Test(t, func(*testing.T) {
					shared, reading := NewShared(), ReadWallClock()
					shared.ApplyReading(reading)
					time.Sleep(time.Until(time.Date(2160, time.January, 1, 0, 0, 0, 0, time.UTC)))
					reading.ReceivedAt = time.Now()
					useClock(shared, reading)
				})
				return
			}
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
			child.Env = append(os.Environ(), childVariable+"=1")
			output, err := child.CombinedOutput()
			require.EqualError(t, err, "exit status 1")
			require.Contains(t, string(output), "clock=2160-01-01T00:00:00")
		})
	}
}
