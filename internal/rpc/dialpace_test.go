package rpc

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

func TestDialsFollowThePaceWhileTheyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dialCount = 12
		paced, results := newLimiter(qos.ClassRepair), make(chan error, dialCount)
		paced.updateRates(func() { paced.capRate, paced.paceRate = 1e6, 1e4 })
		for range dialCount {
			go func() { results <- paced.waitForDial(t.Context(), func() bool { return false }) }()
		}
		time.Sleep(3 * time.Second)
		require.LessOrEqual(t, len(results), 2)
		paced.updateRates(func() { paced.paceRate = 0 })
		time.Sleep(3 * time.Second)
		require.Len(t, results, dialCount)
	})
}

func TestCallThatWaitsForItsHandshakeCausesNoProbe(t *testing.T) {
	const serverCount = 4
	runNetwork(t, serverCount+1, 1e6, func(t *testing.T, network *simulatedNetwork) {
		caller, ctx := network.nodes[0], qos.WithClass(t.Context(), qos.ClassRepair)
		caller.meter.SetRate(qos.ClassRepair, 5e4)
		for index := 1; index < serverCount; index++ {
			go func() {
				_, err := transferMethod.Call(ctx, caller.client, topology.Peer{Address: strconv.Itoa(index)}, true)
				assert.NoError(t, err)
			}()
		}
		synctest.Wait()
		startedAt, peer := time.Now(), topology.Peer{ID: 1, Address: strconv.Itoa(serverCount)}
		require.NoError(t, caller.client.Health.RunWhileReachable(ctx, peer, func(ctx context.Context) error {
			_, err := transferMethod.Call(ctx, caller.client, peer, true)
			return err
		}))
		require.Greater(t, time.Since(startedAt), 5*time.Second)
		probeByteCount, _ := caller.meter.GetByteCounts(qos.ClassControl)
		require.Zero(t, probeByteCount)
	})
}
