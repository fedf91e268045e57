package tablet

import (
	"cmp"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/transport"
)

func (host *Host) newTransport() *transport.Endpoint {
	return transport.NewEndpoint(host.ctx, transport.Options{
		Self: host.options.Self, Client: host.options.Client,
		StartTask: host.startTask, Fail: host.fail,
		GetRestoreEpoch: host.getRestoreEpoch, IsLowOnSpace: host.space.isLow.Load,
		ListAddresses: host.options.ListAddresses, ListMemberAddresses: host.listMemberAddresses,
		Deliver: host.deliverMessage, OnSpaceReport: host.space.recordReport,
		OnBrokenStream: host.leaderChecker.checkPeer, OnAppendsDropped: host.reportUnreachable,
	})
}

func (host *Host) deliverMessage(from topology.Peer, id ID, message replica.Message) (err error) {
	if host.leaderChecker.isFromUnresponsiveLeader(from.ID, message) {
		return nil
	}
	d := host.getDriver(id)
	if d == nil && message.IsFromLeader() {
		d, err = host.getOrStartDriver(id)
	}
	switch {
	case d != nil && message.Confirmation != nil:
		d.receiveConfirmation(from, *message.Confirmation)
	case d != nil:
		d.offerAction(func() { d.replica.Receive(from, message) })
		if message.IsPreVote() {
			host.leaderChecker.checkPeer(d.status.Load().Leader)
		}
	case message.Poll != nil:
		host.answerPollWithoutReplica(id, from, message)
	}
	return err
}

func (host *Host) answerPollWithoutReplica(id ID, from topology.Peer, poll replica.Message) {
	if !host.enterTask() {
		return
	}
	defer host.tasks.Done()
	source := &pebbleSource{reader: host.database}
	reply, err := replica.AnswerPollWithoutReplica(source, getTabletPrefix(id), poll)
	if err = cmp.Or(source.err, err); err != nil {
		host.fail(err)
		return
	}
	host.transport.SendMessage(id, replica.Envelope{To: from, Message: reply})
}

// listMemberAddresses returns the addresses of node id in the memberships of the host's replicas.
func (host *Host) listMemberAddresses(id topology.NodeID) (addresses []string) {
	for _, d := range host.listDrivers() {
		for _, peer := range d.status.Load().Membership.Peers {
			if peer.ID == id && !slices.Contains(addresses, peer.Address) {
				addresses = append(addresses, peer.Address)
			}
		}
	}
	return addresses
}

// reportUnreachable makes the leaders of this host probe the log of node id again.
func (host *Host) reportUnreachable(id topology.NodeID) {
	for _, d := range host.listDrivers() {
		if d.leader.Load() != nil {
			d.offerAction(func() { d.replica.ReportUnreachable(id) })
		}
	}
}
