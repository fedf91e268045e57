package metadata

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"time"
)

// ContentID names the bytes of one object version.
type ContentID [16]byte

// BodyID names the bytes of one PutObject or UploadPart request within a content.
type BodyID [16]byte

// NewContentID returns a unique ID. IDs sort by creation time, which is the order of upload listings.
func NewContentID() ContentID {
	var id ContentID
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16)
	_, _ = rand.Read(id[6:])
	return id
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
