package metadata

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/knownbug"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/shard"
)

func TestCompletionFreesReplacedAndUnusedParts(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", 1000)
	upload := f.createUpload("key")
	f.uploadPart(upload, 1, 11, 12)
	first := f.uploadPart(upload, 1, minPartSize-1, 1)
	f.uploadPart(upload, 2, 13)
	last := f.uploadPart(upload, 3, 14)
	f.uploadPart(upload, 4, 15)
	late := f.writeBody(upload, NewBodyID(), 16, 17)

	object, err := f.completeUpload(upload, first, last)
	require.NoError(t, err)
	require.EqualValues(t, minPartSize+14, object.Size)
	require.Regexp(t, "^[0-9a-f]{32}-2$", object.ETag)
	repeated, err := f.completeUpload(upload, first, last)
	require.NoError(t, err)
	require.Equal(t, object.ETag, repeated.ETag)
	_, err = f.completeUpload(upload, first)
	require.ErrorIs(t, err, ErrNoSuchUpload)
	require.ErrorIs(t, applyUpdate(f, commitPart, newPartRequest(late, 3)), ErrNoSuchUpload)
	require.ErrorIs(t, applyUpdate(f, abortUpload, upload), ErrNoSuchUpload)

	f.expireUploads(Cutoffs{Lease: getFutureTime(), Upload: getFutureTime()})
	f.collectGarbage(getFutureTime())
	f.requireLiveBytes(object.Size)
	f.deleteKeys("key")
	f.requireNoLeak()
}

func TestRefusedCompletionKeepsTheUpload(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", 1)
	upload := f.createUpload("key")
	large, small, last := f.uploadPart(
		upload,
		1,
		minPartSize,
	), f.uploadPart(
		upload,
		2,
		minPartSize-1,
	), f.uploadPart(
		upload,
		4,
		1,
	)
	for name, parts := range map[string][]PartReference{
		"absent":    {large, {Number: 3, ETag: last.ETag}},
		"duplicate": {large, large},
		"ETag":      {large, {Number: 4, ETag: small.ETag}},
		"not hex":   {{Number: 1, ETag: "xyz"}},
		"checksum":  {{Number: 1, ETag: large.ETag, Checksum: Checksum{"CRC32", "AAAAAA=="}}},
	} {
		_, err := f.completeUpload(upload, parts...)
		require.ErrorIs(t, err, ErrInvalidPart, name)
	}
	_, err := f.completeUpload(upload, small, last)
	require.ErrorIs(t, err, ErrPartTooSmall)
	conditional := CompleteUploadRequest{
		upload,
		Completion{Parts: []PartReference{large}, Condition: WriteCondition{IfAbsent: true}},
	}
	require.ErrorIs(t, applyUpdate(f, completeUpload, conditional), ErrPreconditionFailed)

	require.False(t, f.collectGarbage(time.Time{}))
	page, err := runView(f, listParts, ListPartsRequest{ContentAddress: upload, AfterNumber: 1, Limit: 10})
	require.NoError(t, err)
	require.Len(t, page.Parts, 2)
	_, err = f.completeUpload(upload, large, small)
	require.NoError(t, err)
}

func TestBodyEnqueuedWithItsContentIsFreedOnce(t *testing.T) {
	f := newFixture(t)
	upload := f.createUpload("key")
	f.uploadPart(upload, 1, 10, 20)
	f.uploadPart(upload, 1, 30)
	unfinished := f.writeBody(upload, NewBodyID(), 40, 50)
	require.NoError(t, applyUpdate(f, abortUpload, upload))
	require.NoError(t, applyUpdate(f, abortBody, unfinished))
	f.requireNoLeak()
}

func TestUploadExpiresAfterItsLastPart(t *testing.T) {
	f := newFixture(t)
	idle, active := f.createUpload("idle"), f.createUpload("active")
	f.uploadPart(idle, 1, 10)
	request := newPartRequest(f.writeBody(active, NewBodyID(), 20), 1)
	modifiedAt, err := runUpdate(f, commitPart, request)
	require.NoError(t, err)
	f.expireUploads(Cutoffs{Upload: modifiedAt.Add(-time.Nanosecond)})
	f.collectGarbage(time.Time{})
	f.requireLiveBytes(20)
	require.ErrorIs(t, applyUpdate(f, abortUpload, idle), ErrNoSuchUpload)
	require.NoError(t, applyUpdate(f, abortUpload, active))
	f.requireNoLeak()
}

func TestPiecePagesCoverEveryRange(t *testing.T) {
	f := newFixture(t)
	upload := f.createUpload("key")
	partRows := [][]int64{
		slices.Repeat([]int64{minPartSize / 64}, maxPieceCount+3),
		{minPartSize},
		{minPartSize, shard.BlockSize, 1},
		{},
	}
	var references []PartReference
	for index, rowLengths := range partRows {
		references = append(references, f.uploadPart(upload, index+1, rowLengths...))
	}
	object, err := f.completeUpload(upload, references...)
	require.NoError(t, err)

	var rowOffset, rowBlock int64
	for _, length := range slices.Concat(partRows...) {
		for _, start := range []int64{rowOffset, rowOffset + length - 1} {
			pieces, err := runView(f, listPieces, object.NewPieceRequest(start, object.Size))
			require.NoError(t, err)
			require.Equal(t, shard.Extent{Volume: f.volume, Block: rowBlock, Length: length}, pieces[0].Extent)
			end := rowOffset
			for _, piece := range pieces {
				require.Equal(t, end, piece.Offset)
				end = piece.GetEnd()
			}
			require.True(
				t,
				len(pieces) == maxPieceCount || len(pieces) < maxPieceCount && end == object.Size,
				"%d pieces end at %d",
				len(pieces),
				end,
			)

			pieces, err = runView(f, listPieces, object.NewPieceRequest(start, rowOffset+length))
			require.NoError(t, err)
			require.Len(t, pieces, 1)
		}
		rowOffset, rowBlock = rowOffset+length, rowBlock+shard.GetRowShape(
			length,
			NewDefaultSettings().Code.DataSlots,
		).ChunkBlocks
	}
	require.Equal(t, object.Size, rowOffset)
}

func TestDeleteMarkerIsNoCompletedUpload(t *testing.T) {
	f := newFixture(t)
	f.configureBucket(bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled})
	f.deleteKeys("key")
	// A delete marker has the zero content ID and no ETag, and an invalid part ETag yields no ETag either.
	_, err := f.completeUpload(
		ContentAddress{ObjectAddress: ObjectAddress{f.bucket, "key"}},
		PartReference{Number: 1, ETag: "invalid"},
	)
	require.ErrorIs(t, err, ErrNoSuchUpload)
}

func TestRepeatedCompletionFindsNoncurrentVersion(t *testing.T) {
	f := newFixture(t)
	f.configureBucket(bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled})
	upload := f.createUpload("key")
	part := f.uploadPart(upload, 1, 10)
	completed, err := f.completeUpload(upload, part)
	require.NoError(t, err)
	f.putObject("key", 1)
	f.deleteKeys("key")
	versions := f.listAllVersions()

	repeated, err := f.completeUpload(upload, part)
	require.NoError(t, err)
	require.Equal(t, completed.VersionID, repeated.VersionID)
	require.Equal(t, versions, f.listAllVersions())
	_, err = f.completeUpload(upload, PartReference{Number: 1, ETag: "00"})
	require.ErrorIs(t, err, ErrNoSuchUpload)

	f.deleteTargets(DeleteTarget{Key: "key", VersionID: completed.VersionID})
	versions = f.listAllVersions()
	repeated, err = f.completeUpload(upload, part)
	require.NoError(t, err)
	require.Equal(t, completed.VersionID, repeated.VersionID)
	require.Equal(t, versions, f.listAllVersions())
	f.collectGarbage(getFutureTime())
	_, err = f.completeUpload(upload, part)
	require.ErrorIs(t, err, ErrNoSuchUpload)
	knownbug.ExpectFailure(t, "K12", err)
}

func TestRepeatedCompletionSucceedsAfterOverwrites(t *testing.T) {
	for versioning, overwriteCount := range map[bucketmeta.Versioning]int{bucketmeta.Unversioned: 1, bucketmeta.VersioningEnabled: 1001} {
		t.Run(string(versioning), func(t *testing.T) {
			f := newFixture(t)
			f.configureBucket(bucketmeta.Configuration{Versioning: versioning})
			upload := f.createUpload("key")
			part := f.uploadPart(upload, 1, 10)
			completed, err := f.completeUpload(upload, part)
			require.NoError(t, err)
			f.deleteKeys(slices.Repeat([]string{"key"}, overwriteCount)...)
			current := f.putObject("key", 1)

			repeated, err := f.completeUpload(upload, part)
			require.NoError(t, err)
			require.Equal(t, []any{completed.ETag, completed.VersionID}, []any{repeated.ETag, repeated.VersionID})
			response, err := f.getObject("key")
			require.NoError(t, err)
			require.Equal(t, current.Content, response.Object.Content)

			parts := []PartReference{part}
			require.ErrorIs(
				t,
				applyUpdate(f, completeUpload, CompleteUploadRequest{upload, Completion{Parts: parts, Size: new(int64(11))}}),
				errkind.Invalid,
			)
			require.ErrorIs(
				t,
				applyUpdate(
					f,
					completeUpload,
					CompleteUploadRequest{upload, Completion{Parts: parts, Checksum: Checksum{"CRC32", "AAAAAA=="}}},
				),
				ErrBadChecksum,
			)
			_, err = f.completeUpload(upload, PartReference{Number: 1, ETag: part.ETag, Checksum: Checksum{"CRC32", "AAAAAA=="}})
			require.ErrorIs(t, err, ErrInvalidPart)
			_, err = f.completeUpload(upload, PartReference{Number: 7, ETag: part.ETag})
			require.ErrorIs(t, err, ErrNoSuchUpload)
			upload.Key = "other"
			_, err = f.completeUpload(upload, part)
			require.ErrorIs(t, err, ErrNoSuchUpload)
		})
	}
}
