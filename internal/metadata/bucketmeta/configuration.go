package bucketmeta

import (
	"context"
	"reflect"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/metadata/lifecycle"
	"restripe/internal/tablet"
)

// Error kinds of bucket configuration.
const (
	// ErrBucketFrozen means that a configuration change is unfinished. The caller runs FinishChange and retries.
	ErrBucketFrozen       errkind.Kind = "bucket frozen"
	ErrInvalidBucketState errkind.Kind = "invalid bucket state"
	// ErrHasDefaultRetention refuses a change with RequiresNoDefaultRetention.
	ErrHasDefaultRetention errkind.Kind = "bucket has a default retention"
)

// Versioning is the versioning state of a bucket, by its S3 name.
type Versioning string

// The versioning states. A bucket never returns to Unversioned.
const (
	Unversioned         Versioning = ""
	VersioningEnabled   Versioning = "Enabled"
	VersioningSuspended Versioning = "Suspended"
)

// ObjectLock is the Object Lock configuration of a bucket. It cannot be disabled once enabled.
type ObjectLock struct {
	IsEnabled bool `cbor:"1,keyasint,omitempty"`
	// DefaultMode is empty if the bucket has no default retention. Otherwise one of the periods is positive.
	DefaultMode  RetentionMode `cbor:"2,keyasint,omitempty"`
	DefaultDays  int           `cbor:"3,keyasint,omitempty"`
	DefaultYears int           `cbor:"4,keyasint,omitempty"`
}

// Configuration holds the settings of a bucket. All but Tags are copied to the bucket's tablets.
type Configuration struct {
	Versioning Versioning        `cbor:"1,keyasint,omitempty"`
	ObjectLock ObjectLock        `cbor:"2,keyasint,omitzero"`
	Lifecycle  lifecycle.Rules   `cbor:"3,keyasint,omitempty"`
	Tags       map[string]string `cbor:"4,keyasint,omitempty"`
	// Encryption applies to the writes that select none.
	Encryption datakey.Policy `cbor:"260,keyasint,omitzero"`
	// EncryptionRule has no effect, and requires release.Level5.
	EncryptionRule EncryptionRule `cbor:"261,keyasint,omitzero"`
	// These two have no effect. Like Tags, they stay in the root.
	ObjectOwnership   string             `cbor:"250,keyasint,omitempty"`
	PublicAccessBlock *PublicAccessBlock `cbor:"251,keyasint,omitempty"`
}

// EncryptionRule holds the values with which a client has set Configuration.Encryption, so that it reads them back.
type EncryptionRule struct {
	KeyID              string `cbor:"1,keyasint,omitempty"`
	IsBucketKeyEnabled bool   `cbor:"2,keyasint,omitempty"`
}

// PublicAccessBlock holds the flags of S3's setting.
type PublicAccessBlock struct {
	BlocksACLs      bool `cbor:"1,keyasint,omitempty"`
	IgnoresACLs     bool `cbor:"2,keyasint,omitempty"`
	BlocksPolicy    bool `cbor:"3,keyasint,omitempty"`
	RestrictsBucket bool `cbor:"4,keyasint,omitempty"`
}

// ConfigurationField selects a field of Configuration.
type ConfigurationField uint8

// The fields of Configuration.
const (
	VersioningField ConfigurationField = iota
	ObjectLockField
	LifecycleField
	TagsField
	ObjectOwnershipField
	PublicAccessBlockField
	EncryptionField
)

func (field ConfigurationField) isCopiedToTablets() bool {
	return field != TagsField && field != ObjectOwnershipField && field != PublicAccessBlockField
}

// ConfigurationChange replaces Field with its value in Values.
type ConfigurationChange struct {
	Field  ConfigurationField
	Values Configuration
	// RequiresNoDefaultRetention is set for a caller that may not remove one.
	RequiresNoDefaultRetention bool `cbor:",omitempty"`
	// QuotaBytes, unless it is 0, is the owner's quota, which also bounds its large configurations.
	QuotaBytes int64 `cbor:",omitempty"`
}

// ApplyChange fails with ErrInvalidBucketState if the result has Object Lock without versioning.
func (change ConfigurationChange) ApplyChange(configuration Configuration) (Configuration, error) {
	if change.RequiresNoDefaultRetention && configuration.ObjectLock.DefaultMode != "" {
		return configuration, ErrHasDefaultRetention
	}
	switch change.Field {
	case VersioningField:
		configuration.Versioning = change.Values.Versioning
	case ObjectLockField:
		configuration.ObjectLock = change.Values.ObjectLock
	case LifecycleField:
		configuration.Lifecycle = change.Values.Lifecycle
	case TagsField:
		configuration.Tags = change.Values.Tags
	case ObjectOwnershipField:
		configuration.ObjectOwnership = change.Values.ObjectOwnership
	case PublicAccessBlockField:
		configuration.PublicAccessBlock = change.Values.PublicAccessBlock
	case EncryptionField:
		configuration.Encryption, configuration.EncryptionRule = change.Values.Encryption, change.Values.EncryptionRule
	}
	if configuration.ObjectLock.IsEnabled && configuration.Versioning != VersioningEnabled {
		return configuration, ErrInvalidBucketState.Errorf(
			"the versioning state of a bucket with Object Lock must be %s",
			VersioningEnabled,
		)
	}
	return configuration, nil
}

// A change is recorded by the root, freezes every marker, is installed in every marker, and ends at the root.
// It takes effect at the instant when the last marker is frozen, because a frozen marker admits no change of
// a version. A write that meets a frozen marker, a read of the configuration and the next change each finish
// it first, so a gateway that crashes in between blocks nobody. FinishAbandonedChanges does so in an idle bucket.
const (
	// BeginChange fails with ErrBucketFrozen while an earlier change is unfinished.
	BeginChange tablet.Method[ChangeRequest, Bucket] = "metadata.BeginChange"
	// EndChange takes the Name, ID and ConfigurationEpoch of a bucket whose markers have all installed the change.
	EndChange tablet.Method[Bucket, struct{}] = "metadata.EndChange"
)

// ChangeRequest changes the configuration of the bucket with this name and ID.
type ChangeRequest struct {
	Name string
	ID   BucketID
	ConfigurationChange
}

func (request ChangeRequest) getLockKey() string { return Bucket{Name: request.Name}.getLockKey() }

func serveChange(
	ctx context.Context, leader *tablet.Leader, id tablet.RequestID, request ChangeRequest,
) (Bucket, error) {
	lockKeys := []string{request.getLockKey()}
	// A charged configuration may be checked, which rewrites the owner's bucket count. The transaction reports errors.
	bucket, _ := tablet.ViewUnconfirmed(leader, func(reader tablet.Reader) (Bucket, error) {
		return ReadBucket(reader, request.Name)
	})
	if changed, _ := request.ApplyChange(bucket.Configuration); changed.countChargedBytes() > 0 {
		lockKeys = append(lockKeys, bucket.getOwnerLockKey())
	}
	return runWithBucketIndexes(ctx, leader, func() (Bucket, error) {
		return tablet.UpdateWithLocks(ctx, leader, id, lockKeys, func(transaction *tablet.Transaction) (Bucket, error) {
			return withSpaceCheck(recordChange)(transaction, request)
		})
	})
}

func recordChange(transaction *tablet.Transaction, request ChangeRequest) (Bucket, error) {
	bucket, err := getBucketWithID(transaction, request.Name, request.ID)
	if err != nil {
		return bucket, err
	}
	if bucket.IsChanging {
		return bucket, ErrBucketFrozen.Errorf("the configuration of the bucket is being changed")
	}
	previous := bucket.Configuration
	if bucket.Configuration, err = request.ApplyChange(previous); err != nil {
		return bucket, err
	}
	isGrowing := bucket.Configuration.countChargedBytes() > previous.countChargedBytes()
	if isGrowing && (request.Field == LifecycleField || request.Field == TagsField) {
		if err := rewriteBucketCount(transaction, bucket.Owner); err != nil {
			return bucket, err
		}
		if err := checkConfigurationBytes(transaction, bucket, request.QuotaBytes); err != nil {
			return bucket, err
		}
	}
	if request.Field.isCopiedToTablets() && !reflect.DeepEqual(previous, bucket.Configuration) {
		bucket.ConfigurationEpoch, bucket.IsChanging = bucket.ConfigurationEpoch+1, true
		pendingChangeTable.Put(transaction, []byte(bucket.Name), struct{}{})
	}
	bucketTable.Put(transaction, []byte(bucket.Name), bucket)
	return bucket, nil
}

func recordChangeEnd(transaction *tablet.Transaction, changed Bucket) (struct{}, error) {
	bucket, err := getBucketWithID(transaction, changed.Name, changed.ID)
	if err == nil && bucket.ConfigurationEpoch == changed.ConfigurationEpoch {
		bucket.IsChanging = false
		pendingChangeTable.Delete(transaction, []byte(bucket.Name))
		bucketTable.Put(transaction, []byte(bucket.Name), bucket)
	}
	return struct{}{}, err
}
