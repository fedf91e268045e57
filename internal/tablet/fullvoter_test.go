package tablet

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
)

// limitDisk fails the node's writes while its files hold more than capacityBytes. The result is set by the first such write.
func (node *testNode) limitDisk(capacityBytes int64) (hasFilled *atomic.Bool) {
	hasFilled = &atomic.Bool{}
	node.onOperation.Store(new(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileWrite {
			return nil
		}
		var usedBytes int64
		names, err := node.disk.List(testDirectory)
		for _, name := range names {
			if information, err := node.disk.Stat(node.disk.PathJoin(testDirectory, name)); err == nil {
				usedBytes += information.Size()
			}
		}
		if usedBytes <= capacityBytes {
			return err
		}
		hasFilled.Store(true)
		// errorfs reports the removal of a missing reserve file as a success, so the host would repeat the write without a pause.
		time.Sleep(100 * time.Millisecond)
		return syscall.ENOSPC
	}))
	return hasFilled
}

func TestFullVoterCatchesUpAfterTheTabletHasShrunk(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const keyCount, retention = 48, time.Second
	c := startCluster(t, 3, 3, HostOptions{Retention: retention})
	c.registerGrowMethod()
	_, followers := c.waitForCurrentMembers()
	full := followers[0]
	hasFilled := full.limitDisk(128 << 10)
	defer full.onOperation.Store(nil)
	for index := range keyCount {
		requireTrue(c, growMethod, fmt.Sprint(index))
	}
	waitUntil(t, "the disk has filled", hasFilled.Load)
	for index := range keyCount {
		requireTrue(c, fillMethod, fillRequest{Key: fmt.Sprint(index)})
	}
	require.Empty(t, full.host.Failed())
	// The voter has by then appended all that fits.
	time.Sleep(2 * retention)
	isSynced := make(chan struct{})
	full.host.syncer.requestSync(func() { close(isSynced) })
	var violation error
	select {
	case <-isSynced:
	case <-time.After(retention):
		violation = errors.New("the full voter cannot write, although its tablet is almost empty")
	}
	knownbug.ExpectFailure(t, "K18", violation)
}
