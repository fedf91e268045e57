// Package rpc carries calls between nodes: CBOR messages and raw payloads over HTTP/1.1 with mutual
// TLS. Each traffic class has connections of its own, which are metered and throttled below TLS.
package rpc

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"

	"restripe/internal/codec"
	"restripe/internal/errkind"
)

const (
	// pathPrefix holds the wire format version.
	pathPrefix     = "/v1/"
	nodeHeader     = "Restripe-Node"
	maxMessageSize = 64 << 20
)

// NodeID identifies one disk for its whole life. A node that starts with an empty disk has a new ID.
type NodeID uint64

func (id NodeID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Peer is the destination of a call. A node refuses a call meant for another ID; ID 0 matches any node.
type Peer struct {
	ID      NodeID `cbor:"1,keyasint"`
	Address string `cbor:"2,keyasint"`
}

// Method names a call and fixes its message types.
type Method[Request, Response any] string

// Responder sends the response message, followed by the payload. A handler calls it at most once.
type Responder[Response any] func(response Response, payload io.Reader) error

// Handle registers a handler for calls without a payload.
func (method Method[Request, Response]) Handle(server *Server, handler func(context.Context, Request) (Response, error)) {
	method.HandleStream(server, func(ctx context.Context, request Request, payload io.Reader, respond Responder[Response]) error {
		// net/http detects a closed connection, and cancels ctx, only after the body has reached EOF.
		if _, err := io.Copy(io.Discard, payload); err != nil {
			return err
		}
		response, err := handler(ctx, request)
		if err != nil {
			return err
		}
		return respond(response, nil)
	})
}

// HandleStream registers a handler that may read a request payload and send a response payload.
// An error returned after respond aborts the connection, so the caller never sees a clean EOF.
// Reading payload and respond fail once the caller has moved no byte for progressTimeout.
func (method Method[Request, Response]) HandleStream(
	server *Server, handler func(ctx context.Context, request Request, payload io.Reader, respond Responder[Response]) error,
) {
	server.registerHandler(string(method), func(ctx context.Context, body io.Reader, send func([]byte, io.Reader) error) error {
		request, err := readMessage[Request](body)
		if err != nil {
			return errkind.Invalid.Errorf("read request of %s: %w", method, err)
		}
		return handler(ctx, request, body, func(response Response, payload io.Reader) error {
			return send(encodeMessage(response), payload)
		})
	})
}

// Call sends request once and waits for the response. A transport failure has kind errkind.Unavailable
// and satisfies errors.Is(err, ErrTransport); a handler's error keeps its own kind.
func (method Method[Request, Response]) Call(ctx context.Context, client *Client, peer Peer, request Request) (Response, error) {
	return method.CallStream(ctx, client, peer, request, nil, nil)
}

// CallStream is Call with an optional request payload and an optional reader of the response payload.
// It does not touch payload after it has returned. An error of receive is returned unchanged.
func (method Method[Request, Response]) CallStream(
	ctx context.Context, client *Client, peer Peer, request Request, payload io.Reader, receive func(Response, io.Reader) error,
) (Response, error) {
	var response Response
	receiveResponse := func(body io.Reader) error {
		var err error
		if response, err = readMessage[Response](body); err != nil || receive == nil {
			return err
		}
		return receive(response, body)
	}
	err := client.unanswered.trackCall(ctx, peer.ID, func() error {
		return client.exchangeMessages(ctx, peer, string(method), encodeMessage(request), payload, receiveResponse)
	})
	return response, err
}

// NewPayload concatenates byte slices without copying them. It is cheaper to send than any other reader.
func NewPayload(parts ...[]byte) io.Reader {
	return &memoryPayload{slices.Clone(parts)}
}

// memoryPayload is a payload whose size is known and whose reads never block.
type memoryPayload struct{ net.Buffers }

// getPayloadSize returns the unread bytes of a payload from NewPayload. isKnown is false for any other payload.
func getPayloadSize(payload io.Reader) (size int64, isKnown bool) {
	inMemory, isKnown := payload.(*memoryPayload)
	if isKnown {
		for _, part := range inMemory.Buffers {
			size += int64(len(part))
		}
	}
	return size, isKnown
}

// encodeMessage returns a 4-byte big-endian length followed by the CBOR form of message.
func encodeMessage(message any) []byte {
	encoded := codec.Encode(message)
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(encoded)), uint32(len(encoded))), encoded...)
}

func readMessage[Message any](reader io.Reader) (message Message, err error) {
	var prefix [4]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return message, err
	}
	size := binary.BigEndian.Uint32(prefix[:])
	if size > maxMessageSize {
		return message, fmt.Errorf("message of %d bytes exceeds the limit of %d", size, maxMessageSize)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return message, err
	}
	return codec.Decode[Message](encoded)
}
