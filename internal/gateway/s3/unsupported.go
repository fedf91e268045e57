package s3

import (
	"cmp"
	"net/http"

	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
)

// absentConfigurations maps the subresource of each bucket configuration that cannot be set to the error code
// with which S3 reports its absence. Tools that inspect a bucket expect those.
var absentConfigurations = map[string]string{
	"cors":        "NoSuchCORSConfiguration",
	"policy":      "NoSuchBucketPolicy",
	"replication": "ReplicationConfigurationNotFoundError",
	"website":     "NoSuchWebsiteConfiguration",
}

// listAbsentConfigurationRoutes returns the routes that read and delete those configurations.
func listAbsentConfigurationRoutes() (routes []route) {
	for subresource, codeName := range absentConfigurations {
		reportAbsence := func(call *call) error {
			code := apierror.Code{Name: codeName, Status: http.StatusNotFound}
			return cmp.Or(call.requireResource(), code.Errorf("bucket %q has no %s configuration", call.bucket, subresource))
		}
		deleteNothing := func(call *call) error { return call.writeNoContent(call.requireResource()) }
		routes = append(routes,
			route{http.MethodGet, bucketScope, subresource, nil, nil, reportAbsence, access.AllRights},
			route{http.MethodDelete, bucketScope, subresource, nil, nil, deleteNothing, access.Manage})
	}
	return routes
}
