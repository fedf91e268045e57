package s3

import (
	"net/http"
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

func TestContentOutsideRootElementIsRefused(t *testing.T) {
	const document = "<Delete><Object><Key>key</Key></Object></Delete>"
	fixture := newOverwriteFixture(t)
	for _, malformed := range []string{document + "<Object", document + "</Delete>", document + document, document + "text", "text" + document} {
		fixture.requireError(apierror.MalformedXML, newDeleteRequest(malformed))
	}
	response := newFixture(t).sendRequest(newDeleteRequest("\ufeff<?xml version=\"1.0\"?>\n" + document + "\r\n<!-- comment --> <?target?>\n"))
	require.Contains(t, response.body, "<Deleted><Key>key</Key></Deleted>")
}

func TestReferenceToSurrogateDeletesNoOtherKey(t *testing.T) {
	fixture := newFixture(t)
	fixture.storeObject("\uFFFD\uFFFD", oldContent)
	for _, key := range []string{"&#xD83D;&#xDE00;", "&#55357;&#056832;"} {
		fixture.requireError(apierror.MalformedXML, newDeleteRequest("<Delete><Object><Key>"+key+"</Key></Object></Delete>"))
	}
	fixture.requireContent("\uFFFD\uFFFD", oldContent)
	fixture.requireStatus(http.StatusOK, newDeleteRequest("<Delete><Object><Key>&#xFFFD;&#xD7FF;&#xD;&amp;#xD83D;</Key></Object></Delete>"))
}
