package s3

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/s3/apierror"
)

func TestInvalidDeleteEntryDeletesNothing(t *testing.T) {
	for _, entry := range []string{
		"<Object><Key>key</Key><VersionId></VersionId></Object>",
		"<Object><Key>first</Key><Key>key</Key></Object>",
		"<Object><Key>k<br/>ey</Key></Object>",
		"<Object><Key>key</Key><VersionId>other</VersionId><VersionId>null</VersionId></Object>",
		`<Object VersionId="other"><Key>key</Key></Object>`,
		`<Object><Key VersionId="other">key</Key></Object>`,
		"<Object><Key>key</Key>other</Object>",
	} {
		t.Run(entry, func(t *testing.T) {
			fixture := newOverwriteFixture(t)
			response := fixture.sendRequest(newDeleteRequest("<Delete>" + entry + "<Object" + namespaceAttribute + ">\n<Key>valid</Key>\n</Object></Delete>"))
			assert.Contains(t, response.body, "<Deleted><Key>valid</Key></Deleted><Error>")
			fixture.requireContent("key", oldContent)
		})
	}
	newOverwriteFixture(t).requireError(apierror.NotImplemented, newDeleteRequest("<Delete><Object><Key>key</Key></Object><VersionId>other</VersionId></Delete>"))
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

func TestContentOutsideRootElementIsRefused(t *testing.T) {
	const document = "<Delete><Object><Key>key</Key></Object></Delete>"
	fixture := newOverwriteFixture(t)
	for _, malformed := range []string{document + "<Object", document + "</Delete>", document + document, document + "text", "text" + document} {
		fixture.requireError(apierror.MalformedXML, newDeleteRequest(malformed))
	}
	response := newFixture(t).sendRequest(newDeleteRequest("\ufeff<?xml version=\"1.0\"?>\n" + document + "\r\n<!-- comment --> <?target?>\n"))
	require.Contains(t, response.body, "<Deleted><Key>key</Key></Deleted>")
}
