package clock

import (
	"slices"
	"time"
)

// minMedianCount is the least number of readings whose median lies between two right clocks if one clock is wrong.
const minMedianCount = 3

// selectIndependentReadings returns one reading of each machine, because its processes share a clock.
func selectIndependentReadings(readings []Reading) (selected []Reading) {
	for _, reading := range readings {
		if !slices.ContainsFunc(selected, func(other Reading) bool { return other.Machine == reading.Machine }) {
			selected = append(selected, reading)
		}
	}
	return selected
}

// SelectConfirmedReadings returns the readings that agree with a reading of another machine.
func SelectConfirmedReadings(readings []Reading) []Reading {
	reference := ReadWallClock()
	getWallTime := func(reading Reading) time.Time { return reference.WallTime.Add(reading.getOffset(reference)) }
	return slices.DeleteFunc(slices.Clone(readings), func(reading Reading) bool {
		return !slices.ContainsFunc(readings, func(other Reading) bool {
			return other.Machine != reading.Machine && getWallTime(other).Sub(getWallTime(reading)).Abs() <= MaxSkew
		})
	})
}

// CountMachines returns the number of independent clocks in readings.
func CountMachines(readings []Reading) int { return len(selectIndependentReadings(readings)) }

// ApplyMedian sets the clock from the wall clocks of distinct processes, out of clockCount that were asked, and reports
// whether they were sufficient. isFinal means that no further reading will arrive.
//
// Until then it needs a majority of all the clocks to agree, so that a minority that replies first decides nothing.
// One wrong clock never moves the result out of the range of the right ones, with two exceptions: a clock that is
// the only one is trusted, and of only two readings that agree the earlier is taken.
func (shared *Shared) ApplyMedian(readings []Reading, clockCount int, isFinal bool) (isApplied bool) {
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if len(readings) < min(clockCount, 2) {
		return false
	}
	machineCount := CountMachines(readings)
	// Neither the earlier time nor a count of processes shows which is wrong: a suspension of one machine looks like
	// a step of the other.
	if machineCount == 2 && len(SelectConfirmedReadings(readings)) == 0 {
		return false
	}
	if isFinal && machineCount >= minMedianCount {
		readings = selectIndependentReadings(readings)
	}
	reference := shared.getReference()
	offsets := make([]time.Duration, len(readings))
	for index, reading := range readings {
		offsets[index] = reading.getOffset(reference)
	}
	// The time that earlier readings have confirmed breaks a tie.
	if shared.HasTime() && len(offsets)%2 == 0 {
		offsets = append(offsets, 0)
	}
	slices.Sort(offsets)
	median := offsets[(len(offsets)-1)/2]
	agreeingCount := 0
	for _, reading := range readings {
		if reference.WallTime.Add(reading.getOffset(reference)).Sub(reference.WallTime.Add(median)).Abs() <= MaxSkew {
			agreeingCount++
		}
	}
	if isFinal {
		isApplied = len(offsets) >= minMedianCount || agreeingCount == len(readings)
	} else {
		isApplied = agreeingCount >= minMedianCount && agreeingCount > clockCount/2
	}
	if isApplied {
		shared.setAnchor(reference, median)
	}
	return isApplied
}
