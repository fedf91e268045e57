package objectapi

import (
	"context"
	"errors"
	"io"
	"time"

	"restripe/internal/base/datakey"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/sse"
	"restripe/internal/metadata"
)

// selectEncryption returns the policy of a new object, and the bucket's default if the policy depends on that.
func selectEncryption(
	backend Backend, request *exchange.Request,
) (policy datakey.Policy, bucketDefault *datakey.Policy, err error) {
	headers := request.Encryption
	if headers.IsExplicit() {
		return headers.ResolvePolicy(datakey.Policy{}), nil, nil
	}
	configured, err := backend.GetDefaultEncryption(request.Context, request.Bucket)
	return headers.ResolvePolicy(configured), &configured, err
}

// createDataKey is selectEncryption with a new key, which is nil for an unencrypted object.
func createDataKey(
	backend Backend, request *exchange.Request,
) (key *datakey.Key, bucketDefault *datakey.Policy, err error) {
	policy, bucketDefault, err := selectEncryption(backend, request)
	if err == nil {
		key, err = request.Encryption.CreateKey(request.Context, policy)
	}
	return key, bucketDefault, err
}

const (
	// defaultCheckDelay lets a copy start again before its headers are sent, which takes twice as long.
	defaultCheckDelay   = 10 * time.Second
	defaultCheckTimeout = 3 * time.Second
)

// defaultCheckingReader is the body of a copy that assumes a cached default encryption. Once checkAt has passed, it asks
// the root once, and fails with metadata.ErrEncryptionChanged if that default is outdated. The commit would refuse it
// too, but only after the response of a long copy has reported the encryption.
type defaultCheckingReader struct {
	io.Reader
	backend Backend
	request *exchange.Request
	// assumed is nil after the check, and if the copy selects its own encryption.
	assumed *datakey.Policy
	checkAt time.Time
}

func (reader *defaultCheckingReader) Read(buffer []byte) (int, error) {
	if assumed := reader.assumed; assumed != nil && time.Now().After(reader.checkAt) {
		reader.assumed = nil
		ctx, cancel := context.WithTimeout(reader.request.Context, defaultCheckTimeout)
		defer cancel()
		// Without an answer, the commit decides.
		current, err := reader.backend.GetConfiguration(ctx, reader.request.Bucket)
		if err == nil && current.Encryption != *assumed {
			return 0, metadata.ErrEncryptionChanged.Errorf("the default encryption of the bucket has changed during the copy")
		}
	}
	return reader.Reader.Read(buffer)
}

// addKeyChecks makes read verify and use the keys that headers allow.
func addKeyChecks(request *exchange.Request, read *object.GetRequest, headers sse.Request) {
	check := read.Check
	read.Check = func(version metadata.Object) error {
		if err := headers.CheckCustomerKey(version.Encryption); err != nil {
			return err
		}
		return check(version)
	}
	read.OpenKey = func(envelope *datakey.Envelope) (*datakey.Key, error) {
		return headers.OpenKey(request.Context, envelope)
	}
}

func setEncryptionHeaders(request *exchange.Request, response *exchange.Response, envelope *datakey.Envelope) {
	request.Encryption.SetResponseHeaders(response.Header(), envelope)
}

// checkCompletionKey verifies a customer-provided key if the request has one. The completion itself needs none.
func checkCompletionKey(backend Backend, request *exchange.Request, address object.UploadAddress) error {
	if !request.Encryption.IsExplicit() {
		return nil
	}
	upload, err := backend.GetUpload(request.Context, address)
	if errors.Is(err, metadata.ErrNoSuchUpload) {
		// The request may repeat a completion.
		return nil
	} else if err == nil {
		_, err = request.Encryption.OpenUploadKey(request.Context, upload.Encryption)
	}
	return err
}
