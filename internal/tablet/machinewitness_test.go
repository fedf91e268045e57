package tablet

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/replica"
)

// The host is on machine 0, and is the first of 8 voters. Machines 0 to 2 each have a witness too.
func TestWitnessesOutvoteAMachineWithMostVoters(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		voterMachines      []clock.MachineID
		wrongMachine       clock.MachineID
		areWitnessesSilent bool
	}{
		"all voters":          {voterMachines: []clock.MachineID{0, 0, 0, 0, 0, 0, 0}},
		"two machines":        {voterMachines: []clock.MachineID{0, 0, 0, 0, 1, 1, 1}},
		"three machines":      {voterMachines: []clock.MachineID{0, 0, 0, 0, 0, 1, 2}},
		"remote wrong clock":  {voterMachines: []clock.MachineID{1, 1, 1, 1, 1, 1, 1}, wrongMachine: 1},
		"no witness responds": {voterMachines: []clock.MachineID{0, 0, 0, 0, 1, 1, 1}, areWitnessesSilent: true},
	} {
		t.Run(name, func(t *testing.T) {
			// The process cannot change its own clock, so the true time differs from it if machine 0 is wrong.
			readMachineTime := func(machine clock.MachineID) time.Time {
				if (machine == test.wrongMachine) == (test.wrongMachine == 0) {
					return time.Now()
				}
				return time.Now().AddDate(1, 0, 0)
			}
			credentials := rpctest.NewCredentials(t)
			self := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1})
			lastID := self.Peer.ID
			startClock := func(machine clock.MachineID, isSilent bool) topology.Peer {
				lastID++
				endpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: lastID})
				clockMethod.Handle(endpoint.Server, func(context.Context, clockRequest) (wallClock, error) {
					if isSilent {
						return wallClock{}, errkind.Unavailable.Errorf("the witness is down")
					}
					return wallClock{UnixMicroseconds: readMachineTime(machine).UnixMicro(), Machine: clock.GetMachineID() + machine}, nil
				})
				return endpoint.Peer
			}
			membership := replica.Membership{Peers: []topology.Peer{self.Peer}, Voters: []uint64{uint64(self.Peer.ID)}}
			for _, machine := range test.voterMachines {
				peer := startClock(machine, false)
				membership.Peers, membership.Voters = append(membership.Peers, peer), append(membership.Voters, uint64(peer.ID))
			}
			witnesses := map[clock.MachineID]topology.Peer{}
			for machine := range clock.MachineID(3) {
				witnesses[clock.GetMachineID()+machine] = startClock(machine, test.areWitnessesSilent)
			}
			host, err := OpenHost(HostOptions{
				Directory: "metadata", FileSystem: vfs.NewMem(), Self: self.Peer, Server: self.Server, Client: self.Client,
				ListMachineWitnesses: func(context.Context) (map[clock.MachineID]topology.Peer, error) { return witnesses, nil },
			})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, host.Close()) })

			require.Eventually(t, func() bool {
				isApplied, isDisputed := host.sampleClocks(membership)
				return isApplied || isDisputed && test.areWitnessesSilent
			}, time.Minute, clockRetryInterval)
			if test.areWitnessesSilent {
				require.False(t, host.clock.HasTime())
			} else {
				require.WithinDuration(t, readMachineTime(2), host.clock.GetTime(), time.Minute)
			}
		})
	}
}
