package objectapi

import (
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/metadata"
)

const overridePrefix = "response-"

// standardHeaders are stored with an object beside its user metadata. A read can override each with a query parameter.
var standardHeaders = []string{
	"cache-control",
	"content-disposition",
	"content-encoding",
	"content-language",
	"content-type",
	"expires",
}

// ListOverrideParameters returns the query parameters with which a read overrides stored headers.
func ListOverrideParameters() (parameters []string) {
	for _, name := range standardHeaders {
		parameters = append(parameters, overridePrefix+name)
	}
	return parameters
}

func parseAttributes(header http.Header, now time.Time) (metadata.Attributes, error) {
	stored := map[string]string{}
	var userMetadataSize, totalSize int
	for name, values := range header {
		name, value := strings.ToLower(name), strings.Join(values, ",")
		if userKey, isUserMetadata := strings.CutPrefix(name, exchange.UserMetadataPrefix); isUserMetadata {
			userMetadataSize += len(userKey) + len(value)
		} else if name == "content-encoding" {
			value = exchange.RemoveTransportEncoding(value)
			if value == "" {
				continue
			}
		} else if !slices.Contains(standardHeaders, name) {
			continue
		}
		if err := validateHeaderValue(name, value); err != nil {
			return metadata.Attributes{}, err
		}
		stored[name] = value
		totalSize += len(name) + len(value)
	}
	if userMetadataSize > exchange.MaxUserMetadataSize {
		return metadata.Attributes{}, apierror.MetadataTooLarge.Errorf(
			"user metadata has %d bytes, above the maximum of %d", userMetadataSize, exchange.MaxUserMetadataSize)
	}
	if totalSize > exchange.MaxStoredHeaderSize {
		return metadata.Attributes{}, apierror.RequestHeaderSectionTooLarge.Errorf(
			"stored headers have %d bytes, above the maximum of %d", totalSize, exchange.MaxStoredHeaderSize)
	}
	tags, err := exchange.ParseTaggingHeader(strings.Join(header.Values(exchange.TaggingHeader), "&"))
	attributes := metadata.Attributes{Headers: stored, Tags: tags}
	if err == nil {
		attributes.StorageClass, err = exchange.ParseStorageClass(header)
	}
	if err == nil {
		err = parseLockHeaders(header, now, &attributes)
	}
	return attributes, err
}

func validateHeaderValue(name, value string) error {
	if !utf8.ValidString(value) || !httpguts.ValidHeaderFieldValue(value) {
		return apierror.InvalidArgument.Errorf("value %q of %s has a control character or is not valid UTF-8", value, name)
	}
	return nil
}

// parseOverrides returns the response-* parameters by the lower-case name of the header that each replaces.
func parseOverrides(request *exchange.Request) (map[string]string, error) {
	overrides := map[string]string{}
	for parameter, values := range request.Query {
		if name, isOverride := strings.CutPrefix(parameter, overridePrefix); isOverride {
			if err := validateHeaderValue(parameter, values[0]); err != nil {
				return nil, err
			}
			overrides[name] = values[0]
		}
	}
	return overrides, nil
}

func setStoredHeaders(response *exchange.Response, headers map[string]string) {
	for name, value := range headers {
		if !strings.HasPrefix(name, exchange.UserMetadataPrefix) {
			name = http.CanonicalHeaderKey(name)
		}
		response.SetHeader(name, value)
	}
}
