package crash

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
)

func (c *testCluster) waitUntilOnlyBlockedRepairsRemain() {
	c.t.Helper()
	c.waitUntil("only blocked repairs remain", func() string {
		status, err := c.admin.GetStatus(c.ctx)
		require.NoError(c.t, err)
		if status.RepairVolumeCount == status.BlockedRepairCount {
			return ""
		}
		return fmt.Sprint(status.Problems)
	})
}

// loseSlots returns the nodes of slots once they are lost and every possible repair has finished.
func (c *testCluster) loseSlots(id shard.VolumeID, slots ...int) []*testNode {
	nodes := c.listSlotNodes(c.getVolume(id), slots...)
	c.setShardInjector(refuseReadsAndBackgroundWork)
	c.loseNodes(nodes...)
	c.setShardInjector(nil)
	c.waitUntilOnlyBlockedRepairsRemain()
	return nodes
}

// putWideRowBesideNarrowRows returns an object of one full row whose volume also holds narrow rows. It repeats the
// writes if the open volumes have changed between them.
func (c *testCluster) putWideRowBesideNarrowRows() workload.Object {
	for attempt := 0; ; attempt++ {
		wide := c.putObjects(fmt.Sprintf("wide/%d/", attempt), slices.Repeat([]int64{rowSize}, 20))
		narrow := c.putObjects(fmt.Sprintf("narrow/%d/", attempt), slices.Repeat([]int64{chunkSize + 1}, 40))
		require.NoError(c.t, c.admin.FreeGarbage(c.ctx, true))
		narrowVolumes := c.listVolumeNames(narrow)
		for _, object := range wide {
			if narrowVolumes[c.listObjectVolumes(object)[0]] {
				return object
			}
		}
	}
}

func TestStripeIsRepairedInBlocksThatAnotherStripeCannotDecode(t *testing.T) {
	for name, scenario := range map[string]struct {
		corruptSlots []int
		// lostSlotGroups are the slots of one stripe whose nodes are lost together, and later return.
		lostSlotGroups [][]int
		// otherSlots are lost afterwards, one at a time, and do not return.
		otherSlots []int
	}{
		"repair of narrow rows":            {nil, [][]int{{0, 3, 4, 5}}, []int{6, 7, 8, 9}},
		"narrow rows and lost parity":      {nil, [][]int{{6, 7, 8, 9}, {12}}, []int{12, 13, 14, 0, 1}},
		"corrupt block":                    {[]int{0}, [][]int{{3, 4, 5}}, []int{6, 7, 8, 9}},
		"corrupt block and lost parity":    {[]int{6}, [][]int{{7, 8, 12}}, []int{0, 1, 2, 3}},
		"corrupt block and blocked repair": {[]int{6}, [][]int{{9, 10, 11}, {8, 9, 10, 11}}, []int{0, 1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			options := newRepairOptions(erasure.Nested, narrowProfile)
			options.storageNodeCount, options.rackCount, options.settings.TabletCount = 26, 13, 1
			c := startCluster(t, options)
			wide := c.putWideRowBesideNarrowRows()
			volume, block := c.locateFirstRow(wide)
			for _, slot := range scenario.corruptSlots {
				c.corruptDataBlock(volume, slot, block)
			}
			var returningNodes []*testNode
			for _, slots := range scenario.lostSlotGroups {
				returningNodes = append(returningNodes, c.loseSlots(volume.ID, slots...)...)
			}
			require.NotEmpty(t, c.getVolume(volume.ID).UndecodableBlocks)
			for _, slot := range scenario.otherSlots {
				c.loseSlots(volume.ID, slot)
			}
			c.startNodes(returningNodes...)
			require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
			c.verifyWithLossOfAnyNodes([]workload.Object{wide})
		})
	}
}

func TestLostParityIsRebuiltBesideABlockedStripe(t *testing.T) {
	for name, scenario := range map[string]struct {
		basis        erasure.Basis
		blockedSlots []int
		otherSlot    int
	}{
		"nested, first stripe blocked":    {erasure.Nested, []int{0, 1, 2, 3}, 6},
		"nested, second stripe blocked":   {erasure.Nested, []int{6, 7, 8, 9}, 0},
		"separate, second stripe blocked": {erasure.Separate, []int{6, 7, 8, 9}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			options := newRepairOptions(scenario.basis, narrowProfile)
			options.storageNodeCount, options.rackCount, options.settings.TabletCount = 26, 13, 1
			c := startCluster(t, options)
			objects := c.putObjects("wide/", []int64{rowSize})
			require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			volume, _ := c.locateFirstRow(objects[0])
			returningNodes := c.loseSlots(volume.ID, scenario.blockedSlots...)
			for _, slot := range []int{12, 13, 14, scenario.otherSlot} {
				c.loseSlots(volume.ID, slot)
			}
			c.startNodes(returningNodes...)
			require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
			c.verifyWithLossOfAnyNodes(objects)
		})
	}
}

func TestParityBesideABlockedStripeIsScrubbed(t *testing.T) {
	options := newRepairOptions(erasure.Nested, narrowProfile)
	options.storageNodeCount, options.rackCount, options.settings.TabletCount = 26, 13, 1
	c := startCluster(t, options)
	objects, volume, block := c.putSealedRow()
	returningNodes := c.loseSlots(volume.ID, 6, 7, 8, 9)
	c.loseSlots(volume.ID, 12)
	findStripeParity := func() (parity metadata.Shard, isFound bool) {
		for _, entry := range c.getVolume(volume.ID).Retiring {
			if entry.Number >= volume.ShardCount && entry.Role == erasure.NewParityRole(0, 0, 6) && entry.Damage == metadata.Intact {
				return entry, true
			}
		}
		return parity, false
	}
	corrupted, isFound := findStripeParity()
	require.True(t, isFound)
	c.corruptShardBlock(volume, corrupted, block)
	require.NoError(t, c.admin.Scrub(c.ctx, false))
	c.waitUntil("the corrupt parity has been built again", func() string {
		if parity, isFound := findStripeParity(); !isFound || parity.Number == corrupted.Number {
			return fmt.Sprintf("%+v", parity)
		}
		return ""
	})
	c.startNodes(returningNodes...)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	c.verifyWithLossOfAnyNodes(objects)
}
