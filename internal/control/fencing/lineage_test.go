package fencing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/control/controltest"
	"restripe/internal/control/fencing"
	"restripe/internal/storage"
	"restripe/internal/tablet"
)

func TestLineageGrowsOnlyWithTheMembership(t *testing.T) {
	root := &controltest.StubRoot{}
	c, _ := controltest.StartConfirmedTerm(t, root)
	before, after := []topology.Peer{{ID: 1}}, []topology.Peer{{ID: 2}}
	for _, step := range [][2][]topology.Peer{
		{before, before}, {before, before}, {before, after}, {before, after}, {after, after},
	} {
		require.NoError(t, c.Lineage.ExtendLineage(t.Context(), step[0], step[1]))
	}
	require.Len(t, readTestLineage(t, c.Leader).Tokens, 3)
	require.EqualValues(t, 1+3, root.CallCount.Load())

	lineage, successor := readTestLineage(t, c.Leader), fencing.NewConfirmer(c.Cluster).NewKeeper(c.Leader)
	// The root now refuses any claim that lacks one of the tokens.
	root.Head.Store(new(lineage.GetHead()))
	require.NoError(t, successor.LoadLineage(t.Context(), 0))
	require.NoError(t, successor.ExtendLineage(t.Context(), after, after))
	require.Equal(t, lineage, readTestLineage(t, c.Leader))
}

func TestChangeOfMembersEndsWithItsSecondTokenAtTheRoot(t *testing.T) {
	root := &controltest.StubRoot{}
	c, _ := controltest.StartConfirmedTerm(t, root)
	desired := []topology.Peer{{ID: 1, Address: "127.0.0.1:1"}}
	require.NoError(t, c.Lineage.ExtendLineage(t.Context(), c.Leader.GetMembership().Peers, desired))
	callCount := root.CallCount.Load()
	require.NoError(t, c.Lineage.ChangeMembers(t.Context(), desired))
	require.Len(t, readTestLineage(t, c.Leader).Tokens, 2)
	require.Equal(t, callCount+1, root.CallCount.Load())
}

func readTestLineage(t *testing.T, leader *tablet.Leader) storage.Lineage {
	lineage, err := tablet.View(t.Context(), leader, func(reader tablet.Reader) (storage.Lineage, error) {
		return fencing.ReadLineage(reader, 0)
	})
	require.NoError(t, err)
	return lineage
}
