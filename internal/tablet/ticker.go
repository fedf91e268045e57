package tablet

import (
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/tablet/replica"
)

// runTicker ticks all replicas together, so that their heartbeats share requests.
func (host *Host) runTicker() {
	ticker := time.NewTicker(replica.TickInterval)
	defer ticker.Stop()
	var meter clock.StarvationMeter
	for tickNumber := 0; ; tickNumber++ {
		select {
		case <-host.ctx.Done():
			return
		case dueAt := <-ticker.C:
			lateness := time.Since(dueAt)
			host.areTimeoutsHeld.Store(meter.RecordTick(lateness))
			host.loadMeter.recordDelay(max(lateness, host.syncer.takeLongestDuration()), replica.TickInterval)
		}
		for _, d := range host.listDrivers() {
			if d.isIdle.Load() && tickNumber%replica.IdleTickFactor != 0 {
				d.skippedTickCount.Add(1)
			} else {
				d.requestTick()
			}
		}
	}
}
