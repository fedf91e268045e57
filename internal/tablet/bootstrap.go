package tablet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

const bootstrapTimeout = 30 * time.Second

const bootstrapMethod rpc.Method[bootstrapRequest, struct{}] = "tablet.bootstrap"

type bootstrapRequest struct {
	Format  uint8           `cbor:"1,keyasint"`
	Tablet  ID              `cbor:"2,keyasint"`
	Members []topology.Peer `cbor:"3,keyasint"`
	// RestoreEpoch must be that of the receiver.
	RestoreEpoch uint32 `cbor:"4,keyasint,omitempty"`
}

// Bootstrap creates a tablet, and returns once a majority of members has stored it. The others catch
// up later. It may be repeated at any time, but only with the same members.
func Bootstrap(ctx context.Context, client *rpc.Client, id ID, members []topology.Peer) error {
	return BootstrapInEpoch(ctx, client, id, members, 0)
}

// BootstrapInEpoch is Bootstrap in a cluster that may have been restored. The members of any other restore epoch refuse
// it.
func BootstrapInEpoch(
	ctx context.Context, client *rpc.Client, id ID, members []topology.Peer, restoreEpoch uint32,
) error {
	if err := checkMembers(members); err != nil {
		return err
	}
	request := bootstrapRequest{
		Format:       wire.Format,
		Tablet:       id,
		Members:      slices.Clone(members),
		RestoreEpoch: restoreEpoch,
	}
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
				return combineBootstrapFailures(id, len(members), failures)
			}
		}
	}
	return nil
}

// combineBootstrapFailures returns errkind.Unavailable unless a member is in another restore epoch, which no retry
// changes.
func combineBootstrapFailures(id ID, memberCount int, failures []error) error {
	for _, err := range failures {
		if errors.Is(err, ErrOtherRestoreEpoch) {
			return fmt.Errorf("create tablet %d: %w", id, err)
		}
	}
	return errkind.Unavailable.Errorf(
		"create tablet %d: %d of %d members failed: %w", id, len(failures), memberCount, errors.Join(failures...),
	)
}

func checkMembers(members []topology.Peer) error {
	if len(members) == 0 {
		return errkind.Invalid.Errorf("a tablet needs at least one member")
	}
	isListed := map[topology.NodeID]bool{}
	for _, member := range members {
		if member.ID == 0 || raft.IsLocalMsgTarget(uint64(member.ID)) || member.Address == "" || isListed[member.ID] {
			return errkind.Invalid.Errorf(
				"member %v at %q needs an address and a distinct, non-reserved ID", member.ID, member.Address,
			)
		}
		isListed[member.ID] = true
	}
	return nil
}

func (host *Host) receiveBootstrap(_ context.Context, request bootstrapRequest) (struct{}, error) {
	if err := errors.Join(
		wire.CheckFormat(request.Format), checkMembers(request.Members), host.checkRestoreEpoch(request.RestoreEpoch),
	); err != nil {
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
