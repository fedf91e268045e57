package sigv4

import (
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"io"
	"strings"

	"restripe/internal/gateway/s3/apierror"
)

// VerifyPolicy authenticates the policy of a POST upload, given the form's fields by lower-case name. A policy
// states its own expiry. Its signature may also have the older form, which many form generators still produce.
func VerifyPolicy(fields map[string]string, keys KeyStore) (*Signature, error) {
	accessKey, scope, _ := strings.Cut(fields["x-amz-credential"], "/")
	claimed, isVersion4 := fields["x-amz-signature"], fields["x-amz-algorithm"] != ""
	if !isVersion4 {
		accessKey, claimed = fields["awsaccesskeyid"], fields["signature"]
	}
	switch {
	case accessKey == "" && claimed == "" && fields["policy"] == "":
		return nil, newAnonymousError()
	case accessKey == "" || claimed == "" || fields["policy"] == "":
		return nil, apierror.InvalidArgument.Errorf(
			"the form needs the fields policy, x-amz-algorithm, x-amz-credential and x-amz-signature")
	case isVersion4 && (fields["x-amz-algorithm"] != algorithm || !strings.HasSuffix(scope, "/s3/aws4_request")):
		return nil, apierror.InvalidArgument.Errorf(
			"the form needs algorithm %s and a credential that ends in /s3/aws4_request", algorithm)
	}
	secretKey, err := getSecretKey(keys, accessKey)
	if err != nil {
		return nil, err
	}
	signPolicy := func(newHash func() hash.Hash, key []byte) []byte {
		mac := hmac.New(newHash, key)
		_, _ = io.WriteString(mac, fields["policy"])
		return mac.Sum(nil)
	}
	expected := base64.StdEncoding.EncodeToString(signPolicy(sha1.New, []byte(secretKey)))
	if isVersion4 {
		expected = hex.EncodeToString(signPolicy(sha256.New, keyCredential{secretKey, scope}.deriveSigningKey()))
	}
	if !hmac.Equal([]byte(expected), []byte(claimed)) {
		return nil, apierror.SignatureDoesNotMatch.Errorf(
			"the policy signature does not match; check the secret key of access key %q", accessKey)
	}
	return &Signature{AccessKey: accessKey, PayloadHash: UnsignedPayload}, nil
}
