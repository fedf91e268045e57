package server

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/server/nodedisk"
)

// registeringMapSource lists no node. The registration of node ends after each read of the map, and before its reply.
type registeringMapSource struct{ node *agent }

func (registeringMapSource) GetMap() *cluster.Map { return &cluster.Map{} }

func (source registeringMapSource) SyncMap(context.Context) (*cluster.Map, error) {
	return source.GetMap(), source.node.disk.RecordRegistration(1)
}

func TestMapFromBeforeTheRegistrationProvesNoRemoval(t *testing.T) {
	disk, err := nodedisk.Open(FileSystems{Metadata: vfs.NewMem()}, config.Server{Directory: "/node"}, "c1")
	require.NoError(t, err)
	defer disk.Close()
	node := &agent{disk: disk}
	require.NoError(t, node.requireMembership(t.Context(), registeringMapSource{node}))
	require.ErrorContains(t, node.requireMembership(t.Context(), registeringMapSource{node}), "not a member")
}
