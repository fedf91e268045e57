package crash

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore/memfs"
)

func TestStatusNamesASlowDisk(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	_, volume, _ := c.putSealedRow()
	node := c.listSlotNodes(volume, 0)[0]
	node.shardDisk.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			time.Sleep(4 * time.Second)
		}
		return nil
	})
	defer node.shardDisk.SetInjector(nil)
	c.waitUntil("the status names the node", func() string {
		require.NoError(t, c.admin.Scrub(c.ctx, true))
		if warnings := fmt.Sprint(c.getStatus().Warnings); !strings.Contains(warnings, "the disk of node "+node.settings.Name+" is slow") {
			return warnings
		}
		return ""
	})
}
