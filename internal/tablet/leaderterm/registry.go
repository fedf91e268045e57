// Package leaderterm lets RPC handlers reach the in-memory state of one term of a tablet's leader.
package leaderterm

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
)

const (
	registrationPollInterval = 5 * time.Millisecond
	preparationRetryInterval = 100 * time.Millisecond
)

// Registry lets RPC handlers reach the in-memory state that lasts for one term of a tablet's leader.
type Registry[State any] struct {
	// Both maps have a *tablet.Leader as their key. failures holds the latest *error of RetryPreparation.
	states, failures sync.Map
}

// RetryPreparation runs prepare, which precedes Register, until it succeeds. It returns false if ctx ends first.
func (registry *Registry[State]) RetryPreparation(ctx context.Context, leader *tablet.Leader, prepare func(context.Context) error) bool {
	defer registry.failures.Delete(leader)
	for err := prepare(ctx); err != nil; err = prepare(ctx) {
		if registry.failures.Store(leader, new(err)); clock.Sleep(ctx, preparationRetryInterval) != nil {
			return false
		}
	}
	return true
}

// Register publishes state until the returned function is called.
func (registry *Registry[State]) Register(leader *tablet.Leader, state *State) (unregister func()) {
	registry.states.Store(leader, state)
	return func() { registry.states.Delete(leader) }
}

// GetState returns the state of leader, or nil if it is not registered.
func (registry *Registry[State]) GetState(leader *tablet.Leader) *State {
	state, _ := registry.states.Load(leader)
	registered, _ := state.(*State)
	return registered
}

// WaitForState returns the state of leader once it is registered. It fails with the next attempt of RetryPreparation that does.
func (registry *Registry[State]) WaitForState(ctx context.Context, leader *tablet.Leader) (*State, error) {
	earlierFailure, _ := registry.failures.Load(leader)
	for {
		if state := registry.GetState(leader); state != nil {
			return state, nil
		}
		if failure, hasFailed := registry.failures.Load(leader); hasFailed && failure != earlierFailure {
			return nil, errkind.Unavailable.Errorf("the tablet's new leader cannot start: %v", *failure.(*error))
		}
		if err := clock.Sleep(ctx, registrationPollInterval); err != nil {
			return nil, err
		}
	}
}

// HandleWithState serves method from the leader's state. A request that precedes Register waits for it.
func HandleWithState[State, Request, Response any](
	registry *Registry[State], host *tablet.Host, method tablet.Method[Request, Response],
	handler func(*State, context.Context, Request) (Response, error),
) {
	Handle(registry.WaitForState, host, method, handler)
}

// Lookup waits for a value that lasts for the term of leader.
type Lookup[State any] func(ctx context.Context, leader *tablet.Leader) (*State, error)

// NewLookup returns the Lookup of one component of the states in registry.
func NewLookup[State, Component any](
	registry *Registry[State], getComponent func(*State) *Component,
) Lookup[Component] {
	return func(ctx context.Context, leader *tablet.Leader) (*Component, error) {
		state, err := registry.WaitForState(ctx, leader)
		if err != nil {
			return nil, err
		}
		return getComponent(state), nil
	}
}

// Handle serves method from the result of lookup.
func Handle[State, Request, Response any](
	lookup Lookup[State], host *tablet.Host, method tablet.Method[Request, Response],
	handler func(*State, context.Context, Request) (Response, error),
) {
	method.Handle(host, func(
		ctx context.Context, leader *tablet.Leader, _ tablet.RequestID, request Request,
	) (response Response, err error) {
		state, err := lookup(ctx, leader)
		if err != nil {
			return response, err
		}
		return handler(state, ctx, request)
	})
}
