package metadata

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/suspension"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
	"restripe/internal/tablet/tablettest"
)

// homeScript has an upload with two parts and a body with a lease on home, whose key "a" has moved to owner.
type homeScript struct {
	*homeModel
	home, owner *fixture
	upload      ContentAddress
	parts       []CommitPartRequest
	body        BodyRequest
}

// These races are too rare for TestForeignContentModel.
func TestForeignContentRaces(t *testing.T) {
	for name, test := range map[string]func(*homeScript){
		"earlier fence": testEarlierFence, "expiry of copies": testExpiryOfCopies, "late handover": testLateHandover,
		"release before commit": testReleaseBeforeCommit, "snapshot of an earlier assembly": testSnapshotOfEarlierAssembly,
		"recount after a transfer": testRecountAfterTransfer, "collection of an abandoned body": testAbandonedBody,
		"repetition after a release": testRepetitionAfterRelease, "repetition after an abort": testRepetitionAfterAbort,
		"renewal of a ticket": testTicketRenewal,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newHomeModel(t, 1, map[string]int{})
			s := &homeScript{
				homeModel: m,
				home:      m.tablets[1],
				owner:     m.tablets[2],
				upload:    m.tablets[1].createUpload("a"),
			}
			for number := range 2 {
				s.parts = append(
					s.parts,
					newPartRequest(m.addRow(1, BodyRequest{ContentAddress: s.upload, Body: NewBodyID()}), 1+number),
				)
				require.NoError(t, applyUpdate(s.home, commitPart, s.parts[number]))
			}
			s.body = m.addRow(1, BodyRequest{ContentAddress: s.home.newAddress("a")})
			require.NoError(t, applyUpdate(s.home, extendBody, s.body))
			m.transferKey(skipPause, "a", 2)
			test(s)
			require.Equal(t, m.versions, m.requireConsistent(m.takeSnapshots()))
			m.requireNoLeak()
		})
	}
}

// F832.
func TestTransferKeepsTheExpiryOfAnUpload(t *testing.T) {
	m := newHomeModel(t, 1, map[string]int{})
	home, owner, now := m.tablets[1], m.tablets[2], time.Now()
	address := home.createUpload("a")
	home.requireUpdate(func(transaction *tablet.Transaction) error {
		upload, err := getUpload(transaction, address)
		upload.StartedAt = now.Add(-5 * time.Hour)
		uploadTable.Put(transaction, address.getUploadKey(), upload)
		for index, age := range []time.Duration{2 * time.Hour, 4 * time.Hour} {
			partTable.Put(transaction, table.AppendInteger(address.Content[:], index+1), Part{ModifiedAt: now.Add(-age)})
		}
		return err
	})
	m.transferKey(skipPause, "a", 2)
	owner.expireUploads(Cutoffs{Upload: now.Add(-3 * time.Hour)})
	require.Equal(t, 1, owner.countRecords()[string(rune(uploadTable))], "the newest part follows the cutoff")
	owner.expireUploads(Cutoffs{Upload: now.Add(-time.Hour)})
	require.Zero(t, owner.countRecords()[string(rune(uploadTable))])
}

func skipPause() {}

func (s *homeScript) takeFence() int64 {
	upload, err := s.fenceUpload(skipPause, s.upload)
	require.NoError(s.t, err)
	return upload.FencedAt
}

// preparePart prepares a completion with parts[index] alone.
func (s *homeScript) preparePart(fence int64, index int) (CompletionCommit, error) {
	request := PreparationRequest{CompleteUploadRequest: CompleteUploadRequest{ContentAddress: s.upload}, Fence: fence}
	request.Parts = []PartReference{{Number: index + 1, ETag: s.parts[index].Part.ETag}}
	object, err := runUpdate(s.home, isNeverUnreadable.prepareCompletion, request)
	return CompletionCommit{ContentAddress: s.upload, Fence: fence, Object: object}, err
}

func (s *homeScript) completePart(index int) {
	commit, err := s.preparePart(s.takeFence(), index)
	require.NoError(s.t, err)
	require.NoError(s.t, applyUpdate(s.tablets[s.bucket.SelectTablet("a")], commitCompletion, commit))
	s.addVersion("a", s.upload.Content, s.parts[index].Body)
}

func testEarlierFence(s *homeScript) {
	overtaken, err := s.preparePart(s.takeFence(), 0)
	require.NoError(s.t, err)
	lateFence := s.takeFence()
	require.ErrorIs(s.t, applyUpdate(s.owner, commitCompletion, overtaken), ErrFenced)
	s.completePart(1)
	_, err = s.preparePart(lateFence, 0)
	require.ErrorIs(s.t, err, ErrFenced)
	latePart := newPartRequest(s.addRow(1, BodyRequest{ContentAddress: s.upload, Body: NewBodyID()}), 2)
	latePart.Fence = lateFence
	require.ErrorIs(s.t, applyUpdate(s.home, commitPart, latePart), ErrFenced)
}

// The source of a transfer still has the records that its destination goes on to commit.
func testExpiryOfCopies(s *homeScript) {
	require.NoError(s.t, applyUpdate(s.owner, createTicket, TicketRequest{s.body.ContentAddress, 1}))
	require.NoError(s.t, applyUpdate(s.home, handOverBody, s.body))
	s.transferKey(func() {
		s.owner.expireUploads(Cutoffs{Lease: getFutureTime(), Upload: getFutureTime()})
		s.deliverToHome(skipPause, 2, 1)
	}, "a", 3)
	commit := CommitObjectRequest{BodyRequest: s.body, Object: Object{Content: s.body.Content, Size: s.body.EndOffset}}
	require.NoError(s.t, applyUpdate(s.tablets[3], commitForeignObject, commit))
	s.addVersion("a", s.body.Content, BodyID{})
	s.completePart(0)
}

func testLateHandover(s *homeScript) {
	require.NoError(s.t, applyUpdate(s.owner, createTicket, TicketRequest{s.body.ContentAddress, 1}))
	s.owner.expireUploads(Cutoffs{Lease: getFutureTime()})
	s.deliverToHome(skipPause, 2, 1)
	require.ErrorIs(s.t, applyUpdate(s.home, handOverBody, s.body), errkind.Unavailable)
}

// F1607.
func testTicketRenewal(s *homeScript) {
	listTickets := func() []table.Row[commitTicket] { return listRows(s.t, s.owner.takeSnapshot(), ticketTable) }
	require.NoError(s.t, applyUpdate(s.owner, createTicket, TicketRequest{s.body.ContentAddress, 1}))
	require.NoError(s.t, applyUpdate(s.home, handOverBody, s.body))
	s.owner.requireUpdate(func(transaction *tablet.Transaction) error {
		ticketTable.Put(transaction, s.body.getUploadKey(), commitTicket{1, transaction.GetTime().Add(-time.Hour)})
		return nil
	})
	require.ErrorIs(s.t, applyUpdate(s.home, renewTicket, s.body.ContentAddress), ErrKeyMoved)
	require.NoError(s.t, applyUpdate(s.owner, renewTicket, s.body.ContentAddress))
	s.owner.expireUploads(Cutoffs{Lease: time.Now()})
	require.Len(s.t, listTickets(), 1)

	// The expiry of a ticket that a late renewal had restored would free a committed content.
	commit := CommitObjectRequest{BodyRequest: s.body, Object: Object{Content: s.body.Content, Size: s.body.EndOffset}}
	require.NoError(s.t, applyUpdate(s.owner, commitForeignObject, commit))
	s.addVersion("a", s.body.Content, BodyID{})
	require.NoError(s.t, applyUpdate(s.owner, renewTicket, s.body.ContentAddress))
	require.Empty(s.t, listTickets())
}

func testAbandonedBody(s *homeScript) {
	requireAwaited := func(isExpected bool, since time.Time) {
		s.t.Helper()
		isAwaited, err := HasBodyWithoutWriter(s.home.takeSnapshot(), math.MaxUint64, since)
		require.NoError(s.t, err)
		require.Equal(s.t, isExpected, isAwaited)
	}
	requireAwaited(false, time.Now().Add(-time.Hour))
	requireAwaited(true, time.Now().Add(time.Minute))
	require.NoError(s.t, applyUpdate(s.owner, createTicket, TicketRequest{s.body.ContentAddress, 1}))
	require.NoError(s.t, applyUpdate(s.home, handOverBody, s.body))
	requireAwaited(true, time.Time{})
	s.owner.expireUploads(Cutoffs{Lease: getFutureTime()})
	s.deliverToHome(skipPause, 2, 1)
	requireAwaited(false, time.Now())
	// A request that precedes the expiry frees the body too.
	_, err := CollectGarbage(s.t.Context(), s.home.leader, Cutoffs{Index: 1})
	require.NoError(s.t, err)
	require.Len(s.t, listRows(s.t, s.home.takeSnapshot(), volumemeta.ExtentTable), len(s.parts))
}

// completeAndRemoveVersion leaves the commitMessage in tablet 2, and the releaseMessage in tablet 3.
func (s *homeScript) completeAndRemoveVersion() Object {
	s.completePart(1)
	s.transferKey(skipPause, "a", 3)
	found, err := s.tablets[3].getObject("a")
	require.NoError(s.t, err)
	targets := []DeleteTarget{{Key: "a", VersionID: found.Object.VersionID}}
	require.NoError(s.t, applyUpdate(s.tablets[3], deleteObjects, DeleteRequest{s.bucket.ID, targets}))
	delete(s.versions, "a")
	return found.Object
}

func testReleaseBeforeCommit(s *homeScript) {
	removed := s.completeAndRemoveVersion()
	s.deliverToHome(skipPause, 3, 1)
	// A reader has found the version before its deletion.
	s.requireWholeVersion(s.home.takeSnapshot(), removed, nil)
	s.home.collectGarbage(getFutureTime())
	s.deliverToHome(skipPause, 2, 1)
}

// repeatOnHome repeats the completion with parts[index] alone.
func (s *homeScript) repeatOnHome(index int) (Object, error) {
	request := CompleteUploadRequest{ContentAddress: s.upload}
	request.Parts = []PartReference{{Number: index + 1, ETag: s.parts[index].Part.ETag}}
	return runView(s.tablets[s.upload.Content.GetUploadHome()], repeatDecidedCompletion, request)
}

// The releaseMessage overtakes the commitMessage.
func testRepetitionAfterRelease(s *homeScript) {
	removed := s.completeAndRemoveVersion()
	_, err := s.repeatOnHome(1)
	require.ErrorIs(s.t, err, ErrUndecided)
	_, err = s.repeatOnHome(0)
	require.ErrorIs(s.t, err, ErrNoSuchUpload)
	// F1370.
	versionID, err := runView(s.tablets[2], findUndeliveredCompletion, s.upload)
	require.NoError(s.t, err)
	require.Equal(s.t, removed.VersionID, versionID)
	_, err = runView(s.tablets[3], findUndeliveredCompletion, s.upload)
	require.ErrorIs(s.t, err, ErrUndecided)
	for _, sender := range []tablet.ID{3, 2} {
		s.deliverToHome(skipPause, sender, 1)
		repeated, err := s.repeatOnHome(1)
		require.NoError(s.t, err)
		require.NotEmpty(s.t, repeated.VersionID)
		require.Equal(s.t, []any{removed.ETag, removed.VersionID}, []any{repeated.ETag, repeated.VersionID})
	}
}

func testRepetitionAfterAbort(s *homeScript) {
	_, err := s.preparePart(s.takeFence(), 0)
	require.NoError(s.t, err)
	require.NoError(s.t, applyUpdate(s.owner, abortUpload, s.upload))
	_, err = s.repeatOnHome(0)
	require.ErrorIs(s.t, err, ErrUndecided)
	_, err = runView(s.owner, findUndeliveredCompletion, s.upload)
	require.ErrorIs(s.t, err, ErrNoSuchUpload)
	s.deliverToHome(skipPause, 2, 1)
	_, err = s.repeatOnHome(0)
	require.ErrorIs(s.t, err, ErrNoSuchUpload)
}

func testSnapshotOfEarlierAssembly(s *homeScript) {
	_, err := s.preparePart(s.takeFence(), 0)
	require.NoError(s.t, err)
	earlierHome := s.home.takeSnapshot()
	s.completePart(1)
	snapshots := s.takeSnapshots()
	require.Empty(s.t, s.auditSnapshots(snapshots).StaleHomes)
	snapshots[1] = earlierHome
	require.Equal(s.t, []tablet.ID{1}, s.auditSnapshots(snapshots).StaleHomes)
}

// The conversion of a hashed bucket can move an upload of an earlier release before its parts have been counted.
func testRecountAfterTransfer(s *homeScript) {
	s.home.requireUpdate(func(transaction *tablet.Transaction) error {
		deletePartUsage(transaction, s.bucket.ID, s.upload.Content)
		return nil
	})
	require.NoError(s.t, RecountUsage(s.t.Context(), s.home.leader, func() error { return nil }))
	usages, err := ReadBucketUsage(s.home.takeSnapshot())
	require.NoError(s.t, err)
	require.Equal(
		s.t,
		BucketUsage{PartBytes: s.parts[0].Part.Size + s.parts[1].Part.Size, PartCount: 2},
		usages[s.bucket.ID],
	)
	s.home.requireUpdate(
		func(transaction *tablet.Transaction) error { return recountTable.DeletePrefix(transaction, nil) },
	)
}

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
	require.Len(f.t, listRows(f.t, records, volumemeta.GarbageTable), expectedGarbageCount)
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
	updateBackup := func(backup byte, action suspension.Action) error {
		return applyUpdate(f, suspension.ApplyRequest, suspension.Request{Backup: [16]byte{backup}, Action: action})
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
	require.NoError(t, updateBackup(2, suspension.Renew))
	require.ErrorIs(t, outbox.DeliverMessages(t.Context()), suspension.ErrSuspended)
	require.ErrorIs(
		t,
		tablet.UpdateLocally(t.Context(), f.leader, "", suspension.RequireUnsuspended),
		suspension.ErrSuspended,
	)
	f.requireQueueLengths(1, 0)

	require.NoError(t, updateBackup(2, suspension.End))
	require.NoError(t, outbox.DeliverMessages(t.Context()))
	f.requireQueueLengths(0, 1)
	require.ErrorIs(t, updateBackup(0, suspension.Renew), errkind.Conflict)
	require.ErrorIs(t, updateBackup(1, suspension.End), errkind.Conflict)
}
