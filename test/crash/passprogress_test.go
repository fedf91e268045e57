package crash

import (
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/control/controller"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/storage/shardstore/memfs"
)

// blockMoves starts a collection, and returns once a move waits for a file of its destination. listDestinations
// returns the packed volumes that any move has written.
func (c *testCluster) blockMoves() (blocker *callBlocker, listDestinations func() []string, finished <-chan error) {
	blocker = c.newCallBlocker()
	var destinations sync.Map
	c.setShardInjector(func(_ memfs.Operation, path string) error {
		if volume, _, isPacked := strings.Cut(filepath.Base(path), "p-"); isPacked {
			destinations.Store(volume+"p", true)
			blocker.blockCall(true)
		}
		return nil
	})
	result := make(chan error, 1)
	go func() { result <- c.admin.CollectGarbage(c.ctx, true) }()
	listDestinations = func() (names []string) {
		for name := range destinations.Range {
			names = append(names, name.(string))
		}
		return names
	}
	c.waitUntil("a move is blocked", func() string {
		if len(listDestinations()) == 0 {
			return "no packed volume has a file"
		}
		return ""
	})
	return blocker, listDestinations, result
}

func (c *testCluster) findObjectTabletLeader() *testNode {
	membership, err := controller.GetMembership.Call(c.ctx, c.client.Router, 1, metadata.Empty{})
	require.NoError(c.t, err)
	name := c.syncMap().Nodes[membership.Leader].Name
	index := slices.IndexFunc(c.metadataNodes, func(node *testNode) bool { return node.settings.Name == name })
	return c.metadataNodes[index]
}

func TestPlannedHandoverMovesNoRowTwiceAndAddsNoWork(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	// Each move has a destination of its own.
	options.settings.VolumeSize = rowSize
	c := startCluster(t, options)
	const rowCount = 3
	objects := c.putObjects("before/", slices.Repeat([]int64{chunkSize}, rowCount*rowSize/chunkSize))
	blocker, listDestinations, finished := c.blockMoves()
	laterObjects := c.putObjects("after/", slices.Repeat([]int64{chunkSize}, rowSize/chunkSize))
	leader := c.findObjectTabletLeader()
	maintenanceErrs := make(chan error, 1)
	go func() {
		request := admin.MaintenanceRequest{IsForced: true, Duration: time.Hour}
		request.Names = []string{leader.settings.Name}
		_, err := c.admin.StartMaintenance(c.ctx, request, func(string) {})
		maintenanceErrs <- err
	}()
	// A handover that does not wait for the moves ends within this time.
	time.Sleep(1500 * time.Millisecond)
	blocker.releaseCalls()
	require.NoError(t, <-maintenanceErrs)
	require.NoError(t, <-finished)
	require.NotSame(t, leader, c.findObjectTabletLeader())

	require.Len(t, listDestinations(), rowCount)
	expected := admin.PackingStatus{PackedBytes: sumSizes(objects), UnpackedBytes: sumSizes(laterObjects)}
	require.Equal(t, expected, c.getStatus().Packing)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, slices.Concat(objects, laterObjects)))
}
