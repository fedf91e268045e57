package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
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
	require.ErrorIs(t, commitWithID(overtaken), errkind.Unavailable)
	_, err := runView(f, getObject, GetRequest{ObjectAddress: ObjectAddress{f.bucket, "key"}, VersionID: first})
	require.NoError(t, err)

	beforeSuspension := proposeID()
	setVersioning(VersioningSuspended)
	require.ErrorIs(t, commitWithID(beforeSuspension), errkind.Unavailable)
}
