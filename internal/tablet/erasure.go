package tablet

import (
	"log/slog"

	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/replica"
)

// historyEraser removes the overwritten values of a tablet from the files of a host, after each write of
// HostOptions.ErasureKey. Such a value stays in the Raft log until its truncation, and in Pebble's logs and tables
// until their compaction. The request is replicated with the tablet, so a host that was down serves it later.
type historyEraser struct {
	host *Host
	// erasedVersions has the last version of the key that this process has served in each tablet.
	erasedVersions map[ID]uint64
}

func (eraser *historyEraser) serveRequests() {
	host := eraser.host
	if host.options.ErasureKey == nil {
		return
	}
	for _, d := range host.listDrivers() {
		status, prefix := d.status.Load(), getTabletPrefix(d.id)
		view := kv.View{
			Source: &pebbleSource{reader: host.database}, Prefix: replica.GetDataPrefix(prefix, status.Generation),
		}
		// A version is the index of its log entry.
		_, version := view.Get(host.options.ErasureKey)
		if version == 0 || version == eraser.erasedVersions[d.id] || version > status.TruncatedIndex {
			continue
		}
		err := host.flushAndCompact(func() error {
			return host.database.Compact(host.ctx, prefix, prefix.GetEnd(), false)
		})
		if err == nil {
			eraser.erasedVersions[d.id] = version
			slog.Info("erased the overwritten records of a tablet", "tablet", d.id)
		} else if host.ctx.Err() == nil {
			slog.Warn("erasing the overwritten records of a tablet failed", "tablet", d.id, "error", err)
		}
	}
}
