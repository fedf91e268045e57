// Package httpconn is the connection of an S3 client, below the parsing of its requests.
//
// Clients without a key hold bounded memory and descriptors. A transfer may take any time, but fails once it makes no
// progress for ProgressTimeout.
package httpconn

import (
	"container/list"
	"errors"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// anonymousMemoryBytes bounds the sum of the charges of anonymous connections.
	anonymousMemoryBytes = 256 << 20
	// minConnectionCharge covers the goroutine and the buffers of a connection.
	minConnectionCharge = 16 << 10
	// Anonymous connections take at most one in anonymousDescriptorFraction of the process's file descriptors.
	anonymousDescriptorFraction = 4
	// chargePerUnparsedByte is the memory that net/http needs for one byte of the shortest header fields.
	chargePerUnparsedByte = 20
	// Once a header is complete, its fields can be counted.
	chargePerParsedByte  = 2
	chargePerParsedField = 128
	// maxReadAheadBytes is about how much of the next request TLS and net/http can hold when a request ends.
	maxReadAheadBytes = 20 << 10
	// maxChargedBodyBytes is how much a connection can hold of what follows a header: read-ahead, a trailer, or the fields
	// of a form. net/http discards the rest of a rejected request's body, which takes no memory.
	maxChargedBodyBytes = maxReadAheadBytes
	// maxSmallRequestCharge covers a TLS handshake and a typical header.
	maxSmallRequestCharge = 128 << 10
)

// budgetListener bounds the memory and the descriptors that clients without a key can hold. It works below net/http,
// which parses a header before any handler sees it.
//
// A connection is anonymous from its start, or from the first byte of a later request, until that request's signature
// has been verified. No connection waits for the budget: if it is exceeded, the oldest anonymous connections are
// closed. A client with a key sends its headers at once, so those are the connections of other clients. Small and large
// charges are each guaranteed half of the budget, so that a few hundred large ones cannot close a connection within its
// first round trips.
type budgetListener struct {
	net.Listener
	connectionCharge int

	mutex sync.Mutex
	// A charged connection is in large if its requestCharge exceeds maxSmallRequestCharge, and otherwise in small.
	small, large chargeQueue
	// persistentCount is the number of connections with isPersistent.
	persistentCount uint64
}

// chargeQueue holds *budgetConnection values, the oldest first, and the sum of their chargedBytes.
type chargeQueue struct {
	connections  list.List
	chargedBytes int
}

// NewListener returns the listener for a server whose ConnContext is WithConnection and whose ConnState is
// NoteConnectionState. TLS must be layered on the result.
func NewListener(listener net.Listener) net.Listener {
	connectionCharge := max(
		minConnectionCharge, int(anonymousDescriptorFraction*anonymousMemoryBytes/getDescriptorLimit()))
	return &budgetListener{Listener: listener, connectionCharge: connectionCharge}
}

func (listener *budgetListener) Accept() (net.Conn, error) {
	accepted, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := &budgetConnection{Conn: accepted, listener: listener}
	connection.setRequestCharge(0)
	return connection, nil
}

type budgetConnection struct {
	net.Conn
	listener        *budgetListener
	batch           writeBatch
	isAuthenticated atomic.Bool
	// receivedBytes counts the anonymous bytes of the current request, and requestCharge is the charge for them.
	receivedBytes, requestCharge atomic.Int64
	// receivedBytesLimit caps receivedBytes once the header is complete, and is 0 until then.
	receivedBytesLimit atomic.Int64

	// listener.mutex guards the remaining fields. queue and element are nil while chargedBytes is 0.
	chargedBytes int
	queue        *chargeQueue
	element      *list.Element
	isClosed     bool
	isPersistent bool
}

func (connection *budgetConnection) Read(buffer []byte) (int, error) {
	count, err := connection.Conn.Read(buffer)
	chargedCount := int64(count)
	if limit := connection.receivedBytesLimit.Load(); limit > 0 {
		chargedCount = min(chargedCount, limit-connection.receivedBytes.Load())
	}
	if chargedCount > 0 && !connection.isAuthenticated.Load() {
		connection.receivedBytes.Add(chargedCount)
		connection.setRequestCharge(connection.requestCharge.Load() + chargePerUnparsedByte*chargedCount)
	}
	return count, err
}

func (connection *budgetConnection) Write(data []byte) (int, error) {
	return connection.batch.writeBytes(connection.Conn, data)
}

// CloseWrite lets net/http deliver a response before it closes a connection that has unread bytes.
func (connection *budgetConnection) CloseWrite() error {
	if halfCloser, canHalfClose := connection.Conn.(interface{ CloseWrite() error }); canHalfClose {
		return halfCloser.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (connection *budgetConnection) Close() error {
	connection.listener.mutex.Lock()
	connection.isClosed = true
	connection.releasePersistenceLocked()
	connection.removeChargeLocked()
	connection.listener.mutex.Unlock()
	return connection.Conn.Close()
}

// setRequestCharge replaces the charge of an anonymous connection, and closes the oldest ones of the queue with the
// higher sum until the charges fit the budget.
func (connection *budgetConnection) setRequestCharge(requestCharge int64) {
	connection.requestCharge.Store(requestCharge)
	listener := connection.listener
	listener.mutex.Lock()
	if !connection.isClosed && !connection.isAuthenticated.Load() {
		queue := &listener.small
		if requestCharge > maxSmallRequestCharge {
			queue = &listener.large
		}
		if connection.queue != queue {
			connection.removeChargeLocked()
			connection.queue, connection.element = queue, queue.connections.PushBack(connection)
		}
		charge := listener.connectionCharge + int(requestCharge)
		queue.chargedBytes += charge - connection.chargedBytes
		connection.chargedBytes = charge
	}
	var evicted []*budgetConnection
	for listener.small.chargedBytes+listener.large.chargedBytes > anonymousMemoryBytes {
		queue := &listener.small
		if listener.large.chargedBytes > queue.chargedBytes {
			queue = &listener.large
		}
		oldest := queue.connections.Front().Value.(*budgetConnection)
		oldest.removeChargeLocked()
		evicted = append(evicted, oldest)
	}
	listener.mutex.Unlock()
	for _, oldest := range evicted {
		_ = oldest.Close()
	}
}

func (connection *budgetConnection) removeChargeLocked() {
	if connection.element != nil {
		connection.queue.connections.Remove(connection.element)
		connection.queue.chargedBytes -= connection.chargedBytes
		connection.queue, connection.element, connection.chargedBytes = nil, nil, 0
	}
}

func (connection *budgetConnection) removeCharge() {
	connection.listener.mutex.Lock()
	defer connection.listener.mutex.Unlock()
	connection.removeChargeLocked()
}

// NoteParsedHeader lowers the charge, so that requests fit the budget while they wait for their keys.
func (socket Socket) NoteParsedHeader(fieldCount int) {
	if connection := socket.budgeted; connection != nil {
		connection.setRequestCharge(
			chargePerParsedByte*connection.receivedBytes.Load() + chargePerParsedField*int64(fieldCount),
		)
	}
}

// NoteAuthentication exempts the rest of the request from the budget.
func (socket Socket) NoteAuthentication() {
	if connection := socket.budgeted; connection != nil {
		connection.isAuthenticated.Store(true)
		connection.removeCharge()
	}
}

// NoteConnectionState is the server's ConnState. net/http reports StateActive once it has stopped parsing a header.
func NoteConnectionState(accepted net.Conn, state http.ConnState) {
	connection := newClientSocket(accepted).budgeted
	switch {
	case connection == nil:
	case state == http.StateActive:
		connection.receivedBytesLimit.Store(connection.receivedBytes.Load() + maxChargedBodyBytes)
	case state == http.StateIdle:
		connection.startNextRequest()
	}
}

// startNextRequest resets the accounting. After an authenticated request, the connection has no charge while it is
// idle.
func (connection *budgetConnection) startNextRequest() {
	connection.receivedBytesLimit.Store(0)
	if connection.isAuthenticated.Swap(false) {
		connection.receivedBytes.Store(0)
		connection.requestCharge.Store(0)
		return
	}
	readAheadBytes := min(connection.receivedBytes.Load(), maxReadAheadBytes)
	connection.receivedBytes.Store(readAheadBytes)
	// The connection becomes the newest.
	connection.removeCharge()
	connection.setRequestCharge(chargePerUnparsedByte * readAheadBytes)
}

// Connections that stay open between signed requests take at most one in persistentDescriptorFraction of the process's
// file descriptors. The others end with their response, which says so. Closing an idle one would race with its next
// request.
const persistentDescriptorFraction = 4

func getDescriptorLimit() uint64 {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxUint64
	}
	return limit.Cur
}

// AcquirePersistence reports whether the connection may stay open after its response.
func (socket Socket) AcquirePersistence() bool {
	connection := socket.budgeted
	if connection == nil {
		return true
	}
	listener := connection.listener
	listener.mutex.Lock()
	defer listener.mutex.Unlock()
	if !connection.isPersistent && !connection.isClosed &&
		listener.persistentCount < getDescriptorLimit()/persistentDescriptorFraction {
		connection.isPersistent = true
		listener.persistentCount++
	}
	return connection.isPersistent
}

func (connection *budgetConnection) releasePersistenceLocked() {
	if connection.isPersistent {
		connection.isPersistent = false
		connection.listener.persistentCount--
	}
}
