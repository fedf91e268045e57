package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
)

// registeringMapSource lists no node. The registration of node ends after each read of the map, and before its reply.
type registeringMapSource struct{ node *agent }

func (registeringMapSource) GetMap() *cluster.Map { return &cluster.Map{} }

func (source registeringMapSource) SyncMap(context.Context) (*cluster.Map, error) {
	defer source.node.isRegistered.Store(true)
	return source.GetMap(), nil
}

func TestMapFromBeforeTheRegistrationProvesNoRemoval(t *testing.T) {
	node := &agent{}
	require.NoError(t, node.requireMembership(t.Context(), registeringMapSource{node}))
	require.ErrorContains(t, node.requireMembership(t.Context(), registeringMapSource{node}), "not a member")
}
