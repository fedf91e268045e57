package reconfig

import (
	"github.com/dustin/go-humanize/english"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/cluster"
)

// PlanFinalization returns the highest format level that all nodes support, which is at least the required one.
// outdatedNodes are the nodes that keep it below that of another node. Nodes that are lost or replaced do not count.
func PlanFinalization(current *cluster.Map) (level release.Level, outdatedNodes []cluster.Node) {
	nodes := current.ListNodes(func(node cluster.Node) bool { return !node.State.NeedsRebuild() })
	required := current.GetLevels().Required
	level = required
	for _, node := range nodes {
		level = max(level, node.Release.MaxLevel)
	}
	highest := level
	for _, node := range nodes {
		level = min(level, max(required, node.Release.MaxLevel))
	}
	for _, node := range nodes {
		if level < highest && node.Release.MaxLevel <= level {
			outdatedNodes = append(outdatedNodes, node)
		}
	}
	return level, outdatedNodes
}

// NewOutdatedNodeError explains why the required level cannot rise. outdatedNodes must not be empty.
func NewOutdatedNodeError(current *cluster.Map, outdatedNodes []cluster.Node) error {
	first := outdatedNodes[0]
	return errkind.Conflict.Errorf("%s not support format level %d, such as %s, which is %s: "+
		"upgrade them, or remove those that will not return",
		english.Plural(len(outdatedNodes), "node does", "nodes do"), current.GetLevels().Required+1, first.Name,
		first.State)
}
