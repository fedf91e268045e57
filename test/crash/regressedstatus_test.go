package crash

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLostMovesAreAnOutage(t *testing.T) {
	c := startSoleVoterCluster(t)
	gateway, voter := c.metadataNodes[0], c.metadataNodes[1]
	c.waitForNewLineage("")
	objects := c.putObjects("moved/", smallSizes)
	oldDisk := voter.metadataDisk.CrashClone(vfs.CrashCloneCfg{})
	c.moveObjects(objects)
	require.Empty(t, c.getStatus().Outages)

	c.stopNodes(gateway, voter)
	voter.metadataDisk = oldDisk
	c.replaceAdminClients()
	c.startNodes(gateway, voter)
	status := c.getStatus()
	require.Contains(t, fmt.Sprint(status.Outages), "moved objects may be unreadable")
	require.Negative(t, status.MinFaultTolerance)
}

func TestRootThatHasLostAChangeOfMembersIsNotHealthy(t *testing.T) {
	c := startSoleVoterCluster(t)
	gateway, first, second := c.metadataNodes[0], c.metadataNodes[1], c.metadataNodes[2]
	objects, oldLineage := c.putObjects("moved/", smallSizes), c.waitForNewLineage("")
	oldDisk := first.metadataDisk.CrashClone(vfs.CrashCloneCfg{})
	c.startNodes(second)
	c.waitForVoterCount(2)
	c.waitForNewLineage(oldLineage)
	c.moveObjects(objects)
	require.Empty(t, c.getStatus().Outages)

	c.stopNodes(gateway, first, second)
	first.metadataDisk = oldDisk
	c.replaceAdminClients()
	c.startNodes(gateway, first)
	status := c.getStatus()
	require.Contains(t, fmt.Sprint(status.Problems), "lacks a change of its members")
	require.Contains(t, fmt.Sprint(status.Outages), "moved objects may be unreadable")
	require.Negative(t, status.MinFaultTolerance)
	waitCtx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	require.Error(t, c.admin.WaitUntilHealthy(waitCtx))

	directory := c.backUpMetadata()
	c.metadataNodes = c.metadataNodes[:2]
	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.releaseQuarantine(objects)
	require.Empty(t, c.getStatus().Outages)
}
