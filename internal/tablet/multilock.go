package tablet

import (
	"context"
	"slices"
)

// UpdateWithLocks is Update that holds several lock keys. A transaction on many records needs that: it takes longer
// than those on one of them, and so could lose every conflict.
func UpdateWithLocks[T any](
	ctx context.Context, leader *Leader, id RequestID, lockKeys []string, function func(*Transaction) (T, error),
) (T, error) {
	if len(lockKeys) == 1 {
		return Update(ctx, leader, id, lockKeys[0], function)
	}
	ctx, cancel := leader.bindContext(ctx)
	defer cancel()
	// The common order rules out deadlock.
	for _, key := range slices.Compact(slices.Sorted(slices.Values(lockKeys))) {
		release, err := leader.locks.acquireLock(ctx, key)
		if err != nil {
			var zero T
			return zero, leader.explainError(err)
		}
		defer release()
	}
	return Update(ctx, leader, id, "", function)
}
