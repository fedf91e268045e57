package s3

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"restripe/internal/gateway/s3/apierror"
)

func TestPlusSignInCopySourceIsASpace(t *testing.T) {
	fixture := newFixture(t)
	fixture.storeObject("a+b", "plus")
	partTarget := fixture.createUpload("key") + "&partNumber=1"
	// The key with a plus sign is no substitute for the absent key with a space.
	fixture.requireError(apierror.NoSuchKey, newCopyRequest("/bucket/key", headers{copySourceHeader: "bucket/a+b"}))
	etag := fixture.storeObject("a b", "space")
	for source, expected := range map[string]string{"bucket/a+b": "space", "bucket/a%20b": "space", "bucket/a%2Bb": "plus"} {
		fixture.requireStatus(http.StatusOK, newCopyRequest("/bucket/key", headers{copySourceHeader: source}))
		fixture.requireContent("key", expected)
	}
	assert.Contains(t, fixture.requireStatus(http.StatusOK, newCopyRequest(partTarget, headers{copySourceHeader: "bucket/a+b"})).body, unquoteETag(etag))
	for _, key := range unusualKeys {
		fixture.storeObject(key, key)
		fixture.requireStatus(http.StatusOK, newCopyRequest("/bucket/key", headers{copySourceHeader: url.QueryEscape("bucket/" + key)}))
		fixture.requireContent("key", key)
	}
}

func TestUnparsableConditionRefusesWrite(t *testing.T) {
	fixture := newOverwriteFixture(t)
	etag, uploadTarget := fixture.storeObject("source", newContent), fixture.createUpload("key")
	partTarget := uploadTarget + "&partNumber=1"
	for _, target := range []string{"/bucket/key", partTarget} {
		for _, name := range []string{"if-modified-since", "if-unmodified-since"} {
			for _, value := range []string{"", "yesterday", "2001-01-01"} {
				fixture.requireError(apierror.InvalidArgument, newCopyRequest(target, headers{copyConditionPrefix + name: value}))
			}
		}
		for _, value := range []string{"Mon, 01 Jan 2001 00:00:00 UTC", "Mon, 01 Jan 2001 00:00:00 +0000", "Mon, 1 Jan 2001 00:00:00 GMT", "2001-01-01T00:00:00Z"} {
			fixture.requireError(apierror.PreconditionFailed, newCopyRequest(target, headers{copyConditionPrefix + "if-unmodified-since": value}))
		}
		later := time.Now().Add(time.Hour).Format(time.RFC3339)
		fixture.requireError(apierror.PreconditionFailed, newCopyRequest(target, headers{copyConditionPrefix + "if-modified-since": later}))
		fixture.requireError(apierror.InvalidArgument, newCopyRequest(target, headers{copyConditionPrefix + "if-match": etag, copyConditionPrefix + "if-none-match": ""}))
	}
	fixture.requireError(apierror.InvalidArgument, newCopyRequest(partTarget, headers{copyRangeHeader: ""}))
	assert.NotContains(t, fixture.getDocument(uploadTarget), "<Part>")
}

func TestEmptyIfRangeSelectsWholeObject(t *testing.T) {
	fixture := newOverwriteFixture(t)
	response := fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodGet, target: "/bucket/key", headers: headers{"range": "bytes=0-0", "if-range": ""}})
	assert.Equal(t, oldContent, response.body)
}
