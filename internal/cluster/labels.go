package cluster

import "fmt"

// NodeLabels are the parts of a node's configuration that decide where shards are placed and which profile they have.
// A change can move or convert every volume of the node, so it needs an administrator's confirmation.
type NodeLabels struct {
	Rack   string `cbor:"1,keyasint" json:"rack"`
	Cohort string `cbor:"2,keyasint" json:"cohort"`
}

func (labels NodeLabels) String() string {
	return fmt.Sprintf("rack %s and cohort %s", labels.Rack, labels.Cohort)
}

// GetLabels returns the node's rack and cohort.
func (info NodeInfo) GetLabels() NodeLabels { return NodeLabels{Rack: info.Rack, Cohort: info.Cohort} }

// SetInfo records what the node says about itself, except for a rack or cohort that differs from the recorded one.
// A record without labels takes those of info.
func (node *Node) SetInfo(info NodeInfo) {
	recorded := node.GetLabels()
	node.NodeInfo, node.UnconfirmedLabels = info, nil
	if recorded != (NodeLabels{}) && recorded != info.GetLabels() {
		node.Rack, node.Cohort, node.UnconfirmedLabels = recorded.Rack, recorded.Cohort, new(info.GetLabels())
	}
}
