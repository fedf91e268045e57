package metadata

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"time"

	"restripe/internal/tablet"
)

// ContentID names the bytes of one object version.
type ContentID [16]byte

// BodyID names the bytes of one PutObject or UploadPart request within a content.
type BodyID [16]byte

// NewContentID returns a unique ID. It starts with the local time, which only keeps recent records adjacent in a
// tablet.
func NewContentID() ContentID {
	//nolint:forbidigo // The random bytes make the ID unique, and nothing compares its time.
	return newContentID(time.Now())
}

// newContentID returns a unique ID that sorts by createdAt, which is the order of upload listings.
func newContentID(createdAt time.Time) ContentID {
	var id ContentID
	binary.BigEndian.PutUint64(id[:], uint64(createdAt.UnixMilli())<<16)
	_, _ = rand.Read(id[6:])
	return id
}

// uploadHomeOffset is the position of the home in an upload ID. It follows the time, and 6 random bytes follow it.
const uploadHomeOffset = 6

func newUploadID(createdAt time.Time, home tablet.ID) ContentID {
	id := newContentID(createdAt)
	binary.BigEndian.PutUint32(id[uploadHomeOffset:], uint32(home))
	return id
}

// GetUploadHome returns the tablet that has created the upload with this ID, and has its parts and its receipt. The
// result is arbitrary for an ID of a release without release.Level5, and for one that a client has invented.
func (id ContentID) GetUploadHome() tablet.ID {
	return tablet.ID(binary.BigEndian.Uint32(id[uploadHomeOffset:]))
}

// NewBodyID returns a unique ID.
func NewBodyID() BodyID { return BodyID(NewContentID()) }

func (id ContentID) String() string { return hex.EncodeToString(id[:]) }

// ParseUploadID reverses ContentID.String. Any other text is an ErrNoSuchUpload.
func ParseUploadID(text string) (ContentID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(ContentID{}) {
		return ContentID{}, ErrNoSuchUpload.Errorf("upload ID %q is not 32 hexadecimal digits", text)
	}
	return ContentID(decoded), nil
}
