package s3

import (
	"net/http"
	"testing"
	"time"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
)

func TestComplianceRetentionIsBounded(t *testing.T) {
	fixture := newFixture(t)
	longest, excessive := time.Now().UTC().AddDate(100, 0, 0).Format(time.RFC3339), time.Now().UTC().AddDate(100, 0, 2).Format(time.RFC3339)
	newWrite := func(method, target, mode, date string) rawRequest {
		return rawRequest{method: method, target: target, headers: headers{exchange.LockModeHeader: mode, exchange.RetainUntilHeader: date}}
	}
	fixture.requireStatus(http.StatusOK, newWrite(http.MethodPut, "/bucket/key", "COMPLIANCE", longest))
	fixture.requireStatus(http.StatusOK, newWrite(http.MethodPut, "/bucket/key", "GOVERNANCE", excessive))
	for _, request := range []rawRequest{
		newWrite(http.MethodPut, "/bucket/key", "COMPLIANCE", excessive),
		newWrite(http.MethodPost, "/bucket/key?uploads", "COMPLIANCE", excessive),
		newCopyRequest("/bucket/copy", headers{exchange.LockModeHeader: "COMPLIANCE", exchange.RetainUntilHeader: excessive}),
		{
			method: http.MethodPut, target: "/bucket/key?retention",
			body: "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>" + excessive + "</RetainUntilDate></Retention>",
		},
	} {
		fixture.requireError(apierror.InvalidArgument, request)
	}
}
