package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

// CheckReport is the result of RunCheck.
type CheckReport struct {
	StartTime       time.Time `json:"start_time"`
	DurationSeconds float64   `json:"duration_seconds"`
	// The counts and latencies cover the successful requests before the final reads.
	GetCount                   int           `json:"get_count"`
	PutCount                   int           `json:"put_count"`
	DeleteCount                int           `json:"delete_count"`
	VersionedCount             int           `json:"versioned_count"`
	ReadLatencyP50Milliseconds float64       `json:"read_p50_ms"`
	ReadLatencyP99Milliseconds float64       `json:"read_p99_ms"`
	SlowestRequests            []SlowRequest `json:"slowest_requests"`
	// FinalReadCount counts the hot, write-once and versioned keys that were read at the end, and
	// FailedFinalReadCount those that had a wrong answer or none.
	FinalReadCount       int64 `json:"final_read_count"`
	FailedFinalReadCount int64 `json:"failed_final_read_count"`
	Failures
}

// RunCheck runs traffic until duration has passed or stop is closed. Then it reads the hot keys and all acknowledged
// write-once keys with finalReads, and checks the history. The error reports a wrong answer, a key that
// stayed unreadable, or a run without any acknowledged put.
func (client *Client) RunCheck(
	ctx context.Context, stop <-chan struct{}, duration time.Duration, options TrafficOptions, finalReads BatchOptions,
) (CheckReport, error) {
	traffic := client.StartTraffic(ctx, options)
	select {
	case <-stop:
	case <-time.After(duration):
	}
	traffic.StopWorkers()
	summary, recorder := traffic.GetReport(), traffic.recorder
	report := CheckReport{
		StartTime: traffic.startTime, DurationSeconds: time.Since(traffic.startTime).Seconds(),
		GetCount: summary.GetCount, PutCount: summary.PutCount, DeleteCount: summary.DeleteCount,
		VersionedCount:             summary.VersionedCount,
		ReadLatencyP50Milliseconds: getMilliseconds(summary.ReadLatencyP50),
		ReadLatencyP99Milliseconds: getMilliseconds(summary.ReadLatencyP99),
		SlowestRequests:            recorder.slowestRequests,
	}
	batchReport, err := traffic.readFinalState(ctx, finalReads)
	versionsReport, versionsErr := traffic.readAllVersions(ctx, finalReads)
	report.FinalReadCount = batchReport.ObjectCount + versionsReport.ObjectCount
	report.FailedFinalReadCount = batchReport.FailedCount + versionsReport.FailedCount
	if err = cmp.Or(err, versionsErr); err != nil {
		err = fmt.Errorf("final reads: %w", err)
	}
	for _, historyErr := range traffic.checkHistories() {
		if errors.Is(historyErr, WrongAnswer) {
			recorder.log.recordWrongAnswer(historyErr.Error())
		} else {
			err = cmp.Or(err, historyErr)
		}
	}
	if report.PutCount == 0 {
		err = cmp.Or(err, errors.New("no put was acknowledged, so no write was checked"))
	}
	if options.HasVersionedKeys && report.VersionedCount == 0 {
		err = cmp.Or(err, errors.New("no request on the versioned bucket was answered, so no version was checked"))
	}
	report.Failures = recorder.log.getFailures()
	return report, cmp.Or(report.CheckNoWrongAnswers(), err)
}

// readFinalState requires that the workers have stopped.
func (traffic *Traffic) readFinalState(ctx context.Context, options BatchOptions) (BatchReport, error) {
	var objects []Object
	for index := range traffic.keys {
		objects = append(objects, Object{Key: traffic.keys[index].name})
	}
	objects = append(objects, traffic.recorder.writeOnceObjects...)
	return traffic.client.runBatch(ctx, getOperation, objects, options, &traffic.recorder.log,
		func(gateway gateway, ctx context.Context, object Object) error {
			if object.Version != 0 {
				return gateway.verifyWholeObject(ctx, object)
			}
			_, err := traffic.readKey(ctx, gateway, object.Key, Range{})
			return err
		})
}

func getMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
