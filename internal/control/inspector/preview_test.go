package inspector

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controltest"
	"restripe/internal/control/reporting"
)

// Each refusal has searched all nodes.
func TestRefusedDrainPlansNoFurtherVolumes(t *testing.T) {
	states, environment := controltest.NewVolumes(controltest.RackCount*controltest.CohortCount, 500)
	environment.Map = environment.Map.PreviewNodes(environment.Map.ListServingStorage(), func(node *cluster.Node) {
		node.FreeBytes, node.Intent.IsDraining = 0, node.Rack == "0"
	})
	preview := reporting.NewPreview()
	for _, state := range states {
		if step := planDrain(preview, state, environment); step.IsBlocked {
			preview.Refusals.AddVolume(state.ID, step)
		}
	}
	require.Equal(t, reporting.MaxDrainRefusalCount, preview.Refusals.VolumeCount)
}
