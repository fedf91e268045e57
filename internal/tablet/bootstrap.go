package tablet

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/tablet/replica"
)

const bootstrapTimeout = 30 * time.Second

const bootstrapMethod rpc.Method[bootstrapRequest, struct{}] = "tablet.bootstrap"

type bootstrapRequest struct {
	Format  uint8           `cbor:"1,keyasint"`
	Tablet  ID              `cbor:"2,keyasint"`
	Members []topology.Peer `cbor:"3,keyasint"`
}

// Bootstrap creates a tablet, and returns once a majority of members has stored it. The others catch
// up later. It may be repeated at any time, but only with the same members.
func Bootstrap(ctx context.Context, client *rpc.Client, id ID, members []topology.Peer) error {
	if err := checkMembers(members); err != nil {
		return err
	}
	request := bootstrapRequest{Format: wireFormat, Tablet: id, Members: slices.Clone(members)}
	results := make(chan error, len(members))
	for _, member := range members {
		go func() {
			// The slower members still get the request after Bootstrap has returned.
			callCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), bootstrapTimeout)
			defer cancel()
			_, err := bootstrapMethod.Call(callCtx, client, member, request)
			results <- err
		}()
	}
	var failures []error
	for successCount, quorum := 0, len(members)/2+1; successCount < quorum; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-results:
			if err == nil {
				successCount++
			} else if failures = append(failures, err); len(failures) > len(members)-quorum {
				return errkind.Unavailable.Errorf("create tablet %d: %d of %d members failed: %w", id, len(failures), len(members), errors.Join(failures...))
			}
		}
	}
	return nil
}

func checkMembers(members []topology.Peer) error {
	if len(members) == 0 {
		return errkind.Invalid.Errorf("a tablet needs at least one member")
	}
	isListed := map[topology.NodeID]bool{}
	for _, member := range members {
		if member.ID == 0 || raft.IsLocalMsgTarget(uint64(member.ID)) || member.Address == "" || isListed[member.ID] {
			return errkind.Invalid.Errorf("member %v at %q needs an address and a distinct, non-reserved ID", member.ID, member.Address)
		}
		isListed[member.ID] = true
	}
	return nil
}

func (host *Host) receiveBootstrap(_ context.Context, request bootstrapRequest) (struct{}, error) {
	if err := errors.Join(checkWireFormat(request.Format), checkMembers(request.Members)); err != nil {
		return struct{}{}, err
	}
	d, err := host.getOrStartDriver(request.Tablet)
	if err != nil {
		return struct{}{}, err
	}
	err = d.runDurably(func() error { return d.replica.Bootstrap(request.Members) })
	// The empty replica of a removed member can delete itself before the sync. It ignores the request in any case.
	if err != nil && host.hasTombstone(request.Tablet) {
		err = nil
	}
	return struct{}{}, err
}

func (host *Host) hasTombstone(id ID) bool {
	if !host.enterTask() {
		return false
	}
	defer host.tasks.Done()
	return replica.HasTombstone(&pebbleSource{reader: host.database}, getTabletPrefix(id))
}
