package server

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
)

// startWitnesses returns nodes that answer with records, and refuse for a nil one. Those with a membership are slowest.
func startWitnesses(t *testing.T, credentials *rpc.Credentials, records []*cluster.RootRecord) (peers []topology.Peer) {
	for index, record := range records {
		endpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: topology.NodeID(index + 1)})
		peers = append(peers, endpoint.Peer)
		getRootRecordMethod.Handle(endpoint.Server, func(
			ctx context.Context, _ metadata.Empty,
		) (cluster.RootRecord, error) {
			switch {
			case record == nil:
				return cluster.RootRecord{}, errkind.Unavailable.Errorf("no record")
			case record.Membership.Index > 0:
				return *record, clock.Sleep(ctx, 100*time.Millisecond)
			}
			return *record, nil
		})
	}
	return peers
}

func TestWitnessPoll(t *testing.T) {
	const appliedIndex = 9
	type records = []*cluster.RootRecord
	newRecord := func(id cluster.InitializationID, epoch volumemeta.RestoreEpoch, index uint64) records {
		return records{{InitializationID: id, RestoreEpoch: epoch, Membership: tablet.Membership{Index: index}}}
	}
	unaware := func(count int) records { return slices.Repeat(newRecord(1, 1, 0), count) }
	unresponsive := func(count int) records { return make(records, count) }
	for name, test := range map[string]struct {
		witnesses      records
		announcedCount int
		expectedIndex  uint64
		expectedError  string
	}{
		"a majority": {witnesses: append(unaware(6), unresponsive(5)...)},
		"half": {
			witnesses: append(unaware(5), unresponsive(5)...), expectedError: "only 5 of 10 witnesses",
		},
		"a majority of three": {
			witnesses: append(unaware(3), unresponsive(2)...), expectedError: "only 3 of 5 witnesses",
		},
		"all three nodes":      {witnesses: unaware(3), expectedError: "only 3 of 4 nodes"},
		"three and a new node": {witnesses: unaware(3), announcedCount: 1},
		"new nodes and a minority": {
			witnesses: append(unaware(1), unresponsive(2)...), announcedCount: 4, expectedError: "only 1 of 3",
		},
		"the slowest has a record": {witnesses: append(unaware(6), newRecord(1, 1, 10)...), expectedIndex: 10},
		"record of a second root":  {witnesses: append(unaware(3), newRecord(1, 1, appliedIndex)...)},
		"earlier restore":          {witnesses: append(unaware(3), newRecord(1, 0, 10)...)},
		"later restore": {
			witnesses: append(unaware(3), newRecord(1, 2, 10)...), expectedError: "3 of 4 witnesses",
		},
		"other init": {
			witnesses: append(unaware(3), newRecord(2, 1, 10)...), expectedError: "3 of 4 witnesses",
		},
	} {
		t.Run(name, func(t *testing.T) {
			credentials := rpctest.NewCredentials(t)
			newNodes := slices.Repeat(newRecord(0, 0, 0), test.announcedCount)
			peers := startWitnesses(t, credentials, slices.Concat(test.witnesses, newNodes))
			client := mapclient.New(rpc.NewClient(credentials, &rpc.Meter{}), nil)
			defer client.RPC.Close()
			config := cluster.Config{InitializationID: 1, Restore: cluster.Restore{Epoch: 1}}
			config.Settings = metadata.NewDefaultSettings()
			poll := &witnessPoll{
				storedMap: &cluster.Map{Config: config}, appliedIndex: appliedIndex,
				witnesses: peers[:len(test.witnesses)],
				file:      &rootFile{cluster: client}, announced: newAnnouncedAddresses(),
			}
			for _, peer := range peers[len(test.witnesses):] {
				poll.announced.byNode.Add(peer.ID, peer.Address)
			}
			membership, err := poll.askWitnesses(t.Context(), client.RPC)
			require.Equal(t, test.expectedIndex, membership.Index)
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
