// Package admin is the administrator's client. It calls the tablets' leaders directly, so it works through
// the loss of any node that the cluster survives.
package admin

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/coordinator"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
)

const (
	// A wait polls less often as it gets older.
	pollAgeFraction = 40
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = time.Second
	// A check costs in proportion to the cluster, so a large one is polled less often.
	pollIntervalPerNode = 250 * time.Microsecond
	// outageTimeout is how long a wait outlasts a cluster that does not answer.
	outageTimeout = 2 * time.Minute
)

// Client administers one cluster. It has the methods of its components.
type Client struct {
	*Conn
	*certClient
	*configClient
	*customerClient
	*dataClient
	*keyClient
	*nodeClient
	*recoveryClient
	*statusClient
	*waveClient
}

// NewClient loads the credentials. It makes no call.
func NewClient(settings config.Admin) (*Client, error) {
	return NewClientWithDialer(rpc.NewOSNetwork(nil), settings)
}

// NewClientWithDialer is NewClient for the connections of dialer.
func NewClientWithDialer(dialer rpc.Dialer, settings config.Admin) (*Client, error) {
	conn, err := openConn(dialer, settings)
	if err != nil {
		return nil, err
	}
	waves, data := newWaveClient(conn), newDataClient(conn)
	return &Client{
		Conn:           conn,
		certClient:     newCertClient(conn),
		configClient:   newConfigClient(conn),
		customerClient: newCustomerClient(conn),
		dataClient:     data,
		keyClient:      newKeyClient(conn),
		nodeClient:     newNodeClient(conn),
		recoveryClient: newRecoveryClient(conn, data),
		statusClient:   newStatusClient(conn, waves),
		waveClient:     waves,
	}, nil
}

// Conn is an administrator's connection to one cluster. Its fields do not change.
type Conn struct {
	cluster         *mapclient.Client
	seeds           []string
	clusterID       string
	dialer          rpc.Dialer
	credentialsFile string
	masterKeyPath   string
}

// openConn loads the credentials. It makes no call.
func openConn(dialer rpc.Dialer, settings config.Admin) (*Conn, error) {
	credentials, err := rpc.LoadCredentials(settings.CredentialsFile)
	if err != nil {
		return nil, err
	}
	client := mapclient.New(rpc.NewClientWithDialer(dialer, credentials, &rpc.Meter{}), settings.Seeds)
	return &Conn{
		cluster: client, seeds: settings.Seeds, clusterID: credentials.GetClusterID(),
		dialer: dialer, credentialsFile: settings.CredentialsFile, masterKeyPath: settings.GetMasterKeyFile(),
	}, nil
}

// statusClient reads the state of a cluster.
type statusClient struct {
	*Conn
	waves *waveClient
}

// newStatusClient returns a client that calls the cluster through conn.
func newStatusClient(conn *Conn, waves *waveClient) *statusClient {
	return &statusClient{Conn: conn, waves: waves}
}

// nodeClient lists, drains, stops and removes nodes.
type nodeClient struct {
	*Conn
}

// newNodeClient returns a client that calls the cluster through conn.
func newNodeClient(conn *Conn) *nodeClient {
	return &nodeClient{Conn: conn}
}

// waveClient plans and controls conversions.
type waveClient struct {
	*Conn
}

// newWaveClient returns a client that calls the cluster through conn.
func newWaveClient(conn *Conn) *waveClient {
	return &waveClient{Conn: conn}
}

// customerClient manages customers and their access keys.
type customerClient struct {
	*Conn
}

// newCustomerClient returns a client that calls the cluster through conn.
func newCustomerClient(conn *Conn) *customerClient {
	return &customerClient{Conn: conn}
}

// certClient issues, revokes and rotates certificates, and reads the audit log.
type certClient struct {
	*Conn
}

// newCertClient returns a client that calls the cluster through conn.
func newCertClient(conn *Conn) *certClient {
	return &certClient{Conn: conn}
}

// keyClient manages the master keys and the encryption keys.
type keyClient struct {
	*Conn
}

// newKeyClient returns a client that calls the cluster through conn.
func newKeyClient(conn *Conn) *keyClient {
	return &keyClient{Conn: conn}
}

// dataClient scrubs, collects and inspects stored data.
type dataClient struct {
	*Conn
	// collectionOutcome is the latest summary that CollectGarbage has awaited, until CheckPacking takes it.
	collectionOutcome atomic.Pointer[reporting.Summary]
	// hasCollectedInQuarantine is set if a map of the latest CollectGarbage had a quarantine.
	hasCollectedInQuarantine atomic.Bool
}

// newDataClient returns a client that calls the cluster through conn.
func newDataClient(conn *Conn) *dataClient {
	return &dataClient{Conn: conn}
}

// configClient initializes a cluster, and changes its settings and its format level.
type configClient struct {
	*Conn
}

// newConfigClient returns a client that calls the cluster through conn.
func newConfigClient(conn *Conn) *configClient {
	return &configClient{Conn: conn}
}

// recoveryClient backs up and restores the metadata.
type recoveryClient struct {
	*Conn
	data *dataClient
}

// newRecoveryClient returns a client that calls the cluster through conn.
func newRecoveryClient(conn *Conn, data *dataClient) *recoveryClient {
	return &recoveryClient{Conn: conn, data: data}
}

// SetRestoreEpochPinning, if isEnabled, makes all calls fail with tablet.ErrOtherRestoreEpoch once the metadata has been
// restored since the client's first contact. It must precede the first call.
func (client *Conn) SetRestoreEpochPinning(isEnabled bool) {
	client.cluster.Router.SetRestoreEpochPinning(isEnabled)
}

// GetTime returns the cluster time.
func (client *Conn) GetTime(ctx context.Context) (time.Time, error) {
	return client.cluster.SyncTime(ctx)
}

// Close closes the client's connections.
func (client *Conn) Close() { client.cluster.RPC.Close() }

// callRoot calls method on the root tablet.
func callRoot[Request, Response any](
	ctx context.Context, client *Conn, method tablet.Method[Request, Response], request Request,
) (Response, error) {
	return method.Call(ctx, client.cluster.Router, metadata.RootTablet, request)
}

// waitUntil polls check until it names nothing that is pending. It retries an unavailable cluster for
// outageTimeout, and returns any other error at once.
func (client *Conn) waitUntil(ctx context.Context, check func() (pending string, err error)) error {
	startedAt := time.Now()
	answeredAt, lastPending := startedAt, "the cluster has not answered"
	for {
		pending, err := check()
		switch {
		case err == nil && pending == "":
			return nil
		case err == nil:
			answeredAt, lastPending = time.Now(), pending
		case ctx.Err() != nil:
		case errors.Is(err, errkind.Unavailable) && time.Since(answeredAt) < outageTimeout:
			lastPending = err.Error()
		default:
			return err
		}
		interval := min(time.Since(startedAt)/pollAgeFraction, maxPollInterval)
		if err := clock.Sleep(ctx, max(interval, minPollInterval, time.Duration(len(client.cluster.GetMap().Nodes))*pollIntervalPerNode)); err != nil {
			return fmt.Errorf("%s: %w", lastPending, err)
		}
	}
}

// GetSettings returns the cluster's settings.
func (client *configClient) GetSettings(ctx context.Context) (settings metadata.Settings, err error) {
	err = client.waitUntil(ctx, func() (string, error) {
		clusterMap, err := client.cluster.SyncMap(ctx)
		if err == nil {
			settings = clusterMap.Settings
		}
		return "", err
	})
	return settings, err
}

// UpdateSettings replaces all of the cluster's settings, like ChangeSettings.
func (client *configClient) UpdateSettings(ctx context.Context, settings metadata.Settings) error {
	_, err := client.ChangeSettings(ctx, func(current *metadata.Settings) error {
		*current = settings
		return nil
	})
	return err
}

// ChangeSettings applies change to the cluster's settings, again if another request has changed them meanwhile.
// It returns the new settings once the nodes that are up enforce their caps.
func (client *configClient) ChangeSettings(ctx context.Context, change func(*metadata.Settings) error) (next metadata.Settings, err error) {
	hasSentChange := false
	err = client.waitUntil(ctx, func() (string, error) {
		clusterMap, err := client.cluster.SyncMap(ctx)
		if err != nil {
			return "", err
		}
		next = clusterMap.Settings
		if err := change(&next); err != nil || next == clusterMap.Settings {
			return "", err
		}
		hasSentChange = true
		_, err = callRoot(ctx, client.Conn, coordinator.UpdateSettings, coordinator.SettingsChange{Expected: clusterMap.Settings, Next: next})
		if errors.Is(err, errkind.Conflict) {
			return err.Error(), nil
		}
		return "", err
	})
	if err != nil || !hasSentChange {
		return next, err
	}
	return next, client.waitUntil(ctx, func() (string, error) {
		_, err := callRoot(ctx, client.Conn, liveness.CheckNodes, 0)
		return "", err
	})
}
