package bucketapi

import (
	"encoding/xml"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/metadata/lifecycle"
)

// Accepted rules must keep their meaning when they are stored, read by a client and written again.
func FuzzLifecycleDocument(f *testing.F) {
	f.Add(newLifecycleDocument("<Prefix></Prefix><Expiration><Date>2030-01-01T00:00:00.000Z</Date></Expiration>"))
	f.Add(newLifecycleDocument("<Filter/><Expiration><ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker></Expiration>"))
	f.Add(newLifecycleDocument("<Filter><And><Prefix>a</Prefix><ObjectSizeGreaterThan>0</ObjectSizeGreaterThan><Tag><Key>k</Key><Value/></Tag></And></Filter>" +
		"<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays><NewerNoncurrentVersions>2</NewerNoncurrentVersions></NoncurrentVersionExpiration>"))
	f.Fuzz(func(t *testing.T, document string) {
		rules, err := parseLifecycle([]byte(document))
		if err != nil {
			require.NotEqual(t, apierror.InternalError, new(exchange.Response).ConvertError(err).Code)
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

func TestLifecycleConditionThatDecodingWouldLoseIsRefused(t *testing.T) {
	for _, filter := range []string{
		"<Filter><ObjectSizeGreaterThan></ObjectSizeGreaterThan></Filter>",
		"<Filter><And><Prefix>a</Prefix><ObjectSizeGreaterThan/></And></Filter>",
		`<Filter Prefix="logs/"/>`,
		`<Filter><Prefix value="logs/"/></Filter>`,
		// The second text of the first rule must not stand for the missing one of the second.
		"<Filter><ObjectSizeGreaterThan>1<!---->0</ObjectSizeGreaterThan></Filter>" + expirationElement +
			"</Rule><Rule><Status>Enabled</Status><Filter><ObjectSizeGreaterThan/></Filter>",
	} {
		_, err := parseLifecycle([]byte(newLifecycleDocument(filter + expirationElement)))
		assert.ErrorIs(t, err, apierror.MalformedXML, filter)
	}
	for _, filter := range []string{"<Filter" + namespaceAttribute + ` xmlns:a="b"><Prefix/></Filter>`, "<Filter><ObjectSizeGreaterThan>0</ObjectSizeGreaterThan></Filter>"} {
		_, err := parseLifecycle([]byte(newLifecycleDocument(filter + expirationElement)))
		require.NoError(t, err, filter)
	}
}

func TestRepeatedElementIsRefusedBesideAnOmittedOne(t *testing.T) {
	const repeatedValue, omittedValue = "<Tag><Key>a</Key><Value>1</Value><Value>2</Value></Tag>", "<Tag><Key>b</Key></Tag>"
	for _, filter := range []string{
		"<Filter><And>" + repeatedValue + omittedValue + "</And></Filter>",
		"<Filter><And>" + omittedValue + "<Tag><Value>1</Value><Key>a</Key><Value>2</Value></Tag></And></Filter>",
		"<Filter>" + omittedValue + "</Filter>" + expirationElement + "</Rule><Rule><Status>Enabled</Status><Filter>" + repeatedValue + "</Filter>",
	} {
		_, err := parseLifecycle([]byte(newLifecycleDocument(filter + expirationElement)))
		assert.ErrorContains(t, err, `Tag/Value" is repeated`, filter)
	}
	_, err := parseLifecycle([]byte(newLifecycleDocument("<Filter><And><Tag><Key>a</Key><Value>1</Value></Tag>" + omittedValue + "</And></Filter>" + expirationElement)))
	require.NoError(t, err)
}

func TestStrictDecodingAcceptsSDKRootName(t *testing.T) {
	rules, err := parseLifecycle([]byte("<BucketLifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>" + expirationElement + "</Rule></BucketLifecycleConfiguration>"))
	require.NoError(t, err)
	require.Len(t, rules, 1)
}

const namespaceAttribute = ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`

const expirationElement = "<Expiration><Days>1</Days></Expiration>"

func newLifecycleDocument(ruleContent string) string {
	return "<LifecycleConfiguration" + namespaceAttribute + "><Rule><ID>id</ID><Status>Enabled</Status>" + ruleContent + "</Rule></LifecycleConfiguration>"
}

func TestRefusedRulesAllocateLittle(t *testing.T) {
	var children strings.Builder
	for index := range 9000 {
		fmt.Fprintf(&children, "<a%d/>", index)
	}
	const rules = "<LifecycleConfiguration>%s</LifecycleConfiguration>"
	longName := strings.Repeat("n", 4000)
	for name, text := range map[string]string{
		"attributes after the root": fmt.Sprintf(rules, "") + "<a" + strings.Repeat(` a=""`, 200_000) + "/>",
		"long paths":                fmt.Sprintf(rules, "<"+longName+">"+children.String()+"</"+longName+">"),
	} {
		document := []byte(text)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := parseLifecycle(document)
		runtime.ReadMemStats(&after)
		assert.Error(t, err, name)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(12<<20), name)
	}
}

// F1009.
func TestGeneratedRuleIDsAreRepeatable(t *testing.T) {
	const rule = "<Rule><Status>Enabled</Status><Filter/><Expiration><Days>1</Days></Expiration></Rule>"
	document := []byte("<LifecycleConfiguration>" + rule + rule + "</LifecycleConfiguration>")
	first, err := parseLifecycle(document)
	require.NoError(t, err)
	require.NotEqual(t, first[0].ID, first[1].ID)
	second, err := parseLifecycle(document)
	require.NoError(t, err)
	require.Equal(t, first, second)
}
