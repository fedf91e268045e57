package rpc

import (
	"bytes"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newCredentials(t *testing.T) *Credentials {
	authority, err := NewAuthority()
	require.NoError(t, err)
	encoded, err := authority.IssueCredentials("test")
	require.NoError(t, err)
	credentials, err := ParseCredentials(encoded)
	require.NoError(t, err)
	return credentials
}

func TestServerRequiresCertificateOfItsAuthority(t *testing.T) {
	credentials := newCredentials(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(1, credentials, &Meter{})
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	for expectedAlert, certificate := range map[string]tls.Certificate{
		"certificate required":          {},
		"unknown certificate authority": newCredentials(t).certificate,
	} {
		tlsConfig := credentials.newTLSConfig()
		tlsConfig.ServerName = ClassControl.String() + serverNameSuffix
		tlsConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
		// In TLS 1.3 the client finishes its handshake before the server checks its certificate.
		connection, err := tls.Dial("tcp", listener.Addr().String(), tlsConfig)
		require.NoError(t, err)
		_, err = connection.Read(make([]byte, 1))
		require.ErrorContains(t, err, expectedAlert)
		_ = connection.Close()
	}
}

// instantConnection is a socket of infinite bandwidth.
type instantConnection struct{ net.Conn }

func (instantConnection) Read(buffer []byte) (int, error)  { return len(buffer), nil }
func (instantConnection) Write(buffer []byte) (int, error) { return len(buffer), nil }
func (instantConnection) Close() error                     { return nil }

// sampleByteCounts saturates 8 connections in both directions and samples the meter every 10 ms of virtual time.
func sampleByteCounts(meter *Meter, sampleCount int, beforeSample func()) (sent, received []int64) {
	var group sync.WaitGroup
	defer group.Wait()
	for index := range 8 {
		connection := meter.wrapConnection(instantConnection{}, ClassConversion)
		defer connection.Close()
		for _, transferBytes := range []func([]byte) (int, error){connection.Read, connection.Write} {
			group.Go(func() {
				buffer := make([]byte, 1000<<index)
				for err := error(nil); err == nil; {
					_, err = transferBytes(buffer)
				}
			})
		}
	}
	sent, received = []int64{0}, []int64{0}
	for range sampleCount {
		time.Sleep(10 * time.Millisecond)
		beforeSample()
		synctest.Wait()
		sentBytes, receivedBytes := meter.GetByteCounts(ClassConversion)
		sent, received = append(sent, sentBytes), append(received, receivedBytes)
	}
	return sent, received
}

func TestLimitBoundsEveryOneSecondWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond, samplesPerSecond = 1_000_000, 100
		meter := &Meter{}
		// Setting the same limit again must not refill the bucket.
		setLimit := func() { meter.SetLimit(ClassConversion, bytesPerSecond) }
		setLimit()
		sent, received := sampleByteCounts(meter, 5*samplesPerSecond, setLimit)
		for _, samples := range [][]int64{sent, received} {
			var windowBytes []int64
			for index, byteCount := range samples[samplesPerSecond:] {
				windowBytes = append(windowBytes, byteCount-samples[index])
			}
			assert.LessOrEqual(t, slices.Max(windowBytes), int64(bytesPerSecond))
			assert.Greater(t, slices.Min(windowBytes), int64(0.95*bytesPerSecond))
		}
	})
}

func TestLimitLeavesOtherClassesUnthrottled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, startTime := &Meter{}, time.Now()
		meter.SetLimit(ClassConversion, 1000)
		_, err := meter.wrapConnection(instantConnection{}, ClassClient).Write(make([]byte, 1<<20))
		require.NoError(t, err)
		require.Zero(t, time.Since(startTime))
	})
}

func FuzzReadMessage(f *testing.F) {
	f.Add(encodeMessage(Peer{ID: 1, Address: "node:1"}))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Add([]byte{0, 0, 0, 9, 0xa0})
	f.Fuzz(func(t *testing.T, input []byte) {
		peer, err := readMessage[Peer](bytes.NewReader(input))
		if err != nil {
			return
		}
		reader := bytes.NewReader(append(encodeMessage(peer), "payload"...))
		decoded, err := readMessage[Peer](reader)
		require.NoError(t, err)
		require.Equal(t, peer, decoded)
		require.Equal(t, len("payload"), reader.Len())
	})
}

func TestReadMessageRefusesOversizedAndTruncatedInput(t *testing.T) {
	_, err := readMessage[Peer](bytes.NewReader([]byte{4, 0, 0, 1}))
	require.ErrorContains(t, err, "exceeds the limit")
	encoded := encodeMessage(Peer{ID: 1, Address: "node:1"})
	for length := range encoded {
		_, err := readMessage[Peer](bytes.NewReader(encoded[:length]))
		require.Error(t, err)
	}
}

// recordingConnection keeps what each system call would send.
type recordingConnection struct {
	net.Conn
	writes [][]byte
}

func (connection *recordingConnection) Write(buffer []byte) (int, error) {
	connection.writes = append(connection.writes, bytes.Clone(buffer))
	return len(buffer), nil
}

func TestAnnouncedRecordsAreBatchedAndAllSent(t *testing.T) {
	const recordCount, plaintextBytes, overheadBytes = 64, 16 << 10, 22
	socket := &recordingConnection{}
	connection := (&Meter{}).wrapConnection(socket, ClassClient)
	connection.batchWrites(recordCount * plaintextBytes)
	var expected []byte
	for index := range byte(recordCount) {
		record := bytes.Repeat([]byte{index}, plaintextBytes+overheadBytes)
		expected = append(expected, record...)
		_, err := connection.Write(record)
		require.NoError(t, err)
	}
	require.True(t, bytes.Equal(expected, slices.Concat(socket.writes...)))
	require.Len(t, socket.writes, 5)

	_, err := connection.Write([]byte("unannounced"))
	require.NoError(t, err)
	require.Len(t, socket.writes, 6)
}
