package cluster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// maxRootWitnessCount bounds the calls of a recovery of the root.
const maxRootWitnessCount = 31

// MinEpochAnswerCount is the number of storage nodes whose RootRecord a gateway reads before it serves. It exceeds the
// default number that a restore may miss.
const MinEpochAnswerCount = 4

// InitializationID tells apart the clusters that init has created with the same credentials. A restore keeps it.
// It is 0 in a cluster that was created with records format 1 or 2.
type InitializationID uint64

// NewInitializationID returns a random ID other than 0.
func NewInitializationID() InitializationID { return InitializationID(max(1, rand.Uint64())) }

// RootRecord is a committed membership of the root tablet. Every node keeps the newest that it has seen, because the map,
// which holds that record for the other tablets, can be read only once the root has been found and has recovered.
type RootRecord struct {
	RestoreEpoch     metadata.RestoreEpoch `cbor:"1,keyasint"`
	Membership       tablet.Membership     `cbor:"2,keyasint"`
	InitializationID InitializationID      `cbor:"3,keyasint,omitempty"`
}

// RootVersion orders the RootRecords of one InitializationID.
type RootVersion struct {
	_                struct{} `cbor:",toarray"`
	RestoreEpoch     metadata.RestoreEpoch
	MembershipIndex  uint64
	InitializationID InitializationID
}

// GetVersion returns the zero version for a zero record.
func (record RootRecord) GetVersion() RootVersion {
	return RootVersion{RestoreEpoch: record.RestoreEpoch, MembershipIndex: record.Membership.Index, InitializationID: record.InitializationID}
}

// IsAfter reports whether version is newer than other, and of the same cluster.
func (version RootVersion) IsAfter(other RootVersion) bool {
	return version.InitializationID == other.InitializationID &&
		cmp.Or(cmp.Compare(version.RestoreEpoch, other.RestoreEpoch), cmp.Compare(version.MembershipIndex, other.MembershipIndex)) > 0
}

// GetRootRecord returns the membership that the root's leader has last published.
func (current *Map) GetRootRecord() RootRecord {
	return RootRecord{RestoreEpoch: current.Restore.Epoch, Membership: current.Tablets[metadata.RootTablet].GetMembership(), InitializationID: current.InitializationID}
}

// ListRootWitnesses returns the nodes that a recovery of the root asks for their RootRecord. They are spread evenly over
// the racks, so that a majority of them outlasts any one rack. Members of the root come last in their rack, since a recovery polls them anyway.
// Nobody may modify the result.
func (current *Map) ListRootWitnesses() []topology.Peer {
	type key struct {
		rootMembers   string
		minVoterCount int
	}
	rootMembers := fmt.Sprint(current.Tablets[metadata.RootTablet].Members)
	return DeriveFromMembership(current, key{rootMembers, current.getMinVoterCount()}, current.selectRootWitnesses)
}

func (current *Map) selectRootWitnesses() (witnesses []topology.Peer) {
	root := current.Tablets[metadata.RootTablet]
	nodes := slices.Concat(
		current.ListNodes(func(node Node) bool { return !node.State.IsGone() && !root.HasMember(node.ID) }),
		current.ListNodes(func(node Node) bool { return !node.State.IsGone() && root.HasMember(node.ID) }),
	)
	rackCounts, indexesInRack := map[string]int{}, map[topology.NodeID]int{}
	for _, node := range nodes {
		witnesses, indexesInRack[node.ID] = append(witnesses, node.GetPeer()), rackCounts[node.Rack]
		rackCounts[node.Rack]++
	}
	slices.SortStableFunc(witnesses, func(a, b topology.Peer) int { return cmp.Compare(indexesInRack[a.ID], indexesInRack[b.ID]) })
	witnesses = witnesses[:min(len(witnesses), maxRootWitnessCount)]
	// The end of the list is all from the largest rack, which must not hold half of it.
	for count := len(witnesses); count >= current.getMinVoterCount(); count-- {
		if current.SurvivesRackLoss(witnesses[:count]) {
			return witnesses[:count]
		}
	}
	return witnesses
}

// GetRootRecord returns the newest record that AnnounceRoot has been given.
func (client *Client) GetRootRecord() RootRecord {
	client.mutex.RLock()
	defer client.mutex.RUnlock()
	return client.root
}

// AnnounceRoot reports whether record is newer than all earlier ones. If so, the client also searches for the root at its members,
// and calls no tablet of an earlier restore epoch.
func (client *Client) AnnounceRoot(record RootRecord) bool {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	isNewer := record.GetVersion().IsAfter(client.root.GetVersion())
	if isNewer {
		client.root = record
		client.updateMinRestoreEpoch()
	}
	return isNewer
}

// JoinInitialization discards a record of another cluster than id, so that AnnounceRoot accepts the records of that one.
// A client with a map stays in the cluster of its map.
func (client *Client) JoinInitialization(id InitializationID) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if client.current.Version == 0 {
		client.setInitialization(id)
	}
}

// setInitialization requires client.mutex.
func (client *Client) setInitialization(id InitializationID) {
	if client.root.InitializationID != id {
		client.root = RootRecord{InitializationID: id}
	}
	client.updateMinRestoreEpoch()
}
