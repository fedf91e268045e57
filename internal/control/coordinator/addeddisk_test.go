package coordinator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
)

func TestAddedDiskOnAStoppedDestinationKeepsTheHostToleranceOfWrites(t *testing.T) {
	const addedID, movedID = 91, 4
	for addedIndex := range 7 {
		ids := slices.Insert([]topology.NodeID{movedID, 1, 2, 3, 5, 6}, addedIndex, addedID)
		t.Run(fmt.Sprint("added disk at index ", addedIndex), func(t *testing.T) {
			f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
			f.stopNodes(1, 2, 3, 4, 5, 6)
			for _, id := range ids {
				switch id {
				case addedID:
					f.addNode(id, 0)
				case movedID:
					f.moveNode(id, id, 0)
				default:
					f.restartNodes(id)
				}
			}
			require.NoError(t, f.editMap(f.monitor.finishNodeEdit).CheckRequiredDomains(f.initialMap))
		})
	}
}
