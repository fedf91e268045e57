package s3

import (
	"context"
	"strings"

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
	if err := call.admitCustomer(); err != nil {
		return err
	}
	call.ctx = budget.WithTenant(access.WithCustomer(call.ctx, call.caller.Customer), call.caller.Customer)
	if route.scope == serviceScope {
		call.refreshCaller()
		return nil
	}
	if call.isBypassRequested() {
		if err := call.requireAnyRight(call.bucket, access.BypassGovernance); err != nil {
			return err
		}
	}
	return call.requireAnyRight(call.bucket, route.rights)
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
	if latest, err := call.keys.FetchKey(call.ctx, call.caller.AccessKey); err == nil {
		call.caller = latest
	}
}

// requireAnyRight denies the request unless the caller has one of rights on bucket.
func (call *call) requireAnyRight(bucket string, rights access.Rights) error {
	if call.caller.GetRights(bucket)&rights == 0 {
		call.refreshCaller()
	}
	if call.caller.GetRights(bucket)&rights != 0 {
		return nil
	}
	return apierror.AccessDenied.Errorf("access key %q needs the right %s on bucket %q",
		call.caller.AccessKey, strings.Join(rights.ListNames(), " or "), bucket)
}

// getOwner returns the owner of every bucket and object that the caller can reach.
func (call *call) getOwner() *owner {
	return &owner{ID: call.caller.Customer, DisplayName: call.caller.Customer}
}
