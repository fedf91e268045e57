// Package roottest starts a root tablet for the tests of the coordinator's components.
package roottest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/metadata"
	"restripe/internal/storage"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

// Fixture is a root tablet without background tasks. Its map starts with one node.
type Fixture struct {
	mapstore.Root
	T *testing.T
}

// New starts a root with the default settings and node.
func New(t *testing.T, node cluster.Node) Fixture {
	f := Fixture{
		mapstore.Root{Store: mapstore.New(), Leader: tablettest.StartLeader(t), Client: mapclient.New(nil, nil)}, t,
	}
	require.NoError(t, tablet.UpdateLocally(t.Context(), f.Leader, "", func(transaction *tablet.Transaction) error {
		editor := mapstore.Editor{Transaction: transaction}
		editor.PutConfig(cluster.Config{
			Settings: metadata.NewDefaultSettings(), ShardAccessKey: storage.NewAccessKey(),
		})
		editor.PutNode(node)
		return nil
	}))
	return f
}

// MustEditMap requires that edit succeeds, and returns the resulting map.
func (f Fixture) MustEditMap(edit func(mapstore.Editor) error) *cluster.Map {
	require.NoError(f.T, f.EditMap(f.T.Context(), edit))
	return f.GetMap()
}

// GetMap returns the current map.
func (f Fixture) GetMap() *cluster.Map {
	clusterMap, err := f.ViewMap(f.T.Context())
	require.NoError(f.T, err)
	return clusterMap
}

// NewWithNodes is New for one or more nodes.
func NewWithNodes(t *testing.T, nodes ...cluster.Node) Fixture {
	f := New(t, nodes[0])
	f.MustEditMap(func(editor mapstore.Editor) error {
		for _, node := range nodes[1:] {
			editor.PutNode(node)
		}
		return nil
	})
	return f
}
