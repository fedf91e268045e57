package linkshare

import (
	"context"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
)

// Member connects the meter of one node to the broker of its host.
type Member struct {
	self   topology.NodeID
	meter  *rpc.Meter
	client *rpc.Client
	broker atomic.Pointer[topology.Peer]

	// turn is a mutex that is held during a call, so that each report includes the reservations of all earlier ones.
	// It guards the remaining fields. It is a channel, because a wait for a sync.Mutex stops virtual time.
	turn chan struct{}
	// echo came with the last reply, which had arrived by echoedAt.
	echo     brokerTime
	echoedAt time.Time
	// Until promiseEnd, the node's cap belongs to the broker with the incarnation promisedTo.
	promisedTo uint64
	promiseEnd time.Time
	// isConnected means that the broker has accepted the last report.
	isConnected bool
	// reportedAt is the time of the last report, and hasPendingBytes is as of its reply.
	reportedAt      time.Time
	hasPendingBytes bool
	// shares are those of meter.
	shares [streamCount]rpc.Share
}

// NewMember lowers the caps of meter at once, because the node may have made a promise before it restarted.
func NewMember(self topology.NodeID, meter *rpc.Meter, client *rpc.Client) *Member {
	member := &Member{self: self, meter: meter, client: client, turn: make(chan struct{}, 1)}
	member.promiseEnd = time.Now().Add(promiseDuration)
	member.disconnectMeter()
	return member
}

// SetBroker may be called at any time. The caps hold whichever brokers the members have.
func (member *Member) SetBroker(broker topology.Peer) { member.broker.Store(&broker) }

// Run finds the broker and renews the promise until ctx ends.
func (member *Member) Run(ctx context.Context) {
	for delay := time.Duration(0); clock.Sleep(ctx, delay) == nil; {
		member.turn <- struct{}{}
		if member.hasPendingBytes || time.Since(member.reportedAt) >= idleInterval-busyInterval {
			member.exchangeReport(ctx, burstRequest{})
		}
		// The pending bytes of a burst in the meantime are reported before they would expire.
		if delay = idleInterval - busyInterval - time.Since(member.reportedAt); member.hasPendingBytes {
			delay = busyInterval
		}
		<-member.turn
	}
}

// requestBurst calls onGranted before any further report. Without a broker it returns 0, and the meter then has no
// link.
func (member *Member) requestBurst(burst burstRequest, onGranted func()) time.Duration {
	member.turn <- struct{}{}
	defer func() { <-member.turn }()
	if !member.isConnected {
		return 0
	}
	delay := member.exchangeReport(context.Background(), burst)
	if member.isConnected && delay == 0 {
		onGranted()
		member.hasPendingBytes = member.hasPendingBytes || burst.Kind == reservationRequest
	}
	return delay
}

// exchangeReport requires turn. It returns reply.Delay if it leaves isConnected set, and otherwise 0.
func (member *Member) exchangeReport(ctx context.Context, burst burstRequest) time.Duration {
	broker := member.broker.Load()
	request := member.prepareReport(burst, broker != nil)
	var answer reply
	if broker != nil {
		ctx, cancel := context.WithTimeout(qos.WithClass(ctx, qos.ClassLocal), callTimeout)
		defer cancel()
		if received, err := exchangeMethod.Call(ctx, member.client, *broker, request); err == nil {
			answer, member.echo, member.echoedAt = received, received.Time, time.Now()
		}
	}
	// The timeout does not stop a reply that has arrived while the process was paused.
	member.isConnected = answer.IsMember && time.Since(member.reportedAt) < callTimeout
	if !member.isConnected {
		member.hasPendingBytes = false
		member.disconnectMeter()
		return 0
	}
	for index, link := range answer.Links {
		linkFactor := max(keptShare, float64(link.CapRate)/float64(max(1, request.Loads[index].CapRate)))
		member.setShare(index, rpc.Share{
			OwnFactor: keptShare, Link: streamLink{member, index},
			LinkFactor: linkFactor, PaceFactor: linkFactor / float64(max(1, link.BusyCount)),
		})
	}
	return answer.Delay
}

// prepareReport makes the promise before it measures the loads, so that no burst starts unreported under the node's
// own cap.
func (member *Member) prepareReport(burst burstRequest, hasBroker bool) report {
	request := report{Node: member.self, Burst: burst}
	member.reportedAt = time.Now()
	isFree := member.echo.Incarnation == member.promisedTo || member.reportedAt.After(member.promiseEnd)
	if hasBroker && isFree && time.Since(member.echoedAt) < lendingDuration {
		request.Echo = member.echo
		member.promisedTo, member.promiseEnd = member.echo.Incarnation, member.echoedAt.Add(promiseDuration)
		if !member.isConnected {
			member.disconnectMeter()
		}
	}
	member.hasPendingBytes = false
	for index, stream := range streams {
		request.Loads[index] = member.meter.TakeLoad(stream.class, stream.direction, !member.isConnected)
		member.hasPendingBytes = member.hasPendingBytes || request.Loads[index].PendingBytes > 0
	}
	return request
}

// disconnectMeter leaves the meter what the node has not promised.
func (member *Member) disconnectMeter() {
	share := rpc.Share{OwnFactor: 1}
	if !time.Now().After(member.promiseEnd) {
		share.OwnFactor = keptShare
	}
	for index := range streams {
		member.setShare(index, share)
	}
}

func (member *Member) setShare(streamIndex int, share rpc.Share) {
	if member.shares[streamIndex] != share {
		member.shares[streamIndex] = share
		member.meter.SetShare(streams[streamIndex].class, streams[streamIndex].direction, share)
	}
}

// streamLink implements rpc.SharedLink.
type streamLink struct {
	member      *Member
	streamIndex int
}

func (link streamLink) TakeTurn(byteCount int) time.Duration {
	return link.member.requestBurst(burstRequest{StreamIndex: link.streamIndex, ByteCount: byteCount}, func() {})
}

func (link streamLink) TakeDialTurn() time.Duration {
	return link.member.requestBurst(burstRequest{StreamIndex: link.streamIndex, Kind: dialRequest}, func() {})
}

func (link streamLink) TryReserve(byteCount int, addReservation func()) time.Duration {
	burst := burstRequest{StreamIndex: link.streamIndex, ByteCount: byteCount, Kind: reservationRequest}
	return link.member.requestBurst(burst, addReservation)
}
