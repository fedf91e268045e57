package rpc

import (
	"crypto/tls"
	"net"

	pool "github.com/libp2p/go-buffer-pool"
)

const (
	// maxBatchBytes bounds the TLS records that one system call sends. See journal/transport.md.
	maxBatchBytes = 256 << 10
	// maxRecordBytes is the largest TLS 1.3 record: its header, 16 KiB of plaintext and the maximum expansion.
	maxRecordBytes = 5 + 16<<10 + 256
)

func getMeteredConnection(tlsConnection net.Conn) *meteredConnection {
	return tlsConnection.(*tls.Conn).NetConn().(*meteredConnection)
}

// batchWrites combines the TLS records of the next byteCount bytes into few system calls. The caller must
// write at least byteCount bytes, or close the connection, without waiting for the peer. No flush is needed:
// ciphertext is longer than plaintext, so the count runs out no later than the last record.
func (connection *meteredConnection) batchWrites(byteCount int64) {
	connection.announcedBytes.Store(byteCount)
}

func (connection *meteredConnection) Write(record []byte) (int, error) {
	remainingBytes := connection.announcedBytes.Add(-int64(len(record)))
	if connection.batch == nil {
		if remainingBytes <= 0 {
			return connection.writeThrottled(record)
		}
		connection.batch = pool.Get(maxBatchBytes)[:0]
	}
	connection.batch = append(connection.batch, record...)
	if remainingBytes > 0 && len(connection.batch)+maxRecordBytes <= maxBatchBytes {
		return len(record), nil
	}
	_, err := connection.writeThrottled(connection.batch)
	pool.Put(connection.batch)
	connection.batch = nil
	if err != nil {
		return 0, err
	}
	return len(record), nil
}
