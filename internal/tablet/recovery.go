package tablet

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

const declareLostMethod rpc.Method[declareLostRequest, []PendingRecovery] = "tablet.declareLost"

// ErrRecordPending means that an attempt to read a recorded membership has not ended yet.
var ErrRecordPending = errors.New("the recorded membership is being read")

// Membership is a committed Raft configuration with addresses.
type Membership = replica.Membership

// LossDeclaration is an operator's statement that a recovery may go ahead without the disks of some servers.
type LossDeclaration = replica.LossDeclaration

type declareLostRequest struct {
	Format      uint8           `cbor:"1,keyasint"`
	Declaration LossDeclaration `cbor:"2,keyasint"`
}

// PendingRecovery is a replica that has not recovered since its start.
type PendingRecovery struct {
	Tablet       ID              `cbor:"1,keyasint"`
	AbsentVoters []topology.Peer `cbor:"2,keyasint"`
	Members      []topology.Peer `cbor:"3,keyasint"`
}

// GetColdStartTolerance returns how many of a tablet's voterCount voters can be absent when all others restart.
func GetColdStartTolerance(voterCount int) int { return replica.GetColdStartTolerance(voterCount) }

func (options *HostOptions) setCallbackDefaults() {
	if options.MayLead == nil {
		options.MayLead = func(topology.NodeID) bool { return true }
	}
	if options.ListAddresses == nil {
		options.ListAddresses = func(topology.NodeID) []string { return nil }
	}
	if options.GetRack == nil {
		options.GetRack = func() string { return "" }
	}
	if options.GetRecordedMembership == nil {
		options.GetRecordedMembership = func(ID) (Membership, error) { return Membership{}, nil }
	}
}

// describeRecordFailure returns "" unless an attempt to read the recorded membership of a tablet has failed.
func (host *Host) describeRecordFailure(id ID) string {
	if _, err := host.options.GetRecordedMembership(id); err != nil && !errors.Is(err, ErrRecordPending) {
		return err.Error()
	}
	return ""
}

// GetMembership returns the membership that the leader has applied.
func (leader *Leader) GetMembership() Membership { return leader.driver.status.Load().Membership }

// ListRecoveredTablets returns the tablets of which this host has a replica that holds data and has recovered since its
// start.
func (host *Host) ListRecoveredTablets() (ids []ID) {
	for _, d := range host.listDrivers() {
		if status := d.status.Load(); status.IsRecovered && status.HasData() && !d.isStopped() {
			ids = append(ids, d.id)
		}
	}
	return ids
}

// ViewStoredState runs read on the state of the host's replica of a tablet, which includes the log up to appliedIndex.
// It needs no leader and no recovery, so that state can be of any age. It fails without a replica.
func (host *Host) ViewStoredState(id ID, read func(reader Reader, appliedIndex uint64) error) error {
	return host.runTask(func() error {
		state := host.database.NewSnapshot()
		defer state.Close()
		source := &pebbleSource{reader: state}
		prefix, appliedIndex, err := replica.ReadDataPrefix(source, getTabletPrefix(id))
		if err == nil {
			err = read(&stateReader{source: source, view: kv.View{Source: source, Prefix: prefix}}, appliedIndex)
		}
		if source.err != nil {
			host.fail(source.err)
		}
		return cmp.Or(source.err, err)
	})
}

// HasLossDeclaration reports whether DeclareLost has reached the host since its start.
func (host *Host) HasLossDeclaration() bool { return host.hasLossDeclaration.Load() }

// isMachineDeclared reports whether DeclareLost has named a node with the IP address or host name of peer.
func (host *Host) isMachineDeclared(peer topology.Peer) bool {
	hostName, _, _ := net.SplitHostPort(peer.Address)
	_, isDeclared := host.declaredHostNames.Load(hostName)
	return isDeclared
}

// LimitLossDeclarations makes the host refuse a declaration with an address that is neither that of a member of its
// tablets nor satisfies isNodeAddress.
func (host *Host) LimitLossDeclarations(isNodeAddress func(string) bool) {
	host.isNodeAddress.Store(&isNodeAddress)
}

func (host *Host) isUnknownAddress(address string) bool {
	isNodeAddress := host.isNodeAddress.Load()
	if isNodeAddress == nil || (*isNodeAddress)(address) {
		return false
	}
	return !slices.ContainsFunc(host.listDrivers(), func(d *driver) bool {
		status := d.status.Load()
		return slices.ContainsFunc(
			slices.Concat(status.Membership.Peers, status.AbsentVoters),
			func(peer topology.Peer) bool { return peer.Address == address },
		)
	})
}

// DeleteTombstones durably forgets the replicas that were removed from the host. It must precede a change of the
// restore epoch, because the membership indexes of different epochs cannot be compared.
func (host *Host) DeleteTombstones() error {
	return host.runTask(func() error {
		ids, err := listTablets(host.database.DB)
		if err != nil || len(ids) == 0 {
			return err
		}
		store := newBatchStore(host.database.DB)
		for _, id := range ids {
			replica.DeleteTombstone(store, getTabletPrefix(id))
		}
		if err := store.commitWrites(); err != nil {
			return err
		}
		return host.database.syncDatabase()
	})
}

// DeclareLost passes declaration to the recoveries that are running on host, and returns them. It needs no leader.
func DeclareLost(
	ctx context.Context, client *rpc.Client, host topology.Peer, declaration LossDeclaration,
) ([]PendingRecovery, error) {
	return declareLostMethod.Call(ctx, client, host, declareLostRequest{Format: wire.Format, Declaration: declaration})
}

func (host *Host) receiveLossDeclaration(
	ctx context.Context, request declareLostRequest,
) (recoveries []PendingRecovery, err error) {
	if err := wire.CheckFormat(request.Format); err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(request.Declaration.Addresses, host.isUnknownAddress); index >= 0 {
		return nil, errkind.NotFound.Errorf("no node has the address %s", request.Declaration.Addresses[index])
	}
	for _, address := range request.Declaration.Addresses {
		hostName, _, _ := net.SplitHostPort(address)
		host.declaredHostNames.Store(hostName, struct{}{})
		host.hasLossDeclaration.Store(true)
	}
	for _, d := range host.listDrivers() {
		status := d.status.Load()
		if status.IsRecovered {
			continue
		}
		// A replica that has deleted itself meanwhile needs no declaration.
		if err := d.submitAction(ctx, func() { d.replica.DeclareLost(request.Declaration) }); err != nil && !d.isStopped() {
			return nil, err
		}
		recoveries = append(
			recoveries,
			PendingRecovery{Tablet: d.id, AbsentVoters: status.AbsentVoters, Members: status.Membership.Peers},
		)
	}
	return recoveries, nil
}
