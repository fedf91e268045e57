package test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The node exits only when its registration is refused, seconds after its removal.
func TestRemovedGatewayRefusesRequestsBeforeItExits(t *testing.T) {
	cluster := startCluster(t, "--tablets", "1")
	objects := cluster.putObjects("objects/", []int64{0})
	gateway := cluster.getManifestNode("n01")
	client := cluster.newGatewayClient("http://" + gateway.S3Address)
	cluster.runAdminCommand("node", "drain", gateway.Name, "--wait")
	require.NoError(t, client.VerifyObjects(t.Context(), objects))

	cluster.runAdminCommand("node", "remove", gateway.Name)
	var err error
	waitUntil(t, "a request fails", func() bool {
		err = client.VerifyObjects(t.Context(), objects)
		return err != nil
	})
	require.ErrorContains(t, err, "node n01 is not a member of the cluster")
}

func TestDeadNodeIsNotRemovedWhileOtherHoldersAreSilent(t *testing.T) {
	cluster := startCluster(t, "--nodes", "24", "--profile", "12+3", "--tablets", "1")
	objects, control := cluster.putObjects("objects/", []int64{12 * mebibyte}), cluster.openProcessControl()
	var holders []string
	for _, chunk := range cluster.locateObject(objects[0].Key).Rows[0].Chunks {
		holders = append(holders, chunk.Node)
	}
	// The holders with the lowest ranks are no gateways of the client, lead no tablet, and leave each its quorum.
	ranks := map[string]int{}
	for _, node := range cluster.readManifest().Nodes {
		if node.S3Address != "" {
			ranks[node.Name] += len(holders)
		}
	}
	for _, entry := range cluster.getStatus().Tablets {
		ranks[entry.Leader] += len(holders)
		for _, name := range entry.Members {
			ranks[name]++
		}
	}
	slices.SortFunc(holders, func(a, b string) int { return ranks[a] - ranks[b] })
	stopped, silent := holders[0], holders[1:4]
	require.NoError(t, control.KillNodes(stopped))
	waitUntil(t, "the node is down", func() bool { return cluster.getNodeEntry(stopped).State == "down" })

	require.NoError(t, control.PauseNodes(silent...))
	cluster.requireCommandFailure("node remove --dead "+stopped, "cannot be decoded")
	require.NoError(t, control.KillNodes(silent...))
	requireSuccess(t, cluster.newDevCommand("start-node", stopped))
	waitUntil(t, "the object is readable", func() bool { return cluster.client.VerifyObjects(t.Context(), objects) == nil })
}

func TestGatewayRefusesRequestsOnceItsRemovalHasReturned(t *testing.T) {
	cluster := startCluster(t, "--tablets", "1", "--gateways", "4")
	objects := cluster.putObjects("objects/", []int64{0})
	for _, name := range []string{"n01", "n02", "n03"} {
		client := cluster.newGatewayClient("http://" + cluster.getManifestNode(name).S3Address)
		cluster.runAdminCommand("node", "drain", name, "--wait")
		require.NoError(t, client.PutObjects(t.Context(), objects))
		cluster.runAdminCommand("node", "remove", name)
		require.Error(t, client.PutObjects(t.Context(), objects), name)
	}
}
