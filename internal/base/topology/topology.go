// Package topology names the nodes of a cluster.
package topology

import (
	"fmt"
	"math/rand/v2"
)

// NodeID identifies one disk for its whole life. A node that starts with an empty disk has a new ID.
type NodeID uint64

// NewNodeID returns a random ID, which is not 0.
func NewNodeID() NodeID { return NodeID(rand.Uint64N(1<<63) + 1) }

func (id NodeID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Peer is the destination of a call. A node refuses a call meant for another ID; ID 0 matches any node.
type Peer struct {
	ID      NodeID `cbor:"1,keyasint"`
	Address string `cbor:"2,keyasint"`
}
