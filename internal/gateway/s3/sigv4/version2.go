package sigv4

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/timestamp"
)

const (
	version2Scheme       = "AWS "
	version2KeyParameter = "AWSAccessKeyId"
)

// version2Parameters carry the authorization of a presigned URL, and the signed headers that boto3 repeats in it.
var version2Parameters = []string{version2KeyParameter, "Expires", "Signature", "content-md5", "content-type"}

// SignedSubresources are the query parameters that Signature Version 2 covers. Whoever holds a presigned URL can add
// any other, so every parameter that selects an operation or a version must be among them. Only list-type may be
// missing, because it selects another format of the same listing.
var SignedSubresources = []string{
	"accelerate",
	"acl",
	"analytics",
	"attributes",
	"cors",
	"delete",
	"encryption",
	"inventory",
	"legal-hold",
	"lifecycle",
	"location",
	"logging",
	"metrics",
	"notification",
	"object-lock",
	"ownershipControls",
	"partNumber",
	"policy",
	"policyStatus",
	"publicAccessBlock",
	"replication",
	"requestPayment",
	"response-cache-control",
	"response-content-disposition",
	"response-content-encoding",
	"response-content-language",
	"response-content-type",
	"response-expires",
	"restore",
	"retention",
	"select",
	"select-type",
	"tagging",
	"torrent",
	"uploadId",
	"uploads",
	"versionId",
	"versioning",
	"versions",
	"website",
}

// recentSubresources are the SignedSubresources that botocore does not sign. A signature that omits one equals that of
// another operation, such as PutObject for PutObjectRetention, so it is never accepted.
var recentSubresources = []string{
	"attributes", "encryption", "legal-hold", "ownershipControls", "policyStatus", "publicAccessBlock", "retention",
}

// IsVersion2 reports whether a request claims Signature Version 2, and no other.
func IsVersion2(header http.Header, query url.Values) bool {
	authorization := header.Get("Authorization")
	isVersion2 := strings.HasPrefix(authorization, version2Scheme) ||
		authorization == "" && query.Has(version2KeyParameter)
	return isVersion2 && !query.Has("X-Amz-Algorithm")
}

// version2Claims are the unverified claims of a request.
type version2Claims struct {
	accessKey, signature string
	expiresAt            time.Time
	// dates has each value that a client may have signed as the date.
	dates []string
}

// VerifyVersion2 is VerifyRequest for Signature Version 2. hostBucket is the bucket in the host name, or empty. It
// removes the authorization from query, and moves the content headers there to request.
func VerifyVersion2(
	request *http.Request, query url.Values, hostBucket string, keys KeyStore, now time.Time,
) (*Signature, error) {
	parseClaims := parseVersion2Header
	if request.Header.Get("Authorization") == "" {
		parseClaims = parseVersion2Query
	}
	if err := rejectLineBreaks(query); err != nil {
		return nil, err
	}
	claims, err := parseClaims(request.Header, query, now)
	if err != nil {
		return nil, err
	}
	amzHeaders, err := collectAmzHeaders(request.Header, query)
	if err := cmp.Or(err, rejectEmbeddedSubresources(query)); err != nil {
		return nil, err
	}
	payloadHash := cmp.Or(amzHeaders[strings.ToLower(PayloadHashHeader)], UnsignedPayload)
	if strings.HasPrefix(payloadHash, "STREAMING-AWS4-") {
		return nil, apierror.InvalidRequest.Errorf("payload mode %s needs %s", payloadHash, algorithm)
	}
	secretKey, err := getSecretKey(keys, claims.accessKey)
	if err != nil {
		return nil, err
	}
	for _, date := range claims.dates {
		head := formatVersion2Head(request, date, amzHeaders)
		for _, path := range listVersion2Paths(request.URL, hostBucket) {
			mac := hmac.New(sha1.New, []byte(secretKey))
			_, _ = io.WriteString(mac, head+path+formatSubresources(query))
			if hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(claims.signature)) {
				return &Signature{
					AccessKey:   claims.accessKey,
					PayloadHash: payloadHash,
					ExpiresAt:   claims.expiresAt,
				}, nil
			}
		}
	}
	return nil, newVersion2MismatchError(claims.accessKey, query)
}

func newVersion2MismatchError(accessKey string, query url.Values) error {
	if index := slices.IndexFunc(recentSubresources, query.Has); index >= 0 {
		return apierror.SignatureDoesNotMatch.Errorf(
			"the signature of access key %q does not match; a client whose Version 2 signature omits the parameter %q, "+
				"such as boto3, needs Signature Version 4 for this operation",
			accessKey, recentSubresources[index])
	}
	return newMismatchError(accessKey)
}

func parseVersion2Header(header http.Header, query url.Values, now time.Time) (claims version2Claims, err error) {
	for name := range query {
		// The signature would cover the parameter, and not the header from which the time is taken.
		if strings.EqualFold(name, "X-Amz-Date") {
			return claims, apierror.InvalidArgument.Errorf("query parameter %q must be a header", name)
		}
	}
	credential := strings.TrimPrefix(header.Get("Authorization"), version2Scheme)
	claims.accessKey, claims.signature, _ = strings.Cut(credential, ":")
	if claims.accessKey == "" || claims.signature == "" {
		return claims, apierror.InvalidArgument.Errorf(
			"the Authorization header does not have the form AWS ACCESS_KEY:SIGNATURE",
		)
	}
	signedAt, hasTime := timestamp.ParseTime(cmp.Or(header.Get("X-Amz-Date"), header.Get("Date")))
	if !hasTime {
		return claims, newMissingDateError()
	}
	claims.expiresAt, claims.dates = signedAt.Add(maxClockSkew), []string{header.Get("Date")}
	if header.Get("X-Amz-Date") != "" {
		claims.dates = append(claims.dates, "")
	}
	return claims, checkClockSkew(signedAt, now)
}

func parseVersion2Query(header http.Header, query url.Values, now time.Time) (version2Claims, error) {
	expiry := query.Get("Expires")
	expirySeconds, err := strconv.ParseUint(expiry, 10, 37)
	claims := version2Claims{
		accessKey: query.Get(version2KeyParameter), signature: query.Get("Signature"),
		expiresAt: time.Unix(int64(expirySeconds), 0), dates: []string{expiry},
	}
	if err != nil || claims.signature == "" {
		return claims, apierror.AccessDenied.Errorf(
			"the URL needs the parameters Signature and Expires, in seconds since 1970",
		)
	}
	if now.After(claims.expiresAt) {
		return claims, apierror.AccessDenied.Errorf("the URL expired at %s, and the server time is %s",
			claims.expiresAt.UTC().Format(timestampFormat), now.UTC().Format(timestampFormat))
	}
	for _, name := range version2Parameters {
		if strings.HasPrefix(name, "content-") && query.Has(name) {
			header.Set(name, query.Get(name))
		}
		delete(query, name)
	}
	return claims, nil
}

// collectAmzHeaders returns the x-amz-* headers by lower-case name. A query parameter with such a name acts as a header
// and replaces it, so it must be signed too.
func collectAmzHeaders(header http.Header, query url.Values) (map[string]string, error) {
	values := map[string]string{}
	for name := range query {
		lowerName := strings.ToLower(name)
		if _, isRepeated := values[lowerName]; isRepeated {
			return nil, apierror.InvalidArgument.Errorf("query parameter %q is repeated", lowerName)
		}
		if strings.HasPrefix(lowerName, "x-amz-") {
			values[lowerName] = query.Get(name)
		}
	}
	for name, headerValues := range header {
		lowerName := strings.ToLower(name)
		if _, isReplaced := values[lowerName]; !isReplaced && strings.HasPrefix(lowerName, "x-amz-") {
			values[lowerName] = strings.Join(headerValues, ",")
		}
	}
	for name, value := range values {
		// A line break would let one parameter stand for several signed headers.
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return nil, apierror.InvalidArgument.Errorf("query parameter %q is not a valid header", name)
		}
	}
	return values, nil
}

// formatVersion2Head returns the string to sign up to its resource.
func formatVersion2Head(request *http.Request, date string, amzHeaders map[string]string) string {
	joinValues := func(name string) string { return strings.Join(request.Header.Values(name), ",") }
	lines := []string{request.Method, joinValues("Content-Md5"), joinValues("Content-Type"), date}
	for _, name := range slices.Sorted(maps.Keys(amzHeaders)) {
		lines = append(lines, name+":"+amzHeaders[name])
	}
	return strings.Join(lines, "\n") + "\n"
}

// listVersion2Paths returns the forms in which clients sign one path. boto3 adds a slash to a bucket's.
func listVersion2Paths(target *url.URL, hostBucket string) []string {
	if hostBucket != "" {
		hostBucket = "/" + hostBucket
	}
	path := hostBucket + target.EscapedPath()
	if strings.Count(hostBucket+target.Path, "/") == 1 && path != "/" {
		return []string{path, path + "/"}
	}
	return []string{path, hostBucket + EncodePath(target.Path)}
}

// rejectLineBreaks keeps each signed parameter on its own line of the string to sign. The holder of a URL that was
// signed with a line break could otherwise move the real expiry and path into a value, and present others.
func rejectLineBreaks(query url.Values) error {
	for name := range query {
		isSigned := slices.Contains(version2Parameters, name) || slices.Contains(SignedSubresources, name)
		if isSigned && strings.Contains(query.Get(name), "\n") {
			return apierror.InvalidArgument.Errorf("query parameter %q contains a line break", name)
		}
	}
	return nil
}

// rejectEmbeddedSubresources refuses a value that contains another subresource. The string to sign does not escape
// values, so the holder of a URL could otherwise remove its versionId by appending that to the preceding value.
func rejectEmbeddedSubresources(query url.Values) error {
	for _, name := range SignedSubresources {
		for _, field := range strings.Split(query.Get(name), "&")[1:] {
			if embedded, _, _ := strings.Cut(field, "="); slices.Contains(SignedSubresources, embedded) {
				return apierror.InvalidArgument.Errorf(
					"query parameter %q contains \"&%s\", which needs Signature Version 4", name, embedded)
			}
		}
	}
	return nil
}

func formatSubresources(query url.Values) string {
	var text strings.Builder
	separator := "?"
	for _, name := range SignedSubresources {
		if !query.Has(name) {
			continue
		}
		text.WriteString(separator + name)
		if value := query.Get(name); value != "" {
			text.WriteString("=" + value)
		}
		separator = "&"
	}
	return text.String()
}
