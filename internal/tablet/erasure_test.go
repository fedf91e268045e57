package tablet

import (
	"crypto/rand"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// F784.
func TestDeletedReplicaOfTheRootIsErased(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	node, prefix := startCluster(t, 1, 1, HostOptions{}).nodes[0], getTabletPrefix(secretTablet)
	var drivers []*driver
	m := &maintainer{
		tasks: node.host.maintainer.tasks, database: node.host.database, space: node.host.maintainer.space,
		options: &HostOptions{ErasureKey: []byte("erase")}, listDrivers: func() []*driver { return drivers },
	}
	// The first round is a start without the replica.
	for range 2 {
		secret := rand.Text()
		require.NoError(t, node.host.database.Set(prefix.AppendTag('x'), []byte(secret), pebble.Sync))
		require.NoError(t, node.host.database.DeleteRange(prefix, prefix.GetEnd(), pebble.Sync))
		require.True(t, node.hasStoredText(t, secret))
		drivers = nil
		m.eraseHistory()
		waitUntil(t, "the node has erased the value", func() bool { return !node.hasStoredText(t, secret) })
		drivers = []*driver{{id: secretTablet}}
		m.eraseDeletedReplica()
	}
}
