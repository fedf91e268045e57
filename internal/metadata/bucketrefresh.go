package metadata

import (
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// RefreshBucket is a method of the root. It is GetBucket without the parts that grow with the bucket, if the caller has
// them: a response without Tablets stands for the Tablets and the Directory of the caller's record.
const RefreshBucket tablet.Method[RefreshRequest, Bucket] = "metadata.RefreshBucket"

// RefreshRequest describes the caller's record. ID is zero if there is none.
type RefreshRequest struct {
	Name             string
	ID               BucketID
	DirectoryVersion uint64
}

// bucketHeader decodes a Bucket without Tablets, and without all of Directory but its version.
type bucketHeader struct {
	Bucket
	Tablets   skippedField `cbor:"4,keyasint"`
	Directory struct {
		Version uint64 `cbor:"3,keyasint"`
	} `cbor:"200,keyasint"`
}

type skippedField struct{}

func (*skippedField) UnmarshalCBOR([]byte) error { return nil }

func refreshBucket(reader tablet.Reader, request RefreshRequest) (Bucket, error) {
	if request.ID != (BucketID{}) {
		header, _, err := table.Table[bucketHeader](bucketTable).Get(reader, []byte(request.Name))
		// Tablets can change within a version, and FinishChange needs the current ones.
		isCurrent := header.ID == request.ID && header.Directory.Version == request.DirectoryVersion && !header.IsChanging
		if err != nil || isCurrent {
			return header.Bucket, err
		}
	}
	return ReadBucket(reader, request.Name)
}
