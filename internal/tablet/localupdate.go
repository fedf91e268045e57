package tablet

import (
	"context"
)

// UpdateLocally runs a transaction of the leader's own background work, which is never retried elsewhere.
func UpdateLocally(ctx context.Context, leader *Leader, lockKey string, update func(*Transaction) error) error {
	_, err := Update(ctx, leader, RequestID{}, lockKey, func(transaction *Transaction) (struct{}, error) {
		return struct{}{}, update(transaction)
	})
	return err
}
