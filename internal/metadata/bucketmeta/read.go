package bucketmeta

import (
	"restripe/internal/base/codec"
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

// GetBucketNames maps the ID of every bucket to its name. It is a method of the root tablet.
const GetBucketNames tablet.Method[struct{}, map[BucketID]string] = "metadata.GetBucketNames"

func getBucketNames(reader tablet.Reader, _ struct{}) (map[BucketID]string, error) {
	names := map[BucketID]string{}
	return names, bucketTable.Scan(reader, table.Span{}, func(row table.Row[Bucket]) (bool, error) {
		names[row.Record.ID] = row.Record.Name
		return true, nil
	})
}

// ListBucketRecords is a method of the root tablet. It returns a page of the buckets from a name on, without their
// Configuration. Only the page after the last bucket is empty.
const ListBucketRecords tablet.Method[string, []Bucket] = "metadata.ListBucketRecords"

const bucketPageSize = 256

func listBucketRecords(reader tablet.Reader, start string) (buckets []Bucket, err error) {
	err = bucketTable.Scan(reader, table.Span{Start: []byte(start)}, func(row table.Row[Bucket]) (bool, error) {
		row.Record.Configuration = Configuration{}
		buckets = append(buckets, row.Record)
		return len(buckets) < bucketPageSize, nil
	})
	return buckets, err
}

// ScanBucketRecords visits the root's buckets by name. version changes with the record, so that a caller with a cache
// need not call decode for every bucket. name and decode are valid during the visit.
func ScanBucketRecords(
	reader tablet.Reader, visit func(name []byte, version uint64, decode func() (Bucket, error)) error,
) error {
	prefix := bucketTable.NewKey(nil)
	var record []byte
	decode := func() (Bucket, error) { return codec.Decode[Bucket](record) }
	return reader.Scan(prefix, table.GetPrefixEnd(prefix), func(key, value []byte, version uint64) (bool, error) {
		record = value
		return true, visit(key[1:], version, decode)
	})
}
