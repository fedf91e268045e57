package rootlineage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/fencing"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/storage"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

func TestRootAcceptsOnlyLineagesThatExtendTheAcceptedOne(t *testing.T) {
	leader, ledger := tablettest.StartLeader(t), NewLedger(mapstore.New())
	setRestoreEpoch := func(epoch volumemeta.RestoreEpoch) {
		require.NoError(t, tablet.UpdateLocally(t.Context(), leader, "", func(transaction *tablet.Transaction) error {
			mapstore.Editor{Transaction: transaction}.PutConfig(cluster.Config{Restore: cluster.Restore{Epoch: epoch}})
			return nil
		}))
	}
	newClaim := func(id tablet.ID, restoreEpoch uint32, tokens ...uint64) fencing.LineageClaim {
		return fencing.LineageClaim{Tablet: id, Lineage: storage.Lineage{RestoreEpoch: restoreEpoch, Tokens: tokens}}
	}
	listVerdicts := func(claims ...fencing.LineageClaim) (areAccepted []bool) {
		confirmation, err := ledger.confirmLineages(t.Context(), leader, tablet.RequestID{}, claims)
		require.NoError(t, err)
		for _, claim := range claims {
			areAccepted = append(areAccepted, claim.Lineage.Extends(confirmation.Heads[claim.Tablet]))
		}
		return areAccepted
	}
	setRestoreEpoch(0)
	require.Equal(t, []bool{true, true}, listVerdicts(newClaim(1, 0), newClaim(2, 0, 70)), "first claims")
	require.Equal(t, []bool{true, false}, listVerdicts(newClaim(1, 0, 10, 20), newClaim(1, 0, 10, 30)),
		"two branches in one batch")
	require.Equal(t, []bool{false, false, false},
		listVerdicts(newClaim(1, 0), newClaim(1, 0, 10), newClaim(1, 0, 10, 30, 40, 50)), "second groups")
	require.Equal(t, []bool{true, true}, listVerdicts(newClaim(1, 0, 10, 20), newClaim(2, 0, 70)),
		"the real groups afterwards")

	setRestoreEpoch(1)
	require.Equal(t, []bool{false}, listVerdicts(newClaim(1, 0, 10, 20)), "a leader from before the restore")
	require.Equal(t, []bool{true}, listVerdicts(newClaim(1, 1, 10)), "a tablet whose backup is older than the root's")
}
