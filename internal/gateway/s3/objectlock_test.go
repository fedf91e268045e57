package s3

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// F840.
func TestRetentionDateWithoutTimeZoneIsUTC(t *testing.T) {
	fixture, expected := newFixture(t), time.Now().UTC().AddDate(1, 0, 0).Truncate(time.Second)
	request := rawRequest{method: http.MethodPut, target: "/bucket/key", headers: headers{exchange.LockModeHeader: "GOVERNANCE"}}
	for _, layout := range []string{"2006-01-02T15:04:05", "2006-01-02T15:04:05.000"} {
		request.headers[exchange.RetainUntilHeader] = expected.Format(layout)
		fixture.requireStatus(http.StatusOK, request)
		stored, err := fixture.backend.findObject(testBucket, "key")
		require.NoError(t, err)
		require.Equal(t, expected, stored.Attributes.Retention.RetainUntil)
	}
	request.headers[exchange.RetainUntilHeader] = expected.Format(time.DateOnly)
	fixture.requireError(apierror.InvalidArgument, request)
}
