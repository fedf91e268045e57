// Package adminconn is the connection that the components of package admin share, and their waits.
//
// A wait outlasts a cluster that is unavailable for a bounded time, and its error names what was still pending.
package adminconn

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
)

// ProbeTimeout bounds a call to one node.
const ProbeTimeout = 5 * time.Second

// Conn is an administrator's connection to one cluster. Its fields do not change.
type Conn struct {
	Cluster         *mapclient.Client
	Seeds           []string
	ClusterID       string
	Dialer          rpc.Dialer
	CredentialsFile string
	MasterKeyPath   string
}

// Open loads the credentials. It makes no call.
func Open(dialer rpc.Dialer, settings config.Admin) (*Conn, error) {
	credentials, err := rpc.LoadCredentials(settings.CredentialsFile)
	if err != nil {
		return nil, err
	}
	client := mapclient.New(rpc.NewClientWithDialer(dialer, credentials, &rpc.Meter{}), settings.Seeds)
	return &Conn{
		Cluster: client, Seeds: settings.Seeds, ClusterID: credentials.GetClusterID(),
		Dialer: dialer, CredentialsFile: settings.CredentialsFile, MasterKeyPath: settings.GetMasterKeyFile(),
	}, nil
}

// SetRestoreEpochPinning, if isEnabled, makes all calls fail with tablet.ErrOtherRestoreEpoch once the metadata has
// been restored since the client's first contact. It must precede the first call.
func (client *Conn) SetRestoreEpochPinning(isEnabled bool) {
	client.Cluster.Router.SetRestoreEpochPinning(isEnabled)
}

// GetTime returns the cluster time.
func (client *Conn) GetTime(ctx context.Context) (time.Time, error) {
	return client.Cluster.SyncTime(ctx)
}

// Close closes the client's connections.
func (client *Conn) Close() { client.Cluster.RPC.Close() }

// CallRoot calls method on the root tablet.
func CallRoot[Request, Response any](
	ctx context.Context, client *Conn, method tablet.Method[Request, Response], request Request,
) (Response, error) {
	return method.Call(ctx, client.Cluster.Router, metadata.RootTablet, request)
}

// RunWithCredentials reloads the credentials file during action. It ends action if the certificate is revoked, or if
// this binary does not support the cluster's format level.
func (client *Conn) RunWithCredentials(ctx context.Context, action func(context.Context) error) error {
	credentials := client.Cluster.RPC.GetCredentials()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		credentials.WatchFile(ctx, client.CredentialsFile)
		return nil
	})
	tasks.Go(func() error { return client.watchRelease(ctx) })
	err := credentials.RunUntilRevoked(ctx, action)
	cancel()
	if releaseErr := tasks.Wait(); err != nil && releaseErr != nil {
		return releaseErr
	}
	// A command that has read the map has credentials that the cluster accepts.
	if client.Cluster.GetMap().Version == 0 {
		return credentials.ExplainOutage(err)
	}
	return err
}

// maxProbeCount keeps a node that is late once, as some node of a large cluster usually is, from counting as stopped.
const maxProbeCount = 4

// ListUnresponsiveNodes returns the nodes that are up in the map, and answer none of up to maxProbeCount probes.
func (client *Conn) ListUnresponsiveNodes(ctx context.Context) ([]topology.NodeID, error) {
	unresponsive, err := CallRoot(ctx, client, liveness.CheckNodes, 0)
	for probeCount := 1; probeCount < maxProbeCount && err == nil && len(unresponsive) > 0; probeCount++ {
		var latest []topology.NodeID
		latest, err = CallRoot(ctx, client, liveness.CheckNodes, 0)
		unresponsive = slices.DeleteFunc(unresponsive, func(id topology.NodeID) bool {
			return !slices.Contains(latest, id)
		})
	}
	return unresponsive, err
}

// watchRelease fails once the seeds have shown that this binary cannot administer their cluster.
func (client *Conn) watchRelease(ctx context.Context) error {
	credentials := client.Cluster.RPC.GetCredentials()
	return mapclient.WatchRelease(ctx, credentials, func(ctx context.Context) error {
		greeting := rpc.Greeting{Release: release.GetInfo()}
		levels, err := mapclient.FetchLevels(ctx, client.Cluster.RPC, client.Seeds, greeting)
		return cmp.Or(err, credentials.AdvanceLevels(levels))
	})
}
