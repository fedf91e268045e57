package coordinator

import (
	"slices"

	"restripe/internal/control/controller"
)

// markRecoveringMembers clears IsCurrent for each member whose node has reported that it is still recovering. After a quick
// restart, a leader remembers the responses of the earlier process, so an operator could stop more voters than the tablet can spare.
func (m *monitor) markRecoveringMembers(memberships []controller.Membership) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, membership := range memberships {
		for index, member := range membership.Members {
			if seen := m.observations[member.Peer.ID]; seen != nil && seen.reply != nil && slices.Contains(seen.reply.RecoveringTablets, membership.Tablet) {
				membership.Members[index].IsCurrent = false
			}
		}
	}
}
