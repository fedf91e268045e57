package metadata

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
	"restripe/internal/tablet/tablettest"
)

// newOutboxFixture returns the outbox of tablet 1, which can deliver to itself. No other tablet has a leader.
func newOutboxFixture(t *testing.T) (*fixture, Outbox) {
	t.Parallel()
	leader, router := tablettest.StartLeaderWithRouter(
		t,
		func(host *tablet.Host) { deliverMessages.Handle(host, serveMessages) },
	)
	return &fixture{
			t:      t,
			leader: leader,
		}, Outbox{
			Leader:         leader,
			Router:         router,
			ConfirmLineage: func(context.Context) error { return nil },
		}
}

func (f *fixture) enqueueReleases(home tablet.ID, count int) {
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		for range count {
			enqueueMessage(transaction, home, message{Kind: releaseMessage, Content: NewContentID()})
		}
		return nil
	})
}

func (f *fixture) requireQueueLengths(expectedMessageCount, expectedGarbageCount int) {
	f.t.Helper()
	records := f.takeSnapshot()
	require.Len(f.t, listRows(f.t, records, outboxTable), expectedMessageCount)
	require.Len(f.t, listRows(f.t, records, garbageTable), expectedGarbageCount)
}

func TestOutboxSkipsAHomeThatFails(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	f, outbox := newOutboxFixture(t)
	confirmationCount := 0
	outbox.ConfirmLineage = func(context.Context) error {
		confirmationCount++
		return nil
	}
	f.enqueueReleases(0, 3*outboxPageSize)
	f.enqueueReleases(1, outboxPageSize+1)
	require.ErrorIs(t, outbox.DeliverMessages(t.Context()), errkind.Unavailable)
	f.requireQueueLengths(3*outboxPageSize, outboxPageSize+1)
	require.Equal(t, 3, confirmationCount)
}

func TestObsoleteSenderReleasesNothing(t *testing.T) {
	f, outbox := newOutboxFixture(t)
	errObsolete := errors.New("the root refuses the lineage")
	outbox.ConfirmLineage = func(context.Context) error { return errObsolete }
	f.enqueueReleases(1, 1)
	require.ErrorIs(t, outbox.DeliverMessages(t.Context()), errObsolete)
	batch := messageBatch{RestoreEpoch: 1, Messages: []message{{Kind: releaseMessage, Content: NewContentID()}}}
	_, err := deliverMessages.Call(t.Context(), outbox.Router, 1, batch)
	require.ErrorIs(t, err, tablet.ErrOtherRestoreEpoch)
	f.requireQueueLengths(1, 0)
}

func TestDeliveryOverridesOnlyAnExpiredSuspensionAndFailsItsBackup(t *testing.T) {
	f, outbox := newOutboxFixture(t)
	updateBackup := func(backup byte, action SuspensionAction) error {
		return applyUpdate(f, updateSuspension, SuspensionRequest{Backup: [16]byte{backup}, Action: action})
	}
	f.enqueueReleases(1, 1)
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		for backup, age := range []time.Duration{time.Hour, -time.Hour, time.Hour} {
			id := [16]byte{byte(backup)}
			const renewalTable table.Table[map[int]time.Time] = 0x93
			renewalTable.Put(transaction, id[:], map[int]time.Time{1: transaction.GetTime().Add(-age)})
		}
		return nil
	})
	// Nothing has overridden this suspension, so its backup may continue.
	require.NoError(t, updateBackup(2, RenewSuspension))
	require.ErrorIs(t, outbox.DeliverMessages(t.Context()), ErrSuspended)
	require.ErrorIs(t, UpdateLocally(t.Context(), f.leader, "", requireUnsuspended), ErrSuspended)
	f.requireQueueLengths(1, 0)

	require.NoError(t, updateBackup(2, EndSuspension))
	require.NoError(t, outbox.DeliverMessages(t.Context()))
	f.requireQueueLengths(0, 1)
	require.ErrorIs(t, updateBackup(0, RenewSuspension), errkind.Conflict)
	require.ErrorIs(t, updateBackup(1, EndSuspension), errkind.Conflict)
}
