package devcluster

import (
	"context"
	"errors"
	"log/slog"

	"restripe/internal/admin"
	"restripe/internal/admin/keyadmin"
	"restripe/internal/base/errkind"
	"restripe/internal/base/keyring"
)

// ensureMasterKey fails if the cluster's master key is missing, and gives one to a cluster of an earlier release. All
// nodes of a local cluster read the administrator's file, so no operator has to copy it.
func ensureMasterKey(ctx context.Context, client *admin.Client) error {
	ring, err := client.GetKeyRing(ctx)
	if err != nil {
		return err
	}
	if !ring.IsEmpty() {
		return ring.CheckMasterKeyFile(client.GetMasterKeyFile())
	}
	masters, err := keyring.ReadMasterKeys(client.GetMasterKeyFile())
	if err == nil && len(masters) == 0 {
		_, err = client.AddMasterKey(ctx, false)
	}
	if err == nil {
		_, err = client.ActivateMasterKey(ctx, keyadmin.ActivationRisks{})
	}
	if errors.Is(err, errkind.Conflict) {
		// The cluster has a gateway that the manifest does not list.
		slog.Warn("the cluster has no master key until you run `restripe encryption activate`", "error", err)
		return nil
	}
	return err
}
