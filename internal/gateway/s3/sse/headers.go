// Package sse implements the headers and the bucket configuration of S3's server-side encryption.
package sse

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"strings"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/base/keyring"
	"restripe/internal/gateway/s3/apierror"
)

// The names of the headers, in lower case.
const (
	algorithmHeader = "x-amz-server-side-encryption"
	keyIDHeader     = algorithmHeader + "-aws-kms-key-id"
	contextHeader   = algorithmHeader + "-context"
	bucketKeyHeader = algorithmHeader + "-bucket-key-enabled"

	customerPrefix       = algorithmHeader + "-customer-"
	sourceCustomerPrefix = "x-amz-copy-source-server-side-encryption-customer-"
	algorithmSuffix      = "algorithm"
	keySuffix            = "key"
	digestSuffix         = "key-md5"
)

// The S3 names of the algorithms.
const (
	aesAlgorithm       = "AES256"
	kmsAlgorithm       = "aws:kms"
	dualLayerAlgorithm = "aws:kms:dsse"
)

// The headers that an operation may implement.
var (
	// ObjectHeaders are those of every operation on the bytes of an object. Only a write may select an algorithm.
	ObjectHeaders = append(listCustomerHeaders(customerPrefix), algorithmHeader, keyIDHeader, contextHeader,
		bucketKeyHeader)
	SourceHeaders = listCustomerHeaders(sourceCustomerPrefix)
)

func listCustomerHeaders(prefix string) []string {
	return []string{prefix + algorithmSuffix, prefix + keySuffix, prefix + digestSuffix}
}

// customerKey is the key of an SSE-C request.
type customerKey struct {
	secret datakey.Secret
	// digest is the MD5 digest of secret, in base64.
	digest string
}

// parseCustomerKey returns nil if header has none of the headers with prefix. No error quotes the key.
func parseCustomerKey(header http.Header, prefix string) (*customerKey, error) {
	algorithm, encoded := header.Get(prefix+algorithmSuffix), header.Get(prefix+keySuffix)
	digest := header.Get(prefix + digestSuffix)
	switch {
	case algorithm == "" && encoded == "" && digest == "":
		return nil, nil
	case algorithm == "" || encoded == "" || digest == "":
		return nil, apierror.InvalidArgument.Errorf("a customer-provided key needs all of the headers %s",
			strings.Join(listCustomerHeaders(prefix), ", "))
	case algorithm != aesAlgorithm:
		return nil, apierror.InvalidEncryptionAlgorithm.Errorf("%s is %q, expected %s", prefix+algorithmSuffix,
			algorithm, aesAlgorithm)
	}
	secret, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(secret) != datakey.SecretSize {
		return nil, apierror.InvalidArgument.Errorf("%s is not the base64 form of %d bytes", prefix+keySuffix,
			datakey.SecretSize)
	}
	if sum := md5.Sum(secret); base64.StdEncoding.EncodeToString(sum[:]) != digest {
		return nil, apierror.InvalidArgument.Errorf("%s is not the MD5 digest of the key", prefix+digestSuffix)
	}
	return &customerKey{secret: datakey.Secret(secret), digest: digest}, nil
}

// ParsePolicy takes the S3 name of an algorithm, and a key ID. Both may be empty.
func ParsePolicy(algorithm, keyID string) (datakey.Policy, error) {
	switch {
	case algorithm == kmsAlgorithm:
		return datakey.Policy{Mode: datakey.ModeKMS, KeyName: parseKeyName(keyID)}, nil
	case algorithm == dualLayerAlgorithm:
		return datakey.Policy{}, apierror.NotImplemented.Errorf("encryption algorithm %s is not implemented", algorithm)
	case keyID != "":
		return datakey.Policy{}, apierror.InvalidArgument.Errorf("a KMS key ID needs the encryption algorithm %s",
			kmsAlgorithm)
	case algorithm == aesAlgorithm:
		return datakey.Policy{Mode: datakey.ModeS3}, nil
	case algorithm == "":
		return datakey.Policy{}, nil
	}
	return datakey.Policy{}, apierror.InvalidArgument.Errorf("encryption algorithm %q is neither %s nor %s",
		algorithm, aesAlgorithm, kmsAlgorithm)
}

// parseKeyName accepts NAME, alias/NAME, the ARN of a key or an alias, and MinIO's arn:aws:kms:NAME.
func parseKeyName(keyID string) string {
	if fields := strings.SplitN(keyID, ":", 6); len(fields) == 6 && fields[0] == "arn" {
		keyID = strings.TrimPrefix(fields[5], "key/")
	}
	keyID = strings.TrimPrefix(keyID, "arn:aws:kms:")
	if name := strings.TrimPrefix(keyID, "alias/"); name != "aws/s3" {
		return name
	}
	return keyring.DefaultKeyName
}

// GetAlgorithmName returns the S3 name of datakey.ModeS3 or ModeKMS, and otherwise "".
func GetAlgorithmName(mode datakey.Mode) string {
	switch mode {
	case datakey.ModeS3:
		return aesAlgorithm
	case datakey.ModeKMS:
		return kmsAlgorithm
	}
	return ""
}

// validateContext checks an encryption context. No policy can refer to it, so it is not stored.
func validateContext(encoded string) error {
	document, err := base64.StdEncoding.DecodeString(encoded)
	if err == nil && encoded != "" {
		err = json.Unmarshal(document, new(map[string]string))
	}
	if err != nil {
		return apierror.InvalidArgument.Errorf("%s is not the base64 form of a JSON object of strings", contextHeader)
	}
	return nil
}

// convertKeyError returns the S3 form of an error of a Vault.
func convertKeyError(err error) error {
	switch errkind.GetKind(err) {
	case keyring.ErrNoRing:
		return apierror.NotImplemented.Errorf("%v", err)
	case keyring.ErrUnknownKeyName:
		return apierror.KMSKeyNotFound.Errorf("%v", err)
	}
	return err
}
