package tablet

import "context"

// attemptCheckKey is the context key of the function of WithAttemptCheck.
type attemptCheckKey struct{}

// WithAttemptCheck returns a context whose calls run check before each attempt, after the attempt's deadline has been assigned.
// An error of check ends the call with that error. An earlier attempt may then have been applied. check must be safe for concurrent use.
func WithAttemptCheck(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, attemptCheckKey{}, check)
}

func runAttemptCheck(ctx context.Context) error {
	if check, isSet := ctx.Value(attemptCheckKey{}).(func() error); isSet {
		return check()
	}
	return nil
}
