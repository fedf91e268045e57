package metadata

import (
	"maps"
	"slices"
	"time"

	"restripe/internal/base/codec"
	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/metadata/lifecycle"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// maxPieceCount is the size of a page of pieces.
const maxPieceCount = 64

// Methods that read objects.
const (
	GetObject tablet.Method[GetRequest, GetResponse] = "metadata.GetObject"
	// GetContent is a method of the home of a foreign version, for which GetObject returns neither parts nor pieces. Its
	// response has no Object. If the version has been freed since, it has no pieces, and parts fail with
	// errkind.Unavailable.
	GetContent tablet.Method[ContentRequest, GetResponse] = "metadata.GetContent"
	// ListPieces returns a later page of a pinned content.
	ListPieces tablet.Method[PieceRequest, []Piece] = "metadata.ListPieces"
	UpdatePin  tablet.Method[PinRequest, Empty]     = "metadata.UpdatePin"
)

// GetRequest reads a version of a key and, with IncludePieces, locates the start of Range.
type GetRequest struct {
	ObjectAddress
	VersionID     VersionID `cbor:",omitempty"`
	IncludePieces bool
	Range         *ByteRange
	// Parts selects parts of a multipart version. If it selects any, the first of them replaces Range.
	Parts PartSelection `cbor:",omitzero"`
}

// ContentRequest selects what GetRequest selects of Object, which is the result of its lookup.
type ContentRequest struct {
	GetRequest
	Object Object
}

// NeedsContent reports whether the request selects any parts or pieces.
func (request ContentRequest) NeedsContent() bool {
	return request.countParts() > 0 || request.IncludePieces && request.Object.Size > 0
}

func (request ContentRequest) countParts() int {
	return min(request.Parts.Limit, request.Object.PartCount-request.Parts.AfterNumber)
}

// PartSelection selects up to Limit parts whose number is greater than AfterNumber.
type PartSelection struct {
	AfterNumber, Limit int
}

// GetResponse holds a version, which may be a delete marker, its selected parts and its first page of pieces, from one
// snapshot.
type GetResponse struct {
	Object Object
	Pieces []Piece
	Parts  []Part `cbor:",omitempty"`
}

// Piece is an extent and its position in an object.
type Piece struct {
	_      struct{} `cbor:",toarray"`
	Extent shard.Extent
	Offset int64
	// VolumeVersion tells a gateway whether its cached volume record is current.
	VolumeVersion uint64
	// VolumeRecord is the stored record at that version, in the first piece of each volume in a page. It stays
	// encoded, because a gateway usually has it already.
	VolumeRecord []byte
	// Position is nil unless the content is encrypted. The extent is then longer than the object bytes that it holds.
	Position *BodyPosition
}

// BodyPosition locates the start of an extent in its body, which determines its key and nonces.
type BodyPosition struct {
	_      struct{} `cbor:",toarray"`
	Body   BodyID
	Offset int64
}

// DecodeVolume takes a piece that has a VolumeRecord.
func (piece Piece) DecodeVolume() (*volumemeta.VersionedVolume, error) {
	volume, err := codec.Decode[volumemeta.Volume](piece.VolumeRecord)
	return &volumemeta.VersionedVolume{Volume: volume, Version: piece.VolumeVersion}, err
}

// GetLength returns the number of object bytes in the piece.
func (piece Piece) GetLength() int64 {
	if piece.Position != nil {
		return datakey.GetPlaintextLength(piece.Extent.Length)
	}
	return piece.Extent.Length
}

// GetEnd returns the object offset after the piece.
func (piece Piece) GetEnd() int64 { return piece.Offset + piece.GetLength() }

// PieceRequest selects the pieces that overlap the object bytes [Start, End).
type PieceRequest struct {
	Content     ContentID
	IsMultipart bool
	IsEncrypted bool `cbor:",omitempty"`
	Start, End  int64
}

// NewPieceRequest selects the bytes [start, end) of the version.
func (object Object) NewPieceRequest(start, end int64) PieceRequest {
	return PieceRequest{
		Content: object.Content, IsMultipart: object.PartCount > 0, IsEncrypted: object.Encryption != nil,
		Start: start, End: end,
	}
}

// getVersion may return a delete marker. It sets Expiry, and reports the null version of a versioned bucket as
// NullVersion.
func getVersion(reader tablet.Reader, address ObjectAddress, id VersionID) (Object, error) {
	versions, err := loadVersionsForRead(reader, address)
	if err != nil {
		return Object{}, err
	}
	version, err := versions.requireVersion(id)
	if err != nil {
		return version, err
	}
	version.VersionID = versions.marker.getReportedID(version)
	version.Expiry, err = versions.getExpiry(version)
	return version, err
}

// getExpiry returns when the bucket's lifecycle rules delete version, if it is current.
func (versions *keyVersions) getExpiry(version Object) (lifecycle.Expiry, error) {
	if !versions.marker.HasLifecycle || version.IsDeleteMarker || !version.NoncurrentAt.IsZero() {
		return lifecycle.Expiry{}, nil
	}
	rules, err := decodedRules.getRules(
		versions.reader,
		ruleSetID{versions.address.Bucket, versions.marker.ConfigurationEpoch},
	)
	return rules.GetCurrentExpiry(newSubject(versions.address.Key, version), version.ModifiedAt), err
}

func newSubject(key string, version Object) lifecycle.Subject {
	return lifecycle.Subject{Key: key, Size: version.Size, Tags: version.Attributes.Tags}
}

func getObject(reader tablet.Reader, request GetRequest) (GetResponse, error) {
	object, err := getVersion(reader, request.ObjectAddress, request.VersionID)
	if err != nil || object.Home != 0 {
		return GetResponse{Object: object}, err
	}
	response, err := getContent(reader, ContentRequest{request, object})
	response.Object = object
	return response, err
}

func getContent(reader tablet.Reader, request ContentRequest) (response GetResponse, err error) {
	object := request.Object
	offset, length, _ := request.Range.ResolveRange(object.Size)
	if partCount := request.countParts(); partCount > 0 {
		address := ContentAddress{request.ObjectAddress, object.Content}
		if response.Parts, err = listObjectParts(
			reader,
			ListPartsRequest{address, request.Parts.AfterNumber, partCount},
		); err != nil {
			return response, err
		}
		for index, part := range response.Parts {
			// ReplaceAttributes can change the algorithm of an object, and does not rewrite its parts.
			if object.Checksum.Algorithm != "" && part.Checksum.Algorithm != object.Checksum.Algorithm {
				response.Parts[index].Checksum = Checksum{}
			}
		}
		offset, length = response.Parts[0].Offset, response.Parts[0].Size
	}
	if request.IncludePieces && length > 0 {
		response.Pieces, err = listPieces(reader, object.NewPieceRequest(offset, offset+length))
	}
	return response, err
}

func listPieces(reader tablet.Reader, request PieceRequest) (pieces []Piece, err error) {
	needsMore := func() bool {
		return len(pieces) == 0 || len(pieces) < maxPieceCount && pieces[len(pieces)-1].GetEnd() < request.End
	}
	appendBody := func(body BodyID, bodyOffset int64) error {
		span := newOffsetSpan(newBodyKey(request.Content, body), max(0, request.Start-bodyOffset))
		return volumemeta.ExtentTable.Scan(reader, span, func(row table.Row[shard.Extent]) (bool, error) {
			piece := Piece{Extent: row.Record}
			if request.IsEncrypted {
				piece.Position = &BodyPosition{Body: body}
				piece.Position.Offset = table.GetFinalInteger(row.Key) - piece.GetLength()
			}
			piece.Offset = bodyOffset + table.GetFinalInteger(row.Key) - piece.GetLength()
			var err error
			if index := slices.IndexFunc(
				pieces,
				func(other Piece) bool { return other.Extent.Volume == piece.Extent.Volume },
			); index >= 0 {
				piece.VolumeVersion = pieces[index].VolumeVersion
			} else {
				piece.VolumeRecord, piece.VolumeVersion, err = reader.Get(
					volumemeta.VolumeTable.NewKey(volumemeta.NewVolumeKey(piece.Extent.Volume)),
				)
			}
			pieces = append(pieces, piece)
			return needsMore(), err
		})
	}
	if !request.IsMultipart {
		err = appendBody(BodyID{}, 0)
		return pieces, err
	}
	err = segmentTable.Scan(
		reader,
		newOffsetSpan(request.Content[:], request.Start),
		func(row table.Row[Part]) (bool, error) {
			err := appendBody(row.Record.Body, table.GetFinalInteger(row.Key)-row.Record.Size)
			return needsMore(), err
		},
	)
	return pieces, err
}

// newOffsetSpan selects the keys of prefix whose final integer is greater than offset.
func newOffsetSpan(prefix []byte, offset int64) table.Span {
	return table.Span{Prefix: prefix, Start: table.AppendInteger(prefix, offset+1)}
}

// pinSet holds the expiry time of each reader's pin. Garbage collection skips a pinned content.
type pinSet map[uint64]time.Time

func (pins pinSet) selectUnexpired(leaseCutoff time.Time) pinSet {
	unexpired := maps.Clone(pins)
	maps.DeleteFunc(unexpired, func(_ uint64, expiresAt time.Time) bool { return !expiresAt.After(leaseCutoff) })
	return unexpired
}

func storePins(transaction *tablet.Transaction, content []byte, pins pinSet) {
	if len(pins) == 0 {
		pinTable.Delete(transaction, content)
	} else {
		pinTable.Put(transaction, content, pins)
	}
}

// PinRequest creates, renews or releases the pin of one reader. It fails with errkind.Conflict if the
// content may have been freed.
type PinRequest struct {
	ContentAddress
	Pin       uint64
	IsRelease bool
}

func (request PinRequest) getLockKey() string { return string(request.Content[:]) }

func updatePin(transaction *tablet.Transaction, request PinRequest) (Empty, error) {
	stored, _, err := pinTable.Get(transaction, request.Content[:])
	if err != nil {
		return Empty{}, err
	}
	pins := pinSet{}
	maps.Copy(pins, stored)
	if request.IsRelease {
		delete(pins, request.Pin)
	} else {
		pins[request.Pin] = transaction.GetTime().Add(LeaseDuration)
		err = requireUncollected(transaction, request.ContentAddress)
	}
	storePins(transaction, request.Content[:], pins)
	return Empty{}, err
}

// requireUncollected fails if any extent of the content has been freed. A replaced version can still be
// pinned until then, so a reader of a busy key does not have to outrun its writers.
func requireUncollected(reader tablet.Reader, address ContentAddress) error {
	version, err := collectingTable.GetVersion(reader, address.Content[:])
	if err != nil {
		return err
	}
	extents, err := volumemeta.ExtentTable.List(reader, table.Span{Prefix: address.Content[:]}, 1)
	if err == nil && (version != 0 || len(extents) == 0) {
		err = errkind.Conflict.Errorf("the version of key %q that was being read has been freed", address.Key)
	}
	return err
}

// ByteRange is an HTTP byte range. Last is inclusive, and is math.MaxInt64 for an open end.
// With IsSuffix, the range is the final Last bytes.
type ByteRange struct {
	First, Last int64
	IsSuffix    bool
}

// ResolveRange returns the selected bytes of an object of size bytes. A nil range selects all of them.
func (byteRange *ByteRange) ResolveRange(size int64) (offset, length int64, isSatisfiable bool) {
	switch {
	case byteRange == nil:
		return 0, size, true
	case byteRange.IsSuffix:
		length = min(byteRange.Last, size)
		return size - length, length, length > 0
	case byteRange.First >= size:
		return 0, 0, false
	default:
		return byteRange.First, min(byteRange.Last, size-1) - byteRange.First + 1, true
	}
}
