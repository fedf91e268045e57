package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeoutFollowsRoundTripsButNotOneStall(t *testing.T) {
	estimate := Estimate{MinTimeout: 2 * time.Millisecond, MaxTimeout: 100 * time.Millisecond}
	estimate.AddSample(time.Minute)
	require.Equal(t, estimate.MinTimeout, estimate.GetTimeout())
	for _, step := range []struct{ roundTrip, expectedTimeout time.Duration }{
		{10 * time.Millisecond, 30 * time.Millisecond}, {time.Second, estimate.MaxTimeout}, {100 * time.Microsecond, estimate.MinTimeout},
	} {
		for range 10 * roundTripSampleWindow {
			estimate.AddSample(step.roundTrip)
		}
		require.InEpsilon(t, step.expectedTimeout, estimate.GetTimeout(), 0.01)
	}
}
