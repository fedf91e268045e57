package planner

import (
	"slices"

	"restripe/internal/cluster"
	"restripe/internal/metadata/volumemeta"
)

// decidePunch skips nodes that are down, and quarantined shards. A later audit trims them.
func decidePunch(view *volumeView) Step {
	if !view.HasFreedRows {
		return Step{}
	}
	return Step{Action: Punch, Shards: filterShards(view.ListAllShards(), func(entry volumemeta.Shard) bool {
		return view.isUp(entry) && !view.IsQuarantined(&view.Volume, entry)
	})}
}

func decideAudit(view *volumeView) Step {
	shards := filterShards(view.ListCommittedShards(), func(entry volumemeta.Shard) bool {
		return view.isUp(entry) && entry.Damage == volumemeta.Intact &&
			(!entry.IsTrimmed && !view.IsQuarantined(&view.Volume, entry) || view.isUnhealthy(entry))
	})
	if len(shards) == 0 {
		return Step{}
	}
	return Step{Action: Audit, Shards: shards}
}

// decideUrgentAudit interrupts an operation to audit the shards of restarted nodes, because they count as missing
// until then. A repair goes first unless those shards make the volume look unreadable.
func decideUrgentAudit(view *volumeView) Step {
	audit := decideAudit(view)
	canWait := view.Operation.IsRepair() && len(filterShards(view.Shards, view.isUnhealthy)) <= view.Profile.ParityCount
	if canWait || !slices.ContainsFunc(audit.Shards, view.isUnhealthy) {
		return Step{}
	}
	return audit
}

// decideTrim covers the shards that decideAudit does not.
func decideTrim(view *volumeView) Step {
	if !view.ContainsShard(view.needsTrim) {
		return Step{}
	}
	audited := decideAudit(view).Shards
	shards := filterShards(view.ListAllShards(), func(entry volumemeta.Shard) bool {
		return view.needsTrim(entry) && !slices.Contains(audited, entry)
	})
	if len(shards) == 0 {
		return Step{}
	}
	return Step{Action: Trim, Shards: shards}
}

// NeedsTrim reports whether a sealed volume has a shard that may hold blocks of no live row, and can be punched now.
func NeedsTrim(state volumemeta.VolumeState, clusterMap *cluster.Map) bool {
	return state.IsSealed && state.ContainsShard((&volumeView{Environment: Environment{Map: clusterMap},
		VolumeState: state}).needsTrim)
}
