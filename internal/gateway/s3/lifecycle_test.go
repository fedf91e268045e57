package s3

import (
	"encoding/xml"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata/lifecycle"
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
		"<Expiration/>": apierror.MalformedXML,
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
		{headers{taggingHeader: "a=1&a=2"}, apierror.InvalidTag},
		{headers{taggingHeader: strings.Repeat("k", 129) + "=v"}, apierror.InvalidTag},
		{headers{taggingHeader: "a=%ff"}, apierror.InvalidTag},
		{headers{taggingHeader: "a=%"}, apierror.InvalidArgument},
		{headers{lockModeHeader: "COMPLIANCE"}, apierror.InvalidArgument},
		{headers{retainUntilHeader: "2200-01-01T00:00:00Z"}, apierror.InvalidArgument},
		{headers{lockModeHeader: "COMPLIANCE", retainUntilHeader: "2000-01-01T00:00:00Z"}, apierror.InvalidArgument},
		{headers{legalHoldHeader: "true"}, apierror.InvalidArgument},
	} {
		fixture.requireError(testCase.expected, rawRequest{method: http.MethodPut, target: "/bucket/key", headers: testCase.headers})
	}
	for _, id := range []string{"", "1", strings.Repeat("*", 32), strings.Repeat("A", 129)} {
		fixture.requireError(apierror.InvalidArgument, rawRequest{method: http.MethodDelete, target: "/bucket/key?versionId=" + id})
	}
	fixture.requireContent("key", oldContent)
}

// Accepted rules must keep their meaning when they are stored, read by a client and written again.
func FuzzLifecycleDocument(f *testing.F) {
	f.Add(newLifecycleDocument("<Prefix></Prefix><Expiration><Date>2030-01-01T00:00:00.000Z</Date></Expiration>"))
	f.Add(newLifecycleDocument("<Filter/><Expiration><ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker></Expiration>"))
	f.Add(newLifecycleDocument("<Filter><And><Prefix>a</Prefix><ObjectSizeGreaterThan>0</ObjectSizeGreaterThan><Tag><Key>k</Key><Value/></Tag></And></Filter>" +
		"<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays><NewerNoncurrentVersions>2</NewerNoncurrentVersions></NoncurrentVersionExpiration>"))
	f.Fuzz(func(t *testing.T, document string) {
		rules, err := parseLifecycle([]byte(document))
		if err != nil {
			require.NotEqual(t, apierror.InternalError, (&call{}).convertError(err).Code)
			return
		}
		stored, err := codec.Decode[lifecycle.Rules](codec.Encode(rules))
		require.NoError(t, err)
		require.Equal(t, rules, stored)
		encoded, err := xml.Marshal(lifecycleDocument{Rules: stored})
		require.NoError(t, err)
		reparsed, err := parseLifecycle(encoded)
		require.NoError(t, err)
		require.Equal(t, rules, reparsed)
	})
}
