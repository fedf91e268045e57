package s3

import (
	"net/http"
	"testing"
	"time"

	"restripe/internal/cluster/access"
)

func TestRightToWriteDoesNotAllowRetention(t *testing.T) {
	fixture := newKeyFixture(t, newSingleKeyStore(access.Grant{Bucket: access.AllBuckets, Rights: access.Write}))
	request := rawRequest{method: http.MethodPut, target: "/bucket/key"}
	fixture.requireStatus(http.StatusOK, request)
	request.headers = headers{lockModeHeader: "COMPLIANCE", retainUntilHeader: time.Now().UTC().AddDate(100, 0, 0).Format(time.RFC3339)}
	fixture.requireStatus(http.StatusForbidden, request)
}
