package sigv4

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/timestamp"
)

const (
	algorithm       = "AWS4-HMAC-SHA256"
	timestampFormat = "20060102T150405Z"
	dateFormat      = "20060102"
	maxClockSkew    = 15 * time.Minute
	maxExpiry       = 7 * 24 * time.Hour

	signatureParameter = "X-Amz-Signature"
)

// QueryParameters lists the parameters that carry the authorization of a presigned URL.
var QueryParameters = []string{
	"X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-SignedHeaders", signatureParameter,
}

// authorization holds the unverified claims of a request.
type authorization struct {
	accessKey string
	// scope is date/region/s3/aws4_request.
	scope         string
	signedHeaders []string
	signature     string
	signedAt      time.Time
	lifetime      time.Duration
	payloadHash   string
}

func parseAuthorization(request *http.Request, query url.Values, now time.Time) (authorization, error) {
	hasHeader, isPresigned := request.Header.Get("Authorization") != "", query.Has("X-Amz-Algorithm")
	switch {
	case hasHeader && isPresigned:
		return authorization{}, apierror.InvalidArgument.Errorf(
			"the Authorization header and X-Amz-Algorithm are mutually exclusive")
	case hasHeader:
		return parseHeaderAuthorization(request.Header, now)
	case isPresigned:
		return parseQueryAuthorization(query, request.Header, now)
	default:
		return authorization{}, newAnonymousError()
	}
}

func newAnonymousError() error {
	return apierror.AccessDenied.Errorf("the request is not signed, and anonymous access is not allowed")
}

func newAlgorithmError() error {
	return apierror.InvalidRequest.Errorf("the authorization mechanism is not supported; use %s", algorithm)
}

func parseHeaderAuthorization(header http.Header, now time.Time) (authorization, error) {
	fieldList, hasAlgorithm := strings.CutPrefix(header.Get("Authorization"), algorithm+" ")
	if !hasAlgorithm {
		return authorization{}, newAlgorithmError()
	}
	fields := map[string]string{}
	for field := range strings.SplitSeq(fieldList, ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
		fields[name] = value
	}
	claims := authorization{signature: fields["Signature"], payloadHash: header.Get(PayloadHashHeader)}
	var hasTime bool
	claims.signedAt, hasTime = timestamp.ParseTime(cmp.Or(header.Get("X-Amz-Date"), header.Get("Date")))
	if !hasTime {
		return claims, newMissingDateError()
	}
	if err := claims.parseFields(
		fields["Credential"], fields["SignedHeaders"], apierror.AuthorizationHeaderMalformed,
	); err != nil {
		return claims, err
	}
	if claims.payloadHash == "" {
		return claims, apierror.InvalidRequest.Errorf("the x-amz-content-sha256 header is missing")
	}
	claims.lifetime = maxClockSkew
	return claims, checkClockSkew(claims.signedAt, now)
}

func newMissingDateError() error {
	return apierror.AccessDenied.Errorf("the request needs a valid x-amz-date or Date header")
}

func checkClockSkew(signedAt, now time.Time) error {
	if now.Sub(signedAt).Abs() <= maxClockSkew {
		return nil
	}
	message := fmt.Sprintf("request time %s differs from server time %s by more than %s",
		signedAt.Format(timestampFormat), now.UTC().Format(timestampFormat), maxClockSkew)
	return apierror.RequestTimeTooSkewed.NewError(message,
		apierror.NewDetail("RequestTime", signedAt.Format(timestampFormat)),
		apierror.NewDetail("ServerTime", now.UTC().Format(time.RFC3339)),
		apierror.NewDetail("MaxAllowedSkewMilliseconds", maxClockSkew.Milliseconds()))
}

func parseQueryAuthorization(query url.Values, header http.Header, now time.Time) (authorization, error) {
	malformed := apierror.AuthorizationQueryParametersError
	if query.Get("X-Amz-Algorithm") != algorithm {
		return authorization{}, malformed.Errorf("X-Amz-Algorithm must be %s", algorithm)
	}
	claims := authorization{signature: query.Get(signatureParameter)}
	claims.payloadHash = cmp.Or(query.Get(PayloadHashHeader), header.Get(PayloadHashHeader), UnsignedPayload)
	var err error
	if claims.signedAt, err = time.Parse(timestampFormat, query.Get("X-Amz-Date")); err != nil {
		return claims, malformed.Errorf("X-Amz-Date %q does not have the format YYYYMMDDThhmmssZ", query.Get("X-Amz-Date"))
	}
	expirySeconds, err := strconv.ParseUint(query.Get("X-Amz-Expires"), 10, 32)
	expiry := time.Duration(expirySeconds) * time.Second
	if err != nil || expiry > maxExpiry {
		return claims, malformed.Errorf(
			"X-Amz-Expires %q is not an integer from 0 to %.0f", query.Get("X-Amz-Expires"), maxExpiry.Seconds())
	}
	if err := claims.parseFields(query.Get("X-Amz-Credential"), query.Get("X-Amz-SignedHeaders"), malformed); err != nil {
		return claims, err
	}
	claims.lifetime = expiry
	if age := now.Sub(claims.signedAt); age > expiry || age < -maxClockSkew {
		return claims, apierror.AccessDenied.Errorf("the URL is valid for %s from %s, and the server time is %s",
			expiry, claims.signedAt.Format(timestampFormat), now.UTC().Format(timestampFormat))
	}
	return claims, nil
}

// parseFields parses the fields that both forms of authorization share. It needs signedAt and signature.
func (claims *authorization) parseFields(credential, signedHeaders string, malformed apierror.Code) error {
	parts := strings.Split(credential, "/")
	if len(parts) != 5 || parts[0] == "" || parts[3] != "s3" || parts[4] != "aws4_request" {
		return malformed.Errorf(
			"credential %q does not have the format ACCESS_KEY/YYYYMMDD/REGION/s3/aws4_request", credential)
	}
	if date := claims.signedAt.Format(dateFormat); parts[1] != date {
		return malformed.Errorf("credential date %q differs from request date %s", parts[1], date)
	}
	claims.accessKey, claims.scope, _ = strings.Cut(credential, "/")
	claims.signedHeaders = strings.Split(signedHeaders, ";")
	// Without duplicates, the size of the canonical request is linear in the size of the request.
	slices.Sort(claims.signedHeaders)
	claims.signedHeaders = slices.Compact(claims.signedHeaders)
	if !slices.Contains(claims.signedHeaders, "host") || signedHeaders != strings.ToLower(signedHeaders) {
		return malformed.Errorf("signed headers %q must be in lower case and include host", signedHeaders)
	}
	if claims.signature == "" {
		return malformed.Errorf("the signature is missing")
	}
	return nil
}
