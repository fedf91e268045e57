package object

import (
	"io"
	"time"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// Error kinds of the data path.
const (
	ErrBadDigest    errkind.Kind = "bad digest"
	ErrInvalidRange errkind.Kind = "invalid range"
)

// BucketInfo describes a bucket to clients.
type BucketInfo struct {
	Name      string
	CreatedAt time.Time
}

// Body is the payload of a PutObject or UploadPart request.
type Body struct {
	// Reader must yield exactly Size bytes and then io.EOF. Nothing is committed before that io.EOF, and
	// any other error fails the request and stays in the chain of the returned error.
	Reader io.Reader
	Size   int64
	// MD5 is the expected digest, or nil.
	MD5 []byte
	// knownMD5, if not nil, is the digest of bytes that the store has verified, so that they are not hashed again.
	knownMD5 []byte
	// GetChecksum may be nil. The algorithm of its result is valid at once, and the value after io.EOF.
	GetChecksum func() metadata.Checksum
	// DataKey, if not nil, encrypts the body. That of a part must be the key of its upload.
	DataKey *datakey.Key
}

// resolveChecksum returns the result of GetChecksum, or the zero checksum.
func (body Body) resolveChecksum() metadata.Checksum {
	if body.GetChecksum == nil {
		return metadata.Checksum{}
	}
	return body.GetChecksum()
}

// PutRequest stores an object.
type PutRequest struct {
	Bucket, Key string
	Body        Body
	Attributes  metadata.Attributes
	Condition   metadata.WriteCondition
	Inherited   metadata.InheritedAttributes
	// BeginCommit, if not nil, is called before each attempt to commit. It returns Condition.ProposedID.
	BeginCommit func() *metadata.VersionID
	// CreateDataKey, if not nil, is called after the commit has refused Condition.IfDefaultEncryption. It returns new values
	// for Body.DataKey and that condition, with which the body is stored again.
	CreateDataKey func() (*datakey.Key, *datakey.Policy, error)
}

// UploadAddress identifies a multipart upload.
type UploadAddress struct {
	Bucket, Key string
	ID          metadata.ContentID
	// Home may be that of the upload, which saves UploadPart from writing its first row twice.
	Home tablet.ID
}

// GetRequest reads an object.
type GetRequest struct {
	Bucket, Key string
	// VersionID is empty for the current version.
	VersionID metadata.VersionID
	// Range is nil for the whole object.
	Range *metadata.ByteRange
	// Check, if not nil, can reject the version before any data is read. It may be called more than once.
	Check func(metadata.Object) error
	// SelectRange, if not nil, follows each Check and returns the range to read of that version. Range is then only the
	// likely result. parts are those that Parts selects in the same snapshot.
	SelectRange func(version metadata.Object, parts []metadata.Part) (*metadata.ByteRange, error)
	Parts       metadata.PartSelection
	// OpenKey returns the data key of an encrypted version.
	OpenKey func(*datakey.Envelope) (*datakey.Key, error)
}

// SelectBytes applies Check and SelectRange to a version that a lookup has found.
func (request GetRequest) SelectBytes(version metadata.Object, parts []metadata.Part) (*metadata.ByteRange, error) {
	if request.Check != nil {
		if err := request.Check(version); err != nil {
			return nil, err
		}
	}
	if request.SelectRange == nil {
		return request.Range, nil
	}
	return request.SelectRange(version, parts)
}

// Download is an open read of one object version. The caller must close Body.
type Download struct {
	Object         metadata.Object
	Offset, Length int64
	dataKey        *datakey.Key
	// Body writes the selected bytes, once.
	Body interface {
		io.WriterTo
		io.Closer
	}
}
