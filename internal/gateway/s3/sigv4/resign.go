package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"time"
)

// ResignRequest replaces the signature in the presigned URL of request with the one that VerifyRequest expects.
// That of minio-go differs if a header has non-ASCII white space, which it collapses.
func ResignRequest(request *http.Request, secretKey string) error {
	query := request.URL.Query()
	claims, err := parseQueryAuthorization(query, request.Header, time.Now())
	if err != nil {
		return err
	}
	signature := Signature{
		mac:       hmac.New(sha256.New, keyCredential{secretKey, claims.scope}.deriveSigningKey()),
		timestamp: claims.signedAt.Format(timestampFormat), scope: claims.scope,
	}
	digest := signature.signLines(algorithm, hashCanonicalRequest(request, EncodePath(request.URL.Path), query, claims))
	query.Del(signatureParameter)
	request.URL.RawQuery = formatCanonicalQuery(query) + "&" + signatureParameter + "=" + hex.EncodeToString(digest)
	return nil
}
