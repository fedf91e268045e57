package metadata

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/knownbug"
)

func TestCommitUsesProposedVersionID(t *testing.T) {
	f, now, epoch := newFixture(t), time.Now(), uint64(0)
	setVersioning := func(versioning Versioning) {
		epoch++
		request := MarkerRequest{Bucket: f.bucket, Action: ConfigureMarker, ConfigurationEpoch: epoch, Configuration: Configuration{Versioning: versioning}}
		require.NoError(t, applyUpdate(f, updateMarker, request))
	}
	proposeID := func() VersionID {
		now = now.Add(time.Minute)
		id, err := runView(f, proposeVersionID, ProposalRequest{ObjectAddress{f.bucket, "key"}, now})
		require.NoError(t, err)
		return id
	}
	commitWithID := func(id VersionID) error {
		return applyUpdate(f, commitObject, CommitObjectRequest{BodyRequest: BodyRequest{ContentAddress: f.newAddress("key")}, Condition: WriteCondition{ProposedID: &id}})
	}
	requireCommit := func(id VersionID) {
		require.NoError(t, commitWithID(id))
		current, err := f.getObject("key")
		require.NoError(t, err)
		require.Equal(t, id, current.Object.VersionID)
	}

	require.Empty(t, proposeID())
	requireCommit("")
	setVersioning(VersioningEnabled)
	require.ErrorIs(t, commitWithID(""), errkind.Unavailable)

	first, overtaken, last := proposeID(), proposeID(), proposeID()
	f.putObject("key", 1)
	requireCommit(first)
	f.putObject("key", 2)
	requireCommit(last)
	requireCommit(overtaken)
	require.ErrorIs(t, commitWithID(overtaken), errkind.Unavailable, "an ID must be unique")
	_, err := runView(f, getObject, GetRequest{ObjectAddress: ObjectAddress{f.bucket, "key"}, VersionID: first})
	require.NoError(t, err)

	beforeSuspension := proposeID()
	setVersioning(VersioningSuspended)
	require.ErrorIs(t, commitWithID(beforeSuspension), errkind.Unavailable)
}

func TestProposedIDsThatCommitInReverseOrderStayAddressable(t *testing.T) {
	f := newFixture(t)
	address := ObjectAddress{f.bucket, "key"}
	// expected holds the IDs from the newest to the oldest.
	expected := []VersionID{f.requireVersion("key", Object{})}
	f.configureBucket(Configuration{Versioning: VersioningEnabled})
	listIDsAfter := func(position VersionID) []VersionID {
		page, err := runView(f, listVersions, ListRequest{Bucket: f.bucket, ListQuery: ListQuery{After: "key", AfterVersion: position, Limit: 10}})
		require.NoError(t, err)
		ids := []VersionID{}
		for _, entry := range page.Entries {
			ids = append(ids, entry.Version.ID)
		}
		return ids
	}
	requireVersions := func() {
		entries := f.listAllVersions()
		require.Len(t, entries, len(expected))
		for index, id := range expected {
			version := entries[index].Version
			require.Equal(t, id, version.ID)
			require.Equal(t, index == 0, version.IsLatest)
			found, err := runView(f, getObject, GetRequest{ObjectAddress: address, VersionID: id})
			require.NoError(t, err)
			require.Equal(t, id, found.Object.GetVersionID())
			require.Equal(t, expected[index+1:], listIDsAfter(id))
			require.Equal(t, expected[index+1:], listIDsAfter(version.GetPosition()))
		}
	}

	// The second and third IDs encode the sequence numbers of other versions.
	for _, sequence := range []uint64{500, 500, 501, 300, 200} {
		id := newVersionID(sequence)
		request := CommitObjectRequest{BodyRequest: BodyRequest{ContentAddress: f.newAddress("key")}, Condition: WriteCondition{ProposedID: &id}}
		require.NoError(t, applyUpdate(f, commitObject, request))
		expected = slices.Insert(expected, 0, id)
		requireVersions()
	}
	expected = slices.Insert(expected, 0, f.requireVersion("key", Object{}))
	requireVersions()

	for _, index := range []int{2, 0, 0, 2} {
		deleted := f.listAllVersions()[index].Version
		f.deleteTargets(DeleteTarget{Key: "key", VersionID: deleted.ID})
		expected = slices.Delete(expected, index, index+1)
		requireVersions()
		require.Equal(t, expected[index:], listIDsAfter(deleted.GetPosition()))
		require.Equal(t, expected[index:], listIDsAfter(deleted.ID))
		_, err := runView(f, getObject, GetRequest{ObjectAddress: address, VersionID: deleted.ID})
		require.ErrorIs(t, err, ErrNoSuchVersion)
	}
	f.deleteAllVersions()
	require.Zero(t, f.countRecords()[string(rune(nullTable))])
	f.requireNoLeak()
}

func TestLongCopyCommitsAfterChangeOfVersioning(t *testing.T) {
	f := newFixture(t)
	id, err := runView(f, proposeVersionID, ProposalRequest{ObjectAddress{f.bucket, "key"}, time.Now()})
	require.NoError(t, err)
	f.configureBucket(Configuration{Versioning: VersioningEnabled})
	request := CommitObjectRequest{BodyRequest: BodyRequest{ContentAddress: f.newAddress("key")}, Condition: WriteCondition{ProposedID: &id}}
	knownbug.ExpectFailure(t, "F113", applyUpdate(f, commitObject, request))
}
