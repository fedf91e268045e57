// Package sigv4 verifies AWS Signature Version 4 on S3 requests, presigned URLs, chunks and trailers, and the
// older Version 2.
package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"restripe/internal/base/errkind"
	"restripe/internal/gateway/s3/apierror"
)

const (
	// PayloadHashHeader holds the SHA-256 digest of the body, or the name of a payload mode.
	PayloadHashHeader = "X-Amz-Content-Sha256"
	// UnsignedPayload is the payload mode in which the signature does not cover the body.
	UnsignedPayload = "UNSIGNED-PAYLOAD"

	emptyDigest = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

	signingKeyCacheSize = 256
)

// KeyStore resolves access keys.
type KeyStore interface {
	// GetSecretKey returns errkind.NotFound for an unknown key, and errkind.Unavailable during start-up.
	GetSecretKey(accessKey string) (secretKey string, err error)
}

// Signature is the verified signature of one request. It also verifies the chain of chunk signatures that
// starts at it, and is not safe for concurrent use.
type Signature struct {
	AccessKey string
	// PayloadHash is the signed value of PayloadHashHeader.
	PayloadHash string
	// ExpiresAt is zero for the signature of a policy, which has its own expiry.
	ExpiresAt time.Time

	mac              hash.Hash
	timestamp, scope string
	previous         string
}

// VerifyRequest authenticates the method, path, query and headers of request. It accepts any region.
func VerifyRequest(request *http.Request, query url.Values, keys KeyStore, now time.Time) (*Signature, error) {
	claims, err := parseAuthorization(request, query, now)
	if err != nil {
		return nil, err
	}
	if err := requireSignedHeaders(request.Header, claims.signedHeaders); err != nil {
		return nil, err
	}
	secretKey, err := getSecretKey(keys, claims.accessKey)
	if err != nil {
		return nil, err
	}
	credential := keyCredential{secretKey, claims.scope}
	signingKey, isCached := signingKeys.Get(credential)
	if !isCached {
		signingKey = credential.deriveSigningKey()
	}
	signature := &Signature{
		AccessKey: claims.accessKey, PayloadHash: claims.payloadHash, ExpiresAt: claims.signedAt.Add(claims.lifetime),
		mac:       hmac.New(sha256.New, signingKey),
		timestamp: claims.signedAt.Format(timestampFormat), scope: claims.scope,
	}
	// Some clients sign the path as they sent it, not its canonical encoding. Both decode to the same key.
	for _, encodedPath := range []string{EncodePath(request.URL.Path), request.URL.EscapedPath()} {
		if signature.advanceChain(claims.signature, algorithm, hashCanonicalRequest(request, encodedPath, query, claims)) {
			if !isCached {
				signingKeys.Add(credential, signingKey)
			}
			return signature, nil
		}
	}
	return nil, newMismatchError(claims.accessKey)
}

func newMismatchError(accessKey string) error {
	return apierror.SignatureDoesNotMatch.Errorf(
		"the request signature does not match; check the secret key of access key %q", accessKey)
}

func getSecretKey(keys KeyStore, accessKey string) (string, error) {
	secretKey, err := keys.GetSecretKey(accessKey)
	if errors.Is(err, errkind.NotFound) {
		return "", apierror.InvalidAccessKeyID.Errorf("access key %q does not exist", accessKey)
	}
	return secretKey, err
}

func requireSignedHeaders(header http.Header, signedHeaders []string) error {
	for name := range header {
		// The canonical request always covers the payload hash.
		if !strings.HasPrefix(name, "X-Amz-") || name == PayloadHashHeader {
			continue
		}
		if _, isSigned := slices.BinarySearch(signedHeaders, strings.ToLower(name)); !isSigned {
			return apierror.AccessDenied.Errorf("header %s is not signed", strings.ToLower(name))
		}
	}
	return nil
}

// keyCredential determines a signing key.
type keyCredential struct{ secretKey, scope string }

// signingKeys holds only keys that have signed a request, so an unauthenticated client cannot evict any.
var signingKeys, _ = lru.New[keyCredential, []byte](signingKeyCacheSize)

func (credential keyCredential) deriveSigningKey() []byte {
	key := []byte("AWS4" + credential.secretKey)
	for component := range strings.SplitSeq(credential.scope, "/") {
		mac := hmac.New(sha256.New, key)
		_, _ = io.WriteString(mac, component)
		key = mac.Sum(nil)
	}
	return key
}

// VerifyChunk checks the signature of the next chunk, whose data has the given SHA-256 digest.
func (signature *Signature) VerifyChunk(digest []byte, claimed string) error {
	if !signature.advanceChain(
		claimed, algorithm+"-PAYLOAD", signature.previous, emptyDigest, hex.EncodeToString(digest),
	) {
		return apierror.SignatureDoesNotMatch.Errorf("chunk signature %q does not match", claimed)
	}
	return nil
}

// VerifyTrailer checks the signature of the trailer, which is given as "name:value\n" lines.
func (signature *Signature) VerifyTrailer(trailer, claimed string) error {
	digest := sha256.Sum256([]byte(trailer))
	if !signature.advanceChain(claimed, algorithm+"-TRAILER", signature.previous, hex.EncodeToString(digest[:])) {
		return apierror.SignatureDoesNotMatch.Errorf("trailer signature %q does not match", claimed)
	}
	return nil
}

func (signature *Signature) signLines(algorithmName string, lines ...string) []byte {
	signature.mac.Reset()
	_, _ = io.WriteString(
		signature.mac, algorithmName+"\n"+signature.timestamp+"\n"+signature.scope+"\n"+strings.Join(lines, "\n"))
	return signature.mac.Sum(nil)
}

// advanceChain compares claimed in constant time with the signature of the string to sign, and on a match
// makes it the latest signature of the chain.
func (signature *Signature) advanceChain(claimed, algorithmName string, lines ...string) (isMatch bool) {
	if !hmac.Equal(hex.AppendEncode(nil, signature.signLines(algorithmName, lines...)), []byte(claimed)) {
		return false
	}
	signature.previous = claimed
	return true
}
