package configadmin

import (
	"context"
	"errors"

	"restripe/internal/admin/adminconn"
	"restripe/internal/base/errkind"
	"restripe/internal/control/coordinator"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/protection"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

// GetSettings returns the cluster's settings.
func (client *Client) GetSettings(ctx context.Context) (settings metadata.Settings, err error) {
	err = client.WaitUntil(ctx, func() (string, error) {
		clusterMap, err := client.Cluster.SyncMap(ctx)
		if err == nil {
			settings = clusterMap.Settings
		}
		return "", err
	})
	return settings, err
}

// UpdateSettings replaces all of the cluster's settings, like ChangeSettings.
func (client *Client) UpdateSettings(ctx context.Context, settings metadata.Settings) error {
	_, err := client.ChangeSettings(ctx, func(current *metadata.Settings) error {
		*current = settings
		return nil
	})
	return err
}

// ChangeSettings applies change to the cluster's settings, again if another request has changed them meanwhile.
// It returns the new settings once the nodes that are up enforce their caps.
func (client *Client) ChangeSettings(
	ctx context.Context, change func(*metadata.Settings) error,
) (next metadata.Settings, err error) {
	hasSentChange := false
	err = client.WaitUntil(ctx, func() (string, error) {
		clusterMap, err := client.Cluster.SyncMap(ctx)
		if err != nil {
			return "", err
		}
		next = clusterMap.Settings
		if err := change(&next); err != nil || next == clusterMap.Settings {
			return "", err
		}
		hasSentChange = true
		_, err = adminconn.CallRoot(ctx, client.Conn, coordinator.UpdateSettings,
			coordinator.SettingsChange{Expected: clusterMap.Settings, Next: next})
		if errors.Is(err, errkind.Conflict) {
			return err.Error(), nil
		}
		return "", err
	})
	if err != nil || !hasSentChange {
		return next, err
	}
	return next, client.WaitUntil(ctx, func() (string, error) {
		_, err := adminconn.CallRoot(ctx, client.Conn, liveness.CheckNodes, 0)
		return "", err
	})
}

// GetFailureDomain returns the kind of domain whose loss all data must survive.
func (client *Client) GetFailureDomain(ctx context.Context) (placement.Domain, error) {
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return 0, err
	}
	return clusterMap.FailureDomain, nil
}

// SetFailureDomain returns once a restore would keep domain.
func (client *Client) SetFailureDomain(ctx context.Context, domain placement.Domain) error {
	if _, err := adminconn.CallRoot(ctx, client.Conn, protection.SetFailureDomain, domain); err != nil {
		return err
	}
	return client.WaitForProtectionRecords(ctx, nil)
}
