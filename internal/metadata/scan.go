package metadata

import (
	"bytes"
	"math"
	"slices"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// GetBucketNames maps the ID of every bucket to its name. It is a method of the root tablet.
const GetBucketNames tablet.Method[Empty, map[BucketID]string] = "metadata.GetBucketNames"

func getBucketNames(reader tablet.Reader, _ Empty) (map[BucketID]string, error) {
	names := map[BucketID]string{}
	return names, bucketTable.Scan(reader, table.Span{}, func(row table.Row[Bucket]) (bool, error) {
		names[row.Record.ID] = row.Record.Name
		return true, nil
	})
}

// ScanVersions visits the current and then the noncurrent versions of all buckets of a tablet, from cursor on, until
// visit returns false. It returns the cursor of the following version, or nil at the end. The first cursor is nil.
func ScanVersions(reader tablet.Reader, cursor []byte, visit func(ObjectAddress, Object) (more bool, err error)) (next []byte, err error) {
	tables := []table.Table[Object]{objectTable, historyTable}
	if len(cursor) > 0 {
		tables, cursor = tables[max(0, slices.Index(tables, table.Table[Object](cursor[0]))):], cursor[1:]
	}
	more := true
	for _, source := range tables {
		err = source.Scan(reader, table.Span{Start: cursor}, func(row table.Row[Object]) (_ bool, err error) {
			if !more {
				next = source.NewKey(bytes.Clone(row.Key))
				return false, nil
			}
			more, err = visit(ObjectAddress{Bucket: BucketID(row.Key), Key: parseObjectKey(row.Key)}, row.Record)
			return true, err
		})
		if cursor = nil; err != nil || next != nil {
			break
		}
	}
	return next, err
}

// VisitPieces passes every piece of object to visit, in order. list has the contract of ListPieces.
func VisitPieces(object Object, list func(PieceRequest) ([]Piece, error), visit func(Piece) error) error {
	for request := object.NewPieceRequest(0, object.Size); request.Start < request.End; {
		pieces, err := list(request)
		if err != nil {
			return err
		}
		if len(pieces) == 0 || pieces[0].Offset != request.Start {
			return errkind.Conflict.Errorf("the version has been freed: it has no extent at offset %d", request.Start)
		}
		for _, piece := range pieces {
			if err := visit(piece); err != nil {
				return err
			}
			request.Start = piece.GetEnd()
		}
	}
	return nil
}

// VisitLocalPieces is VisitPieces on the leader itself.
func VisitLocalPieces(reader tablet.Reader, object Object, visit func(Piece) error) error {
	return VisitPieces(object, func(request PieceRequest) ([]Piece, error) { return listPieces(reader, request) }, visit)
}

// ContentReference is what a home needs to find the extents of a version or of an unfinished upload.
type ContentReference struct {
	Content ContentID
	// Size, PartCount and Encryption are those of a version.
	Size       int64
	PartCount  int
	Encryption *datakey.Envelope `cbor:",omitempty"`
	IsUpload   bool
}

// VisitPieces reads the home of the content, and returns its size. For an upload that is the sum of its parts, and the
// pieces have only their Extent.
func (reference ContentReference) VisitPieces(reader tablet.Reader, visit func(Piece) error) (size int64, err error) {
	if !reference.IsUpload {
		version := Object{
			Content: reference.Content, Size: reference.Size, PartCount: reference.PartCount,
			Encryption: reference.Encryption,
		}
		return version.Size, VisitLocalPieces(reader, version, visit)
	}
	parts, err := scanParts(reader, ListPartsRequest{ContentAddress: ContentAddress{Content: reference.Content}, Limit: math.MaxInt})
	visitExtent := func(row table.Row[Extent]) (bool, error) { return true, visit(Piece{Extent: row.Record}) }
	for _, part := range parts {
		size += part.Size
		if err := extentTable.Scan(reader, table.Span{Prefix: newBodyKey(reference.Content, part.Body)}, visitExtent); err != nil {
			return size, err
		}
	}
	return size, err
}

// ScannedContent is a version or an unfinished upload.
type ScannedContent struct {
	ContentReference
	Address ObjectAddress
	// Exactly one of VersionID and UploadID is not empty.
	VersionID VersionID
	UploadID  string
	// Home is 0 for a local content.
	Home tablet.ID
	// Cursor starts a scan at this content.
	Cursor []byte
}

// ScanContents is ScanVersions, followed by the unfinished uploads. It omits the keys that the tablet does not own.
func ScanContents(reader tablet.Reader, cursor []byte, visit func(ScannedContent) (more bool, err error)) (next []byte, err error) {
	more := true
	markers := map[BucketID]marker{}
	visitIfOwned := func(content ScannedContent) (_ bool, err error) {
		bucket, isKnown := markers[content.Address.Bucket]
		if !isKnown {
			bucket, _, err = markerTable.Get(reader, content.Address.Bucket[:])
			markers[content.Address.Bucket] = bucket
		}
		if err == nil && bucket.ownsKey(content.Address.Key) {
			more, err = visit(content)
		}
		return more, err
	}
	if !uploadTable.HasKey(cursor) {
		next, err = ScanVersions(reader, cursor, func(address ObjectAddress, version Object) (bool, error) {
			return visitIfOwned(newScannedVersion(address, version))
		})
		if cursor = uploadTable.NewKey(nil); err != nil || next != nil {
			return next, err
		}
	}
	err = uploadTable.Scan(reader, table.Span{Start: cursor[1:]}, func(row table.Row[Upload]) (bool, error) {
		if !more {
			next = uploadTable.NewKey(row.Key)
			return false, nil
		}
		upload := row.Record
		_, err := visitIfOwned(ScannedContent{
			ContentReference: ContentReference{Content: upload.ID, IsUpload: true}, Home: upload.Home,
			Address: ObjectAddress{BucketID(row.Key), upload.Key}, UploadID: upload.ID.String(), Cursor: uploadTable.NewKey(row.Key),
		})
		return true, err
	})
	return next, err
}

func newScannedVersion(address ObjectAddress, version Object) ScannedContent {
	content := ScannedContent{
		ContentReference: ContentReference{
			Content: version.Content, Size: version.Size, PartCount: version.PartCount, Encryption: version.Encryption,
		},
		Address: address, VersionID: version.GetVersionID(), Home: version.Home,
		Cursor: objectTable.NewKey(address.getObjectKey()),
	}
	if version.IsDeleteMarker || !version.NoncurrentAt.IsZero() {
		content.Cursor = historyTable.NewKey(address.getHistoryKey(version.Sequence))
	}
	return content
}
