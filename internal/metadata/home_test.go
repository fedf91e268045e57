package metadata

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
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
	object, err := runUpdate(s.home, isNeverGone.prepareCompletion, request)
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
	require.Len(s.t, listRows(s.t, s.home.takeSnapshot(), extentTable), len(s.parts))
}

func testReleaseBeforeCommit(s *homeScript) {
	s.completePart(1)
	s.transferKey(skipPause, "a", 3)
	found, err := s.tablets[3].getObject("a")
	require.NoError(s.t, err)
	require.NoError(s.t, s.deleteVersion(3, s.upload.ObjectAddress))
	s.deliverToHome(skipPause, 3, 1)
	// A reader has found the version before its deletion.
	s.requireWholeVersion(s.home.takeSnapshot(), found.Object, nil)
	s.home.collectGarbage(getFutureTime())
	s.deliverToHome(skipPause, 2, 1)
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
