package membership

import (
	"cmp"
	"context"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// certificateTable lets administrators be revoked by name. A certificate is valid without a record in it.
const certificateTable table.Table[Certificate] = 0xe2 // serial number

// Methods of the root tablet.
const (
	// RegisterCertificate adds the caller's own certificate to those of ListCertificates. A repeat fails with
	// errkind.Conflict, so that a monitor cannot fill the audit log.
	RegisterCertificate tablet.Method[metadata.Empty, metadata.Empty] = "credentials.Register"
	// ListCertificates returns the registered certificates of administrators. The map has those of the nodes.
	ListCertificates tablet.Method[metadata.Empty, []Certificate] = "credentials.List"
	// RevokeCertificates is permanent. It refuses the caller's own certificate, so that one operator always remains.
	RevokeCertificates tablet.Method[RevocationRequest, metadata.Empty] = "credentials.Revoke"
)

// DescribeCredentials is served by every node.
const DescribeCredentials rpc.Method[metadata.Empty, rpc.Description] = "node.DescribeCredentials"

// Certificate describes that of an administrator.
type Certificate struct {
	Name   string           `cbor:"1,keyasint"`
	Serial rpc.SerialNumber `cbor:"2,keyasint"`
	Roles  []rpc.Role       `cbor:"3,keyasint"`
	Issuer string           `cbor:"4,keyasint"`
}

// RevocationRequest names certificates.
type RevocationRequest struct {
	Serials []rpc.SerialNumber
	// Name, if set, adds every certificate that has been issued to it. It requires level 5.
	Name string `cbor:",omitempty"`
	// MayStopNodes permits the current certificate of a node that is up.
	MayStopNodes bool
}

func registerCertificateHandlers(host *tablet.Host, store *mapstore.Store) {
	ListCertificates.HandleView(host, listCertificates)
	RegisterCertificate.Handle(host, func(
		ctx context.Context, leader *tablet.Leader, id tablet.RequestID, _ metadata.Empty,
	) (metadata.Empty, error) {
		return tablet.Update(ctx, leader, id, "", func(transaction *tablet.Transaction) (metadata.Empty, error) {
			return metadata.Empty{}, registerCertificate(transaction, tablet.GetAuditedCaller(ctx))
		})
	})
	RevokeCertificates.Handle(host, func(
		ctx context.Context, leader *tablet.Leader, id tablet.RequestID, request RevocationRequest,
	) (metadata.Empty, error) {
		return mapstore.UpdateMap(ctx, store, leader, id, func(editor mapstore.Editor) (metadata.Empty, error) {
			return metadata.Empty{}, revokeCertificates(editor, tablet.GetAuditedCaller(ctx), request)
		})
	})
}

// registerCertificate does nothing for a nil caller.
func registerCertificate(transaction *tablet.Transaction, caller *rpc.Caller) error {
	if caller == nil {
		return nil
	}
	if _, exists, err := certificateTable.Get(transaction, []byte(caller.Serial)); exists || err != nil {
		return cmp.Or(err, errkind.Conflict.Errorf("certificate %s is already registered", caller.Serial))
	}
	certificate := Certificate{Name: caller.Name, Serial: caller.Serial, Roles: caller.Roles, Issuer: caller.Issuer}
	certificateTable.Put(transaction, []byte(caller.Serial), certificate)
	return nil
}

func listCertificates(reader tablet.Reader, _ metadata.Empty) (certificates []Certificate, err error) {
	err = certificateTable.Scan(reader, table.Span{}, func(row table.Row[Certificate]) (bool, error) {
		certificates = append(certificates, row.Record)
		return true, nil
	})
	return certificates, err
}

func revokeCertificates(editor mapstore.Editor, caller *rpc.Caller, request RevocationRequest) error {
	for _, serial := range request.Serials {
		if parsed, err := rpc.ParseSerialNumber(string(serial)); err != nil || parsed != serial {
			return errkind.Invalid.Errorf("%q is not a serial number in canonical form", serial)
		}
	}
	isSelected := func(name string, serial rpc.SerialNumber) bool {
		return name == request.Name && name != "" || slices.Contains(request.Serials, serial)
	}
	if caller != nil && isSelected(caller.Name, caller.Serial) {
		return errkind.Conflict.Errorf(
			"certificate %s is the one that this command uses: revoke it with other credentials", caller.Serial)
	}
	for _, node := range editor.Nodes {
		if isSelected(node.Name, node.CertificateSerial) && node.State == cluster.NodeUp && !request.MayStopNodes {
			return errkind.Conflict.Errorf("node %s runs with certificate %s: reissue it first, "+
				"or pass --stop-nodes to cut the node off", node.Name, node.CertificateSerial)
		}
	}
	serials := request.Serials
	if request.Name != "" {
		serials = append(slices.Clip(serials), editor.RevokedSerials.FindValidHolder(request.Name).GetSerial())
	}
	revokeSerials(editor, serials)
	return nil
}

// revokeRemovedNodes revokes the certificates and names of the nodes that intents remove. It keeps those that a node of
// next still has, such as the replacement of a removed disk.
func revokeRemovedNodes(editor mapstore.Editor, next *cluster.Map, intents map[topology.NodeID]cluster.NodeIntent) {
	isInUse, isNameInUse := map[rpc.SerialNumber]bool{"": true}, map[string]bool{"": true}
	for _, node := range next.Nodes {
		if node.State != cluster.NodeReplaced {
			isInUse[node.CertificateSerial] = true
			isNameInUse[node.Name] = true
		}
	}
	var serials []rpc.SerialNumber
	for id, intent := range intents {
		if !intent.IsRemoved {
			continue
		}
		node := editor.Nodes[id]
		if !isInUse[node.CertificateSerial] {
			serials = append(serials, node.CertificateSerial)
		}
		if !isNameInUse[node.Name] && editor.FormatVersion >= release.Level5 {
			serials = append(serials, editor.RevokedSerials.FindValidHolder(node.Name).GetSerial())
		}
	}
	revokeSerials(editor, serials)
}

func revokeSerials(editor mapstore.Editor, serials []rpc.SerialNumber) {
	next := editor.Config
	next.RevokedSerials = next.RevokedSerials.AddSerials(serials...)
	if next.RevokedSerials != editor.RevokedSerials {
		editor.PutConfig(next)
	}
}
