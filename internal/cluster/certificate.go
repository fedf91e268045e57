package cluster

import (
	"restripe/internal/config"
	"restripe/internal/rpc"
)

// NodeCertificate describes a certificate that a node has run with under the name Holder.
type NodeCertificate struct {
	Holder string           `cbor:"1,keyasint"`
	Serial rpc.SerialNumber `cbor:"2,keyasint"`
	// Roles are in sorted order.
	Roles []config.Role `cbor:"3,keyasint"`
}

// GetOwnCertificate returns the node's latest certificate that was issued to its name, or nil if none is known.
func (node Node) GetOwnCertificate() *NodeCertificate {
	if node.CertificateSerial != "" && !node.HasForeignCertificate() {
		return &NodeCertificate{node.Name, node.CertificateSerial, node.ListCertificateRoles()}
	}
	if last := node.LastOwnCertificate; last != nil && last.Holder == node.Name {
		return last
	}
	return nil
}

// KeepOwnCertificate sets LastOwnCertificate of a record that follows former.
func (node *Node) KeepOwnCertificate(former Node) {
	node.LastOwnCertificate = nil
	// A record from before level 5 takes any certificate for its own, until the node reports the name in it.
	if own := former.GetOwnCertificate(); own != nil && node.HasForeignCertificate() &&
		own.Serial != node.CertificateSerial {
		node.LastOwnCertificate = own
	}
}
