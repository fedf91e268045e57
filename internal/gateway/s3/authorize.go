package s3

import (
	"cmp"
	"net/http"

	"restripe/internal/base/budget"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/auth"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/httpconn"
	"restripe/internal/gateway/s3/sse"
)

// authenticateRequest verifies the signature, and sets the route.
func (handler *handler) authenticateRequest(call *call) error {
	request, domain := call.request, handler.options.Domain
	if err := call.updateTime(); err != nil {
		return err
	}
	if boundary := call.getFormBoundary(); boundary != "" {
		form, err := call.authenticateForm(domain, boundary)
		call.route = formRoute
		call.route.handle = func(request *exchange.Request, response *exchange.Response) error {
			return handler.postObject(request, response, form)
		}
		return err
	}
	if err := request.ParseParameters(); err != nil {
		return err
	}
	hostBucket, _ := exchange.FindHostBucket(request.HTTP.Host, domain)
	if err := request.Caller.VerifyRequest(request.Context, request.HTTP, request.Query, hostBucket); err != nil {
		return err
	}
	request.Header = exchange.MergeQueryHeaders(request.HTTP.Header, request.Query)
	scope, err := request.ParseAddress(domain)
	if err != nil {
		return err
	}
	route, err := findRoute(handler.routes, request.HTTP.Method, scope, request.Query, request.Header)
	if err == nil {
		call.route = *route
	}
	return err
}

// UpdateTime also sets the Date header, from which clients correct the times of their signatures.
func (call *call) updateTime() error {
	caller := call.request.Caller
	err := caller.UpdateTime(call.request.Context)
	if err == nil {
		call.response.SetHeader("Date", caller.GetTime().UTC().Format(http.TimeFormat))
	}
	return err
}

// admitRoute checks the rights of the caller, and that the route implements every restricted header that it cannot
// ignore. The signature must have been verified.
func (handler *handler) admitRoute(call *call) error {
	request, route := call.request, &call.route
	call.socket.NoteAuthentication()
	if !call.socket.AcquirePersistence() {
		request.Body.CloseAfterResponse()
	}
	route.removeIgnoredInput(request)
	return cmp.Or(route.authorizeRequest(request), request.CheckExpectedOwner(exchange.ExpectedOwnerHeader),
		route.checkHeaders(request.Header), handler.parseEncryptionHeaders(request, route))
}

func (handler *handler) parseEncryptionHeaders(request *exchange.Request, route *route) (err error) {
	isSecure := httpconn.IsSecureRequest(request.HTTP, handler.options.TrustedProxies)
	request.Encryption, request.SourceEncryption, err = sse.ParseRequest(request.Header, handler.options.Vault, isSecure)
	if err == nil && route.isRead() {
		err = request.Encryption.RejectAlgorithm()
	}
	return err
}

// authorizeRequest checks the grants of the caller. The backend checks that the customer in the context owns the
// bucket.
func (route *route) authorizeRequest(request *exchange.Request) error {
	if route.rights == 0 {
		return apierror.AccessDenied.Errorf("no right allows this operation")
	}
	if err := request.Caller.CheckActive(request.Context); err != nil {
		return err
	}
	customer := request.Caller.GetKey().Customer
	request.Context = budget.WithTenant(access.WithCustomer(request.Context, customer), customer)
	if route.scope == exchange.ServiceScope {
		request.Caller.RefreshKey(request.Context)
		return nil
	}
	target := route.getAccessTarget(request)
	if request.IsBypassRequested() {
		if err := request.RequireRightOn(target, access.BypassGovernance); err != nil {
			return err
		}
	}
	if err := request.RequireRightOn(target, route.rights); err != nil {
		return err
	}
	for _, name := range []string{exchange.LockModeHeader, exchange.RetainUntilHeader, exchange.LegalHoldHeader} {
		if request.Header.Get(name) != "" {
			return request.RequireRightOn(target, access.SetRetention)
		}
	}
	return nil
}

func (route *route) getAccessTarget(request *exchange.Request) auth.Target {
	switch {
	case request.Key == "" && route.rights == access.Read:
		return auth.NewPrefixTarget(request.Bucket, request.Query.Get("prefix"))
	case request.Key == "" && (route.rights == access.AllRights || route.rights == access.Delete):
		// These read the bucket's configuration, or check each of their entries.
		return auth.NewAnyKeyTarget(request.Bucket)
	case route.affectsAllKeys:
		return auth.NewPrefixTarget(request.Bucket, "")
	}
	return auth.NewObjectTarget(request.Bucket, request.Key)
}
