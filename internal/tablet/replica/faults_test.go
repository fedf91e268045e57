package replica

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/rpc"
	"restripe/internal/tablet/kv/kvtest"
)

var seedCount = flag.Int("seeds", 60, "number of simulator seeds")

const (
	episodeCount    = 5
	progressTimeout = 30 * time.Second
)

// faultRun drives a simulator through episodes of random faults. An episode either has no stale
// disk and any number of faults, or confines rollbacks and long outages to a minority.
type faultRun struct {
	*simulator
	// toleratedCount is the number of faults that every membership of the run tolerates.
	toleratedCount int
	backups        map[*simulatedNode][]*kvtest.Store
}

func TestSimulatedFaults(t *testing.T) {
	var mutex sync.Mutex
	totals, runCount := map[string]int{}, 0
	t.Run("seed", func(t *testing.T) {
		for seed := range uint64(*seedCount) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				counts := runSeed(t, seed).counts
				mutex.Lock()
				defer mutex.Unlock()
				runCount++
				for name, count := range counts {
					totals[name] += count
				}
			})
		}
	})
	t.Log(totals)
	if runCount >= 50 {
		for _, name := range []string{"writes", "reads", "rollbacks", "snapshots", "deletions", "membership changes", "expired requests"} {
			require.Positive(t, totals[name], "the seeds never reached: %s", name)
		}
	}
}

func TestSimulatorIsDeterministic(t *testing.T) {
	first, second := runSeed(t, 3), runSeed(t, 3)
	require.Equal(t, first.sequence, second.sequence)
	require.Equal(t, first.checker.digestsByIndex, second.checker.digestsByIndex)
}

func runSeed(t *testing.T, seed uint64) *simulator {
	return runSeedWithClient(t, seed, (*faultRun).runClient)
}

func runSeedWithClient(t *testing.T, seed uint64, runClient func(*faultRun)) *simulator {
	defer func() {
		if value := recover(); value != nil {
			t.Fatalf("panic: %v", value)
		}
	}()
	memberCount := []int{7, 3, 5, 7, 3, 7, 4, 7, 6, 3, 2, 1}[seed%12]
	run := &faultRun{
		simulator: newSimulator(t, seed, memberCount+3, memberCount), toleratedCount: (memberCount - 1) / 2,
		backups: map[*simulatedNode][]*kvtest.Store{},
	}
	for _, node := range run.nodes[run.random.IntN(run.toleratedCount+1):memberCount] {
		run.scheduleEvent(run.drawDuration(TickInterval), func() { run.bootstrapNode(node) })
	}
	runClient(run)
	run.requireProgress("bootstrap")
	for range episodeCount {
		if run.toleratedCount > 0 && run.drawChance(0.7) {
			run.runEpisode(run.drawNodes(run.toleratedCount), true)
		} else {
			run.runEpisode(run.nodes, false)
		}
	}
	if run.toleratedCount > 0 {
		run.runCutRollbackEpisode()
	}
	run.requireColdStart(run.requireConvergence())
	return run.simulator
}

// drawNodes prefers the leader, and then voters.
func (run *faultRun) drawNodes(count int) []*simulatedNode {
	var preferred []*simulatedNode
	for _, leader := range run.listLeaders() {
		if run.drawChance(0.7) {
			preferred = append(preferred, leader)
		}
		for _, i := range run.random.Perm(len(run.nodes)) {
			if leader.replica.GetStatus().Membership.isVoter(run.nodes[i].peer.ID) {
				preferred = append(preferred, run.nodes[i])
			}
		}
	}
	var nodes []*simulatedNode
	for _, node := range append(preferred, run.nodes...) {
		if len(nodes) < count && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (run *faultRun) drawMembers() (members []rpc.Peer) {
	for _, i := range run.random.Perm(len(run.nodes))[:len(run.members)+run.random.IntN(2)] {
		members = append(members, run.nodes[i].peer)
	}
	return members
}

func (run *faultRun) runClient() {
	run.submitRequests()
	run.scheduleEvent(run.drawDuration(2*TickInterval), run.runClient)
}

// submitRequests sends a read, write or retry to every node that claims to lead, and backs up a disk.
func (run *faultRun) submitRequests() {
	for _, leader := range run.listLeaders() {
		switch requests := run.checker.requests; {
		case leader.replica == nil:
		case run.drawChance(0.4):
			run.checker.submitRead(leader)
		case len(requests) > 0 && run.drawChance(0.2):
			run.checker.submitRequest(leader, requests[run.random.IntN(len(requests))])
		default:
			run.checker.submitWrite(leader)
		}
	}
	node := run.nodes[run.random.IntN(len(run.nodes))]
	run.backups[node] = append(run.backups[node], node.diskStates[0])
}

func (run *faultRun) drawLossAndDelays() {
	if run.drawChance(0.6) {
		run.lossRate, run.duplicationRate = run.random.Float64()*0.1, run.random.Float64()*0.05
		run.maxDelay, run.maxSyncDelay = run.drawDuration(150*time.Millisecond), run.drawDuration(300*time.Millisecond)
	}
}

func (run *faultRun) runEpisode(victims []*simulatedNode, allowsRollback bool) {
	run.drawLossAndDelays()
	hasLostPower := false
	for range 3 + run.random.IntN(12) {
		switch choice := run.random.IntN(12); {
		case choice == 0 && !hasLostPower:
			hasLostPower = true
			run.cutPower(victims)
		case choice == 1:
			run.changeMembers(run.drawMembers(), func() {})
		case choice == 2:
			run.bootstrapNode(run.nodes[run.random.IntN(len(run.members))])
		case choice == 3:
			run.partitionNetwork(victims)
		case choice == 4:
			run.slowLinks()
		case choice == 5 && allowsRollback:
			run.loseAcknowledgements(victims)
		default:
			run.disturbNode(victims[run.random.IntN(len(victims))], allowsRollback)
		}
		run.runFor(run.drawDuration([]time.Duration{20 * time.Millisecond, 500 * time.Millisecond, 4 * time.Second}[run.random.IntN(3)]))
	}
	run.endEpisode()
}

// runCutRollbackEpisode makes the victims forget acknowledged writes, and cuts their links for longer than recovery
// waits. The cuts either stay or change several times.
func (run *faultRun) runCutRollbackEpisode() {
	run.drawLossAndDelays()
	victims := run.drawNodes(run.toleratedCount + 1)[run.random.IntN(2):][:1+run.random.IntN(run.toleratedCount)]
	run.loseAcknowledgements(victims)
	isHolderMessage := run.isBlocked
	if run.drawChance(0.2) {
		run.cutPower(victims)
	}
	changeCount := []int{1, 1, 3, 20}[run.random.IntN(4)]
	for range changeCount {
		isCut := map[[2]rpc.NodeID]bool{}
		for _, other := range run.nodes {
			cutRate := 0.1
			if isHolderMessage(other.peer.ID, 0, Message{Raft: &RaftMessage{}}) {
				cutRate = 0.9
			}
			for _, victim := range victims {
				isCut[[2]rpc.NodeID{victim.peer.ID, other.peer.ID}] = run.drawChance(cutRate)
				isCut[[2]rpc.NodeID{other.peer.ID, victim.peer.ID}] = run.drawChance(cutRate)
			}
		}
		run.isBlocked = func(from, to rpc.NodeID, message Message) bool {
			return isCut[[2]rpc.NodeID{from, to}] || isHolderMessage(from, to, message)
		}
		run.runFor(8 * time.Second / time.Duration(changeCount))
	}
	run.endEpisode()
}

func (run *faultRun) endEpisode() {
	run.healNetwork()
	for _, node := range run.nodes {
		run.startNode(node)
		run.resumeNode(node)
	}
	run.requireProgress("the end of an episode")
	run.requireWithin(progressTimeout, "stale members recover", run.clearStaleNodes)
}

// clearStaleNodes reports whether the next episode may choose other victims.
func (run *faultRun) clearStaleNodes() bool {
	leaders := run.listLeaders()
	if len(leaders) != 1 {
		return false
	}
	for _, node := range run.nodes {
		if node.replica == nil && !containsPeer(leaders[0].replica.GetStatus().Membership.Peers, node.peer.ID) {
			node.isStale = false
		}
	}
	return !slices.ContainsFunc(run.nodes, func(node *simulatedNode) bool { return node.isStale })
}

func (run *faultRun) disturbNode(node *simulatedNode, allowsRollback bool) {
	switch choice := run.random.IntN(4); {
	case !node.isUp:
		run.startNode(node)
	case node.isPaused:
		run.resumeNode(node)
	case choice == 0:
		node.isPaused = true
	case choice == 1 || !allowsRollback:
		run.crashNode(node)
	default:
		backup, backups := &kvtest.Store{}, run.backups[node]
		if len(backups) > 0 && run.drawChance(0.8) {
			backup = backups[len(backups)-1-run.random.IntN(1+run.random.IntN(len(backups)))]
		}
		run.rollBackNode(node, backup)
		run.startNode(node)
	}
}

// cutPower crashes all nodes, and restarts them well within the time that recovery waits.
func (run *faultRun) cutPower(victims []*simulatedNode) {
	for _, node := range run.nodes {
		run.crashNode(node)
		if !slices.Contains(victims, node) || run.drawChance(0.6) {
			run.scheduleEvent(run.drawDuration(800*time.Millisecond), func() { run.startNode(node) })
		}
	}
}

// partitionNetwork cuts links of the victims, each direction separately.
func (run *faultRun) partitionNetwork(victims []*simulatedNode) {
	isCut, cutRate := map[[2]rpc.NodeID]bool{}, []float64{0, 0.3, 0.7, 1}[run.random.IntN(4)]
	for _, victim := range victims {
		if run.drawChance(0.6) {
			for _, other := range run.nodes {
				isCut[[2]rpc.NodeID{victim.peer.ID, other.peer.ID}] = run.drawChance(cutRate)
				isCut[[2]rpc.NodeID{other.peer.ID, victim.peer.ID}] = run.drawChance(cutRate)
			}
		}
	}
	run.isBlocked = func(from, to rpc.NodeID, _ Message) bool { return isCut[[2]rpc.NodeID{from, to}] }
}

// slowLinks delays Raft's messages, but not polls, on some links by seconds.
func (run *faultRun) slowLinks() {
	delays := map[[2]rpc.NodeID]time.Duration{}
	for range run.random.IntN(len(run.nodes) * len(run.nodes) / 2) {
		link := [2]rpc.NodeID{rpc.NodeID(run.random.IntN(len(run.nodes)) + 1), rpc.NodeID(run.random.IntN(len(run.nodes)) + 1)}
		delays[link] = run.drawDuration(3 * time.Second)
	}
	run.getExtraDelay = func(from, to rpc.NodeID, message Message) time.Duration {
		if message.Raft == nil {
			return 0
		}
		return delays[[2]rpc.NodeID{from, to}]
	}
}

// loseAcknowledgements lets writes reach a bare quorum that includes the victims, then rolls the
// victims back and holds up the Raft messages of the rest of that quorum.
func (run *faultRun) loseAcknowledgements(victims []*simulatedNode) {
	quorum := slices.Clone(victims)
	for _, node := range run.drawNodes(len(run.nodes)) {
		if len(quorum) <= len(run.members)/2 && !slices.Contains(quorum, node) {
			quorum = append(quorum, node)
		}
	}
	isInQuorum := func(id rpc.NodeID) bool { return slices.Contains(quorum, run.getNode(id)) }
	var backups []*kvtest.Store
	for _, victim := range victims {
		backups = append(backups, victim.diskStates[0])
	}
	run.isBlocked = func(from, to rpc.NodeID, message Message) bool {
		return message.Raft != nil && isInQuorum(from) != isInQuorum(to)
	}
	run.runFor(run.drawDuration(time.Second))
	run.isBlocked = func(from, _ rpc.NodeID, message Message) bool {
		return message.Raft != nil && isInQuorum(from) && !slices.Contains(victims, run.getNode(from))
	}
	for i, victim := range victims {
		run.rollBackNode(victim, backups[i])
		run.startNode(victim)
	}
}

func (run *faultRun) changeMembers(desired []rpc.Peer, complete func()) {
	for _, leader := range run.listLeaders() {
		run.checker.runOnLeader(leader, func(r *Replica) {
			r.ChangeMembers(desired, func() {
				run.counts["membership changes"]++
				complete()
			})
		})
	}
}

func (run *faultRun) requireProgress(cause string) {
	writeCount, readCount := len(run.checker.acknowledged), run.checker.readCount
	run.requireWithin(progressTimeout, "reads and writes after "+cause, func() bool {
		return len(run.checker.acknowledged) > writeCount+1 && run.checker.readCount > readCount
	})
}

// requireConvergence sets a final membership, which all members must reach and all others leave.
func (run *faultRun) requireConvergence() []rpc.Peer {
	desired, isChanged := run.drawMembers(), false
	for attempt := 0; !isChanged; attempt++ {
		if attempt == 20 {
			run.failRun("no progress: the change to %v did not finish", desired)
		}
		run.changeMembers(desired, func() { isChanged = true })
		run.runFor(time.Second)
	}
	minCount := run.checker.minCount
	run.requireWithin(progressTimeout, "members catch up and others delete their data", func() bool {
		return !slices.ContainsFunc(run.nodes, func(node *simulatedNode) bool {
			if containsPeer(desired, node.peer.ID) {
				return node.replica == nil || !node.replica.GetStatus().IsRecovered || readCounter(node) < minCount
			}
			return node.replica != nil || node.store.CountKeys() > 1
		})
	})
	return desired
}

// requireColdStart restarts only a bare quorum after a power loss.
func (run *faultRun) requireColdStart(members []rpc.Peer) {
	run.runFor(time.Second)
	for _, node := range run.nodes {
		run.crashNode(node)
	}
	for _, member := range members[:len(members)/2+1] {
		run.startNode(run.getNode(member.ID))
	}
	run.requireProgress("a cold start of a bare quorum")
}
