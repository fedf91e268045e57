package server

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"restripe/internal/cluster"
	"restripe/internal/config"
)

// F1153: a delay of the probes made all nodes register at once, which delayed the probes further.
func TestFewStorageNodesOfALargeClusterRegisterInAShortOutage(t *testing.T) {
	const nodeCount = 1000
	for _, testCase := range []struct {
		role               config.Role
		hasDelegates       bool
		minCount, maxCount int64
	}{
		{config.RoleStorage, true, 0, nodeCount / 10},
		{config.RoleStorage, false, nodeCount, nodeCount},
		{config.RoleGateway, true, nodeCount, nodeCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			var nodes sync.WaitGroup
			var dueCount atomic.Int64
			startedAt := time.Now()
			for range nodeCount {
				node := &agent{info: cluster.NodeInfo{Roles: []config.Role{testCase.role}}}
				node.isRegistered.Store(true)
				node.hasDelegates.Store(testCase.hasDelegates)
				node.probedAt.Store(&startedAt)
				nodes.Go(func() {
					assert.NoError(t, node.waitUntilUnprobed(t.Context()))
					dueCount.Add(1)
				})
			}
			time.Sleep(unprobedTimeout + time.Second)
			assert.GreaterOrEqual(t, dueCount.Load(), testCase.minCount, "%+v", testCase)
			assert.LessOrEqual(t, dueCount.Load(), testCase.maxCount, "%+v", testCase)
			nodes.Wait()
			assert.LessOrEqual(t, time.Since(startedAt), unprobedTimeout+maxRegistrationJitter)
		})
	}
}
