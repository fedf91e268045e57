package tablet

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
)

const (
	healthCheckInterval = 500 * time.Millisecond
	// slowRetryInterval limits the calls of hosts that are all slow.
	slowRetryInterval = 3 * time.Second
	// balanceInterval is the mean time between two handovers of a host that has too many leaders.
	balanceInterval = 10 * time.Second
	// minHealthyDuration keeps balancing away from a host that has just started, or was slow.
	minHealthyDuration = 30 * time.Second
	// minSlowDelay is the mean delay from which a host hands over, to one whose delay is slowDelayFactor times lower.
	minSlowDelay    = 15 * time.Millisecond
	slowDelayFactor = 8
	// maxDelaySample and delaySampleCount keep a single pause from counting as slowness.
	maxDelaySample   = 100 * time.Millisecond
	delaySampleCount = 16
	loadCallTimeout  = 250 * time.Millisecond
	// loadPaddingBytes exceeds a jumbo frame.
	loadPaddingBytes = 16 << 10
	// handoverTimeout bounds HandOverLeaders.
	handoverTimeout = time.Second
)

const loadMethod rpc.Method[loadRequest, hostLoad] = "tablet.load"

type loadRequest struct {
	Format uint8 `cbor:"1,keyasint"`
	// NeedsPadding asks for a reply that fills whole packets.
	NeedsPadding bool `cbor:"2,keyasint,omitempty"`
}

// hostLoad says how well a host would serve as a leader.
type hostLoad struct {
	LeaderCount int `cbor:"1,keyasint"`
	// Delay is the moving average, over ticks, of the tick's lateness or the longest sync, whichever is greater.
	Delay time.Duration `cbor:"2,keyasint"`
	// HealthyDuration is the time since the start, or since Delay was last minSlowDelay or more.
	HealthyDuration time.Duration `cbor:"3,keyasint"`
	IsStopping      bool          `cbor:"4,keyasint"`
	Padding         []byte        `cbor:"5,keyasint,omitempty"`
}

// loadMeter holds all of hostLoad but LeaderCount.
type loadMeter struct {
	mutex sync.Mutex
	load  hostLoad
}

func (meter *loadMeter) recordDelay(delay, interval time.Duration) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.load.Delay += (min(delay, maxDelaySample) - meter.load.Delay) / delaySampleCount
	if meter.load.HealthyDuration += interval; meter.load.Delay >= minSlowDelay {
		meter.load.HealthyDuration = 0
	}
}

func (host *Host) getLoad() hostLoad {
	leaderCount := len(host.listLeaders())
	host.loadMeter.mutex.Lock()
	defer host.loadMeter.mutex.Unlock()
	load := host.loadMeter.load
	load.LeaderCount = leaderCount
	return load
}

func (host *Host) receiveLoadRequest(_ context.Context, request loadRequest) (hostLoad, error) {
	load := host.getLoad()
	if request.NeedsPadding {
		load.Padding = make([]byte, loadPaddingBytes)
	}
	return load, checkWireFormat(request.Format)
}

// canSendLargePackets is false for a host whose large packets are dropped. That host could not lead, and is the first
// choice of balancing once it has stepped down. Only a chosen successor is asked, because the reply counts toward the cap.
func (host *Host) canSendLargePackets(ctx context.Context, peer topology.Peer) bool {
	ctx, cancel := context.WithTimeout(ctx, loadCallTimeout)
	defer cancel()
	_, err := loadMethod.Call(ctx, host.options.Client, peer, loadRequest{Format: wireFormat, NeedsPadding: true})
	return err == nil
}

func (host *Host) listLeaders() (leaders []*Leader) {
	for _, d := range host.listDrivers() {
		if leader := d.leader.Load(); leader != nil {
			leaders = append(leaders, leader)
		}
	}
	return leaders
}

func (load hostLoad) isSlowerThan(other hostLoad) bool {
	return load.Delay >= minSlowDelay && other.Delay*slowDelayFactor <= load.Delay
}

func (load hostLoad) isBusierThan(other hostLoad) bool {
	return other.HealthyDuration >= minHealthyDuration && other.LeaderCount+2 <= load.LeaderCount
}

// runBalancer moves all leaders off a slow host, and one at a time off a host that has too many.
func (host *Host) runBalancer() {
	for pause := healthCheckInterval; clock.Sleep(host.ctx, pause) == nil; {
		pause = healthCheckInterval
		switch load, leaders := host.getLoad(), host.listLeaders(); {
		case load.Delay >= minSlowDelay:
			host.transferLeaders(host.ctx, leaders, load.isSlowerThan, (*Leader).RunPlannedHandover)
			pause = slowRetryInterval
		case len(leaders) >= 2 && rand.N(balanceInterval) < healthCheckInterval:
			host.transferLeaders(host.ctx, leaders[rand.IntN(len(leaders)):][:1], load.isBusierThan, (*Leader).RunPlannedHandover)
		}
	}
}

// HandOverLeaders prepares a shutdown, while the RPC server still runs. It waits for at most a second.
func (host *Host) HandOverLeaders() {
	host.loadMeter.mutex.Lock()
	host.loadMeter.load.IsStopping = true
	host.loadMeter.mutex.Unlock()
	ctx, cancel := context.WithTimeout(host.ctx, handoverTimeout)
	defer cancel()
	host.transferLeaders(ctx, host.listLeaders(), func(hostLoad) bool { return true }, func(leader *Leader, successor topology.Peer) {
		leader.RunHandover(ctx, successor)
	})
}

// transferLeaders calls handOver concurrently for each leader, with the current voter that has the fewest
// leaders and whose load isAcceptable, if there is one.
func (host *Host) transferLeaders(ctx context.Context, leaders []*Leader, isAcceptable func(hostLoad) bool, handOver func(*Leader, topology.Peer)) {
	var handovers sync.WaitGroup
	defer handovers.Wait()
	loads, isVerified := host.fetchLoads(ctx, leaders), map[topology.Peer]bool{}
	for _, leader := range leaders {
		successors := slices.DeleteFunc(host.listSuccessors(leader), func(peer topology.Peer) bool {
			return loads[peer] == nil || loads[peer].IsStopping || !isAcceptable(*loads[peer])
		})
		slices.SortStableFunc(successors, func(a, b topology.Peer) int { return cmp.Compare(loads[a].LeaderCount, loads[b].LeaderCount) })
		for _, successor := range successors {
			isVerified[successor] = isVerified[successor] || host.canSendLargePackets(ctx, successor)
			if isVerified[successor] {
				loads[successor].LeaderCount++
				handovers.Go(func() { handOver(leader, successor) })
				break
			}
			delete(loads, successor)
		}
	}
}

func (host *Host) listSuccessors(leader *Leader) (successors []topology.Peer) {
	for _, member := range leader.ListMembers() {
		if id := member.Peer.ID; member.IsVoter && member.IsCurrent && id != host.options.Self.ID && (host.options.MayLead == nil || host.options.MayLead(id)) {
			successors = append(successors, member.Peer)
		}
	}
	return successors
}

// fetchLoads maps each possible successor to its load, or to nil if it does not answer promptly.
func (host *Host) fetchLoads(ctx context.Context, leaders []*Leader) map[topology.Peer]*hostLoad {
	ctx, cancel := context.WithTimeout(ctx, loadCallTimeout)
	defer cancel()
	var peers []topology.Peer
	for _, leader := range leaders {
		for _, peer := range host.listSuccessors(leader) {
			if !slices.Contains(peers, peer) {
				peers = append(peers, peer)
			}
		}
	}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	loads := map[topology.Peer]*hostLoad{}
	for _, peer := range peers {
		calls.Go(func() {
			if load, err := loadMethod.Call(ctx, host.options.Client, peer, loadRequest{Format: wireFormat}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				loads[peer] = &load
			}
		})
	}
	calls.Wait()
	return loads
}
