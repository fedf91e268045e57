package adminconn

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/metadata"
)

const describeConcurrency = 256

// RefuseSharedCertificates fails if a node of another name runs with a certificate of one of holders, which their
// revocation would therefore have to spare, or else cut that node off.
func (client *Conn) RefuseSharedCertificates(ctx context.Context, clusterMap *cluster.Map, holders []cluster.Node) error {
	var calls errgroup.Group
	calls.SetLimit(describeConcurrency)
	for _, node := range clusterMap.Nodes {
		hasSameName := func(holder cluster.Node) bool { return holder.Name == node.Name }
		if node.State != cluster.NodeUp || slices.ContainsFunc(holders, hasSameName) {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
			defer cancel()
			// A node that does not answer is compared by its recorded serial number alone.
			used, _ := membership.DescribeCredentials.Call(ctx, client.Cluster.RPC, node.GetPeer(), metadata.Empty{})
			for _, holder := range holders {
				isSameSerial := holder.CertificateSerial != "" && holder.CertificateSerial == node.CertificateSerial
				if isSameSerial || used.Name != "" && used.Name == holder.Name {
					return errkind.Conflict.Errorf("node %s runs with a certificate of %s: run `restripe deploy`, "+
						"and copy its own file to its host first", node.Name, holder.Name)
				}
			}
			return nil
		})
	}
	return calls.Wait()
}
