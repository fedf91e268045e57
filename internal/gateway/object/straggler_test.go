package object

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
)

func TestAvoidanceDoublesUntilNodePassesTrial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var set stragglerSet
		requireAvoidance := func(expected time.Duration) {
			set.addNode(7)
			time.Sleep(expected - time.Millisecond)
			set.addNode(7)
			require.Equal(t, []topology.NodeID{7}, set.listNodes())
			time.Sleep(time.Millisecond)
			require.Empty(t, set.listNodes())
		}
		for _, seconds := range []time.Duration{5, 10, 20, 40, 40} {
			requireAvoidance(seconds * time.Second)
		}
		time.Sleep(minAvoidance + time.Second)
		require.Empty(t, set.listNodes())
		requireAvoidance(minAvoidance)
	})
}
