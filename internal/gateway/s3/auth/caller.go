// Package auth authenticates the caller of an S3 request, and checks its rights and limits.
//
// A cached key may allow a request, but a refusal for lack of a right or of quota follows a read of the key's latest
// state. A request makes at most one such read.
package auth

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/postform"
	"restripe/internal/gateway/s3/sigv4"
)

// KeyStore resolves access keys. Its methods return errkind.NotFound for an unknown or revoked key.
type KeyStore interface {
	// GetKey may return a cached key.
	GetKey(ctx context.Context, accessKey string) (access.Key, error)
	// FetchKey returns the latest state of a key.
	FetchKey(ctx context.Context, accessKey string) (access.Key, error)
}

// RateLimiter applies the optional limits of customers. Each method is called only for a customer with that limit.
type RateLimiter interface {
	WaitForRequest(context.Context, access.Customer) error
	WaitForBytes(ctx context.Context, customer access.Customer, byteCount int) error
}

// Authority has the sources against which the requests of a gateway are checked.
type Authority struct {
	Keys KeyStore
	// Limiter is required if Keys has a customer with a request rate or a bandwidth.
	Limiter RateLimiter
	// GetTime returns the cluster time.
	GetTime func(context.Context) (time.Time, error)
}

// Caller is the sender of one request. It is not safe for concurrent use.
type Caller struct {
	authority *Authority
	// key is the one that the request names. It is authenticated once signature is set.
	key       access.Key
	signature *sigv4.Signature
	// isRefreshed limits a request to one call to the root for its key.
	isRefreshed bool
	// now is the cluster time at which the request was authenticated, and nowReadAt the monotonic time.
	now, nowReadAt time.Time
	// isExpiredAt reports whether the signature or policy had expired by a cluster time.
	isExpiredAt func(time.Time) bool
}

// NewCaller returns a caller that is not authenticated yet.
func (source *Authority) NewCaller() *Caller { return &Caller{authority: source} }

// GetKey returns the caller's access key. It is authenticated only if GetSignature returns a signature.
func (caller *Caller) GetKey() *access.Key { return &caller.key }

// GetSignature returns nil unless the request's signature has been verified.
func (caller *Caller) GetSignature() *sigv4.Signature { return caller.signature }

// GetTime returns the cluster time at which the request was authenticated.
func (caller *Caller) GetTime() time.Time { return caller.now }

// UpdateTime reads the cluster time against which the signature is verified.
func (caller *Caller) UpdateTime(ctx context.Context) (err error) {
	// This order keeps a scheduling delay from counting as a lag in RecheckExpiry.
	readAt := time.Now()
	if caller.now, err = caller.authority.GetTime(ctx); err == nil {
		caller.nowReadAt = readAt
	}
	return err
}

// keyLookup implements sigv4.KeyStore, and keeps the key for the checks that follow the signature's.
type keyLookup struct {
	ctx    context.Context
	caller *Caller
}

func (lookup keyLookup) GetSecretKey(accessKey string) (secretKey string, err error) {
	lookup.caller.key, err = lookup.caller.authority.Keys.GetKey(lookup.ctx, accessKey)
	return lookup.caller.key.SecretKey, err
}

// VerifyRequest verifies the signature in the headers or the query. hostBucket is the bucket in the host name, if any.
func (caller *Caller) VerifyRequest(
	ctx context.Context, httpRequest *http.Request, query url.Values, hostBucket string,
) (err error) {
	keys := keyLookup{ctx, caller}
	if sigv4.IsVersion2(httpRequest.Header, query) {
		caller.signature, err = sigv4.VerifyVersion2(httpRequest, query, hostBucket, keys, caller.now)
	} else {
		caller.signature, err = sigv4.VerifyRequest(httpRequest, query, keys, caller.now)
	}
	if err == nil {
		caller.isExpiredAt = caller.signature.ExpiresAt.Before
	}
	return err
}

// VerifyForm verifies the signature of a POST upload to bucket. The caller of this method checks the form's policy.
func (caller *Caller) VerifyForm(ctx context.Context, form *postform.Form, bucket string) (err error) {
	caller.signature, err = sigv4.VerifyPolicy(form.Fields, keyLookup{ctx, caller})
	caller.isExpiredAt = func(now time.Time) bool { return form.CheckPolicy(bucket, now) != nil }
	return err
}

// CheckActive refuses an expired key and a suspended customer.
func (caller *Caller) CheckActive(ctx context.Context) error {
	if caller.key.IsExpiredAt(caller.now) {
		return apierror.InvalidAccessKeyID.Errorf("access key %q expired at %s",
			caller.key.AccessKey, caller.key.ExpiresAt.UTC().Format(time.RFC3339))
	}
	if caller.key.Limits.IsSuspended {
		caller.RefreshKey(ctx)
	}
	if caller.key.Limits.IsSuspended {
		return apierror.AccessDenied.Errorf("customer %q is suspended", caller.key.Customer)
	}
	return nil
}

// RecheckExpiry fails if a correction of the cluster time shows that the request had expired when it was authenticated,
// or was authenticated with an outdated key.
// The time of a machine that resumes from a suspension is behind until a tablet answers. The error is no refusal,
// because earlier calls may have had an effect.
func (caller *Caller) RecheckExpiry(ctx context.Context) error {
	now, err := caller.authority.GetTime(ctx)
	if err != nil {
		return err
	}
	lag := now.Sub(caller.now) - time.Since(caller.nowReadAt)
	if lag <= clock.MaxLag {
		return nil
	}
	if caller.isExpiredAt(caller.now.Add(lag)) || caller.key.IsExpiredAt(caller.now.Add(lag)) {
		return errkind.Unavailable.Errorf(
			"the gateway's time was %v behind, and the request's signature has expired", lag.Round(time.Millisecond))
	}
	latest, err := caller.authority.Keys.GetKey(ctx, caller.key.AccessKey)
	if errors.Is(err, errkind.NotFound) || err == nil && !latest.HasSameAccess(caller.key) {
		return errkind.Unavailable.Errorf(
			"the gateway's time was %v behind, and the request's access key has been revoked or changed",
			lag.Round(time.Millisecond))
	}
	return err
}

// RefreshKey makes a new grant take effect at once. If that fails, the cached grants apply.
func (caller *Caller) RefreshKey(ctx context.Context) {
	if caller.isRefreshed {
		return
	}
	caller.isRefreshed = true
	if latest, err := caller.authority.Keys.FetchKey(ctx, caller.key.AccessKey); err == nil {
		caller.key = latest
	}
}
