package s3

import (
	"context"
	"fmt"
	"strings"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
)

// KeyStore resolves access keys. Its methods return errkind.NotFound for an unknown or revoked key.
type KeyStore interface {
	// GetKey may return a cached key.
	GetKey(ctx context.Context, accessKey string) (access.Key, error)
	// FetchKey returns the latest state of a key.
	FetchKey(ctx context.Context, accessKey string) (access.Key, error)
}

// GetSecretKey implements sigv4.KeyStore, and keeps the key for the checks that follow the signature's.
func (call *call) GetSecretKey(accessKey string) (secretKey string, err error) {
	call.caller, err = call.keys.GetKey(call.ctx, accessKey)
	return call.caller.SecretKey, err
}

// authorizeRoute checks the grants of the caller. The backend checks that the customer in ctx owns the bucket.
func (call *call) authorizeRoute(route *route) error {
	if route.rights == 0 {
		return apierror.AccessDenied.Errorf("no right allows this operation")
	}
	if call.caller.IsExpiredAt(call.now) {
		return apierror.InvalidAccessKeyID.Errorf("access key %q expired at %s",
			call.caller.AccessKey, call.caller.ExpiresAt.UTC().Format(time.RFC3339))
	}
	if err := call.admitCustomer(); err != nil {
		return err
	}
	call.ctx = budget.WithTenant(access.WithCustomer(call.ctx, call.caller.Customer), call.caller.Customer)
	if route.scope == serviceScope {
		call.refreshCaller()
		return nil
	}
	target := call.getAccessTarget(route)
	if call.isBypassRequested() {
		if err := call.requireAnyRight(target, access.BypassGovernance); err != nil {
			return err
		}
	}
	if err := call.requireAnyRight(target, route.rights); err != nil {
		return err
	}
	for _, name := range []string{lockModeHeader, retainUntilHeader, legalHoldHeader} {
		if call.header.Get(name) != "" {
			return call.requireAnyRight(target, access.SetRetention)
		}
	}
	return nil
}

// accessExtent says which object keys of a bucket an operation needs a right for.
type accessExtent uint8

const (
	// oneKey is the bucket itself if the key is empty.
	oneKey accessExtent = iota
	allKeysWithPrefix
	someKey
)

// accessTarget is what an operation reads or changes.
type accessTarget struct {
	bucket, key string
	extent      accessExtent
}

func newObjectTarget(bucket, key string) accessTarget { return accessTarget{bucket, key, oneKey} }

func (call *call) getAccessTarget(route *route) accessTarget {
	switch {
	case call.key == "" && route.rights == access.Read:
		return accessTarget{call.bucket, call.query.Get("prefix"), allKeysWithPrefix}
	case call.key == "" && (route.rights == access.AllRights || route.rights == access.Delete):
		// These read the bucket's configuration, or check each of their entries.
		return accessTarget{bucket: call.bucket, extent: someKey}
	}
	return newObjectTarget(call.bucket, call.key)
}

func (target accessTarget) getRights(grants access.Grants) access.Rights {
	switch target.extent {
	case allKeysWithPrefix:
		return grants.GetCommonRights(target.bucket, target.key)
	case someKey:
		return grants.GetAnyRights(target.bucket)
	}
	return grants.GetRights(target.bucket, target.key)
}

func (target accessTarget) String() string {
	switch {
	case target.extent == allKeysWithPrefix:
		return fmt.Sprintf("all keys with prefix %q in bucket %q", target.key, target.bucket)
	case target.key != "":
		return fmt.Sprintf("key %q in bucket %q", target.key, target.bucket)
	}
	return fmt.Sprintf("bucket %q", target.bucket)
}

// admitCustomer refuses a suspended customer, and applies the quota of any other.
func (call *call) admitCustomer() error {
	if call.caller.Limits.IsSuspended {
		call.refreshCaller()
	}
	if call.caller.Limits.IsSuspended {
		return apierror.AccessDenied.Errorf("customer %q is suspended", call.caller.Customer)
	}
	if call.caller.Limits.QuotaBytes > 0 {
		call.backend = quotaBackend{call.backend, call.checkQuota}
	}
	return nil
}

// refreshCaller makes a new grant take effect at once. If that fails, the cached grants apply.
func (call *call) refreshCaller() {
	if call.isCallerRefreshed {
		return
	}
	call.isCallerRefreshed = true
	if latest, err := call.keys.FetchKey(call.ctx, call.caller.AccessKey); err == nil {
		call.caller = latest
	}
}

// requireAnyRight denies the request unless the caller has one of rights on target.
func (call *call) requireAnyRight(target accessTarget, rights access.Rights) error {
	if target.getRights(call.caller.Grants)&rights == 0 {
		call.refreshCaller()
	}
	if target.getRights(call.caller.Grants)&rights != 0 {
		return nil
	}
	return apierror.AccessDenied.Errorf("access key %q needs the right %s on %s",
		call.caller.AccessKey, strings.Join(rights.ListNames(), " or "), target)
}

// requireRight is requireAnyRight for the request's own object or bucket.
func (call *call) requireRight(right access.Rights) error {
	return call.requireAnyRight(newObjectTarget(call.bucket, call.key), right)
}

// getOwner returns the owner of every bucket and object that the caller can reach.
func (call *call) getOwner() *owner {
	return &owner{ID: call.caller.Customer, DisplayName: call.caller.Customer}
}
