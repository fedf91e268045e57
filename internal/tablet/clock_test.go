package tablet

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/knownbug"
	"restripe/internal/base/topology"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/wire"
)

const readTimeMethod Method[struct{}, time.Time] = "test.ReadTime"

func readTime(ctx context.Context, leader *Leader, id RequestID, _ struct{}) (time.Time, error) {
	return Update(
		ctx, leader, id, "", func(transaction *Transaction) (time.Time, error) { return transaction.GetTime(), nil },
	)
}

func newRemoteClock(wallTime time.Time) wire.WallClock {
	return wire.WallClock{UnixMicroseconds: wallTime.UnixMicro(), Machine: clock.GetMachineID() + 1}
}

// startMemberWithWitnesses starts the only member of tablet 1, and a witness on each of two other machines.
func startMemberWithWitnesses(
	t *testing.T, readWitnessTime func(index int32) (time.Time, error),
) (*Host, *routing.Router) {
	credentials := rpctest.NewCredentials(t)
	var witnesses []topology.Peer
	for index := range int32(2) {
		witness := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: topology.NodeID(2 + index)})
		clockMethod.Handle(witness.Server, func(context.Context, clockRequest) (wire.WallClock, error) {
			wallTime, err := readWitnessTime(index)
			reply := newRemoteClock(wallTime)
			reply.Machine += clock.MachineID(index)
			return reply, err
		})
		witnesses = append(witnesses, witness.Peer)
	}
	member := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1})
	host, err := OpenHost(HostOptions{
		Directory: "metadata", FileSystem: vfs.NewMem(), Self: member.Peer, Server: member.Server, Client: member.Client,
		ListClockWitnesses: func(context.Context) ([]topology.Peer, error) { return witnesses, nil },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	readTimeMethod.Handle(host, readTime)
	require.NoError(t, Bootstrap(t.Context(), member.Client, 1, []topology.Peer{member.Peer}))
	require.Eventually(t, func() bool { return host.GetLeader(1) != nil }, time.Minute, time.Millisecond)
	return host, routing.NewRouter(member.Client, func(ID) []topology.Peer { return []topology.Peer{member.Peer} })
}

// The witnesses are a year ahead, so the only member has the wrong clock.
func TestWitnessesOutvoteTheOnlyMember(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	var answeringCount atomic.Int32
	host, router := startMemberWithWitnesses(t, func(index int32) (time.Time, error) {
		if index >= answeringCount.Load() {
			return time.Time{}, errkind.Unavailable.Errorf("witness %d is down", index)
		}
		return time.Now().AddDate(1, 0, 0), nil
	})

	// While nothing confirms a time, only the transactions that read it wait.
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 10*clockRetryInterval)
		_, err := readTimeMethod.Call(ctx, router, 1, struct{}{})
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = Update(t.Context(), host.GetLeader(1), RequestID{}, "", func(transaction *Transaction) (struct{}, error) {
			transaction.Put([]byte("key"), nil)
			return struct{}{}, nil
		})
		require.NoError(t, err)
		answeringCount.Add(1)
	}
	now, err := readTimeMethod.Call(t.Context(), router, 1, struct{}{})
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().AddDate(1, 0, 0), now, time.Minute)
	require.WithinDuration(t, now, router.GetClock().GetTime(), time.Minute)
}

// A suspension stops both clocks of the member's machine, which is the same as advancing every other clock.
func TestResumedLeaderCommitsNoEarlyTime(t *testing.T) {
	t.Parallel()
	var suspendedDayCount, readingCount atomic.Int64
	getTrueTime := func() time.Time { return time.Now().AddDate(0, 0, int(suspendedDayCount.Load())) }
	host, router := startMemberWithWitnesses(t, func(int32) (time.Time, error) {
		readingCount.Add(1)
		return getTrueTime(), nil
	})
	callFromOtherMachine := func() (time.Time, error) {
		return readTime(
			context.WithValue(t.Context(), callerClockKey{}, newRemoteClock(getTrueTime())), host.GetLeader(1),
			RequestID{}, struct{}{},
		)
	}
	for name, call := range map[string]func() (time.Time, error){
		"a caller on another machine":  callFromOtherMachine,
		"a caller on the same machine": func() (time.Time, error) { return readTimeMethod.Call(t.Context(), router, 1, struct{}{}) },
		"background work":              func() (time.Time, error) { return readTime(t.Context(), host.GetLeader(1), RequestID{}, struct{}{}) },
	} {
		for range 3 {
			suspendedDayCount.Add(1)
			now, err := call()
			require.NoError(t, err)
			require.WithinDuration(t, getTrueTime(), now, time.Minute, name)
		}
	}

	const callCount = 200
	readingCount.Store(0)
	for range callCount {
		_, err := callFromOtherMachine()
		require.NoError(t, err)
	}
	require.Less(t, readingCount.Load(), int64(callCount), "a caller whose clock agrees needs no round")
}

// startHostWithMachines starts a host on machine 0, the other voters of its membership, and a witness on each machine.
func startHostWithMachines(
	t *testing.T, voterMachines []clock.MachineID, machineCount clock.MachineID,
	readVoterTime func(clock.MachineID) time.Time, readWitnessTime func(clock.MachineID) (now time.Time, isUp bool),
) (*Host, replica.Membership) {
	credentials := rpctest.NewCredentials(t)
	self := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1})
	lastID := self.Peer.ID
	startClock := func(machine clock.MachineID, readTime func(clock.MachineID) (time.Time, bool)) topology.Peer {
		lastID++
		endpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: lastID})
		clockMethod.Handle(endpoint.Server, func(context.Context, clockRequest) (wire.WallClock, error) {
			now, isUp := readTime(machine)
			if !isUp {
				return wire.WallClock{}, errkind.Unavailable.Errorf("the witness is down")
			}
			return wire.WallClock{UnixMicroseconds: now.UnixMicro(), Machine: clock.GetMachineID() + machine}, nil
		})
		return endpoint.Peer
	}
	membership := replica.Membership{Peers: []topology.Peer{self.Peer}, Voters: []uint64{uint64(self.Peer.ID)}}
	for _, machine := range voterMachines {
		peer := startClock(machine, func(clock.MachineID) (time.Time, bool) { return readVoterTime(machine), true })
		membership.Peers, membership.Voters = append(membership.Peers, peer), append(membership.Voters, uint64(peer.ID))
	}
	witnesses := map[clock.MachineID]topology.Peer{}
	for machine := range machineCount {
		witnesses[clock.GetMachineID()+machine] = startClock(machine, readWitnessTime)
	}
	host, err := OpenHost(HostOptions{
		Directory: "metadata", FileSystem: vfs.NewMem(), Self: self.Peer, Server: self.Server, Client: self.Client,
		ListMachineWitnesses: func(context.Context, bool) (map[clock.MachineID]topology.Peer, error) {
			return witnesses, nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	return host, membership
}

func TestTimeIsUnconfirmedWhileTwoMachinesDisagree(t *testing.T) {
	t.Parallel()
	for name, voterMachines := range map[string][]clock.MachineID{
		"all voters on this machine":       {0, 0, 0, 0, 0, 0, 0},
		"most voters on this machine":      {0, 0, 0, 0, 1, 1, 1},
		"most voters on the other machine": {0, 0, 1, 1, 1, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var skewHours atomic.Int64
			readTime := func(machine clock.MachineID) time.Time {
				return time.Now().Add(time.Duration(int64(machine)*skewHours.Load()) * time.Hour)
			}
			readWitnessTime := func(machine clock.MachineID) (time.Time, bool) { return readTime(machine), true }
			host, membership := startHostWithMachines(t, voterMachines, 2, readTime, readWitnessTime)
			isApplied := func() bool {
				isApplied, _ := host.sampler.sampleClocks(membership)
				return isApplied
			}
			for _, hourCount := range []int64{1, -1} {
				require.Eventually(t, isApplied, time.Minute, clockRetryInterval)
				skewHours.Store(hourCount)
				require.False(t, isApplied())
				require.False(t, host.sampler.isConfirmedByCaller(t.Context(), host.clock.GetTime()))
				require.WithinDuration(t, time.Now(), host.clock.GetTime(), time.Minute)
				skewHours.Store(0)
			}
		})
	}
}

// The monotonic clocks of both machines keep running, and so could tell which wall clock has stepped.
func TestTimeOutlastsAStepOnOneOfTwoMachines(t *testing.T) {
	t.Parallel()
	var skewHours atomic.Int64
	readTime := func(machine clock.MachineID) time.Time {
		return time.Now().Add(time.Duration(int64(machine)*skewHours.Load()) * time.Hour)
	}
	readWitnessTime := func(machine clock.MachineID) (time.Time, bool) { return readTime(machine), true }
	host, membership := startHostWithMachines(t, []clock.MachineID{0, 0}, 2, readTime, readWitnessTime)
	isApplied := func() bool {
		isApplied, _ := host.sampler.sampleClocks(membership)
		return isApplied
	}
	require.Eventually(t, isApplied, time.Minute, clockRetryInterval)
	skewHours.Store(1)
	var violation error
	if !isApplied() {
		violation = errors.New("the host has no confirmed time after a step of the other machine's clock")
	}
	knownbug.ExpectFailure(t, "L42", violation)
}

func TestMachineWithoutAReferenceTakesNoStepWhileAnotherIsUp(t *testing.T) {
	for name, test := range map[string]struct {
		silentCount       int
		hasTime, hasStep  bool
		hasDeclaration    bool
		isAppliedExpected bool
	}{
		"step of the only machine":           {hasTime: true, hasStep: true, isAppliedExpected: true},
		"start without the second machine":   {silentCount: 1, isAppliedExpected: true},
		"loss of the second machine":         {silentCount: 1, hasTime: true, isAppliedExpected: true},
		"step beside a silent machine":       {silentCount: 1, hasTime: true, hasStep: true},
		"start without two further machines": {silentCount: 2},
		"start after a declaration":          {silentCount: 2, hasDeclaration: true, isAppliedExpected: true},
		"step after a declaration":           {silentCount: 2, hasDeclaration: true, hasTime: true, hasStep: true},
	} {
		shared, reading := clock.NewShared(), clock.ReadWallClock()
		if test.hasTime {
			shared.ApplyReading(reading)
		}
		if test.hasStep {
			reading.WallTime = reading.WallTime.Add(time.Hour)
		}
		round := clockRound{readings: []clock.Reading{reading, reading, reading}, clockCount: 3}
		round.hasLossDeclaration = test.hasDeclaration
		witnesses := map[clock.MachineID]topology.Peer{}
		for index := range clock.MachineID(test.silentCount + 1) {
			witnesses[reading.Machine+index] = topology.Peer{}
		}
		require.Len(t, round.selectWitnesses(witnesses), test.silentCount, name)
		require.Equal(t, test.silentCount == 0, round.applyReadings(shared, false), name)
		require.Equal(t, test.isAppliedExpected, round.applyReadings(shared, true), name)
	}
}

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
			readWitnessTime := func(machine clock.MachineID) (time.Time, bool) {
				return readMachineTime(machine), !test.areWitnessesSilent
			}
			host, membership := startHostWithMachines(t, test.voterMachines, 3, readMachineTime, readWitnessTime)

			require.Eventually(t, func() bool {
				isApplied, isDisputed := host.sampler.sampleClocks(membership)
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

// A caller is ahead of a leader that was suspended, and far behind one that took its first time from a wrong clock.
func TestCallerThatContradictsTheLeadersTimeCausesARound(t *testing.T) {
	t.Parallel()
	var readingCount atomic.Int64
	host, _ := startMemberWithWitnesses(t, func(int32) (time.Time, error) {
		readingCount.Add(1)
		return time.Now(), nil
	})
	now, err := host.clock.WaitForTime(t.Context())
	require.NoError(t, err)
	for offset, isConfirmed := range map[time.Duration]bool{
		0: true, clock.MaxLag: true, -clock.MaxSkew: true, 200 * time.Millisecond: false, 4 * time.Second: false, -time.Hour: false,
	} {
		ctx := context.WithValue(t.Context(), callerClockKey{}, newRemoteClock(now.Add(offset)))
		require.Equal(
			t, isConfirmed, host.sampler.isConfirmedByCaller(ctx, now.Truncate(time.Microsecond)), "caller offset %v",
			offset,
		)
	}

	readingCount.Store(0)
	ctx := context.WithValue(t.Context(), callerClockKey{}, newRemoteClock(now.Add(-time.Hour)))
	committed, err := readTime(ctx, host.GetLeader(1), RequestID{}, struct{}{})
	require.NoError(t, err)
	require.Positive(t, readingCount.Load())
	require.WithinDuration(t, time.Now(), committed, time.Minute)
}

func TestMachineThatStartsAloneWaitsForATime(t *testing.T) {
	t.Parallel()
	var areOthersUp atomic.Bool
	readVoterTime := func(clock.MachineID) time.Time { return time.Now() }
	readWitnessTime := func(clock.MachineID) (time.Time, bool) { return time.Now(), areOthersUp.Load() }
	host, membership := startHostWithMachines(t, []clock.MachineID{0, 0}, 3, readVoterTime, readWitnessTime)
	sampler := &clockSampler{ctx: t.Context(), clock: clock.NewShared(), transport: host.transport}
	sampler.options, sampler.isMachineDeclared = new(host.options), host.isMachineDeclared
	listErr := ErrUnknownMachines
	// The root has marked both other machines down.
	sampler.options.ListMachineWitnesses = func(
		ctx context.Context, includesAbsent bool,
	) (map[clock.MachineID]topology.Peer, error) {
		if includesAbsent && listErr == nil {
			return host.options.ListMachineWitnesses(ctx, true)
		}
		return nil, listErr
	}
	isApplied := func() bool {
		isApplied, _ := sampler.sampleClocks(membership)
		return isApplied
	}
	require.False(t, isApplied(), "without a map")
	listErr = nil
	require.False(t, isApplied(), "without the other machines")
	declaration := declareLostRequest{Format: wire.Format, Declaration: LossDeclaration{Addresses: []string{"other:1"}}}
	_, err := host.receiveLossDeclaration(t.Context(), declaration)
	require.NoError(t, err)
	require.False(t, isApplied(), "after a declaration for another machine")
	areOthersUp.Store(true)
	require.Eventually(t, isApplied, time.Minute, clockRetryInterval)
	areOthersUp.Store(false)
	require.Eventually(t, isApplied, time.Minute, clockRetryInterval, "a confirmed time outlasts the other machines")
	stepped := clock.ReadWallClock()
	stepped.WallTime = stepped.WallTime.Add(time.Hour)
	sampler.clock.ApplyReading(stepped)
	require.False(t, isApplied(), "the machine's clock differs from that time")
}
