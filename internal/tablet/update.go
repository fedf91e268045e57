package tablet

import (
	"context"
	"errors"
	"sync/atomic"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/tablet/kv"
)

// errExpired means that a request's BaseIndex is below the horizon, and that this attempt had no effect.
const errExpired errkind.Kind = "request expired"

// errTimeUnconfirmed means that an attempt has read a time that may be behind, and had no effect.
var errTimeUnconfirmed = errors.New("the cluster time is unconfirmed")

// RequestID identifies a request across retries. The zero value disables deduplication. One ID
// covers one Update.
type RequestID = kv.RequestID

// outcome is the stored result of a transaction function.
type outcome[T any] struct {
	Value T                `cbor:"1,keyasint"`
	Error *errkind.Encoded `cbor:"2,keyasint,omitempty"`
}

// View runs read on a consistent state that holds every write committed before the call.
func View[T any](ctx context.Context, leader *Leader, read func(Reader) (T, error)) (T, error) {
	if err := leader.ConfirmRead(ctx); err != nil {
		var zero T
		return zero, err
	}
	return ViewUnconfirmed(leader, read)
}

// ViewUnconfirmed is View without its messages to a quorum. The state is committed, and holds every write of leader and its
// predecessors. It lacks those of a successor that leader has not heard of yet, as does the result of a View whose caller is then paused.
// It therefore suits polling, and no answer that must be linearizable.
func ViewUnconfirmed[T any](leader *Leader, read func(Reader) (T, error)) (value T, err error) {
	var zero T
	if err := leader.readState(func(reader *stateReader) { value, err = read(reader) }); err != nil {
		return zero, err
	}
	return value, err
}

// Update runs function as a serializable transaction. It reruns function, until ctx ends, whenever
// what it read has changed by the time of the commit. Updates with the same non-empty lockKey run
// one at a time.
//
// With a non-zero id, the outcome is committed too, and every later Update with that id returns it.
// An error is such an outcome if it has an errkind; the writes are then dropped. Any other error, every
// error under a zero id, and errkind.NoSpace in the first attempt of a call, is returned at once and may rest on a stale read.
// In a handler, an Update with a non-zero id is not proposed after the deadline of the call's attempt.
func Update[T any](ctx context.Context, leader *Leader, id RequestID, lockKey string, function func(*Transaction) (T, error)) (T, error) {
	var zero T
	ctx, cancel := leader.bindContext(ctx)
	defer cancel()
	if lockKey != "" {
		release, err := leader.locks.acquireLock(ctx, lockKey)
		if err != nil {
			return zero, leader.explainError(err)
		}
		defer release()
	}
	isTimeConfirmed := false
	for ctx.Err() == nil {
		value, result, err := attemptUpdate(ctx, leader, id, isTimeConfirmed, function)
		switch {
		case errors.Is(err, errTimeUnconfirmed):
			if err := leader.confirmTime(ctx); err != nil {
				return zero, err
			}
			isTimeConfirmed = true
		case err != nil:
			return zero, err
		case result.Status == kv.StatusExpired:
			return zero, errExpired.Errorf("request base index %d is below the horizon of tablet %d", id.BaseIndex, leader.GetID())
		case result.Status == kv.StatusApplied && id.IsZero():
			return value, nil
		case result.Status == kv.StatusApplied:
			if hasOutcome, isCall := ctx.Value(outcomeFlagKey{}).(*atomic.Bool); isCall {
				hasOutcome.Store(true)
			}
			stored, err := codec.Decode[outcome[T]](result.Outcome)
			if err != nil {
				return zero, err
			}
			return stored.Value, stored.Error.DecodeError()
		}
	}
	return zero, leader.explainError(ctx.Err())
}

func attemptUpdate[T any](
	ctx context.Context, leader *Leader, id RequestID, isTimeConfirmed bool, function func(*Transaction) (T, error),
) (value T, result kv.Result, err error) {
	transaction := &Transaction{leader: leader, command: kv.Command{Request: id}}
	readErr := leader.readState(func(reader *stateReader) {
		if result = reader.view.FindOutcome(id); result.Status == kv.StatusUnknown {
			transaction.reader = reader
			value, err = function(transaction)
			if err == nil && !id.IsZero() {
				err = runRequestHook(ctx, transaction)
			}
		}
	})
	command, needsTime := &transaction.command, transaction.isTimeRead || getDeadline(ctx, id) != 0
	switch {
	case readErr != nil || result.Status != kv.StatusUnknown:
		return value, result, readErr
	case needsTime && !isTimeConfirmed && !leader.driver.host.sampler.isConfirmedByCaller(ctx, transaction.GetTime()):
		return value, result, errTimeUnconfirmed
	case err != nil && (id.IsZero() || !isDefinitive(err) || ctx.Err() != nil):
		return value, result, err
	case errors.Is(err, errkind.NoSpace) && ctx.Value(onlyCopyKey{}) == true:
		// No other attempt needs this outcome, and a stream of refused requests must not fill the log.
		return value, result, err
	case err != nil:
		transaction.rangeCheck = nil
		command.Writes, command.Outcome = nil, codec.Encode(outcome[T]{Error: errkind.EncodeError(err)})
	case !id.IsZero():
		command.Outcome = codec.Encode(outcome[T]{Value: value})
	case len(command.Writes) == 0:
		result, err = leader.validateReads(ctx, command)
		return value, result, err
	}
	isValid, release, err := leader.runRangeCheck(ctx, transaction.rangeCheck)
	if !isValid {
		return value, kv.Result{Status: kv.StatusConflict}, err
	}
	result, err = leader.proposeCommand(ctx, command, release)
	return value, result, err
}

func isDefinitive(err error) bool {
	return errkind.GetKind(err) != "" && !errors.Is(err, ErrLeadershipLost)
}

// validateReads checks the conditions of a command without writes on a linearizable state.
func (leader *Leader) validateReads(ctx context.Context, command *kv.Command) (kv.Result, error) {
	result := kv.Result{Status: kv.StatusConflict}
	if err := leader.ConfirmRead(ctx); err != nil {
		return result, err
	}
	err := leader.readState(func(reader *stateReader) {
		if reader.view.CheckConditions(command) {
			result.Status = kv.StatusApplied
		}
	})
	return result, err
}
