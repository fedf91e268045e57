package s3

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
)

// route declares one operation and everything that it implements. A request with any other query parameter
// or restricted header that cannot be ignored gets NotImplemented, so it can never run as a different operation.
type route struct {
	method string
	scope  exchange.Scope
	// subresource is the query parameter that selects the operation, if any.
	subresource string
	parameters  []string
	headers     headerRules
	handle      func(*exchange.Request, *exchange.Response) error
	// The caller needs any one of rights on the bucket. A route without rights is denied to everyone.
	rights access.Rights
	// affectsAllKeys marks a configuration that can destroy or expose versions. No grant with a prefix may withhold the
	// right for it.
	affectsAllKeys bool
}

func findRoute(
	routes []route, method string, scope exchange.Scope, query url.Values, header http.Header,
) (*route, error) {
	for index := range routes {
		if route := &routes[index]; route.method == method && route.scope == scope && route.matchQuery(query) &&
			route.matchCopySource(header) {
			return route, nil
		}
	}
	return nil, apierror.NotImplemented.Errorf(
		"%s on %s with query parameters %q is not implemented", method, scope, slices.Sorted(maps.Keys(query)))
}

// isListing reports whether the route lists buckets, objects, versions or uploads.
func (route *route) isListing() bool { return slices.Contains(route.parameters, "prefix") }

func (route *route) hasParameter(name string) bool {
	return name == route.subresource && name != "" || slices.Contains(route.parameters, name)
}

func (route *route) matchQuery(query url.Values) bool {
	for name := range query {
		if !route.hasParameter(name) && !route.canIgnoreParameter(name, query.Get(name)) {
			return false
		}
	}
	return route.subresource == "" || query.Has(route.subresource)
}

// matchCopySource tells a copy from the upload with the same method and query.
func (route *route) matchCopySource(header http.Header) bool {
	_, isCopy := route.headers[exchange.CopySourceHeader]
	return !isCopy || len(header.Values(exchange.CopySourceHeader)) > 0
}

func (route *route) checkHeaders(header http.Header) error {
	for name, values := range header {
		name = strings.ToLower(name)
		if !isRestrictedHeader(name) {
			continue
		}
		if err := route.headers.checkHeader(name, strings.Join(values, ",")); err != nil {
			return err
		}
	}
	return nil
}
