package adminconn

import (
	"context"
	"fmt"

	"restripe/internal/cluster/access"
	"restripe/internal/metadata"
)

// SealSecrets encrypts the S3 secrets that precede the cluster's first master key.
func (client *Conn) SealSecrets(ctx context.Context) (err error) {
	for sealedCount := 1; sealedCount > 0; {
		if sealedCount, err = CallRoot(ctx, client, access.SealSecrets, metadata.Empty{}); err != nil {
			return fmt.Errorf("encrypt the S3 secrets: %w", err)
		}
	}
	return nil
}

// WaitForRestrictions follows a change that may have ended some access. It returns once a restore would repeat that.
func (client *Conn) WaitForRestrictions(ctx context.Context) error {
	if err := client.WaitForProtectionRecords(ctx, nil); err != nil {
		return fmt.Errorf("the change is in effect, but: %w", err)
	}
	return nil
}
