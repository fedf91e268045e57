package dataadmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/adminconn"
	"restripe/internal/admin/describe"
	"restripe/internal/control/collector"
	"restripe/internal/control/coordinator"
	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/control/coordinator/sweep"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
	"restripe/internal/metadata/suspension"
)

// Scrub asks for a verification of every volume. With shouldWait it returns once all are verified and
// their damage is repaired, and fails if some blocks cannot be decoded.
func (client *Client) Scrub(ctx context.Context, shouldWait bool) error {
	return client.requestWork(ctx, coordinator.ScrubWork, shouldWait, CheckScrubProgress)
}

// CheckScrubProgress names what a scrub still awaits. It fails if the scrub is blocked, or has left undecodable blocks.
func CheckScrubProgress(summary reporting.Summary) (pending string, err error) {
	switch description := describe.FormatBacklog(summary.Scrub, "a scrub"); {
	case summary.Scrub.IsBlocked():
		return "", errors.New(description)
	case summary.Scrub.VolumeCount > 0:
		return description, nil
	case summary.UndecodableBlockCount == 0:
		return "", nil
	case summary.Repair.VolumeCount > summary.Repair.BlockedCount:
		// Another attempt to decode the blocks follows each scrub.
		return describe.FormatBacklog(summary.Repair, "repair or audit"), nil
	}
	return "", fmt.Errorf("%s cannot be decoded: see `restripe object damaged --unreadable`",
		english.Plural(int(summary.UndecodableBlockCount), "block", ""))
}

// CollectGarbage asks for everything that no reader needs to be reclaimed, without the garbage delay, and for all
// packing and compaction. It also returns if those cannot proceed, which CheckPacking then says.
func (client *Client) CollectGarbage(ctx context.Context, shouldWait bool) error {
	// A tablet may finish the request, and the quarantine may end, before the first poll.
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return err
	}
	client.hasCollectedInQuarantine.Store(clusterMap.Restore.HasQuarantine)
	return client.requestCollection(ctx, coordinator.PackingWork, shouldWait)
}

// FreeGarbage is CollectGarbage without packing and compaction, so it copies nothing.
func (client *Client) FreeGarbage(ctx context.Context, shouldWait bool) error {
	return client.requestCollection(ctx, coordinator.CollectionWork, shouldWait)
}

func (client *Client) requestCollection(ctx context.Context, work coordinator.Work, shouldWait bool) error {
	// A home collects only the deletions that it knows of. If one cannot learn of them now, the others need not wait.
	if err := client.flushOutboxes(ctx); err != nil && shouldWait {
		if _, err := adminconn.CallRoot(ctx, client.Conn, coordinator.RequestWork, work); err != nil {
			return err
		}
		if err := client.waitForOutboxes(ctx); err != nil {
			return err
		}
	}
	var collectionEpoch uint64
	return client.requestWork(ctx, work, shouldWait, func(summary reporting.Summary) (string, error) {
		// WaitForSummary has synced the map since the request.
		collectionEpoch = cmp.Or(collectionEpoch, client.Cluster.GetMap().CollectionEpoch)
		if work == coordinator.PackingWork {
			client.collectionOutcome.Store(&summary)
			client.hasCollectedInQuarantine.CompareAndSwap(false, client.Cluster.GetMap().Restore.HasQuarantine)
		}
		switch {
		case summary.Collection.IsBlocked():
			return "", errors.New(describe.FormatBacklog(summary.Collection, "garbage collection"))
		case summary.Collection.VolumeCount > 0 && summary.Packing.MovingCount > 0:
			return fmt.Sprintf("%s being packed or compacted",
				english.Plural(summary.Packing.MovingCount, "row is", "rows are")), nil
		case summary.Collection.VolumeCount > 0:
			return describe.FormatBacklog(summary.Collection, "garbage collection"), nil
		case summary.CleanupCount > 0:
			return "shard files are being deleted", nil
		}
		nodeCount, err := adminconn.CallRoot(ctx, client.Conn, sweep.CountPending, collectionEpoch)
		if nodeCount == 0 {
			return "", err
		}
		return fmt.Sprintf("%s a sweep for orphan shards", english.Plural(nodeCount, "node awaits", "nodes await")), nil
	})
}

func (client *Client) flushOutboxes(ctx context.Context) error {
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return err
	}
	return collector.FlushOutboxes(ctx, client.Cluster, clusterMap)
}

func (client *Client) waitForOutboxes(ctx context.Context) error {
	return client.WaitUntil(ctx, func() (string, error) {
		err := client.flushOutboxes(ctx)
		if errors.Is(err, suspension.ErrSuspended) {
			return "deletions wait for the end of a metadata backup", nil
		}
		return "", err
	})
}

// CheckPacking follows CollectGarbage, and returns the failure with which that has left moves undone, if any. It fails
// if that failure has left deleted bytes in packed rows, which the caller has asked to erase.
func (client *Client) CheckPacking(ctx context.Context) (failure string, err error) {
	var current reporting.Summary
	err = client.WaitForSummary(ctx, func(summary reporting.Summary) (string, error) {
		current = summary
		return "", nil
	})
	failure, err = current.Packing.RequestFailure, cmp.Or(err, checkDeletedBytes(current))
	// A later request may have cleared the failure since the wait ended, and has its punches yet to come.
	if outcome := client.collectionOutcome.Swap(nil); outcome != nil {
		return cmp.Or(failure, outcome.Packing.RequestFailure), cmp.Or(err, checkDeletedBytes(*outcome))
	}
	return failure, err
}

// checkDeletedBytes fails if a request has given up its moves while packed rows may hold deleted bytes. A request frees
// its own old copies, so any others belong to later moves, which may have emptied the rows that it has left.
func checkDeletedBytes(summary reporting.Summary) error {
	switch packing := summary.Packing; {
	case packing.RequestFailure == "":
	case packing.DeadBytes > 0:
		return fmt.Errorf("%d bytes of deleted objects remain in packed rows, because packing or compaction is "+
			"failing: %s", packing.DeadBytes, packing.RequestFailure)
	case summary.PackedOldCopyBytes > 0:
		return fmt.Errorf("deleted bytes may remain in packed rows that await their release, because packing or "+
			"compaction has failed: %s", packing.RequestFailure)
	}
	return nil
}

// CheckErasure follows CollectGarbage. It fails if that had to skip files on nodes that are up, which may hold deleted
// bytes.
func (client *Client) CheckErasure(ctx context.Context) error {
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return err
	}
	if clusterMap.Restore.HasQuarantine {
		return errors.New("the collection has skipped the quarantined shard files, so deleted bytes stay in them " +
			"until `restripe metadata release-quarantine`")
	}
	if client.hasCollectedInQuarantine.Load() {
		return errors.New("the quarantine was released during the collection, so deleted bytes may remain: repeat " +
			"the command")
	}
	err = client.WaitForSummary(ctx, func(summary reporting.Summary) (string, error) {
		hasKeptCopies, err := adminconn.CallRoot(ctx, client.Conn, sweep.HasKeptCopies, metadata.Empty{})
		if err != nil || !summary.HasFailedDeletions && !hasKeptCopies {
			return "", err
		}
		// Those files or their rows may have been dropped after the collection's sweeps.
		return "", client.FreeGarbage(ctx, true)
	})
	if err != nil {
		return err
	}
	failures, err := adminconn.CallRoot(ctx, client.Conn, sweep.ListAbandoned, metadata.Empty{})
	if len(failures) == 0 {
		return err
	}
	return fmt.Errorf("deleted bytes may remain on %s whose sweep is failing, such as %s",
		english.Plural(len(failures), "node", ""), describeFirstFailure(failures))
}

// CheckDeletions follows a conversion, which finishes without the files that a node cannot delete. It fails if such
// files remain for BlockedTimeout.
func (client *Client) CheckDeletions(ctx context.Context) error {
	startedAt := time.Now()
	return client.WaitUntil(ctx, func() (string, error) {
		failure, err := client.describeFailedDeletions(ctx)
		if err == nil && failure != "" && time.Since(startedAt) > adminconn.BlockedTimeout {
			return "", fmt.Errorf("the volumes are converted, but old shard files cannot be deleted: %s", failure)
		}
		return failure, err
	})
}

// describeFailedDeletions returns "" unless the deletions or the sweeps of some node keep failing.
func (client *Client) describeFailedDeletions(ctx context.Context) (string, error) {
	report, err := adminconn.CallRoot(ctx, client.Conn, clusterstate.GetReport, time.Minute)
	if err != nil {
		return "", err
	}
	for _, membership := range report.Memberships {
		if report.Summary.HasFailedDeletions && membership.DeletionFailure != "" {
			return membership.DeletionFailure, nil
		}
	}
	failures, err := adminconn.CallRoot(ctx, client.Conn, sweep.ListAbandoned, metadata.Empty{})
	if len(failures) == 0 {
		return "", err
	}
	return describeFirstFailure(failures), nil
}

// describeFirstFailure takes at least one error by node name.
func describeFirstFailure(failures map[string]string) string {
	name := slices.Min(slices.Collect(maps.Keys(failures)))
	return fmt.Sprintf("node %s: %s", name, failures[name])
}

func (client *Client) requestWork(
	ctx context.Context, work coordinator.Work, shouldWait bool,
	check func(reporting.Summary) (pending string, err error),
) error {
	if _, err := adminconn.CallRoot(ctx, client.Conn, coordinator.RequestWork, work); err != nil || !shouldWait {
		return err
	}
	return client.WaitForSummary(ctx, check)
}
