package keyadmin

import (
	"context"
	"time"

	"restripe/internal/admin/describe"
	"restripe/internal/cluster/access"
)

// departureMargin covers the polls of a removed gateway until it has learned of its removal.
const departureMargin = 10 * time.Second

// WaitForGatewayKeys returns once every gateway applies the changes of keys and customers that precede the call. A
// gateway that does not confirm them may be cut off and still serving, so that takes until its cached keys have expired.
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
		if len(pendingNames) > 0 {
			return "the change is stored, but these gateways may not apply it yet: " + describe.JoinNames(pendingNames), nil
		}
		now, err := client.GetTime(ctx)
		if err != nil {
			return "", err
		}
		if now.Before(client.Cluster.GetMap().GatewayLeftAt.Add(access.MaxCacheAge + departureMargin)) {
			return "the change is stored, but a gateway that was just removed or replaced may not apply it", nil
		}
		return "", nil
	})
}
