package replica

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/tablet/kv"
)

var (
	counterKey = []byte("counter")
	writerKey  = []byte("writer")
)

type leaderIdentity struct {
	node    *simulatedNode
	replica *Replica
}

// checker plays the clients and judges only what leaves a replica: its messages, its answers and its
// stored data. Each write adds 1 to a counter, under a request ID of its own.
type checker struct {
	simulator *simulator
	requests  []kv.RequestID
	// acknowledged holds the requests whose commit a client has seen.
	acknowledged map[kv.RequestID]bool
	// minCount is the highest count that a client has read or been promised.
	minCount  int64
	readCount int

	leadersByTerm  map[uint64]leaderIdentity
	digestsByIndex map[uint64]uint64
	checkedIndexes map[*Replica]uint64
	// observedIndex is the highest index that was applied where a write was acknowledged.
	observedIndex uint64
	// allowsDivergence turns off the checks of each step, for tests beyond the fault limit.
	allowsDivergence bool
}

func newChecker(s *simulator) *checker {
	return &checker{
		simulator: s, acknowledged: map[kv.RequestID]bool{}, leadersByTerm: map[uint64]leaderIdentity{},
		digestsByIndex: map[uint64]uint64{}, checkedIndexes: map[*Replica]uint64{},
	}
}

func readCounter(node *simulatedNode) int64 {
	value, _ := kv.View{Source: node.store, Prefix: node.replica.GetDataPrefix()}.Get(counterKey)
	return kv.DecodeCounter(value)
}

// submitWrite sends a new request to a leader.
func (c *checker) submitWrite(node *simulatedNode) kv.RequestID {
	id := kv.RequestID{BaseIndex: node.replica.GetStatus().Applied}
	binary.BigEndian.PutUint64(id.Random[:], uint64(len(c.requests)))
	c.requests = append(c.requests, id)
	c.submitRequest(node, id)
	return id
}

func (c *checker) submitRequest(node *simulatedNode, id kv.RequestID) {
	command := &kv.Command{Request: id, Outcome: id.Random[:], Writes: []kv.Write{
		{Operation: kv.OperationAdd, Key: counterKey, Operand: kv.EncodeCounter(1)},
		{Operation: kv.OperationPut, Key: writerKey, Operand: id.Random[:]},
	}}
	c.runOnLeader(node, func(r *Replica) {
		r.Propose(command, func(result kv.Result) {
			if result.Status == kv.StatusExpired {
				c.simulator.counts["expired requests"]++
				return
			}
			if string(result.Outcome) != string(id.Random[:]) {
				c.simulator.failRun("request %x got the result %+v", id.Random, result)
			}
			c.acknowledged[id] = true
			c.minCount = max(c.minCount, int64(len(c.acknowledged)), readCounter(node))
			c.observedIndex = max(c.observedIndex, r.GetStatus().Applied)
			c.simulator.counts["writes"]++
		})
	})
}

func (c *checker) submitRead(node *simulatedNode) {
	minCount := c.minCount
	c.simulator.runOnNode(node, func() {
		if node.reads == nil {
			return
		}
		output := node.reads.AddRead(func() {
			count := readCounter(node)
			if count < minCount {
				c.simulator.failRun("stale read: %s returned %d after a client had seen %d", node.peer.Address, count, minCount)
			}
			c.minCount = max(c.minCount, count)
			c.readCount++
			c.simulator.counts["reads"]++
		})
		c.simulator.runConfirmerOutput(node, output)
	})
}

func (c *checker) runOnLeader(node *simulatedNode, action func(*Replica)) {
	c.simulator.runOnNode(node, func() {
		if node.replica != nil && node.replica.HasLeadership() {
			action(node.replica)
		}
	})
}

func (c *checker) checkStep(node *simulatedNode, output Output) {
	if c.allowsDivergence {
		return
	}
	for _, envelope := range output.Envelopes {
		if envelope.Message.IsFromLeader() {
			c.checkLeader(node, envelope.Message.Raft.Body)
		}
	}
	if output.IsLeadershipStarted {
		c.simulator.counts["leaderships"]++
	}
	if node.replica.storage.hasDiverged {
		c.simulator.failRun("divergence: %s has stopped", node.peer.Address)
	}
	if node.replica.storage.hasDiscardedData() {
		if _, _, err := ReadDataPrefix(node.store, simulatedPrefix); err == nil || node.replica.HasLeadership() {
			c.simulator.failRun("%s serves although it has discarded its data", node.peer.Address)
		}
		return
	}
	applied := node.replica.GetStatus().Applied
	if applied == c.checkedIndexes[node.replica] {
		return
	}
	c.checkedIndexes[node.replica] = applied
	c.checkAgreement(node, applied)
	count := readCounter(node)
	if count > int64(len(c.requests)) {
		c.simulator.failRun("duplicate apply: %s counts %d for %d requests", node.peer.Address, count, len(c.requests))
	}
	if applied >= c.observedIndex && count < int64(len(c.acknowledged)) {
		c.simulator.failRun("lost write: %s counts %d at index %d; %d were acknowledged", node.peer.Address, count, applied, len(c.acknowledged))
	}
}

func (c *checker) checkLeader(node *simulatedNode, message *raftpb.Message) {
	leader := leaderIdentity{node: node, replica: node.replica}
	if other, isKnown := c.leadersByTerm[message.GetTerm()]; isKnown && other != leader {
		c.simulator.failRun("two leaders: %s and %s in term %d", other.node.peer.Address, node.peer.Address, message.GetTerm())
	}
	c.leadersByTerm[message.GetTerm()] = leader
}

func (c *checker) checkAgreement(node *simulatedNode, applied uint64) {
	var digest uint64
	prefix := node.replica.GetDataPrefix()
	node.store.Scan(prefix, prefix.GetEnd(), func(key, value []byte) bool {
		digest = xxh3.HashSeed(value, xxh3.HashSeed(key[len(prefix):], digest))
		return true
	})
	if other, isKnown := c.digestsByIndex[applied]; isKnown && other != digest {
		c.simulator.failRun("divergence: %s differs from an earlier state at index %d", node.peer.Address, applied)
	}
	c.digestsByIndex[applied] = digest
}
