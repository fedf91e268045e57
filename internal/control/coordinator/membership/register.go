package membership

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/coalesce"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
)

// RelayRegistration makes a metadata server call RegisterNode. A storage node thereby contacts one server,
// instead of searching all seeds for the root's leader.
const RelayRegistration rpc.Method[topology.Peer, cluster.InitializationID] = "coordinator.RelayRegistration"

const registerNodesMethod tablet.Method[[]applicant, registrationResults] = "coordinator.RegisterNodes"

// applicant is a node that asks for its registration.
type applicant struct {
	topology.Peer
	// CertificateName is set by a relay if the node's certificate has only the storage role.
	CertificateName string `cbor:",omitempty"`
}

// checkCertificate lets a storage certificate add or move only the node that it names. Its holder could otherwise
// attract shards with further nodes, or the builds of a node that has stopped.
func (candidate applicant) checkCertificate(recorded cluster.Node, name string) error {
	if candidate.CertificateName == "" || candidate.CertificateName == name || recorded.Address == candidate.Address {
		return nil
	}
	return errkind.Invalid.Errorf("node %s has the certificate of %s: run `restripe deploy` to issue its own",
		name, candidate.CertificateName)
}

type registrationResults struct {
	InitializationID cluster.InitializationID
	Failures         nodeErrors
}

// formerAddressTimeout is how long the recorded address of a node that is not down must be unresponsive before it can
// change.
const formerAddressTimeout = 10 * time.Second

// ErrDuplicateNode refuses the registration of a server whose node ID another running server has.
const ErrDuplicateNode errkind.Kind = "duplicate node"

// IsFinalRefusal reports whether err refuses a registration that must not be repeated.
func IsFinalRefusal(err error) bool {
	return errors.Is(err, ErrNodeRemoved) || errors.Is(err, ErrDuplicateNode)
}

// RegisterNode adds a node to the map once the coordinator or its delegate has reached it at its address.
func RegisterNode(ctx context.Context, client *mapclient.Client, peer topology.Peer) (cluster.InitializationID, error) {
	results, err := registerNodesMethod.Call(ctx, client.Router, metadata.RootTablet, []applicant{{Peer: peer}})
	if err != nil {
		return 0, err
	}
	return results.InitializationID, results.Failures[peer.Address].DecodeError()
}

// registrationRelay combines the calls of the storage nodes that reach one metadata server.
type registrationRelay struct {
	client        *mapclient.Client
	registrations coalesce.Batcher[applicant, registrationResults]
	usageRequests coalesce.Batcher[struct{}, reporting.UsageReport]
}

// RegisterDelegateHandlers makes server serve RelayRegistration, GetNameHolder and CountExpectedBytes.
func RegisterDelegateHandlers(server *rpc.Server, client *mapclient.Client) {
	relay := &registrationRelay{client: client}
	RelayRegistration.Handle(server, relay.relayRegistration)
	GetNameHolder.Handle(server, relay.getNameHolder)
	CountExpectedBytes.Handle(server, relay.countExpectedBytes)
}

func (relay *registrationRelay) relayRegistration(
	ctx context.Context, peer topology.Peer,
) (cluster.InitializationID, error) {
	registerPeers := func(ctx context.Context, peers []applicant) (registrationResults, error) {
		return registerNodesMethod.Call(ctx, relay.client.Router, metadata.RootTablet, peers)
	}
	candidate := applicant{Peer: peer}
	if caller := rpc.GetCaller(ctx); caller.HasOnlyRole(config.RoleStorage) {
		candidate.CertificateName = caller.Name
	}
	results, err := relay.registrations.SubmitRequest(ctx, candidate, registerPeers)
	if err != nil {
		return 0, err
	}
	return results.InitializationID, results.Failures[peer.Address].DecodeError()
}

func (r *Registrar) registerNodes(ctx context.Context, peers []applicant) (registrationResults, error) {
	clusterMap, err := r.root.ViewMap(ctx)
	if err != nil {
		return registrationResults{}, err
	}
	refusals := r.checkAddressChanges(ctx, clusterMap, peers)
	for _, peer := range peers {
		if refusals[peer.Address] != nil {
			continue
		}
		if err := r.requireDirectory(ctx, clusterMap, peer); err != nil {
			refusals[peer.Address] = errkind.EncodeError(err)
		}
	}
	// A probe of a refused peer would pass for evidence about the recorded node.
	peers = slices.DeleteFunc(slices.Clone(peers), func(peer applicant) bool { return refusals[peer.Address] != nil })
	nodes := make([]cluster.Node, len(peers))
	for index, peer := range peers {
		nodes[index] = cluster.Node{
			NodeInfo: cluster.NodeInfo{ID: peer.ID, Address: peer.Address}, State: cluster.NodeUp,
		}
	}
	startedAt := time.Now()
	r.monitor.ProbeApplicants(ctx, clusterMap, nodes, liveness.ProbeTimeout+liveness.RoundTimeout)
	failures, err := r.admissions.SubmitRequest(ctx, probedApplicants{peers, startedAt}, r.admitApplicants)
	for _, peer := range peers {
		if failure := failures[peer]; failure != nil {
			refusals[peer.Address] = failure
		}
	}
	return registrationResults{clusterMap.InitializationID, refusals}, err
}

// probedApplicants holds the nodes of one call, whose probes have started at or after probedAt.
type probedApplicants struct {
	peers    []applicant
	probedAt time.Time
}

// admissionErrors holds the errors of those nodes of a batch that had one.
type admissionErrors map[applicant]*errkind.Encoded

// admitApplicants commits the calls of all relays together, because each edit and each new map visit all nodes.
func (r *Registrar) admitApplicants(ctx context.Context, calls []probedApplicants) (failures admissionErrors, err error) {
	err = r.monitor.EditWithEvidence(ctx, func(editor mapstore.Editor, evidence liveness.Evidence) {
		failures = admissionErrors{}
		holders := mapstore.IndexNameHolders(editor.Map)
		for peer, probedAt := range listDistinctApplicants(calls) {
			if err := registerPeer(editor, evidence, holders, peer, probedAt); err != nil {
				failures[peer] = errkind.EncodeError(err)
			}
		}
	})
	return failures, err
}

// listDistinctApplicants yields each node once, with its latest probedAt. A new node that has repeated its call would
// otherwise find its name held by its own claim, and exit with ErrUnformattedNode.
func listDistinctApplicants(calls []probedApplicants) iter.Seq2[applicant, time.Time] {
	return func(yield func(applicant, time.Time) bool) {
		probeTimes := map[applicant]time.Time{}
		for _, call := range calls {
			for _, peer := range call.peers {
				probeTimes[peer] = slices.MaxFunc([]time.Time{probeTimes[peer], call.probedAt}, time.Time.Compare)
			}
		}
		for _, call := range calls {
			for _, peer := range call.peers {
				probedAt, isFirst := probeTimes[peer]
				if delete(probeTimes, peer); isFirst && !yield(peer, probedAt) {
					return
				}
			}
		}
	}
}

// registerPeer records peer as up if it has answered a probe since probedAt, and may have its name.
func registerPeer(
	editor mapstore.Editor, evidence liveness.Evidence, holders map[string]cluster.Node,
	peer applicant, probedAt time.Time,
) error {
	if err := refuseRemovedNode(editor, peer.ID); err != nil {
		return err
	}
	reply, err := evidence.GetReplySince(peer.ID, probedAt)
	if err != nil {
		return errkind.Unavailable.Errorf("the coordinator cannot reach this node at its address: %w", err)
	}
	if reply.Info.Address != peer.Address {
		return errkind.Unavailable.Errorf("the server at %s is registering with the same node ID", reply.Info.Address)
	}
	if err := peer.checkCertificate(editor.Nodes[peer.ID], reply.Info.Name); err != nil {
		return err
	}
	var holderReply *liveness.ProbeReply
	if holder, isHeld := holders[reply.Info.Name]; isHeld {
		holderReply = evidence.GetLatestReply(holder.ID)
	}
	if err := admitNode(editor, holders, holderReply, reply); err != nil {
		return err
	}
	if err := ClaimName(editor, holders, reply.Info); err != nil {
		return err
	}
	if reply.HasJoined {
		editor.ResumeQuarantineIfUnsurveyed(holders[reply.Info.Name])
	}
	return nil
}

// checkAddressChanges refuses each of peers whose ID may belong to a running server at another address. A copy of that
// server's directory would otherwise replace it, and lack what it has stored and acknowledged since.
func (r *Registrar) checkAddressChanges(ctx context.Context, clusterMap *cluster.Map, peers []applicant) nodeErrors {
	recorded := map[string]cluster.Node{}
	for _, peer := range peers {
		if node, exists := clusterMap.Nodes[peer.ID]; exists && liveness.IsMonitored(node) &&
			node.Address != peer.Address {
			recorded[peer.Address] = node
		}
	}
	refusals, startedAt := nodeErrors{}, time.Now()
	if len(recorded) == 0 {
		return refusals
	}
	awaited := slices.Collect(maps.Values(recorded))
	for index := range awaited {
		awaited[index].State = cluster.NodeUp
	}
	r.monitor.ProbeNodes(ctx, clusterMap, awaited, liveness.RoundTimeout)
	r.monitor.ViewEvidence(func(evidence liveness.Evidence) {
		for address, node := range recorded {
			reply, err := evidence.GetReplySince(node.ID, startedAt)
			switch {
			case err == nil && reply.Info.Address != address:
				refusals[address] = errkind.EncodeError(ErrDuplicateNode.Errorf(
					"node %s runs at %s with this directory's node ID: stop that server first, "+
						"or empty this directory to join as a new node", reply.Info.Name, reply.Info.Address))
			case err != nil && !evidence.HasStopped(node.ID, formerAddressTimeout):
				refusals[address] = errkind.EncodeError(errkind.Unavailable.Errorf(
					"a server with this node ID may still run at %s", node.Address))
			}
		}
	})
	return refusals
}

// nodeErrors holds the errors of those nodes of a request that had one, by address. Copies of a directory share an ID.
type nodeErrors map[string]*errkind.Encoded
