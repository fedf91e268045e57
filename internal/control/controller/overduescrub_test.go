package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/shard"
)

func TestOnlyAnOverdueScrubStartsBesideARepairWorker(t *testing.T) {
	index := newTestView(2*rackCount*cohortCount, 3)
	environment := index.environment
	environment.Map.Settings.TabletCount = 4
	interval := environment.Map.Settings.ScrubInterval
	index.entries[1].state.Verified.Time = environment.Now.Add(-interval / 10)
	environment.Now = environment.Now.Add(interval / 100 * 95)
	index.updateDecisions(environment, nil)
	workers := newTestWorkers()
	workers.running[2] = &worker{workerPool: workerPool{class: qos.ClassRepair}}
	var started []shard.VolumeID
	workers.addWorkers(index, func(id shard.VolumeID, _ *worker) { started = append(started, id) })
	require.Equal(t, []shard.VolumeID{1}, started)
}
