package bucketapi

import (
	"crypto/sha256"
	"encoding/xml"
	"fmt"

	"restripe/internal/base/codec"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/lifecycle"
)

type lifecycleDocument struct {
	XMLName xml.Name        `xml:"LifecycleConfiguration"`
	Rules   lifecycle.Rules `xml:"Rule"`
}

// parseLifecycle gives an ID to each rule that has none. It refuses unknown elements, such as transitions: a
// rule without one of its conditions would delete more than its author intended.
func parseLifecycle(document []byte) (lifecycle.Rules, error) {
	var request lifecycleDocument
	if err := xmldoc.DecodeStrictly(document, &request); err != nil {
		return nil, err
	}
	// The IDs follow from the rules, so the same rules again are no change.
	digest := sha256.Sum256(codec.Encode(request.Rules))
	for index := range request.Rules {
		if request.Rules[index].ID == "" {
			request.Rules[index].ID = fmt.Sprintf("%x-%d", digest[:12], index+1)
		}
	}
	return request.Rules, request.Rules.Validate()
}

// PutBucketLifecycleConfiguration serves the S3 operation of that name.
func (handler Handler) PutBucketLifecycleConfiguration(request *exchange.Request, _ *exchange.Response) error {
	document, err := request.ReadDocument()
	if err != nil {
		return err
	}
	rules, err := parseLifecycle(document)
	if err != nil {
		return err
	}
	return handler.changeConfiguration(request, bucketmeta.LifecycleField, bucketmeta.Configuration{Lifecycle: rules})
}

// GetBucketLifecycleConfiguration serves the S3 operation of that name.
func (handler Handler) GetBucketLifecycleConfiguration(request *exchange.Request, response *exchange.Response) error {
	if err := request.AcquireDecodedMemory(2 * xmldoc.MaxConfigurationSize); err != nil {
		return err
	}
	configuration, err := handler.backend.GetConfiguration(request.Context, request.Bucket)
	if err != nil {
		return err
	}
	if len(configuration.Lifecycle) == 0 {
		return apierror.NoSuchLifecycleConfiguration.Errorf("bucket %q has no lifecycle configuration", request.Bucket)
	}
	return response.WriteResult("LifecycleConfiguration", lifecycleDocument{Rules: configuration.Lifecycle})
}

// DeleteBucketLifecycle serves the S3 operation of that name.
func (handler Handler) DeleteBucketLifecycle(request *exchange.Request, response *exchange.Response) error {
	return response.WriteNoContent(
		handler.changeConfiguration(request, bucketmeta.LifecycleField, bucketmeta.Configuration{}),
	)
}
