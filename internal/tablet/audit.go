package tablet

import (
	"context"
	"sync/atomic"

	"restripe/internal/rpc"
	"restripe/internal/tablet/wire"
)

// Call is a request as an Auditor sees it.
type Call struct {
	Method  string
	Caller  *rpc.Caller
	Request any
}

// Auditor records who has changed or exported a tablet.
type Auditor interface {
	// IsAudited reports whether a call must go through RunCall. It runs for every call.
	IsAudited(method string, caller *rpc.Caller) bool
	// RunCall calls runHandler at most once. Its error is the answer to the call.
	RunCall(ctx context.Context, leader *Leader, call Call, runHandler func(context.Context) error) error
	// RecordExport precedes the snapshot of an export. Its error refuses the export.
	RecordExport(ctx context.Context, leader *Leader, call Call) error
}

type (
	auditedCallerKey struct{}
	requestHookKey   struct{}
)

// selectAuditedCaller returns the process that has made request, or nil if the call is not audited.
func (host *Host) selectAuditedCaller(ctx context.Context, request wire.CallRequest) *rpc.Caller {
	if host.options.Auditor == nil {
		return nil
	}
	// AuthorizeCall has checked that the sender may relay.
	if request.IsRelayed {
		return request.Caller
	}
	if caller := rpc.GetCaller(ctx); host.options.Auditor.IsAudited(request.Method, caller) {
		return caller
	}
	return nil
}

// GetAuditedCaller returns the process that has made a handler's call, also through a relay. It returns nil if the call
// is not audited.
func GetAuditedCaller(handlerCtx context.Context) *rpc.Caller {
	caller, _ := handlerCtx.Value(auditedCallerKey{}).(*rpc.Caller)
	return caller
}

// WithRequestHook makes hook run at the end of the transaction that has the RequestID of a handler's call, unless that
// transaction has failed. The writes of hook therefore commit with the effect of the call, and exactly once.
func WithRequestHook(ctx context.Context, hook func(*Transaction) error) context.Context {
	return context.WithValue(ctx, requestHookKey{}, hook)
}

func runRequestHook(ctx context.Context, transaction *Transaction) error {
	if hook, exists := ctx.Value(requestHookKey{}).(func(*Transaction) error); exists {
		return hook(transaction)
	}
	return nil
}

// HasOutcome reports whether a handler has committed the transaction of its RequestID, or found it committed.
func HasOutcome(handlerCtx context.Context) bool {
	hasOutcome, isCall := handlerCtx.Value(outcomeFlagKey{}).(*atomic.Bool)
	return isCall && hasOutcome.Load()
}
