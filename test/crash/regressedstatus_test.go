package crash

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/tablet/vfstest"
)

func TestLostMovesAreAnOutage(t *testing.T) {
	c := startSoleVoterCluster(t)
	gateway, voter := c.metadataNodes[0], c.metadataNodes[1]
	c.waitForNewLineage("")
	objects := c.putObjects("moved/", smallSizes)
	oldDisk := vfstest.CrashClone(voter.metadataDisk, vfs.CrashCloneCfg{})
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
	oldDisk := first.cloneMetadataDisk()
	c.startNodes(second)
	c.waitForVoterCount(2)
	c.waitForNewLineage(oldLineage)
	c.moveObjects(objects)
	require.Empty(t, c.getStatus().Outages)

	c.stopNodes(gateway, first, second)
	first.metadataDisk = oldDisk
	c.startSecondRoot(first)
	gateway.startServer()
	c.waitUntilReady(append([]*testNode{gateway, first}, c.storageNodes...))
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

func TestStatusNamesTheRemedyForANodeThatHasFollowedASecondRoot(t *testing.T) {
	c := startSoleVoterCluster(t)
	c.putObjects("objects/", smallSizes)
	c.waitForNewLineage("")
	node := c.storageNodes[0]
	path := filepath.Join(node.settings.Directory, "root-lineage.json")
	c.stopNodes(node)
	file, err := node.metadataDisk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte(`{"format_version":1,"tokens":[1]}`))
	require.NoError(t, errors.Join(err, file.Close()))
	c.startNodes(node)
	require.Regexp(t, "refused by 1 storage node, such as "+node.settings.Name+": .* without root-lineage.json", fmt.Sprint(c.getStatus().Problems))

	c.stopNodes(node)
	require.NoError(t, node.metadataDisk.Remove(path))
	c.startNodes(node)
	require.Empty(t, c.waitUntilHealthy().Outages)
}
