package rpc

import (
	"context"
	"errors"
	"io"
	"syscall"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/rpc/health"
)

// pingMethod is the probe of the health table. Every server answers it.
const pingMethod Method[struct{}, DiskStatus] = "rpc.Ping"

const (
	echoMethod Method[[]byte, []byte] = "rpc.Echo"
	// echoBytes exceeds a jumbo frame.
	echoBytes   = 16 << 10
	echoTimeout = 8 * time.Second
)

// CanExchangeLargePackets is false if only small packets reach peer or return from it, as with a mismatched MTU.
func (client *Client) CanExchangeLargePackets(ctx context.Context, peer topology.Peer) bool {
	ctx, cancel := clock.WithRunningTimeout(ctx, echoTimeout)
	defer cancel()
	_, err := echoMethod.Call(ctx, client, peer, make([]byte, echoBytes))
	return !errors.Is(err, ErrTransport)
}

// IsServerRunning tells a server whose handshakes are late from one that is paused or gone, without a handshake: only a
// running process closes a connection on which the client has sent nothing but its end.
func (client *Client) IsServerRunning(ctx context.Context, address string) bool {
	dialed, err := client.dialAddress(ctx, address)
	if err != nil {
		return false
	}
	defer dialed.Close()
	defer context.AfterFunc(ctx, func() { _ = dialed.Close() })()
	// A user-space connection cannot be half closed, so its dial has to suffice.
	if halfCloser, canClose := dialed.(interface{ CloseWrite() error }); !canClose || halfCloser.CloseWrite() != nil {
		return !canClose
	}
	_, err = dialed.Read(make([]byte, 1))
	return errors.Is(err, io.EOF)
}

// DiskStatus lets a node that answers at once say that its disk would not.
type DiskStatus struct {
	// Delay is how long the oldest running disk operation has taken.
	Delay  time.Duration `cbor:"1,keyasint,omitempty"`
	IsHung bool          `cbor:"2,keyasint,omitempty"`
}

// SetDiskStatusSource makes the server answer probes with the result of getStatus, which must not block.
func (server *Server) SetDiskStatusSource(getStatus func() DiskStatus) {
	server.getDiskStatus.Store(&getStatus)
}

func (server *Server) answerPing(context.Context, struct{}) (DiskStatus, error) {
	if getStatus := server.getDiskStatus.Load(); getStatus != nil {
		return (*getStatus)(), nil
	}
	return DiskStatus{}, nil
}

// GetDiskDelay returns the DiskStatus.Delay of peer, or 0 if it does not answer.
func (client *Client) GetDiskDelay(ctx context.Context, peer topology.Peer) time.Duration {
	status, _ := pingMethod.Call(ctx, client, peer, struct{}{})
	return status.Delay
}

func (client *Client) pingPeer(ctx context.Context, peer topology.Peer) (health.Outcome, time.Duration) {
	status, err := pingMethod.exchangeMessages(ctx, client, peer, struct{}{}, nil, nil)
	if status.IsHung {
		return health.Refused, status.Delay
	}
	return classifyOutcome(ctx, err), status.Delay
}

// ReportFailure makes requests avoid a peer that has answered a call with err, as if it had delayed that call by delay.
// It ignores a failure of the transport, which the health table follows by itself and forgets once the peer is back.
func (client *Client) ReportFailure(peer topology.Peer, err error, delay time.Duration) {
	if !errors.Is(err, ErrTransport) && !errors.Is(err, health.ErrUnreachable) {
		client.Health.AvoidPeer(peer, delay)
	}
}

func classifyOutcome(ctx context.Context, err error) health.Outcome {
	switch {
	case !errors.Is(err, ErrTransport):
		return health.Answered
	case ctx.Err() != nil:
		return health.Cancelled
	case errors.Is(err, syscall.ECONNREFUSED):
		return health.Refused
	}
	return health.Failed
}
