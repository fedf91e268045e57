package metadata

import (
	"bytes"
	"math"
	"slices"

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
	for request := (PieceRequest{Content: object.Content, IsMultipart: object.PartCount > 0, End: object.Size}); request.Start < request.End; {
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

// ScannedContent is a version, or an unfinished upload with the sum of its parts.
type ScannedContent struct {
	Address ObjectAddress
	// Exactly one of VersionID and UploadID is not empty.
	VersionID VersionID
	UploadID  string
	Size      int64
	// VisitPieces is valid only during the scan. The pieces of an upload have only their Extent.
	VisitPieces func(visit func(Piece) error) error
}

// ScanContents is ScanVersions, followed by the unfinished uploads.
func ScanContents(reader tablet.Reader, cursor []byte, visit func(ScannedContent) (more bool, err error)) (next []byte, err error) {
	more := true
	if !uploadTable.HasKey(cursor) {
		next, err = ScanVersions(reader, cursor, func(address ObjectAddress, version Object) (_ bool, err error) {
			more, err = visit(ScannedContent{Address: address, VersionID: version.GetVersionID(), Size: version.Size, VisitPieces: func(visit func(Piece) error) error {
				return VisitLocalPieces(reader, version, visit)
			}})
			return more, err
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
		content, err := newScannedUpload(reader, ContentAddress{ObjectAddress{Bucket: BucketID(row.Key), Key: row.Record.Key}, row.Record.ID})
		if err == nil {
			more, err = visit(content)
		}
		return true, err
	})
	return next, err
}

func newScannedUpload(reader tablet.Reader, upload ContentAddress) (ScannedContent, error) {
	parts, err := scanParts(reader, ListPartsRequest{ContentAddress: upload, Limit: math.MaxInt})
	content := ScannedContent{Address: upload.ObjectAddress, UploadID: upload.Content.String()}
	for _, part := range parts {
		content.Size += part.Size
	}
	content.VisitPieces = func(visit func(Piece) error) error {
		for _, part := range parts {
			span := table.Span{Prefix: newBodyKey(upload.Content, part.Body)}
			if err := extentTable.Scan(reader, span, func(row table.Row[Extent]) (bool, error) { return true, visit(Piece{Extent: row.Record}) }); err != nil {
				return err
			}
		}
		return nil
	}
	return content, err
}
