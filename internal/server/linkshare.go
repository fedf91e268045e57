package server

import (
	"context"

	"restripe/internal/rpc/linkshare"
)

// startLinkSharing does nothing unless the node shares its host's link. It must precede the first call that the node
// serves.
func (node *process) startLinkSharing(ctx context.Context) {
	if !node.settings.SharesLink {
		return
	}
	// A client of its own keeps a broker that hangs out of the health table, whose findings the root acts on.
	client := node.newRPCClient()
	linkshare.NewBroker().RegisterHandlers(node.server)
	node.agent.linkMember = linkshare.NewMember(node.agent.info.ID, node.agent.meter, client)
	node.startTask(ctx, func(ctx context.Context) {
		defer client.Close()
		node.agent.linkMember.Run(ctx)
	})
}
