package bucketapi

import (
	"cmp"
	"encoding/xml"
	"slices"

	"restripe/internal/base/datakey"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/sse"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/metadata/bucketmeta"
)

// maxKeyIDSize is the limit of AWS KMS.
const maxKeyIDSize = 2048

type encryptionRule struct {
	Default *struct {
		SSEAlgorithm   string
		KMSMasterKeyID string `xml:",omitempty"`
	} `xml:"ApplyServerSideEncryptionByDefault"`
	// BucketKeyEnabled saves calls to a key service, of which there are none.
	BucketKeyEnabled bool
	// BlockedEncryptionTypes could refuse SSE-C.
	BlockedEncryptionTypes []string `xml:"BlockedEncryptionTypes>EncryptionType"`
}

type encryptionDocument struct {
	XMLName xml.Name         `xml:"ServerSideEncryptionConfiguration"`
	Rules   []encryptionRule `xml:"Rule"`
}

type encryptionResult struct {
	Algorithm        string `xml:"Rule>ApplyServerSideEncryptionByDefault>SSEAlgorithm"`
	KeyID            string `xml:"Rule>ApplyServerSideEncryptionByDefault>KMSMasterKeyID,omitempty"`
	BucketKeyEnabled bool   `xml:"Rule>BucketKeyEnabled"`
}

func parseEncryptionDocument(document []byte) (values bucketmeta.Configuration, err error) {
	var request encryptionDocument
	if err := xmldoc.Decode(document, &request); err != nil {
		return values, err
	}
	if len(request.Rules) != 1 || request.Rules[0].Default == nil || request.Rules[0].Default.SSEAlgorithm == "" {
		return values, apierror.MalformedXML.Errorf("the configuration needs one Rule with an SSEAlgorithm")
	}
	rule := request.Rules[0]
	if slices.ContainsFunc(rule.BlockedEncryptionTypes, func(name string) bool { return name != "NONE" }) {
		return values, apierror.NotImplemented.Errorf("BlockedEncryptionTypes is not implemented")
	}
	keyID := rule.Default.KMSMasterKeyID
	if len(keyID) > maxKeyIDSize {
		return values, apierror.InvalidArgument.Errorf(
			"KMSMasterKeyID has %d bytes, above the maximum of %d", len(keyID), maxKeyIDSize)
	}
	values.EncryptionRule = bucketmeta.EncryptionRule{KeyID: keyID, IsBucketKeyEnabled: rule.BucketKeyEnabled}
	values.Encryption, err = sse.ParsePolicy(rule.Default.SSEAlgorithm, keyID)
	return values, err
}

// PutBucketEncryption serves the S3 operation of that name.
func (handler Handler) PutBucketEncryption(request *exchange.Request, _ *exchange.Response) error {
	document, err := request.ReadDocument()
	if err != nil {
		return err
	}
	values, err := parseEncryptionDocument(document)
	if err != nil {
		return err
	}
	// A default without a usable key would make every write fail.
	if _, err := request.Encryption.CreateKey(request.Context, values.Encryption); err != nil {
		return err
	}
	return handler.changeConfiguration(request, bucketmeta.EncryptionField, values)
}

// GetBucketEncryption reports the cluster's default for a bucket without one.
func (handler Handler) GetBucketEncryption(request *exchange.Request, response *exchange.Response) error {
	configuration, err := handler.backend.GetConfiguration(request.Context, request.Bucket)
	if err != nil {
		return err
	}
	policy := configuration.Encryption
	if policy.Mode == datakey.Unencrypted {
		policy = request.Encryption.ResolvePolicy(policy)
	}
	if policy.Mode == datakey.Unencrypted {
		return apierror.NoSuchEncryptionConfiguration.Errorf("bucket %q has no encryption configuration", request.Bucket)
	}
	rule := configuration.EncryptionRule
	result := encryptionResult{
		Algorithm: sse.GetAlgorithmName(policy.Mode), KeyID: cmp.Or(rule.KeyID, policy.KeyName),
		BucketKeyEnabled: rule.IsBucketKeyEnabled,
	}
	return response.WriteResult("ServerSideEncryptionConfiguration", result)
}

// DeleteBucketEncryption serves the S3 operation of that name.
func (handler Handler) DeleteBucketEncryption(request *exchange.Request, response *exchange.Response) error {
	return response.WriteNoContent(
		handler.changeConfiguration(request, bucketmeta.EncryptionField, bucketmeta.Configuration{}),
	)
}
