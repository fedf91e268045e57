package auth

import (
	"context"
	"fmt"
	"strings"

	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
)

// accessExtent says which object keys of a bucket an operation needs a right for.
type accessExtent uint8

const (
	// oneKey is the bucket itself if the key is empty.
	oneKey accessExtent = iota
	allKeysWithPrefix
	someKey
)

// Target is what an operation reads or changes.
type Target struct {
	bucket, key string
	extent      accessExtent
}

// NewObjectTarget selects one key, or the bucket itself if key is empty.
func NewObjectTarget(bucket, key string) Target { return Target{bucket, key, oneKey} }

// NewPrefixTarget requires a right on all keys with prefix.
func NewPrefixTarget(bucket, prefix string) Target {
	return Target{bucket, prefix, allKeysWithPrefix}
}

// NewAnyKeyTarget requires a right on at least one key of bucket.
func NewAnyKeyTarget(bucket string) Target {
	return Target{bucket: bucket, extent: someKey}
}

func (target Target) getRights(grants access.Grants) access.Rights {
	switch target.extent {
	case allKeysWithPrefix:
		return grants.GetCommonRights(target.bucket, target.key)
	case someKey:
		return grants.GetAnyRights(target.bucket)
	}
	return grants.GetRights(target.bucket, target.key)
}

func (target Target) String() string {
	switch {
	case target.extent == allKeysWithPrefix:
		return fmt.Sprintf("all keys with prefix %q in bucket %q", target.key, target.bucket)
	case target.key != "":
		return fmt.Sprintf("key %q in bucket %q", target.key, target.bucket)
	}
	return fmt.Sprintf("bucket %q", target.bucket)
}

// RequireAnyRight denies the request unless the caller has one of rights on target.
func (caller *Caller) RequireAnyRight(ctx context.Context, target Target, rights access.Rights) error {
	if target.getRights(caller.key.Grants)&rights == 0 {
		caller.RefreshKey(ctx)
	}
	if target.getRights(caller.key.Grants)&rights != 0 {
		return nil
	}
	return apierror.AccessDenied.Errorf("access key %q needs the right %s on %s",
		caller.key.AccessKey, strings.Join(rights.ListNames(), " or "), target)
}
