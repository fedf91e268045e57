package tablet

import (
	"testing"
	"time"
)

func TestWritesSurviveThreeLeaderCrashes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 7, 7, HostOptions{})
	c.waitForCurrentMembers()
	c.incrementRange("key", 1, 10)
	for i := range int64(3) {
		node, _ := c.waitForLeader()
		c.crashNodes(node)
		start := time.Now()
		c.requireCall(incrementMethod, "key", 11+i)
		t.Logf("failover took %v", time.Since(start))
	}
	c.requireCall(getCountMethod, "key", 13)
}
