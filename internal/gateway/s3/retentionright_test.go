package s3

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"restripe/internal/base/knownbug"
	"restripe/internal/cluster/access"
)

func TestRightToWriteDoesNotAllowRetention(t *testing.T) {
	fixture := newKeyFixture(t, newSingleKeyStore(access.Grant{Bucket: access.AllBuckets, Rights: access.Write}))
	request := rawRequest{method: http.MethodPut, target: "/bucket/key"}
	fixture.requireStatus(http.StatusOK, request)
	request.headers = headers{lockModeHeader: "COMPLIANCE", retainUntilHeader: time.Now().UTC().AddDate(100, 0, 0).Format(time.RFC3339)}
	var violation error
	if fixture.sendRequest(request).status == http.StatusOK {
		violation = errors.New("a key with only the right to write has locked a version for 100 years")
	}
	knownbug.ExpectFailure(t, "K29", violation)
}
