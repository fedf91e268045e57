package simulation

import (
	"context"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/timewindow"
	"restripe/internal/metadata"
)

// batchAllowance is the part of a closed window in which the running batches may finish.
const batchAllowance = 15 * time.Second

// WindowReport has the conversion traffic on the wire around the minute for which the window is closed.
type WindowReport struct {
	// BytesBeforeClosing precede that minute, and BytesWhileClosed follow its batchAllowance.
	BytesBeforeClosing, BytesWhileClosed int64
}

// scheduleClosedMinute returns WindowClosesAfterSeconds before the clock closes the window. It fills in report later.
func (c *simulatedCluster) scheduleClosedMinute(ctx context.Context, report *WindowReport) error {
	leadTime := convertSeconds(c.scenario.WindowClosesAfterSeconds)
	closesAt := time.Now().Add(leadTime + time.Minute).Truncate(time.Minute).UTC()
	minute := 60*closesAt.Hour() + closesAt.Minute()
	_, err := c.admin.ChangeSettings(ctx, func(settings *metadata.Settings) error {
		settings.ConversionWindow = timewindow.Window{StartMinute: minute + 1, EndMinute: minute}
		return nil
	})
	if err != nil {
		return err
	}
	countBytesAt := func(offset time.Duration) int64 {
		time.Sleep(time.Until(closesAt.Add(offset)))
		return c.sumStorageCounters().Traffic[qos.ClassConversion].ByteCount
	}
	go func() {
		report.BytesBeforeClosing = countBytesAt(0)
		stoppedBytes := countBytesAt(batchAllowance)
		report.BytesWhileClosed = countBytesAt(time.Minute-time.Second) - stoppedBytes
	}()
	time.Sleep(time.Until(closesAt.Add(-leadTime)))
	return nil
}
