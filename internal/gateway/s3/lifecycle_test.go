package s3

import (
	"net/http"
	"strings"
	"testing"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
)

const expirationElement = "<Expiration><Days>1</Days></Expiration>"

func newLifecycleDocument(ruleContent string) string {
	return "<LifecycleConfiguration" + namespaceAttribute + "><Rule><ID>id</ID><Status>Enabled</Status>" + ruleContent + "</Rule></LifecycleConfiguration>"
}

func TestInvalidLifecycleRulesAreRefused(t *testing.T) {
	const tagElement = "<Tag><Key>a</Key><Value>b</Value></Tag>"
	fixture := newFixture(t)
	for content, expected := range map[string]apierror.Code{
		"<Transition><Days>1</Days></Transition>" + expirationElement:               apierror.NotImplemented,
		"<NoncurrentVersionTransition/>":                                            apierror.NotImplemented,
		"<Filter><Suffix>.log</Suffix></Filter>" + expirationElement:                apierror.NotImplemented,
		"<Filter><Prefix>a</Prefix><Prefix></Prefix></Filter>" + expirationElement:  apierror.MalformedXML,
		"<Filter><Prefix>a</Prefix>" + tagElement + "</Filter>" + expirationElement: apierror.MalformedXML,
		"<Filter><And/></Filter>" + expirationElement:                               apierror.MalformedXML,
		"<Filter>logs/</Filter>" + expirationElement:                                apierror.MalformedXML,
		"<Prefix>a</Prefix><Filter/>" + expirationElement:                           apierror.MalformedXML,
		"<Expiration/>":   apierror.MalformedXML,
		expirationElement: apierror.MalformedXML,
		"<Expiration><Days>0</Days></Expiration>":                    apierror.InvalidArgument,
		"<Expiration><Date>2030-01-01T01:00:00Z</Date></Expiration>": apierror.InvalidArgument,
		"<NoncurrentVersionExpiration/>":                             apierror.InvalidArgument,
		"<Filter/>":                                                  apierror.InvalidRequest,
		"<Filter>" + tagElement + "</Filter><Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>": apierror.InvalidRequest,
	} {
		fixture.requireError(expected, rawRequest{method: http.MethodPut, target: "/bucket?lifecycle", body: newLifecycleDocument(content)})
	}
}

func TestInvalidVersionRequestsStoreNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	for _, testCase := range []struct {
		headers  headers
		expected apierror.Code
	}{
		{headers{exchange.TaggingHeader: "a=1&a=2"}, apierror.InvalidTag},
		{headers{exchange.TaggingHeader: strings.Repeat("k", 129) + "=v"}, apierror.InvalidTag},
		{headers{exchange.TaggingHeader: "a=%ff"}, apierror.InvalidTag},
		{headers{exchange.TaggingHeader: "a=%"}, apierror.InvalidArgument},
		{headers{exchange.LockModeHeader: "COMPLIANCE"}, apierror.InvalidArgument},
		{headers{exchange.RetainUntilHeader: "2200-01-01T00:00:00Z"}, apierror.InvalidArgument},
		{headers{exchange.LockModeHeader: "COMPLIANCE", exchange.RetainUntilHeader: "2000-01-01T00:00:00Z"}, apierror.InvalidArgument},
		{headers{exchange.LegalHoldHeader: "true"}, apierror.InvalidArgument},
	} {
		fixture.requireError(testCase.expected, rawRequest{method: http.MethodPut, target: "/bucket/key", headers: testCase.headers})
	}
	for _, id := range []string{"", "1", strings.Repeat("*", 32), strings.Repeat("A", 129)} {
		fixture.requireError(apierror.InvalidArgument, rawRequest{method: http.MethodDelete, target: "/bucket/key?versionId=" + id})
	}
	fixture.requireContent("key", oldContent)
}
