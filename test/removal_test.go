package test

import (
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
