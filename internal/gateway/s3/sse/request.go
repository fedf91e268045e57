package sse

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"restripe/internal/base/datakey"
	"restripe/internal/base/keyring"
	"restripe/internal/gateway/s3/apierror"
)

// Vault holds the keys that the cluster manages.
type Vault interface {
	GetDefaultPolicy() datakey.Policy
	// CreateDataKey fails with keyring.ErrNoRing or keyring.ErrUnknownKeyName if the policy has no key.
	CreateDataKey(ctx context.Context, policy datakey.Policy) (*datakey.Key, error)
	OpenDataKey(ctx context.Context, envelope *datakey.Envelope) (*datakey.Key, error)
}

// Request is what the headers of a request say about the encryption of one object. The zero value says nothing.
type Request struct {
	// vault is nil on a server that manages no keys.
	vault  Vault
	policy datakey.Policy
	// customerKey is set in datakey.ModeCustomer.
	customerKey *customerKey
}

// ParseRequest returns the encryption of the target and of the source of a copy. isSecure tells whether the client
// uses TLS.
func ParseRequest(header http.Header, vault Vault, isSecure bool) (target, source Request, err error) {
	target.vault, source.vault = vault, vault
	if target.policy, err = ParsePolicy(header.Get(algorithmHeader), header.Get(keyIDHeader)); err != nil {
		return target, source, err
	}
	return target, source, cmp.Or(validateContext(header.Get(contextHeader)),
		target.addCustomerKey(header, customerPrefix, isSecure), source.addCustomerKey(header, sourceCustomerPrefix,
			isSecure))
}

func (request *Request) addCustomerKey(header http.Header, prefix string, isSecure bool) (err error) {
	request.customerKey, err = parseCustomerKey(header, prefix)
	switch {
	case request.customerKey == nil:
		return err
	case !isSecure:
		return apierror.InvalidArgument.Errorf("header %s needs HTTPS", prefix+keySuffix)
	case request.policy.Mode != datakey.Unencrypted:
		return apierror.InvalidArgument.Errorf("a customer-provided key and %s are mutually exclusive", algorithmHeader)
	}
	request.policy.Mode = datakey.ModeCustomer
	return nil
}

// IsExplicit reports whether the request selects an encryption.
func (request Request) IsExplicit() bool { return request.policy.Mode != datakey.Unencrypted }

// RejectAlgorithm fails for a read that has a header of a write.
func (request Request) RejectAlgorithm() error {
	if request.IsExplicit() && request.customerKey == nil {
		return apierror.InvalidArgument.Errorf("header %s is not valid for a read", algorithmHeader)
	}
	return nil
}

// ResolvePolicy returns the encryption of a new object: that of the request, the bucket or the cluster.
func (request Request) ResolvePolicy(bucketDefault datakey.Policy) datakey.Policy {
	policy := cmp.Or(request.policy, bucketDefault)
	if policy.Mode == datakey.Unencrypted && request.vault != nil {
		policy = request.vault.GetDefaultPolicy()
	}
	if policy.Mode == datakey.ModeKMS && policy.KeyName == "" {
		policy.KeyName = keyring.DefaultKeyName
	}
	return policy
}

// CreateKey returns a new data key for a result of ResolvePolicy, or nil if that selects no encryption.
func (request Request) CreateKey(ctx context.Context, policy datakey.Policy) (*datakey.Key, error) {
	switch {
	case policy.Mode == datakey.Unencrypted:
		return nil, nil
	case policy.Mode == datakey.ModeCustomer && request.customerKey != nil:
		return datakey.GenerateKey(policy, 0, request.customerKey.secret), nil
	case policy.Mode == datakey.ModeCustomer:
		return nil, errMissingCustomerKey
	case request.vault == nil:
		return nil, errNoVault
	}
	key, err := request.vault.CreateDataKey(ctx, policy)
	return key, convertKeyError(err)
}

var (
	errMissingCustomerKey = apierror.InvalidRequest.Errorf(
		"the object is encrypted with a customer-provided key, which the request lacks")
	errNoVault = apierror.NotImplemented.Errorf("this server manages no encryption keys")
)

// CheckCustomerKey fails unless the request has the customer-provided key of envelope, or neither has one.
// It accepts a nil envelope.
func (request Request) CheckCustomerKey(envelope *datakey.Envelope) error {
	_, err := request.openWithCustomerKey(envelope)
	return err
}

// openWithCustomerKey returns nil unless envelope is in datakey.ModeCustomer.
func (request Request) openWithCustomerKey(envelope *datakey.Envelope) (*datakey.Key, error) {
	switch needsKey := envelope.GetPolicy().Mode == datakey.ModeCustomer; {
	case !needsKey && request.customerKey == nil:
		return nil, nil
	case !needsKey:
		return nil, apierror.InvalidRequest.Errorf("the object is not encrypted with a customer-provided key")
	case request.customerKey == nil:
		return nil, errMissingCustomerKey
	}
	key, err := envelope.OpenKey(request.customerKey.secret)
	if errors.Is(err, datakey.ErrWrongKey) {
		return nil, apierror.InvalidArgument.Errorf("the customer-provided key is not the one that encrypts the object")
	}
	return key, err
}

// OpenKey returns the data key of an existing version or upload, or nil for a nil envelope.
func (request Request) OpenKey(ctx context.Context, envelope *datakey.Envelope) (*datakey.Key, error) {
	key, err := request.openWithCustomerKey(envelope)
	switch {
	case key != nil || err != nil || envelope == nil:
		return key, err
	case request.vault == nil:
		return nil, errNoVault
	}
	return request.vault.OpenDataKey(ctx, envelope)
}

// OpenUploadKey is OpenKey for a part. Some clients repeat the algorithm of the upload, and it must not be dropped.
func (request Request) OpenUploadKey(ctx context.Context, envelope *datakey.Envelope) (*datakey.Key, error) {
	if request.IsExplicit() && envelope == nil {
		return nil, apierror.InvalidRequest.Errorf(
			"the part selects an encryption, but its upload was created without one")
	}
	return request.OpenKey(ctx, envelope)
}

// SetResponseHeaders describes the encryption of a version or upload, whose envelope may be nil.
func (request Request) SetResponseHeaders(header http.Header, envelope *datakey.Envelope) {
	policy := envelope.GetPolicy()
	if algorithm := GetAlgorithmName(policy.Mode); algorithm != "" {
		header[algorithmHeader] = []string{algorithm}
	}
	switch {
	case policy.Mode == datakey.ModeKMS:
		header[keyIDHeader] = []string{policy.KeyName}
	case policy.Mode == datakey.ModeCustomer && request.customerKey != nil:
		header[customerPrefix+algorithmSuffix] = []string{aesAlgorithm}
		header[customerPrefix+"key-MD5"] = []string{request.customerKey.digest}
	}
}
