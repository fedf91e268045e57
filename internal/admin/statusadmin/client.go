// Package statusadmin builds the status of a cluster, and reads the metrics of its nodes.
//
// A status distinguishes a missing answer from evidence of a fault, and is never healthy while an answer is missing.
package statusadmin

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/admin/adminconn"
	"restripe/internal/admin/configadmin"
	"restripe/internal/admin/describe"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/control/coordinator/protection"
	"restripe/internal/control/ranges"
	"restripe/internal/metadata"
)

// Client reads the state of a cluster.
type Client struct {
	*adminconn.Conn
	waves *waveadmin.Client
}

// New returns a client that calls the cluster through conn.
func New(conn *adminconn.Conn, waves *waveadmin.Client) *Client {
	return &Client{Conn: conn, waves: waves}
}

// ListFailureDomainWarnings returns the warnings of Status about the failure domain, for the latest map of the client.
func (client *Client) ListFailureDomainWarnings() []string {
	return listFailureDomainWarnings(client.Cluster.GetMap())
}

// GetRecentStatus is GetStatus for a caller that polls: a large cluster answers from probes that are up to maxAge old.
func (client *Client) GetRecentStatus(ctx context.Context, maxAge time.Duration) (*Status, error) {
	return client.buildStatus(ctx, func() (clusterstate.Report, error) {
		return adminconn.CallRoot(ctx, client.Conn, clusterstate.GetStatusReport, maxAge)
	})
}

// GetStatus probes every node and sums the summaries of all tablets; see clusterstate.GetStatusReport.
func (client *Client) GetStatus(ctx context.Context) (*Status, error) {
	return client.GetRecentStatus(ctx, 0)
}

// getStatus passes maxAge to clusterstate.GetReport.
func (client *Client) getStatus(ctx context.Context, maxAge time.Duration) (*Status, error) {
	return client.buildStatus(ctx, func() (clusterstate.Report, error) {
		return adminconn.CallRoot(ctx, client.Conn, clusterstate.GetReport, maxAge)
	})
}

func (client *Client) buildStatus(ctx context.Context, getReport func() (clusterstate.Report, error)) (*Status, error) {
	var report clusterstate.Report
	var calls errgroup.Group
	calls.Go(func() (err error) {
		report, err = getReport()
		return err
	})
	var rangeReport ranges.Report
	calls.Go(func() (err error) {
		rangeReport, err = adminconn.CallRoot(ctx, client.Conn, ranges.GetReport, metadata.Empty{})
		return err
	})
	var refusals []protection.Refusal
	calls.Go(func() (err error) {
		refusals, err = adminconn.CallRoot(ctx, client.Conn, protection.ListRefusals, metadata.Empty{})
		return err
	})
	// The first transfer of a large map overlaps the report.
	_, err := client.Cluster.SyncMap(ctx)
	if err = cmp.Or(calls.Wait(), err); err != nil {
		return nil, err
	}
	clusterMap, err := client.Cluster.SyncMapToVersion(ctx, report.MapVersion)
	if err != nil {
		return nil, err
	}
	status := newStatus(clusterMap, report)
	status.Ranges = rangeReport
	status.addUpgrade(configadmin.NewUpgradeStatus(clusterMap, refusals))
	if clusterMap.Wave.ID != 0 {
		status.Conversion, err = client.waves.GetConversion(ctx)
	}
	return status, err
}

// WaitUntilHealthy waits until every volume and tablet is at full redundancy and every node that is up is audited.
// It ignores Status.Outages, so that it also serves an operator who restarts the only gateway or extends a full
// cluster.
func (client *Client) WaitUntilHealthy(ctx context.Context) error {
	_, err := client.WaitForRedundancy(ctx)
	return err
}

// WaitForRedundancy is WaitUntilHealthy, and returns the outages that remain.
func (client *Client) WaitForRedundancy(ctx context.Context) (outages []string, err error) {
	startedAt := time.Now()
	err = client.WaitUntil(ctx, func() (string, error) {
		status, err := client.getStatus(ctx, time.Since(startedAt))
		if err != nil {
			return "", err
		}
		outages = status.Outages
		return describe.JoinReasons(status.Problems), nil
	})
	return outages, err
}
