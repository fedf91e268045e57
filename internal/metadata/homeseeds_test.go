// The actors of the model never run at the same time, so the race detector would only make it ten times as slow.
//go:build !race

package metadata

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

var modelSeedCount = flag.Int("model-seeds", 12, "number of seeds of TestForeignContentModel")

func TestForeignContentModel(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	eventCounts := map[string]int{}
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newHomeModel(t, uint64(seed), eventCounts)
			for range 2000 {
				m.runStep()
			}
			m.requireNoLeak()
		})
	}
	t.Log(eventCounts)
	for _, event := range []string{
		"foreign body", "lost ticket", "foreign part", "foreign completion", "fenced completion", "repeated completion",
		"unfinished assembly", "stale home", "orphan", "crash",
	} {
		require.Positive(t, eventCounts[event], "no seed has reached %q: %v", event, eventCounts)
	}
}
