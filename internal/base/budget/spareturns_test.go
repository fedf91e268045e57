package budget

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestScanTakesSpareTurnsOnlyWithoutClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewControlBudget(1, constantDelay(0))
		takeTurns := func(maxCount int) int {
			turnCount, err := WaitForScanTurns(WithControlBudget(t.Context(), budget), maxCount)
			require.NoError(t, err)
			return turnCount
		}
		require.Equal(t, 4, takeTurns(4))
		budget.RecordClientCall()
		require.Equal(t, 1, takeTurns(4))
		budget.clients = clientDetector{}
		require.Equal(t, raftBurstTurnsPerCore-5, takeTurns(2*raftBurstTurnsPerCore), "each turn must be charged")
	})
}
