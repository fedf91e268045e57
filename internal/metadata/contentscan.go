package metadata

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"

	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// contentBufferSize is the number of records that a scan reads ahead in each table.
const contentBufferSize = 256

// ContentPosition orders the contents of a bucket: by key, then the versions from the newest on, then the uploads. A
// content keeps it when its key moves to another tablet, and a version when it becomes current or noncurrent.
type ContentPosition struct {
	_   struct{} `cbor:",toarray"`
	Key string
	// Upload is zero for a version.
	Upload ContentID
	// Age is 0 for an upload, and otherwise math.MaxUint64 less the version's sequence number.
	Age uint64
}

// Compare is negative if position precedes other.
func (position ContentPosition) Compare(other ContentPosition) int {
	return cmp.Or(
		strings.Compare(position.Key, other.Key),
		bytes.Compare(position.Upload[:], other.Upload[:]),
		cmp.Compare(position.Age, other.Age),
	)
}

// ContentSpan is the contents of a bucket from Start on whose keys are less than End, unless that is empty.
type ContentSpan struct {
	Bucket bucketmeta.BucketID
	Start  ContentPosition
	End    string
	// Slots is empty for AllSlots.
	Slots keyspace.SlotSet
}

// ScannedContent is a version or an unfinished upload.
type ScannedContent struct {
	ContentReference
	Position ContentPosition
	// Exactly one of VersionID and UploadID is not empty.
	VersionID VersionID
	UploadID  string
	// Home is 0 for a local content.
	Home tablet.ID
}

// ScanContents visits span in order until visit returns false. It returns the position of the following content, or nil
// at the end. It fails with ErrKeyMoved unless the tablet owns all keys up to there. A deleted bucket is empty.
func ScanContents(
	reader tablet.Reader, span ContentSpan, visit func(ScannedContent) (more bool, err error),
) (next *ContentPosition, err error) {
	request := ListRequest{
		Bucket: span.Bucket,
		Keys:   keyspace.KeyRange{Start: span.Start.Key, End: span.End},
		Slots:  span.Slots,
	}
	visitSlots := func(content ScannedContent) (bool, error) {
		if span.Slots != "" && !span.Slots.HasKey(content.Position.Key) {
			return true, nil
		}
		return visit(content)
	}
	_, err = listOwnedKeys(reader, request, func(_ marker, owned ListRequest) (_ ListPage, err error) {
		span.End = owned.Keys.End
		next, err = mergeContents(newContentStreams(reader, span), visitSlots)
		return ListPage{IsTruncated: next != nil}, err
	})
	if errors.Is(err, ErrBucketClosed) || errors.Is(err, bucketmeta.ErrNoSuchBucket) {
		return next, nil
	}
	return next, err
}

func mergeContents(streams []*contentStream, visit func(ScannedContent) (bool, error)) (*ContentPosition, error) {
	for more := true; ; {
		var first *contentStream
		for _, stream := range streams {
			if err := stream.fillBuffer(); err != nil {
				return nil, err
			}
			if len(stream.buffer) > 0 && (first == nil || stream.getPosition().Compare(first.getPosition()) < 0) {
				first = stream
			}
		}
		if first == nil {
			return nil, nil
		}
		if !more {
			return new(first.getPosition()), nil
		}
		var err error
		if more, err = visit(first.buffer[0]); err != nil {
			return nil, err
		}
		first.buffer = first.buffer[1:]
	}
}

// contentStream reads one table in the order of ContentPosition.
type contentStream struct {
	buffer []ScannedContent
	// fillBuffer leaves buffer empty only at the end.
	fillBuffer func() error
}

func (stream *contentStream) getPosition() ContentPosition { return stream.buffer[0].Position }

func newContentStreams(reader tablet.Reader, span ContentSpan) []*contentStream {
	address := ObjectAddress{span.Bucket, span.Start.Key}
	historyStart := address.getHistoryKey(math.MaxUint64 - span.Start.Age)
	uploadStart := ContentAddress{address, span.Start.Upload}.getUploadKey()
	return []*contentStream{
		newContentStream(reader, span, objectTable, address.getObjectKey(), newScannedVersion),
		newContentStream(reader, span, historyTable, historyStart, newScannedVersion),
		newContentStream(reader, span, uploadTable, uploadStart, newScannedUpload),
	}
}

// newContentStream takes a start that precedes all records of span.
func newContentStream[Record any](
	reader tablet.Reader, span ContentSpan, records table.Table[Record], start []byte,
	newContent func(table.Row[Record]) ScannedContent,
) *contentStream {
	_, end := encodeBounds(keyspace.KeyRange{End: span.End}, span.Bucket)
	stream := &contentStream{}
	stream.fillBuffer = func() error {
		if len(stream.buffer) > 0 || start == nil {
			return nil
		}
		first := start
		start = nil
		return records.ScanRange(reader, first, end, func(row table.Row[Record]) (bool, error) {
			if len(stream.buffer) == contentBufferSize {
				start = slices.Clone(row.Key)
			} else if content := newContent(row); content.Position.Compare(span.Start) >= 0 {
				stream.buffer = append(stream.buffer, content)
			}
			return start == nil, nil
		})
	}
	return stream
}

func newScannedVersion(row table.Row[Object]) ScannedContent {
	version := row.Record
	return ScannedContent{
		ContentReference: ContentReference{
			Content: version.Content, Size: version.Size, PartCount: version.PartCount, Encryption: version.Encryption,
		},
		Position:  ContentPosition{Key: parseObjectKey(row.Key), Age: math.MaxUint64 - version.Sequence},
		VersionID: version.GetVersionID(),
		Home:      version.Home,
	}
}

func newScannedUpload(row table.Row[Upload]) ScannedContent {
	upload := row.Record
	return ScannedContent{
		ContentReference: ContentReference{Content: upload.ID, IsUpload: true},
		Position:         ContentPosition{Key: upload.Key, Upload: upload.ID},
		UploadID:         upload.ID.String(),
		Home:             upload.Home,
	}
}
