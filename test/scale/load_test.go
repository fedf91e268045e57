package scale

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/gateway/object"
)

// startLoad repeats request in clientCount closed loops. stop reports their rate and latency, and returns the rate.
func (c *scaleCluster) startLoad(
	name string, clientCount int, request func(context.Context) error,
) (stop func() float64) {
	var clients errgroup.Group
	var mutex sync.Mutex
	var latencies []time.Duration
	running, cancel := context.WithCancel(c.tb.Context())
	startedAt := time.Now()
	for range clientCount {
		clients.Go(func() (err error) {
			for more := true; more; more = err == nil && running.Err() == nil {
				sentAt := time.Now()
				err = request(c.tb.Context())
				mutex.Lock()
				latencies = append(latencies, time.Since(sentAt))
				mutex.Unlock()
			}
			return err
		})
	}
	return func() float64 {
		cancel()
		require.NoError(c.tb, clients.Wait(), name)
		rate := float64(len(latencies)) / time.Since(startedAt).Seconds()
		reportMetric(c.tb, rate, name+"/s")
		c.reportLatencies(name, latencies)
		return rate
	}
}

func (c *scaleCluster) reportLatencies(name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for _, percentile := range []int{50, 99, 100} {
		latency := latencies[(len(latencies)-1)*percentile/100]
		reportMetric(c.tb, 1000*latency.Seconds(), fmt.Sprintf("%s-p%d-ms", name, percentile))
	}
}

func (c *scaleCluster) measureLoad(
	name string, clientCount int, duration time.Duration, request func(context.Context) error,
) float64 {
	stop := c.startLoad(name, clientCount, request)
	time.Sleep(duration)
	return stop()
}

// putObject stores size bytes under a new key that sorts after formatKey(index).
func (c *scaleCluster) putObject(ctx context.Context, bucket string, index int, size int64) (key string, err error) {
	key = fmt.Sprintf("%s-%016x", formatKey(index), rand.Uint64())
	body := object.Body{Reader: bytes.NewReader(make([]byte, size)), Size: size}
	_, err = c.gateway.PutObject(ctx, object.PutRequest{Bucket: bucket, Key: key, Body: body})
	return key, err
}
