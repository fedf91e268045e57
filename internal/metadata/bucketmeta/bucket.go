package bucketmeta

import (
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
)

// BucketID is unique across all buckets that have ever had a name.
type BucketID [16]byte

// Bucket is the root tablet's record of a bucket.
//
// Gateways cache it. That is safe because every object operation checks the bucket's marker in its own
// tablet, and a marker is closed before the bucket's name is released.
type Bucket struct {
	Name      string    `cbor:"1,keyasint"`
	ID        BucketID  `cbor:"2,keyasint"`
	CreatedAt time.Time `cbor:"3,keyasint"`
	// Tablets holds the tablets that own keys, or are about to. Their markers follow each change and deletion.
	Tablets []tablet.ID `cbor:"4,keyasint"`
	// DeletionEpoch counts the attempts to delete the bucket. Only the latest one can succeed.
	DeletionEpoch uint64 `cbor:"5,keyasint,omitempty"`
	IsDeleting    bool   `cbor:"6,keyasint,omitempty"`
	// MapVersion is a version of the cluster map that lists Tablets.
	MapVersion uint64 `cbor:"7,keyasint"`
	// CreationEpoch is the root's creation epoch from before the markers were created.
	CreationEpoch uint64 `cbor:"8,keyasint,omitempty"`
	// Configuration has taken effect unless IsChanging is set. ConfigurationEpoch counts the changes that markers receive.
	Configuration      Configuration `cbor:"12,keyasint,omitzero"`
	ConfigurationEpoch uint64        `cbor:"13,keyasint,omitempty"`
	IsChanging         bool          `cbor:"14,keyasint,omitempty"`
	// Owner is the customer whose key created the bucket. It never changes.
	Owner     string    `cbor:"20,keyasint"`
	Directory Directory `cbor:"200,keyasint,omitzero"`
	// RecordsImports means that the bucket was created at release.Level5, so its markers know of every import.
	RecordsImports bool `cbor:"270,keyasint,omitempty"`
}

// Error kinds of the creation and the lookup of a bucket.
const (
	ErrNoSuchBucket errkind.Kind = "no such bucket"
	ErrBucketExists errkind.Kind = "bucket exists"
)

// ErrBucketNameTaken means that another owner has a bucket with the name.
const ErrBucketNameTaken errkind.Kind = "bucket name taken"

func (bucket Bucket) getLockKey() string { return "bucket " + bucket.Name }

// getOwnerLockKey is the lock key of the transactions that write the owner's bucket count.
func (bucket Bucket) getOwnerLockKey() string { return "owner " + bucket.Owner }

// Methods of the root tablet.
const (
	GetBucket tablet.Method[string, Bucket] = "metadata.GetBucket"
	// ListBuckets returns the Name and CreatedAt of the buckets of one owner.
	ListBuckets tablet.Method[string, []Bucket] = "metadata.ListBuckets"
	// CreateBucket publishes a bucket whose markers already exist, and assigns CreatedAt. It fails with
	// errkind.Conflict if the creation epoch has advanced, because the markers may then have been collected.
	CreateBucket    tablet.Method[Bucket, struct{}]        = "metadata.CreateBucket"
	AdvanceDeletion tablet.Method[DeletionRequest, Bucket] = "metadata.AdvanceDeletion"
)

// ReadBucket is GetBucket on the leader of the root.
func ReadBucket(reader tablet.Reader, name string) (Bucket, error) {
	bucket, exists, err := bucketTable.Get(reader, []byte(name))
	if err == nil && !exists {
		err = ErrNoSuchBucket.Errorf("bucket %q does not exist", name)
	}
	return bucket, err
}

func getBucketWithID(reader tablet.Reader, name string, id BucketID) (Bucket, error) {
	bucket, err := ReadBucket(reader, name)
	if err == nil && bucket.ID != id {
		err = ErrNoSuchBucket.Errorf("bucket %q was deleted", name)
	}
	return bucket, err
}

func createBucket(transaction *tablet.Transaction, bucket Bucket) (struct{}, error) {
	epoch, err := getCreationEpoch(transaction, struct{}{})
	if err != nil {
		return struct{}{}, err
	}
	existing, exists, err := bucketTable.Get(transaction, []byte(bucket.Name))
	switch {
	case exists && existing.Owner != bucket.Owner:
		err = ErrBucketNameTaken.Errorf("bucket name %q is not available", bucket.Name)
	case exists:
		err = ErrBucketExists.Errorf("bucket %q already exists", bucket.Name)
	case err == nil && epoch != bucket.CreationEpoch:
		err = errkind.Conflict.Errorf("garbage collection interrupted the creation of bucket %q", bucket.Name)
	case err == nil:
		err = incrementBucketCount(transaction, bucket.Owner)
	}
	if err == nil && bucket.Configuration.countChargedBytes() > 0 {
		err = checkConfigurationBytes(transaction, bucket, 0)
	}
	bucket.CreatedAt = transaction.GetTime()
	bucketTable.Put(transaction, []byte(bucket.Name), bucket)
	indexBucket(transaction, bucket)
	addRangeCount(transaction, bucket.Directory.countRanges())
	if bucket.Directory.IsHashed() {
		hashedTable.Put(transaction, []byte(bucket.Name), struct{}{})
	}
	return struct{}{}, err
}

// DeletionStep is a transition of a bucket's root record.
type DeletionStep uint8

// A deletion begins, closes every marker, and finishes. A write that meets a closed marker cancels the deletion
// and reopens the markers, and a read treats the tablet as empty, so a gateway that crashes in between
// blocks nobody.
const (
	BeginDeletion DeletionStep = iota
	CancelDeletion
	FinishDeletion
)

// DeletionRequest applies Step to the bucket, which is identified by its name, ID and deletion epoch.
type DeletionRequest struct {
	Bucket
	Step DeletionStep
}

// getLockKey serializes the last step with the other changes of the owner's bucket count.
func (request DeletionRequest) getLockKey() string {
	if request.Step == FinishDeletion {
		return request.getOwnerLockKey()
	}
	return request.Bucket.getLockKey()
}

// ApplyDeletionStep is the transaction of AdvanceDeletion.
func ApplyDeletionStep(transaction *tablet.Transaction, request DeletionRequest) (Bucket, error) {
	bucket, err := getBucketWithID(transaction, request.Name, request.ID)
	if err != nil {
		return bucket, err
	}
	// The gateway has checked its caller's rights against the configuration in request.
	if request.Step != CancelDeletion && bucket.Configuration.ObjectLock != request.Configuration.ObjectLock {
		return bucket, errkind.Conflict.Errorf("the Object Lock configuration of bucket %q has changed", bucket.Name)
	}
	switch request.Step {
	case BeginDeletion:
		// The records of an open batch could pass from a marker that is still open to one that is already closed.
		if bucket.Directory.HasOpenBatch() {
			return bucket, errkind.Conflict.Errorf("keys of bucket %q are being transferred", bucket.Name)
		}
		if !bucket.IsDeleting {
			bucket.DeletionEpoch++
		}
		bucket.IsDeleting = true
	case CancelDeletion:
		bucket.IsDeleting = false
	case FinishDeletion:
		if !bucket.IsDeleting || bucket.DeletionEpoch != request.DeletionEpoch {
			return bucket, errkind.Conflict.Errorf("a concurrent request cancelled the deletion of bucket %q", bucket.Name)
		}
		bucketTable.Delete(transaction, []byte(bucket.Name))
		transferTable.Delete(transaction, []byte(bucket.Name))
		hashedTable.Delete(transaction, []byte(bucket.Name))
		addRangeCount(transaction, -bucket.Directory.countRanges())
		return bucket, unindexBucket(transaction, bucket)
	}
	bucketTable.Put(transaction, []byte(bucket.Name), bucket)
	return bucket, nil
}

// RestoreBucket stores the record of a backup, and cancels its unfinished deletion or change.
func RestoreBucket(transaction *tablet.Transaction, bucket Bucket) {
	// Map versions start again, and the first one lists all tablets.
	bucket.IsDeleting, bucket.IsChanging, bucket.MapVersion = false, false, 1
	bucketTable.Put(transaction, []byte(bucket.Name), bucket)
	indexBucket(transaction, bucket)
}

// ParseBucketRecord returns false for a record of another table.
func ParseBucketRecord(record tablet.Record) (Bucket, bool, error) {
	row, isBucket, err := bucketTable.ParseRecord(record)
	return row.Record, isBucket, err
}
