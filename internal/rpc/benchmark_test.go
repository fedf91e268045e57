package rpc_test

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/rpc"
)

func getCPUSeconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

// BenchmarkCall moves a payload over loopback from 4 concurrent callers. CPU time covers both ends.
func BenchmarkCall(b *testing.B) {
	for _, direction := range []string{"upload", "download"} {
		for _, size := range []int{4 << 10, 1 << 20} {
			b.Run(fmt.Sprintf("%s/KiB=%d", direction, size>>10), func(b *testing.B) { runCallBenchmark(b, direction == "upload", size) })
		}
	}
}

func runCallBenchmark(b *testing.B, isUpload bool, size int) {
	const callerCount = 4
	client, server := startEndpoints(b)
	source := make([]byte, size)
	var destinations [callerCount][]byte
	method := rpc.Method[int, int]("benchmark")
	method.HandleStream(server.Server, func(_ context.Context, caller int, payload io.Reader, respond rpc.Responder[int]) error {
		if !isUpload {
			return respond(0, rpc.NewPayload(source))
		}
		if _, err := io.ReadFull(payload, destinations[caller]); err != nil {
			return err
		}
		return respond(0, nil)
	})
	runCall := func(caller int) (err error) {
		if isUpload {
			_, err = method.CallStream(b.Context(), client.Client, server.Peer, caller, rpc.NewPayload(source), nil)
			return err
		}
		_, err = method.CallStream(b.Context(), client.Client, server.Peer, caller, nil, func(_ int, payload io.Reader) error {
			_, err := io.ReadFull(payload, destinations[caller])
			return err
		})
		return err
	}
	b.SetBytes(int64(size))
	b.ResetTimer()
	initialCPUSeconds := getCPUSeconds(b)
	var callCount atomic.Int64
	var group errgroup.Group
	for caller := range callerCount {
		destinations[caller] = make([]byte, size)
		group.Go(func() (err error) {
			for err == nil && callCount.Add(1) <= int64(b.N) {
				err = runCall(caller)
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	b.ReportMetric((getCPUSeconds(b)-initialCPUSeconds)/(float64(b.N)*float64(size)/(1<<30)), "CPU-s/GiB")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
}
