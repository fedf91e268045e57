package configadmin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"restripe/internal/admin/adminconn"
	"restripe/internal/base/errkind"
	"restripe/internal/base/keyring"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/access"
	"restripe/internal/cluster/voterplan"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

const (
	// tabletsPerServer spreads the leaders evenly, and holds 200 million objects for each server and its 120 storage
	// nodes. A listing calls every tablet of its bucket, so more would make small buckets expensive.
	tabletsPerServer = 4
)

// InitRequest creates a cluster.
type InitRequest struct {
	Settings             metadata.Settings
	AccessKey, SecretKey string
	// ScalesTabletCount raises Settings.TabletCount if the seeds indicate a large cluster; see SelectTabletCount.
	ScalesTabletCount bool
}

// SelectTabletCount derives the size of a cluster from its seeds, because the storage nodes join only after init. A
// cluster is large if it has more dedicated metadata servers than GetBaseVoterCount. Any other keeps the count of its
// settings.
func SelectTabletCount(clusterConfig cluster.Config, seeds []cluster.NodeInfo) int {
	dedicatedCount := 0
	for _, seed := range seeds {
		if !seed.HasRole(config.RoleStorage) {
			dedicatedCount++
		}
	}
	if dedicatedCount <= clusterConfig.GetBaseVoterCount() {
		return clusterConfig.Settings.TabletCount
	}
	return max(clusterConfig.Settings.TabletCount, min(tabletsPerServer*dedicatedCount, metadata.MaxTabletCount))
}

// InitializeCluster waits for all seeds, creates the root tablet on some of them and writes the first map.
// It can be repeated with the same keys. It never creates a second root once a seed has joined the first.
func (client *Client) InitializeCluster(ctx context.Context, request InitRequest) error {
	if err := request.Settings.Validate(); err != nil {
		return err
	}
	firstKey := access.NewKey(request.AccessKey, request.SecretKey, access.FirstCustomer,
		access.Grant{Bucket: access.AllBuckets, Rights: access.AllRights})
	masters, err := keyring.ReadMasterKeys(client.MasterKeyPath)
	if err != nil {
		return err
	}
	initial := membership.InitializeRequest{
		Settings: request.Settings, FirstKey: firstKey, Ring: keyring.NewRing(masters),
	}
	draft := &cluster.Map{Config: cluster.Config{Settings: request.Settings}}
	// joinedSeed is the address of a seed that some root has registered.
	joinedSeed, knowsRoot := "", false
	for _, address := range client.Seeds {
		reply, err := client.waitForSeed(ctx, address)
		if err != nil {
			return err
		}
		if other, exists := draft.Nodes[reply.Info.ID]; exists && other.Address != reply.Info.Address {
			return membership.ErrDuplicateNode.Errorf("seeds %s and %s have the same node ID: empty the directory "+
				"that is a copy", other.Address, reply.Info.Address)
		}
		initial.Nodes = append(initial.Nodes, reply.Info)
		if reply.HasJoined {
			joinedSeed = address
		}
		knowsRoot = knowsRoot || reply.RootVersion.MembershipIndex > 0 ||
			slices.Contains(reply.RecoveredTablets, metadata.RootTablet)
		draft = draft.ApplyDelta(cluster.Delta{Nodes: []cluster.Node{{NodeInfo: reply.Info, State: cluster.NodeUp}}})
	}
	if request.ScalesTabletCount {
		initial.Settings.TabletCount = SelectTabletCount(draft.Config, initial.Nodes)
	}
	return client.WaitUntil(ctx, func() (string, error) {
		if joinedSeed == "" {
			if err := client.requireNoEarlierCluster(ctx); err != nil {
				return "", err
			}
			if err := tablet.Bootstrap(ctx, client.Cluster.RPC, metadata.RootTablet,
				voterplan.PlaceMembers(draft, nil)); err != nil {
				return "", err
			}
		}
		_, err := adminconn.CallRoot(ctx, client.Conn, membership.Initialize, initial)
		if joinedSeed == "" || !errors.Is(err, errkind.Unavailable) {
			return "", err
		}
		cause := errkind.Conflict.Errorf("seed %s has the identity or the shards of an initialized cluster, "+
			"whose root does not answer: start that cluster's metadata servers, use restripe metadata restore, "+
			"or empty the seed's directories to discard its data", joinedSeed)
		if knowsRoot {
			// The root may be electing its leader.
			return "", fmt.Errorf("%s: %w", cause.Error(), err)
		}
		return "", cause
	})
}

func (client *Client) waitForSeed(ctx context.Context, address string) (reply liveness.ProbeReply, err error) {
	err = client.WaitUntil(ctx, func() (string, error) {
		probeCtx, cancel := context.WithTimeout(ctx, adminconn.ProbeTimeout)
		defer cancel()
		reply, err = liveness.ProbeNode.Call(probeCtx, client.Cluster.RPC, topology.Peer{Address: address},
			liveness.ProbeRequest{})
		return "", err
	})
	if err != nil {
		return reply, fmt.Errorf("seed %s does not answer; if its server has exited, its log has the cause: %w",
			address, err)
	}
	if !reply.Info.HasRole(config.RoleMetadata) {
		err = errkind.Invalid.Errorf("seed %s does not have the metadata role", address)
	}
	return reply, err
}

// requireNoEarlierCluster keeps a new cluster from issuing the identifiers of one that has lost all of its seeds'
// disks.
func (client *Client) requireNoEarlierCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, adminconn.ProbeTimeout*time.Duration(len(client.Seeds)))
	defer cancel()
	for _, address := range client.Seeds {
		state, err := membership.InspectNode.Call(ctx, client.Cluster.RPC, topology.Peer{Address: address},
			metadata.Empty{})
		if err != nil {
			return err
		}
		if len(state.AnnouncedNodes) > 0 {
			return errkind.Conflict.Errorf("storage node %s belongs to this cluster, whose metadata is missing: use "+
				"restripe metadata restore", state.AnnouncedNodes[0].Address)
		}
	}
	return nil
}
