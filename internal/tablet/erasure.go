package tablet

import (
	"log/slog"
	"slices"
)

// secretTablet is the root, the only tablet whose values need erasure.
const secretTablet ID = 0

// eraseDeletedReplica removes the values of secretTablet from the files of a host that has no replica of it, and so
// gets no write of HostOptions.ErasureKey. It runs after each deletion of that replica, and once after a start, because
// an earlier process may have stopped before it.
func (m *maintainer) eraseDeletedReplica() {
	if slices.ContainsFunc(m.listDrivers(), func(d *driver) bool { return d.id == secretTablet }) {
		m.isDeletedReplicaErased = false
		return
	}
	// On a disk that is low on space the flush may not fit, and needsCompaction decides instead.
	if m.isDeletedReplicaErased || m.space.isLow.Load() {
		return
	}
	prefix := getTabletPrefix(secretTablet)
	err := m.database.flushAndCompact(func() error {
		return m.database.Compact(m.tasks.ctx, prefix, prefix.GetEnd(), false)
	})
	m.isDeletedReplicaErased = err == nil
	if err != nil && m.tasks.ctx.Err() == nil {
		slog.Warn("erasing the records of a deleted replica failed", "tablet", secretTablet, "error", err)
	}
}
