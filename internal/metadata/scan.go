package metadata

import (
	"math"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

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
	parts, err := scanParts(
		reader,
		ListPartsRequest{ContentAddress: ContentAddress{Content: reference.Content}, Limit: math.MaxInt},
	)
	visitExtent := func(row table.Row[shard.Extent]) (bool, error) { return true, visit(Piece{Extent: row.Record}) }
	for _, part := range parts {
		size += part.Size
		if err := volumemeta.ExtentTable.Scan(
			reader,
			table.Span{Prefix: newBodyKey(reference.Content, part.Body)},
			visitExtent,
		); err != nil {
			return size, err
		}
	}
	return size, err
}
