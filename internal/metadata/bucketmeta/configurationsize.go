package bucketmeta

import (
	"github.com/fxamacker/cbor/v2"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// Together with maxBucketCount, these bound the configurations of one owner to about 100 MiB of the root.
const (
	// freeConfigurationBytes is the size up to which a configuration is not charged, and needs no check.
	freeConfigurationBytes = 4 << 10
	// maxOwnerConfigurationBytes bounds the sum of the larger ones.
	maxOwnerConfigurationBytes = 64 << 20
)

// ErrConfigurationsTooLarge means that the lifecycle rules and tags of an owner's buckets would exceed their limit.
const ErrConfigurationsTooLarge errkind.Kind = "bucket configurations too large"

// encodedConfigurationTable is bucketTable without the cost of decoding lifecycle rules.
const encodedConfigurationTable = table.Table[encodedConfiguration](bucketTable)

type encodedConfiguration struct {
	Bytes cbor.RawMessage `cbor:"12,keyasint,omitempty"`
}

func (encoded encodedConfiguration) countChargedBytes() int64 {
	if len(encoded.Bytes) <= freeConfigurationBytes {
		return 0
	}
	return int64(len(encoded.Bytes))
}

func (configuration Configuration) countChargedBytes() int64 {
	return encodedConfiguration{codec.Encode(configuration)}.countChargedBytes()
}

// checkConfigurationBytes refuses the new configuration of changed unless it fits beside those of the owner's other
// buckets. A quotaBytes of 0 is none. The transaction must rewrite the owner's bucket count: two checks then conflict,
// without a condition on each bucket.
func checkConfigurationBytes(transaction *tablet.Transaction, changed Bucket, quotaBytes int64) error {
	maxBytes := int64(maxOwnerConfigurationBytes)
	if quotaBytes > 0 {
		maxBytes = min(maxBytes, quotaBytes)
	}
	reader := transaction.GetUnconditionalReader()
	buckets, err := listBuckets(reader, changed.Owner)
	if err != nil {
		return err
	}
	byteCount := changed.Configuration.countChargedBytes()
	for index := 0; index < len(buckets) && byteCount <= maxBytes; index++ {
		if name := buckets[index].Name; name != changed.Name {
			encoded, _, err := encodedConfigurationTable.Get(reader, []byte(name))
			if err != nil {
				return err
			}
			byteCount += encoded.countChargedBytes()
		}
	}
	if byteCount > maxBytes {
		return ErrConfigurationsTooLarge.Errorf("the lifecycle rules and tags of the buckets of customer %q would exceed "+
			"%d bytes, not counting buckets with at most %d", changed.Owner, maxBytes, freeConfigurationBytes)
	}
	return nil
}
