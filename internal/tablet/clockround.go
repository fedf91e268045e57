package tablet

import (
	"slices"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
)

type clockResult struct {
	node      topology.NodeID
	isWitness bool
	reading   clock.Reading
	err       error
}

// clockRound collects the readings of one round, and decides whether they suffice. It performs no I/O.
// A witness is a node that is read only because none of the first readings is of its machine.
type clockRound struct {
	// readings begins with that of this process.
	readings []clock.Reading
	// clockCount is the number of clocks that were asked, without the witnesses.
	clockCount   int
	hasWitnesses bool
	// unresponsiveWitnessCount counts the witnesses that have not answered yet.
	unresponsiveWitnessCount int
	hasUnknownMachines       bool
	// hasLossDeclaration means that an operator has declared the machines of all witnesses lost, but for one.
	hasLossDeclaration bool
}

// needsWitnesses reports whether the median may be one that no other machine confirms, until selectWitnesses is called.
func (round *clockRound) needsWitnesses() bool {
	return !round.hasWitnesses && 2*len(clock.SelectConfirmedReadings(round.readings)) <= len(round.readings)
}

// wouldTrustOwnClock reports whether no earlier time confirms the clock of this machine. The root marks the other
// machines down within seconds if this one boots first, so their state says nothing about that clock.
func (round *clockRound) wouldTrustOwnClock(shared *clock.Shared) bool {
	return !shared.HasTime() || shared.GetSkew(round.readings[0]).Abs() > clock.MaxSkew
}

func (round *clockRound) hasMachine(machine clock.MachineID) bool {
	return slices.ContainsFunc(round.readings, func(reading clock.Reading) bool { return reading.Machine == machine })
}

// selectWitnesses returns up to minClockCount of candidates, whose clocks the caller has to read.
func (round *clockRound) selectWitnesses(candidates map[clock.MachineID]topology.Peer) (selected []topology.Peer) {
	for machine, peer := range candidates {
		if len(selected) < minClockCount && !round.hasMachine(machine) {
			selected = append(selected, peer)
		}
	}
	round.hasWitnesses, round.unresponsiveWitnessCount = true, len(selected)
	return selected
}

// addResult omits a witness on a machine that has been read. The map has its former ID after a reboot.
func (round *clockRound) addResult(result clockResult) {
	if result.isWitness {
		round.unresponsiveWitnessCount--
	}
	if !result.isWitness || !round.hasMachine(result.reading.Machine) {
		round.readings = append(round.readings, result.reading)
	}
}

// applyReadings reports whether it has set shared. isFinal means that no further reading will arrive.
func (round *clockRound) applyReadings(shared *clock.Shared, isFinal bool) bool {
	if round.hasWitnesses {
		if confirmed := clock.SelectConfirmedReadings(round.readings); len(confirmed) > 0 {
			return shared.ApplyMedian(confirmed, len(confirmed), true)
		}
		if !round.mayOmitConfirmation(shared, isFinal) {
			return false
		}
	}
	return shared.ApplyMedian(round.readings, round.clockCount, isFinal)
}

// mayOmitConfirmation applies while no two machines agree.
func (round *clockRound) mayOmitConfirmation(shared *clock.Shared, isFinal bool) bool {
	switch {
	case clock.CountMachines(round.readings) > 1:
		return isFinal
	case round.hasUnknownMachines:
		return false
	case round.unresponsiveWitnessCount == 1, round.unresponsiveWitnessCount > 1 && round.hasLossDeclaration:
		// The cluster has to serve without its second machine, but takes no step without it.
		return isFinal && shared.GetSkew(round.readings[0]).Abs() <= clock.MaxSkew
	}
	return round.unresponsiveWitnessCount == 0
}
