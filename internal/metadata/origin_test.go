package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) importVersion(origin Origin, isDeleteMarker bool) error {
	if !isDeleteMarker {
		body := f.writeBody(f.newAddress("key"), BodyID{}, 10)
		request := CommitObjectRequest{BodyRequest: body, Object: Object{Content: body.Content, Size: 10}}
		request.Condition.Origin = &origin
		return applyUpdate(f, commitObject, request)
	}
	request := DeleteRequest{Bucket: f.bucket, Targets: []DeleteTarget{{Key: "key", Origin: &origin}}}
	response, err := runUpdate(f, deleteObjects, request)
	if err != nil {
		return err
	}
	return response.Outcomes[0].Error.DecodeError()
}

func TestImportedVersionsKeepTheirIdentityAndOrder(t *testing.T) {
	const foreignID, highID, markerID = "3HL4kqtJlcpXroDTDmJ.rmSpXd3dIbrHY", "ffffffffffffffffffffffffffffffff", "marker-of-another-store"
	f, startTime := newFixture(t), time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	require.ErrorIs(t, f.importVersion(Origin{VersionID: foreignID}, false), ErrInvalidBucketState)
	lock := ObjectLock{IsEnabled: true, DefaultMode: Compliance, DefaultDays: 1}
	require.NoError(t, applyUpdate(f, updateMarker, MarkerRequest{
		Bucket: f.bucket, Action: ConfigureMarker, ConfigurationEpoch: 1,
		Configuration: Configuration{Versioning: VersioningEnabled, ObjectLock: lock},
	}))

	var previous VersionStamp
	for index, id := range []VersionID{NullVersion, foreignID, markerID, NullVersion, highID} {
		origin := Origin{
			VersionID:  id,
			ModifiedAt: startTime.AddDate(0, 0, index),
			ETag:       "etag-" + string(id),
			Previous:   previous,
		}
		require.NoError(t, f.importVersion(origin, id == markerID))
		require.ErrorIs(t, f.importVersion(origin, id == markerID), ErrPreconditionFailed, "a repetition")
		previous = VersionStamp{id, origin.ModifiedAt.Unix()}
	}
	require.ErrorIs(t, f.importVersion(Origin{VersionID: foreignID, Previous: previous}, false), ErrPreconditionFailed)
	f.putObject("key", 5)

	// Pages of one entry continue at each kind of ID.
	var ids []VersionID
	for query := (ListQuery{Limit: 1}); ; {
		page, err := runView(f, listVersions, ListRequest{Bucket: f.bucket, ListQuery: query})
		require.NoError(t, err)
		ids = append(ids, page.Entries[0].Version.ID)
		if !page.IsTruncated {
			break
		}
		query.After, query.AfterVersion = "key", page.Entries[0].Version.GetPosition()
	}
	require.Equal(t, []VersionID{highID, NullVersion, markerID, foreignID}, ids[1:])

	response, err := runView(f, getObject,
		GetRequest{ObjectAddress: ObjectAddress{f.bucket, "key"}, VersionID: foreignID})
	require.NoError(t, err)
	version := response.Object
	require.Equal(t, "etag-"+foreignID, version.ETag)
	require.Equal(t, []time.Time{startTime.AddDate(0, 0, 1), startTime.AddDate(0, 0, 2)},
		[]time.Time{version.ModifiedAt.UTC(), version.NoncurrentAt.UTC()})
	require.Zero(t, version.Attributes.Retention)
	require.Equal(t, f.sumRecords(), f.readBucketUsage())
}
