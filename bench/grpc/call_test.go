// Package grpcprototype measures tuned gRPC and raw TCP like BenchmarkCall of internal/rpc.
package grpcprototype

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
)

const callerCount = 4

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }
func (rawCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(value.([]byte))}, nil
}
func (rawCodec) Unmarshal(data mem.BufferSlice, value any) error {
	data.CopyTo(value.([]byte))
	return nil
}

func newCredentials() credentials.TransportCredentials {
	publicKey, key, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: []string{"node"}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
	encoded, authorities := requireValue(x509.CreateCertificate(rand.Reader, template, template, publicKey, key)), x509.NewCertPool()
	authorities.AddCert(requireValue(x509.ParseCertificate(encoded)))
	return credentials.NewTLS(&tls.Config{
		ServerName: "node", Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}},
		RootCAs: authorities, ClientCAs: authorities, ClientAuth: tls.RequireAndVerifyClientCert, DynamicRecordSizingDisabled: true,
	})
}

func getCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

func runCallers(b *testing.B, size int, newCaller func(index int, destination []byte) func()) {
	var callers []func()
	for index := range callerCount {
		callers = append(callers, newCaller(index, make([]byte, size)))
		callers[index]()
	}
	b.SetBytes(int64(size))
	b.ResetTimer()
	initialCPUSeconds := getCPUSeconds()
	var callCount atomic.Int64
	var group sync.WaitGroup
	for _, runCall := range callers {
		group.Go(func() {
			for callCount.Add(1) <= int64(b.N) {
				runCall()
			}
		})
	}
	group.Wait()
	b.ReportMetric((getCPUSeconds()-initialCPUSeconds)/(float64(b.N)*float64(size)/(1<<30)), "CPU-s/GiB")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
}

func runGRPC(b *testing.B, source []byte, connectionCount int) {
	transport, listener := newCredentials(), requireValue(net.Listen("tcp", "127.0.0.1:0"))
	server := grpc.NewServer(grpc.Creds(transport), grpc.ForceServerCodecV2(rawCodec{}), grpc.NumStreamWorkers(callerCount),
		grpc.InitialWindowSize(16<<20), grpc.InitialConnWindowSize(64<<20), grpc.WriteBufferSize(256<<10), grpc.ReadBufferSize(256<<10))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "storage", Methods: []grpc.MethodDesc{{
		MethodName: "read",
		Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			return source, decode(make([]byte, 1))
		},
	}}}, nil)
	go server.Serve(listener)
	defer server.Stop()
	var connections []*grpc.ClientConn
	for index := range connectionCount {
		connections = append(connections, requireValue(grpc.NewClient(listener.Addr().String(), grpc.WithNoProxy(),
			grpc.WithTransportCredentials(transport), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{})),
			grpc.WithInitialWindowSize(16<<20), grpc.WithInitialConnWindowSize(64<<20), grpc.WithWriteBufferSize(256<<10), grpc.WithReadBufferSize(256<<10))))
		defer connections[index].Close()
	}
	runCallers(b, len(source), func(index int, destination []byte) func() {
		return func() {
			requireValue(0, connections[index%connectionCount].Invoke(b.Context(), "/storage/read", source[:1], destination))
		}
	})
}

func runTCP(b *testing.B, source []byte) {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	runCallers(b, len(source), func(_ int, destination []byte) func() {
		client, server := requireValue(net.Dial("tcp", listener.Addr().String())), requireValue(listener.Accept())
		b.Cleanup(func() { client.Close(); server.Close() })
		go func() {
			request := make([]byte, 1)
			for _, err := server.Read(request); err == nil; _, err = server.Read(request) {
				_, _ = server.Write(source)
			}
		}()
		return func() {
			requireValue(client.Write(source[:1]))
			requireValue(io.ReadFull(client, destination))
		}
	})
}

func BenchmarkCall(b *testing.B) {
	for _, size := range []int{4 << 10, 1 << 20} {
		source := make([]byte, size)
		b.Run(fmt.Sprintf("grpc1/KiB=%d", size>>10), func(b *testing.B) { runGRPC(b, source, 1) })
		b.Run(fmt.Sprintf("grpc4/KiB=%d", size>>10), func(b *testing.B) { runGRPC(b, source, callerCount) })
		b.Run(fmt.Sprintf("tcp/KiB=%d", size>>10), func(b *testing.B) { runTCP(b, source) })
	}
}
