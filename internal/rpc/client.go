package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"restripe/internal/errkind"
)

const (
	dialTimeout = 5 * time.Second
	// unacknowledgedTimeout closes a connection whose packets vanish, as in a partition.
	unacknowledgedTimeout = 30 * time.Second
	idleTimeout           = 60 * time.Second
	maxIdlePerPeer        = 64
)

var (
	// ErrTransport marks a call that got no complete answer from the intended node.
	ErrTransport = errors.New("no answer")
	// ErrNotDelivered marks a transport failure in which no handler can have run.
	ErrNotDelivered = errors.New("request not delivered")
)

// Client makes calls. It is safe for concurrent use.
type Client struct {
	transports [ClassCount]*http.Transport
	unanswered unansweredPeers
}

// NewClient returns a client that presents credentials and accounts its traffic to meter.
func NewClient(credentials *Credentials, meter *Meter) *Client {
	return NewClientFrom(nil, credentials, meter)
}

// NewClientFrom is NewClient for connections from sourceIP. If that is nil, the kernel selects the address.
func NewClientFrom(sourceIP net.IP, credentials *Credentials, meter *Meter) *Client {
	client := &Client{unanswered: unansweredPeers{peers: map[NodeID]unansweredPeer{}}}
	dialer := &net.Dialer{Timeout: dialTimeout, Control: setSocketOptions}
	if sourceIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: sourceIP}
	}
	for class := range ClassCount {
		tlsConfig := credentials.newTLSConfig()
		tlsConfig.ServerName = class.String() + serverNameSuffix
		tlsConfig.ClientSessionCache = tls.NewLRUClientSessionCache(0)
		client.transports[class] = &http.Transport{
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := dialer.DialContext(ctx, network, address)
				if err != nil {
					return nil, errors.Join(ErrNotDelivered, err)
				}
				return meter.wrapConnection(connection, class), nil
			},
			TLSClientConfig:     tlsConfig,
			TLSHandshakeTimeout: unacknowledgedTimeout,
			MaxIdleConnsPerHost: maxIdlePerPeer,
			IdleConnTimeout:     idleTimeout,
			DisableCompression:  true,
		}
	}
	return client
}

func setSocketOptions(_, _ string, connection syscall.RawConn) error {
	var optionErr error
	err := connection.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds())),
			// Otherwise each connection from a fixed source address takes a port that no other destination can share.
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1),
		)
	})
	return errors.Join(err, optionErr)
}

// Close closes the idle connections.
func (client *Client) Close() {
	for _, transport := range client.transports {
		transport.CloseIdleConnections()
	}
}

func (client *Client) exchangeMessages(
	ctx context.Context, peer Peer, method string, message []byte, payload io.Reader, receive func(io.Reader) error,
) error {
	wrapError := func(err error) error {
		return errkind.Unavailable.Errorf("%w from %s to %s: %w", ErrTransport, peer.Address, method, err)
	}
	var body io.Reader = bytes.NewReader(message)
	payloadSize, isSizeKnown := getPayloadSize(payload)
	if payload != nil {
		revocable := &revocableReader{reader: io.MultiReader(body, payload)}
		defer revocable.revokeAccess()
		body = revocable
	}
	target := url.URL{Scheme: "https", Host: peer.Address, Path: pathPrefix + method}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.String(), body)
	if err != nil {
		return errkind.Invalid.Errorf("node address %q: %w", peer.Address, err)
	}
	if isSizeKnown {
		request.ContentLength = int64(len(message)) + payloadSize
		request = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
			getMeteredConnection(info.Conn).batchWrites(int64(len(message)) + payloadSize)
		}}))
	}
	request.Header = http.Header{nodeHeader: {peer.ID.String()}, "User-Agent": nil}
	response, err := client.transports[GetClass(ctx)].RoundTrip(request)
	if err != nil {
		return wrapError(err)
	}
	defer response.Body.Close()
	responseBody := &errorWrappingReader{reader: response.Body, wrapError: wrapError}
	switch response.StatusCode {
	case http.StatusOK:
		if err := receive(responseBody); err != nil {
			return err
		}
		// A connection is reused only after its body has reached EOF.
		_, err := io.Copy(io.Discard, responseBody)
		return err
	case http.StatusUnprocessableEntity:
		encoded, err := readMessage[errkind.Encoded](responseBody)
		if err != nil {
			return wrapError(err)
		}
		return encoded.DecodeError()
	case http.StatusMisdirectedRequest:
		return wrapError(errors.Join(ErrNotDelivered, errors.New("the node at this address is not "+peer.ID.String())))
	default:
		return wrapError(errors.Join(ErrNotDelivered, errors.New("unknown method or wire format: "+response.Status)))
	}
}

// revocableReader stops net/http, which may read a request body after RoundTrip has returned, from
// sending a buffer that its owner has since reused.
type revocableReader struct {
	mutex  sync.Mutex
	reader io.Reader
}

func (revocable *revocableReader) Read(buffer []byte) (int, error) {
	revocable.mutex.Lock()
	defer revocable.mutex.Unlock()
	if revocable.reader == nil {
		return 0, context.Canceled
	}
	return revocable.reader.Read(buffer)
}

func (revocable *revocableReader) revokeAccess() {
	revocable.mutex.Lock()
	defer revocable.mutex.Unlock()
	revocable.reader = nil
}

type errorWrappingReader struct {
	reader    io.Reader
	wrapError func(error) error
}

func (wrapping *errorWrappingReader) Read(buffer []byte) (int, error) {
	byteCount, err := wrapping.reader.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // Only the unwrapped io.EOF marks a complete body.
		err = wrapping.wrapError(err)
	}
	return byteCount, err
}
