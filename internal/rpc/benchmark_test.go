package rpc_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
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
			b.Run(
				fmt.Sprintf("%s/KiB=%d", direction, size>>10),
				func(b *testing.B) { runCallBenchmark(b, direction == "upload", size) },
			)
		}
	}
}

func runCallBenchmark(b *testing.B, isUpload bool, size int) {
	const callerCount = 4
	client, server := startEndpoints(b)
	source := make([]byte, size)
	var destinations [callerCount][]byte
	method := rpc.Method[int, int]("benchmark")
	method.HandleStream(
		server.Server,
		func(_ context.Context, caller int, payload io.Reader, respond rpc.Responder[int]) error {
			if !isUpload {
				return respond(0, rpc.NewPayload(source))
			}
			if _, err := io.ReadFull(payload, destinations[caller]); err != nil {
				return err
			}
			return respond(0, nil)
		},
	)
	runCall := func(caller int) (err error) {
		if isUpload {
			_, err = method.CallStream(b.Context(), client.Client, server.Peer, caller, rpc.NewPayload(source), nil)
			return err
		}
		_, err = method.CallStream(
			b.Context(),
			client.Client,
			server.Peer,
			caller,
			nil,
			func(_ int, payload io.Reader) error {
				_, err := io.ReadFull(payload, destinations[caller])
				return err
			},
		)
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

// outSegmentsPattern finds OutSegs, the 11th counter of TCP, in /proc/net/snmp.
var outSegmentsPattern = regexp.MustCompile(`Tcp:(?: -?\d+){10} (\d+)`)

// countKernelEvents returns the TCP segments that the network namespace has sent, and the wake-ups of this process.
func countKernelEvents(b *testing.B) (segmentCount, wakeUpCount int64) {
	counters, err := os.ReadFile("/proc/net/snmp")
	require.NoError(b, err)
	segmentCount, err = strconv.ParseInt(string(outSegmentsPattern.FindSubmatch(counters)[1]), 10, 64)
	require.NoError(b, err)
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return segmentCount, usage.Nvcsw
}

// BenchmarkExchange lets 12 nodes read from and write to each other, with 6 calls in flight each. It counts the packets
// of the whole network namespace, so it needs one of its own:
//
//	unshare -rn sh -c 'ip link set lo up mtu 60000; go test -run - -bench Exchange -benchtime 200x ./internal/rpc'
func BenchmarkExchange(b *testing.B) {
	for _, capBytes := range []int64{1_250_000, 125_000_000, 0} {
		for _, payloadBytes := range []int{1 << 20, 4 << 20} {
			b.Run(
				fmt.Sprintf("cap=%d/MiB=%d", capBytes, payloadBytes>>20),
				func(b *testing.B) { runExchangeBenchmark(b, capBytes, payloadBytes) },
			)
		}
	}
}

func runExchangeBenchmark(b *testing.B, capBytes int64, payloadBytes int) {
	const nodeCount, callsPerNode = 12, 6
	const method = rpc.Method[bool, bool]("exchange")
	credentials, source := rpctest.NewCredentials(b), make([]byte, payloadBytes)
	var nodes [nodeCount]*rpctest.Endpoint
	for index := range nodes {
		nodes[index] = rpctest.StartEndpoint(b, credentials, topology.Peer{ID: topology.NodeID(index + 1)})
		nodes[index].Meter.SetLimit(qos.ClassConversion, capBytes)
		method.HandleStream(
			nodes[index].Server,
			func(_ context.Context, isUpload bool, payload io.Reader, respond rpc.Responder[bool]) error {
				if !isUpload {
					return respond(true, rpc.NewPayload(source))
				}
				if _, err := io.Copy(io.Discard, payload); err != nil {
					return err
				}
				return respond(true, nil)
			},
		)
	}
	ctx := qos.WithClass(b.Context(), qos.ClassConversion)
	b.SetBytes(int64(payloadBytes))
	b.ResetTimer()
	initialCPUSeconds := getCPUSeconds(b)
	initialSegmentCount, initialWakeUpCount := countKernelEvents(b)
	var callCount atomic.Int64
	var group errgroup.Group
	for caller := range nodeCount * callsPerNode {
		index, isUpload := caller/callsPerNode, caller%2 == 0
		random := rand.New(rand.NewPCG(1, uint64(caller)))
		group.Go(func() (err error) {
			for err == nil && callCount.Add(1) <= int64(b.N) {
				var payload io.Reader
				if isUpload {
					payload = rpc.NewPayload(source)
				}
				peer := nodes[(index+1+random.IntN(nodeCount-1))%nodeCount].Peer
				_, err = method.CallStream(ctx, nodes[index].Client, peer, isUpload, payload, nil)
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	mebibytes := float64(b.N) * float64(payloadBytes) / (1 << 20)
	segmentCount, wakeUpCount := countKernelEvents(b)
	b.ReportMetric(float64(segmentCount-initialSegmentCount)/mebibytes, "packets/MiB")
	b.ReportMetric(float64(wakeUpCount-initialWakeUpCount)/mebibytes, "wake-ups/MiB")
	b.ReportMetric((getCPUSeconds(b)-initialCPUSeconds)/mebibytes*1024, "CPU-s/GiB")
}
