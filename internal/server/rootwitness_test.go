package server

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
)

// Only the slowest of three witnesses has the record.
func TestFirstRecordAppliesOnlyToAnOlderReplicaOfItsRoot(t *testing.T) {
	credentials, record := rpctest.NewCredentials(t), cluster.RootRecord{Membership: tablet.Membership{Index: 10}}
	var witnesses []topology.Peer
	for id := range topology.NodeID(3) {
		endpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: id + 1})
		witnesses = append(witnesses, endpoint.Peer)
		getRootRecordMethod.Handle(endpoint.Server, func(ctx context.Context, _ metadata.Empty) (cluster.RootRecord, error) {
			if id > 0 {
				return cluster.RootRecord{}, nil
			}
			return record, clock.Sleep(ctx, 100*time.Millisecond)
		})
	}
	newClient := func() *rpc.Client { return rpc.NewClient(credentials, &rpc.Meter{}) }
	for name, test := range map[string]struct {
		storedConfig                cluster.Config
		appliedIndex, expectedIndex uint64
	}{
		"older replica":           {appliedIndex: 9, expectedIndex: 10},
		"record of a second root": {appliedIndex: 10},
		"later restore":           {storedConfig: cluster.Config{Restore: cluster.Restore{Epoch: 1}}},
		"later init":              {storedConfig: cluster.Config{InitializationID: 1}},
	} {
		client := cluster.NewClient(newClient(), nil)
		records, file := &membershipRecords{cluster: client}, &rootFile{cluster: client, contentAtStart: rootFileContent{Witnesses: witnesses}}
		require.True(t, records.isRecordPending(metadata.RootTablet), name)
		records.readFirstRecord(t.Context(), file, newClient, &cluster.Map{Config: test.storedConfig}, test.appliedIndex)
		require.False(t, records.isRecordPending(metadata.RootTablet), name)
		membership, _ := records.getMembership(metadata.RootTablet)
		require.Equal(t, test.expectedIndex, membership.Index, name)
	}
}
