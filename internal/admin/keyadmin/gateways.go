package keyadmin

import (
	"context"
	"time"

	"restripe/internal/admin/describe"
	"restripe/internal/cluster/access"
)

// WaitForGatewayKeys returns once no gateway accepts a key that was revoked before the call. A gateway that does not
// confirm it may be cut off and still serving, so that takes until its cached keys have expired.
func (client *Client) WaitForGatewayKeys(ctx context.Context) error {
	expiresAt := time.Now().Add(access.MaxCacheAge)
	isConfirmed := map[string]bool{}
	return client.WaitUntil(ctx, func() (string, error) {
		if time.Now().After(expiresAt) {
			return "", nil
		}
		gateways, err := client.syncGateways(ctx)
		if err != nil {
			return "", err
		}
		var pendingNames []string
		for _, gateway := range gateways {
			// A refused connection does not prove that the process has ended: a firewall can send the same reply.
			if gateway.Error == "" {
				isConfirmed[gateway.Name] = true
			} else if !isConfirmed[gateway.Name] {
				pendingNames = append(pendingNames, gateway.Name)
			}
		}
		if len(pendingNames) == 0 {
			return "", nil
		}
		return "the key is revoked, but these gateways may still accept it: " + describe.JoinNames(pendingNames), nil
	})
}
