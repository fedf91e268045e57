package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

func TestReportOmitsTheLastReplyOfRemovedNodes(t *testing.T) {
	const upID, replacedID, unlistedID topology.NodeID = 1, 2, 3
	reply := &ProbeReply{Disk: DiskReport{IsSlow: true}, CertificateFailure: "expired"}
	m := &monitor{observations: map[topology.NodeID]*observation{upID: {reply: reply}, replacedID: {reply: reply}, unlistedID: {reply: reply}}}
	clusterMap := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{upID: {State: cluster.NodeUp}, replacedID: {State: cluster.NodeReplaced}}}

	require.Equal(t, map[topology.NodeID]DiskReport{upID: reply.Disk}, m.listDiskReports(clusterMap))
	require.Equal(t, map[topology.NodeID]string{upID: reply.CertificateFailure}, m.listCertificateFailures(clusterMap))
}
