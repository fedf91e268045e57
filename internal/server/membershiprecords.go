package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/cluster/voterplan"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
)

// Old copies of a tablet's former members that hear only each other see an ordinary cold start. So after each start, a
// replica answers no poll until its server has read the tablet's membership from a record outside that tablet.
// The root holds that record for the other tablets, and the witnesses hold it for the root.

const recordRetryInterval = 200 * time.Millisecond

// membershipRecords implements tablet.HostOptions.GetRecordedMembership.
type membershipRecords struct {
	cluster *mapclient.Client
	// converted holds the latest convertedMembership by tablet.ID, because every tick of a replica asks for it.
	converted sync.Map

	mutex sync.Mutex
	// root is the newest membership beyond the root's replica that a witness has reported.
	root tablet.Membership
	// rootErr is nil once the witnesses have confirmed root.
	rootErr error
	// isRootUninitialized means that the root has answered without a map, as it does during a restore.
	isRootUninitialized bool
}

func newMembershipRecords(client *mapclient.Client) *membershipRecords {
	return &membershipRecords{cluster: client, rootErr: tablet.ErrRecordPending}
}

func (records *membershipRecords) getMembership(id tablet.ID) (tablet.Membership, error) {
	if clusterMap := records.cluster.GetMap(); clusterMap.Version != 0 {
		return records.convertRecord(clusterMap, id), nil
	}
	records.mutex.Lock()
	defer records.mutex.Unlock()
	switch {
	case id == metadata.RootTablet:
		return records.root, records.rootErr
	case records.isRootUninitialized:
		return tablet.Membership{}, nil
	}
	return tablet.Membership{}, tablet.ErrRecordPending
}

// convertedMembership is a tablet's record in the form of its replicas. Nobody may modify it.
type convertedMembership struct {
	initializationID cluster.InitializationID
	restoreEpoch     volumemeta.RestoreEpoch
	membership       tablet.Membership
}

func (records *membershipRecords) convertRecord(clusterMap *cluster.Map, id tablet.ID) tablet.Membership {
	entry := clusterMap.Tablets[id]
	if value, exists := records.converted.Load(id); exists {
		cached := value.(*convertedMembership)
		isSameGroup := cached.initializationID == clusterMap.InitializationID &&
			cached.restoreEpoch == clusterMap.Restore.Epoch
		if isSameGroup && cached.membership.Index == entry.MembershipIndex &&
			cached.membership.Term == entry.MembershipTerm {
			return cached.membership
		}
	}
	converted := &convertedMembership{clusterMap.InitializationID, clusterMap.Restore.Epoch, entry.GetMembership()}
	records.converted.Store(id, converted)
	return converted.membership
}

func (records *membershipRecords) setRootResult(membership tablet.Membership, err error) {
	records.mutex.Lock()
	defer records.mutex.Unlock()
	if membership.Index > records.root.Index {
		records.root = membership
	}
	records.rootErr = err
}

// readFirstMap returns once the root has answered, or ctx ends.
func (records *membershipRecords) readFirstMap(ctx context.Context) {
	for {
		_, err := records.cluster.SyncMapToVersion(ctx, 1)
		if errors.Is(err, cluster.ErrNotInitialized) {
			records.mutex.Lock()
			defer records.mutex.Unlock()
			records.isRootUninitialized = true
			return
		}
		if err == nil || clock.Sleep(ctx, recordRetryInterval) != nil {
			return
		}
	}
}

// confirmRootMembership polls the witnesses until they have confirmed the root's members, there is a map, or ctx ends.
// It fails if a witness has seen a restore that host has missed.
func (node *process) confirmRootMembership(ctx context.Context, host *tablet.Host, records *membershipRecords) error {
	storedMap, appliedIndex := mapstore.ReadStoredMap(host)
	if storedMap == nil {
		records.setRootResult(tablet.Membership{}, nil)
		return nil
	}
	host.LimitLossDeclarations(func(address string) bool {
		hasAddress := func(other cluster.Node) bool { return other.Address == address }
		return len(storedMap.ListNodes(hasAddress)) > 0 || len(node.cluster.GetMap().ListNodes(hasAddress)) > 0
	})
	poll := &witnessPoll{
		storedMap: storedMap, appliedIndex: appliedIndex, witnesses: voterplan.ListRootWitnesses(storedMap),
		seeds: node.settings.Seeds, file: node.agent.rootFile, announced: node.restore.addresses,
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var epochErr error
	clock.RunPeriodically(ctx, "confirm the root's members", recordRetryInterval, func(ctx context.Context) error {
		// A client of its own keeps the witnesses that have not started yet out of the health table.
		client := node.newRPCClient()
		defer client.Close()
		membership, err := poll.askWitnesses(ctx, client)
		if epochErr = node.restore.checkRootEpoch(); epochErr != nil {
			cancel()
			return nil
		}
		if host.HasLossDeclaration() || node.cluster.GetMap().Version != 0 {
			err = nil
		}
		records.setRootResult(membership, err)
		if err == nil {
			cancel()
		}
		return err
	})
	return epochErr
}

// witnessPoll asks the nodes of a stored map whether the root has changed its members since.
type witnessPoll struct {
	// storedMap and appliedIndex are those of the root's replica at the start.
	storedMap    *cluster.Map
	appliedIndex uint64
	witnesses    []topology.Peer
	// movedWitnesses holds the other addresses of witnesses.
	movedWitnesses []topology.Peer
	seeds          []string
	file           *rootFile
	announced      announcedAddresses
}

// askWitnesses returns the newest reported membership beyond appliedIndex, or a zero one. It fails unless the nodes
// that answer exceed the tolerance: a majority of the witnesses outlasts a rack, and there are more than parity slots.
func (poll *witnessPoll) askWitnesses(ctx context.Context, client *rpc.Client) (newest tablet.Membership, err error) {
	stored := poll.storedMap.GetRootRecord()
	addRecord := func(record cluster.RootRecord) {
		// A membership up to appliedIndex is known to the replica, or is that of a second root.
		isOfSameRoot := record.InitializationID == stored.InitializationID && record.RestoreEpoch == stored.RestoreEpoch
		if isOfSameRoot && record.Membership.Index > max(poll.appliedIndex, newest.Index) {
			newest = record.Membership
		}
	}
	addRecord(poll.file.cluster.GetRootRecord())
	minAnswerCount := poll.storedMap.Settings.Code.ParitySlots + 1
	peers := slices.Concat(poll.witnesses, poll.movedWitnesses)
	if len(poll.witnesses) < 2*minAnswerCount {
		// The nodes that are waiting to join a new cluster make up the number.
		peers = append(peers, poll.announced.listLatest(2*minAnswerCount)...)
	}
	hasAnswered := map[topology.NodeID]bool{}
	for peer, record := range callPeers(ctx, client, peers, getRootRecordMethod, metadata.Empty{}) {
		switch {
		case record.InitializationID != stored.InitializationID && record.GetVersion() != (cluster.RootVersion{}):
			// The node has joined another cluster.
		case record.RestoreEpoch > stored.RestoreEpoch:
			poll.file.addRecord(record)
		default:
			hasAnswered[peer.ID] = true
			addRecord(record)
		}
	}
	unresponsive := slices.DeleteFunc(slices.Clone(poll.witnesses), func(peer topology.Peer) bool {
		return hasAnswered[peer.ID]
	})
	if 2*len(unresponsive) < len(poll.witnesses) && len(hasAnswered) >= minAnswerCount {
		return newest, nil
	}
	if len(unresponsive) == 0 {
		return newest, fmt.Errorf("only %d of %d nodes answer: start more nodes", len(hasAnswered), minAnswerCount)
	}
	poll.movedWitnesses = findMovedPeers(ctx, client, poll.seeds, poll.witnesses)
	return newest, fmt.Errorf(
		"only %d of %d witnesses answer: start the other nodes, or run `restripe node declare-lost %s "+
			"--risk-losing-writes`",
		len(poll.witnesses)-len(unresponsive), len(poll.witnesses), unresponsive[0].Address)
}
