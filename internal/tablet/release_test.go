package tablet

import "testing"

func TestAnsweredRequestsLeaveNoOutcome(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	c.incrementRange("key", 1, 20)
	_, leader := c.waitForLeader()
	waitUntil(t, "only the counter remains", func() bool {
		byteCount, err := leader.GetByteCount()
		return err == nil && byteCount == int64(len("ukey")+8+8)
	})
}
