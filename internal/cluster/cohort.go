package cluster

import (
	"fmt"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/config"
	"restripe/internal/erasure"
)

// CohortSize compares the nodes of a cohort that are neither lost, replaced nor draining with what one volume needs.
type CohortSize struct {
	Name  string
	Nodes []Node
	// widest has one chunk in each slot of a volume. Placement spreads volumes for it under any policy.
	widest erasure.Profile
}

// GetCohortSize visits every node.
func (current *Map) GetCohortSize(cohort string) CohortSize {
	return CohortSize{
		Name: cohort,
		widest: erasure.Profile{
			DataCount: current.Settings.Code.DataSlots, ParityCount: current.GetPolicy(cohort).Profile.ParityCount,
		},
		Nodes: current.ListNodes(func(node Node) bool {
			return node.Cohort == cohort && node.HasRole(config.RoleStorage) && !node.State.NeedsRebuild() &&
				!node.Intent.IsDraining
		}),
	}
}

// HasEnoughNodes reports whether each slot of a volume can have its own node.
func (size CohortSize) HasEnoughNodes() bool { return len(size.Nodes) >= size.widest.GetWidth() }

// HasBecomeTooSmall reports whether previous had the nodes or the racks for a volume, and size lacks them.
func (size CohortSize) HasBecomeTooSmall(previous CohortSize) bool {
	return previous.HasEnoughNodes() && !size.HasEnoughNodes() ||
		IsRackTolerant(previous.Nodes, size.widest) && !IsRackTolerant(size.Nodes, size.widest)
}

func (size CohortSize) String() string {
	racks := map[string]bool{}
	for _, node := range size.Nodes {
		racks[node.Rack] = true
	}
	return fmt.Sprintf("cohort %s would keep %s in %s, and a volume needs %d nodes with free space, at most %d in "+
		"each rack",
		size.Name, english.Plural(len(size.Nodes), "node", ""), english.Plural(len(racks), "rack", ""),
		size.widest.GetWidth(), size.widest.ParityCount)
}
