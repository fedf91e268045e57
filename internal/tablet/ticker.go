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
	var starvation clock.StarvationMeter
	var utilization clock.UtilizationMeter
	for tickNumber := 0; ; tickNumber++ {
		select {
		case <-host.ctx.Done():
			return
		case dueAt := <-ticker.C:
			sample := loadSample{
				schedulingDelay: clock.MeasureSchedulingDelay(dueAt),
				syncDuration:    host.syncer.takeLongestDuration(),
				utilization:     utilization.MeasureUtilization(),
			}
			host.areTimeoutsHeld.Store(starvation.RecordTick(sample.schedulingDelay))
			host.balancer.meter.recordSample(sample, replica.TickInterval)
		}
		for _, d := range host.listDrivers() {
			if leader := d.leader.Load(); leader != nil && tickNumber%callSampleTicks == 0 {
				leader.calls.takeSample()
			}
			if d.isIdle.Load() && tickNumber%replica.IdleTickFactor != 0 {
				d.skippedTickCount.Add(1)
				continue
			}
			if d.isIdle.Load() && !host.options.MayLead(d.status.Load().Leader.ID) {
				// Background work must not wait for the stretched election timeout of a tablet that nobody calls.
				d.offerAction(d.replica.Wake)
			}
			d.requestTick()
		}
	}
}
