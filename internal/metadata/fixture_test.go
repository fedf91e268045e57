package metadata

import (
	"crypto/md5"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/metadatatest"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

// reservedBlockCount is the cursor of a new volume of a fixture.
const reservedBlockCount = 1 << 30

// fixture is a tablet with the marker of one bucket and one open volume.
type fixture struct {
	t         *testing.T
	leader    *tablet.Leader
	bucket    bucketmeta.BucketID
	volume    shard.VolumeID
	nextBlock int64
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{t: t, leader: tablettest.StartLeader(t), bucket: bucketmeta.BucketID(NewContentID())}
	require.NoError(t, f.updateMarker(CreateMarker, 0))
	f.openVolume()
	return f
}

func runUpdate[Request, Response any](
	f *fixture,
	update func(*tablet.Transaction, Request) (Response, error),
	request Request,
) (Response, error) {
	return tablet.Update(
		f.t.Context(),
		f.leader,
		tablet.RequestID{},
		"",
		func(transaction *tablet.Transaction) (Response, error) {
			return update(transaction, request)
		},
	)
}

// applyUpdate is runUpdate without the response.
func applyUpdate[Request, Response any](
	f *fixture,
	update func(*tablet.Transaction, Request) (Response, error),
	request Request,
) error {
	_, err := runUpdate(f, update, request)
	return err
}

func runView[Request, Response any](
	f *fixture,
	read func(tablet.Reader, Request) (Response, error),
	request Request,
) (Response, error) {
	return tablet.View(
		f.t.Context(),
		f.leader,
		func(reader tablet.Reader) (Response, error) { return read(reader, request) },
	)
}

// countReads is runView with a metadatatest.CountingReader. It requires that read succeeds.
func countReads[Request, Response any](
	f *fixture,
	read func(tablet.Reader, Request) (Response, error),
	request Request,
) (Response, map[byte]int) {
	readCounts := map[byte]int{}
	response, err := runView(f, func(reader tablet.Reader, request Request) (Response, error) {
		return read(metadatatest.CountingReader{Reader: reader, ReadCounts: readCounts}, request)
	}, request)
	require.NoError(f.t, err)
	return response, readCounts
}

func (f *fixture) requireUpdate(update func(*tablet.Transaction) error) {
	f.t.Helper()
	require.NoError(f.t, tablet.UpdateLocally(f.t.Context(), f.leader, "", update))
}

func (f *fixture) updateMarker(action MarkerAction, epoch uint64) error {
	return applyUpdate(f, updateMarker, MarkerRequest{Bucket: f.bucket, Action: action, DeletionEpoch: epoch})
}

func (f *fixture) openVolume() { f.volume = f.createVolume(volumemeta.GeneralVolume) }

func (f *fixture) createVolume(kind volumemeta.VolumeKind) shard.VolumeID {
	volume := volumemeta.Volume{Code: NewDefaultSettings().Code, Kind: kind}
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		allocation, err := volumemeta.CreateVolume(transaction, 1, 0, &volume, math.MaxInt32)
		volumemeta.ReserveBlocks(transaction, volume.ID, allocation, reservedBlockCount)
		return err
	})
	return volume.ID
}

func (f *fixture) getVolumeState() volumemeta.VolumeState {
	state, err := runView(f, volumemeta.ReadVolumeState, f.volume)
	require.NoError(f.t, err)
	return state
}

func (f *fixture) swapVolume(current volumemeta.VersionedVolume, next *volumemeta.Volume) error {
	return tablet.UpdateLocally(
		f.t.Context(),
		f.leader,
		"",
		func(transaction *tablet.Transaction) error { return volumemeta.SwapVolume(transaction, current, next) },
	)
}

func (f *fixture) sealVolume() {
	current := f.getVolumeState().VersionedVolume
	next := current.CloneVolume()
	next.IsSealed = true
	require.NoError(f.t, f.swapVolume(current, &next))
}

func (f *fixture) newAddress(key string) ContentAddress {
	return ContentAddress{ObjectAddress{f.bucket, key}, NewContentID()}
}

// addRow returns request with the body's next row, of length bytes.
func (f *fixture) addRow(request BodyRequest, length int64) BodyRequest {
	request.Extent, request.EndOffset = &shard.Extent{
		Volume: f.volume,
		Block:  f.nextBlock,
		Length: length,
	}, request.EndOffset+length
	f.nextBlock += shard.GetRowShape(length, NewDefaultSettings().Code.DataSlots).ChunkBlocks
	return request
}

// writeBody registers all rows but the last, and returns the request that finishes the body.
func (f *fixture) writeBody(address ContentAddress, body BodyID, rowLengths ...int64) BodyRequest {
	request := BodyRequest{ContentAddress: address, Body: body}
	for index, length := range rowLengths {
		request = f.addRow(request, length)
		if index < len(rowLengths)-1 {
			require.NoError(f.t, applyUpdate(f, extendBody, request))
			request.HasLease = true
		}
	}
	return request
}

func (f *fixture) commitBody(body BodyRequest) error {
	object := Object{Content: body.Content, Size: body.EndOffset, ETag: body.Content.String()}
	return applyUpdate(f, commitObject, CommitObjectRequest{BodyRequest: body, Object: object})
}

func (f *fixture) putObject(key string, rowLengths ...int64) ContentAddress {
	address := f.newAddress(key)
	require.NoError(f.t, f.commitBody(f.writeBody(address, BodyID{}, rowLengths...)))
	return address
}

func (f *fixture) deleteKeys(keys ...string) {
	request := DeleteRequest{Bucket: f.bucket}
	for _, key := range keys {
		request.Targets = append(request.Targets, DeleteTarget{Key: key})
	}
	require.NoError(f.t, applyUpdate(f, deleteObjects, request))
}

func (f *fixture) getObject(key string) (GetResponse, error) {
	return runView(f, getObject, GetRequest{ObjectAddress: ObjectAddress{f.bucket, key}, IncludePieces: true})
}

func (f *fixture) createUpload(key string) ContentAddress {
	address := ObjectAddress{f.bucket, key}
	upload, err := runUpdate(f, createUpload, CreateUploadRequest{ObjectAddress: address})
	require.NoError(f.t, err)
	return ContentAddress{address, upload.ID}
}

func newPartRequest(body BodyRequest, number int) CommitPartRequest {
	part := Part{Number: number, Body: body.Body, Size: body.EndOffset, ETag: fmt.Sprintf("%x", md5.Sum(body.Body[:]))}
	return CommitPartRequest{BodyRequest: body, Part: part}
}

func (f *fixture) uploadPart(upload ContentAddress, number int, rowLengths ...int64) PartReference {
	request := newPartRequest(f.writeBody(upload, NewBodyID(), rowLengths...), number)
	require.NoError(f.t, applyUpdate(f, commitPart, request))
	return PartReference{Number: number, ETag: request.Part.ETag}
}

func (f *fixture) completeUpload(upload ContentAddress, parts ...PartReference) (Object, error) {
	return runUpdate(
		f,
		completeUpload,
		CompleteUploadRequest{ContentAddress: upload, Completion: Completion{Parts: parts}},
	)
}

// getFutureTime returns a cutoff after every lease, pin and garbage entry that exists.
func getFutureTime() time.Time { return time.Now().Add(time.Hour) }

// collectGarbage ignores the garbage delay, and the pins that expire before leaseCutoff.
func (f *fixture) collectGarbage(leaseCutoff time.Time) (hasFreed bool) {
	volumes, err := CollectGarbage(f.t.Context(), f.leader, Cutoffs{Garbage: getFutureTime(), Lease: leaseCutoff})
	require.NoError(f.t, err)
	return len(volumes) > 0
}

func (f *fixture) expireUploads(cutoffs Cutoffs) {
	require.NoError(f.t, ExpireUploads(f.t.Context(), f.leader, cutoffs))
}

func (f *fixture) requireLiveBytes(expected int64) {
	f.t.Helper()
	require.Equal(f.t, expected, f.getVolumeState().Usage.LogicalBytes)
}

// countRecords returns the number of records by table prefix.
func (f *fixture) countRecords() map[string]int {
	counts, err := tablet.View(f.t.Context(), f.leader, func(reader tablet.Reader) (map[string]int, error) {
		counts := map[string]int{}
		return counts, reader.Scan(nil, nil, func(key, _ []byte, _ uint64) (bool, error) {
			counts[string(key[:1])]++
			return true, nil
		})
	})
	require.NoError(f.t, err)
	return counts
}

// requireNoLeak collects garbage, deletes the volume and the marker, and expects only the volume sequence to remain.
func (f *fixture) requireNoLeak() {
	f.t.Helper()
	f.collectGarbage(time.Time{})
	state := f.getVolumeState()
	require.Equal(f.t, volumemeta.Usage{BlocksByUsedSlots: map[int]int64{}}, state.Usage)
	require.NoError(f.t, f.swapVolume(state.VersionedVolume, nil))
	require.NoError(f.t, f.updateMarker(RemoveMarker, 0))
	require.Equal(f.t, map[string]int{string(rune(volumemeta.SequenceTable)): 1}, f.countRecords())
}
