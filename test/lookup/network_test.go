package lookup

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// The delay between two machines is log-normal.
	medianLinkDelay = 800 * time.Microsecond
	linkDelaySigma  = 1.0
	// maxInFlightWrites is the capacity of one direction of a connection.
	maxInFlightWrites = 64
)

// pauseModel describes the time that a hypervisor takes from a machine, in pauses of exponential duration.
type pauseModel struct {
	share        float64
	meanDuration time.Duration
}

type pause struct{ startAt, endAt time.Time }

// machine handles one packet at a time, in either direction, and none during a pause. Each write is one packet.
// It implements rpc.Dialer and net.Listener.
type machine struct {
	// ctx closes all connections.
	ctx         context.Context
	peers       map[string]*machine
	packetCost  time.Duration
	accepted    chan net.Conn
	packetCount atomic.Int64

	mutex                        sync.Mutex
	random                       *rand.Rand
	pauses                       pauseModel
	freeAt, pausedAt, pauseEndAt time.Time
	// blockingPauses are those that have delayed a packet, in order.
	blockingPauses []pause
}

func newMachine(ctx context.Context, peers map[string]*machine, address string, packetCost time.Duration) *machine {
	peers[address] = &machine{
		ctx: ctx, peers: peers, packetCost: packetCost, accepted: make(chan net.Conn, 1024),
		random: rand.New(rand.NewPCG(*seed, uint64(len(peers)))),
	}
	return peers[address]
}

func (m *machine) setPauses(pauses pauseModel) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pauses, m.pausedAt, m.pauseEndAt = pauses, time.Now(), time.Now()
}

// handlePacket returns the time until the machine has handled a packet that arrives now, and a delay for its link.
func (m *machine) handlePacket() (handlingDelay, linkDelay time.Duration) {
	m.packetCount.Add(1)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	startAt := slices.MaxFunc([]time.Time{time.Now(), m.freeAt}, time.Time.Compare)
	for m.pauses.share > 0 && !m.pauseEndAt.After(startAt) {
		mean := float64(m.pauses.meanDuration)
		m.pausedAt = m.pauseEndAt.Add(time.Duration(m.random.ExpFloat64() * mean * (1/m.pauses.share - 1)))
		m.pauseEndAt = m.pausedAt.Add(time.Duration(m.random.ExpFloat64() * mean))
	}
	if m.pauses.share > 0 && startAt.After(m.pausedAt) {
		startAt = m.pauseEndAt
		m.blockingPauses = append(m.blockingPauses, pause{m.pausedAt, m.pauseEndAt})
	}
	m.freeAt = startAt.Add(m.packetCost)
	linkDelay = time.Duration(float64(medianLinkDelay) * math.Exp(linkDelaySigma*m.random.NormFloat64()))
	return time.Until(m.freeAt), linkDelay
}

// measureRunningTime returns the time since startedAt, without the machine's blockingPauses.
func (m *machine) measureRunningTime(startedAt time.Time) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	duration := time.Since(startedAt)
	runningTime := duration
	for _, blocking := range m.blockingPauses {
		runningTime -= max(0, min(duration, blocking.endAt.Sub(startedAt))-max(0, blocking.startAt.Sub(startedAt)))
	}
	return runningTime
}

func (m *machine) DialContext(_ context.Context, _, address string) (net.Conn, error) {
	if m.ctx.Err() != nil {
		return nil, syscall.ECONNREFUSED
	}
	dialed, dialedLink := net.Pipe()
	accepted, acceptedLink := net.Pipe()
	context.AfterFunc(m.ctx, func() { _, _ = dialedLink.Close(), acceptedLink.Close() })
	go forwardPackets(m, m.peers[address], dialedLink, acceptedLink)
	go forwardPackets(m.peers[address], m, acceptedLink, dialedLink)
	m.peers[address].accepted <- accepted
	return dialed, nil
}

func (m *machine) Accept() (net.Conn, error) {
	if connection := <-m.accepted; connection != nil {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (m *machine) Close() error {
	m.accepted <- nil
	return nil
}

func (*machine) Addr() net.Addr { return &net.UnixAddr{Name: "model"} }

// forwardPackets delivers the writes of one direction in order.
func forwardPackets(sender, receiver *machine, source, destination net.Conn) {
	arrivals := make(chan chan []byte, maxInFlightWrites)
	defer close(arrivals)
	go func() {
		defer destination.Close()
		for arrival := range arrivals {
			_, _ = destination.Write(<-arrival)
		}
	}()
	for buffer := make([]byte, 8<<10); ; {
		byteCount, err := source.Read(buffer)
		if err != nil {
			return
		}
		packet, arrival := slices.Clone(buffer[:byteCount]), make(chan []byte, 1)
		arrivals <- arrival
		sendDelay, linkDelay := sender.handlePacket()
		time.AfterFunc(sendDelay+linkDelay, func() {
			receiveDelay, _ := receiver.handlePacket()
			time.Sleep(receiveDelay)
			arrival <- packet
		})
	}
}
