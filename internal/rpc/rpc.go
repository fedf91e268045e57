// Package rpc carries calls between nodes: CBOR messages and raw payloads in frames over mutual TLS, one call
// at a time per connection. Each traffic class has connections of its own, which are metered and throttled.
package rpc

import (
	"context"
	"io"
	"strings"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/timing"
	"restripe/internal/base/topology"
)

// Method names a call and fixes its message types.
type Method[Request, Response any] string

// Responder sends the response message, followed by the payload, and discards the unread part of the request
// payload. A handler calls it at most once. The caller may not see all of it before the handler has returned.
type Responder[Response any] func(response Response, payload io.Reader) error

// Handle registers a handler for calls without a payload.
func (method Method[Request, Response]) Handle(
	server *Server, handler func(context.Context, Request) (Response, error),
) {
	method.HandleStream(
		server,
		func(ctx context.Context, request Request, payload io.Reader, respond Responder[Response]) error {
			// The server detects a closed connection, and cancels ctx, only after the payload has been read.
			if _, err := io.Copy(io.Discard, payload); err != nil {
				return err
			}
			response, err := handler(ctx, request)
			if err != nil {
				return err
			}
			return respond(response, nil)
		},
	)
}

// HandleStream registers a handler that may read a request payload and send a response payload.
// An error returned after respond aborts the connection, so the caller never sees a clean EOF.
// Reading payload and respond fail once the caller has moved no byte for progressTimeout.
func (method Method[Request, Response]) HandleStream(
	server *Server,
	handler func(ctx context.Context, request Request, payload io.Reader, respond Responder[Response]) error,
) {
	server.registerHandler(string(method), func(ctx context.Context, call *incomingCall, message []byte) error {
		request, err := codec.Decode[Request](message)
		if err != nil {
			return errkind.Invalid.Errorf("read request of %s: %w", method, err)
		}
		return handler(ctx, request, call, func(response Response, payload io.Reader) error {
			return call.sendResponse(codec.Encode(response), payload)
		})
	})
}

// Call sends request once and waits for the response. A transport failure has kind errkind.Unavailable
// and satisfies errors.Is(err, ErrTransport); a handler's error keeps its own kind.
func (method Method[Request, Response]) Call(
	ctx context.Context, client *Client, peer topology.Peer, request Request,
) (Response, error) {
	if relay, table := client.findRelay(
		ctx, peer,
	); table != nil &&
		strings.HasPrefix(string(method), string(table.Prefix)) {
		return method.callThroughRelay(ctx, client, table.Prefix, relay, peer, request)
	}
	return method.CallStream(ctx, client, peer, request, nil, nil)
}

// CallStream is Call with an optional request payload and an optional reader of the response payload.
// It does not touch payload after it has returned. An error of receive is returned unchanged.
func (method Method[Request, Response]) CallStream(
	ctx context.Context, client *Client, peer topology.Peer, request Request, payload io.Reader,
	receive func(Response, io.Reader) error,
) (response Response, err error) {
	err = client.runTrackedCall(ctx, peer, string(method), func(ctx context.Context) (err error) {
		response, err = method.exchangeMessages(ctx, client, peer, request, payload, receive)
		return err
	})
	return response, err
}

// runTrackedCall runs exchange as one call that the health table watches.
func (client *Client) runTrackedCall(
	ctx context.Context, peer topology.Peer, method string, exchange func(context.Context) error,
) error {
	if err := client.paceHandshake(ctx, peer, method); err != nil {
		return err
	}
	trace, class := timing.GetTrace(ctx), qos.GetClass(ctx)
	if class == qos.ClassClient {
		defer trace.StartWait(timing.StoragePhase).Finish()
	}
	call, timedCall := client.Health.StartCall(ctx, peer), trace.StartCall(peer.Address, method)
	err := exchange(withFrameCount(ctx, &call.FrameCount))
	client.CallDurations.AddDuration(class.String(), timedCall.Finish())
	call.Finish(classifyOutcome(ctx, err))
	return err
}

// exchangeMessages is CallStream without the health table.
func (method Method[Request, Response]) exchangeMessages(
	ctx context.Context, client *Client, peer topology.Peer, request Request, payload io.Reader,
	receive func(Response, io.Reader) error,
) (Response, error) {
	var response Response
	receiveResponse := func(message []byte, body io.Reader) error {
		var err error
		if response, err = codec.Decode[Response](message); err != nil || receive == nil {
			return err
		}
		return receive(response, body)
	}
	err := client.exchangeMessages(ctx, peer, string(method), codec.Encode(request), payload, receiveResponse)
	return response, err
}
