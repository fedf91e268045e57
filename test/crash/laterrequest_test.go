package crash

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore/memfs"
)

func TestLaterRequestDoesNotDiscardARequestedMove(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("small/", []int64{1000, 2000, 3000})
	blocker, firstPath := c.newCallBlocker(), make(chan string, 1)
	var once sync.Once
	c.setShardInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && isPackedFile(path) {
			once.Do(func() { firstPath <- path })
			blocker.blockCall(true)
		}
		return nil
	})
	result := make(chan error, 1)
	go func() { result <- c.admin.CollectGarbage(c.ctx, true) }()
	var destinationPath string
	select {
	case destinationPath = <-firstPath:
	case err := <-result:
		t.Fatalf("the collection has ended without a move: %v", err)
	}

	// The seal of a gateway's volume shows that the scheduler has handled the later request.
	general, _ := c.locateFirstRow(c.putObjects("large/", []int64{rowSize})[0])
	require.NoError(t, c.admin.FreeGarbage(c.ctx, false))
	c.waitUntil("the later request seals the gateway's volume", func() string {
		if c.getVolume(general.ID).IsSealed {
			return ""
		}
		return "an open volume"
	})
	blocker.releaseCalls()
	require.NoError(t, <-result)
	packed, _ := c.locateFirstRow(objects[0])
	require.Contains(t, destinationPath, packed.ID.String()+"-", "the first move must commit")
	require.True(t, packed.IsSealed)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
