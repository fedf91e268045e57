package bucketapi

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
)

// absentConfigurations maps the subresource of each bucket configuration that cannot be set to the error code
// with which S3 reports its absence. Tools that inspect a bucket expect those.
var absentConfigurations = map[string]string{
	"cors":        "NoSuchCORSConfiguration",
	"policy":      "NoSuchBucketPolicy",
	"replication": "ReplicationConfigurationNotFoundError",
	"website":     "NoSuchWebsiteConfiguration",
}

// ListAbsentConfigurations returns the subresources of those configurations.
func ListAbsentConfigurations() []string { return slices.Sorted(maps.Keys(absentConfigurations)) }

// ReportAbsentConfiguration answers a read of one of those configurations.
func (handler Handler) ReportAbsentConfiguration(request *exchange.Request, subresource string) error {
	code := apierror.Code{Name: absentConfigurations[subresource], Status: http.StatusNotFound}
	return cmp.Or(handler.backend.HeadBucket(request.Context, request.Bucket),
		code.Errorf("bucket %q has no %s configuration", request.Bucket, subresource))
}

// DeleteAbsentConfiguration answers a deletion of one of those configurations.
func (handler Handler) DeleteAbsentConfiguration(request *exchange.Request, response *exchange.Response) error {
	return response.WriteNoContent(handler.backend.HeadBucket(request.Context, request.Bucket))
}
