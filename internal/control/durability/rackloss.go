package durability

import (
	"math"
	"time"

	"gonum.org/v1/gonum/mathext"
	"gonum.org/v1/gonum/stat/combin"

	"restripe/internal/erasure"
)

// RackLoss describes the repair of a cohort that has lost its largest rack for good. Stripes are spread over the racks
// in proportion to their nodes, the most endangered volumes are repaired first, and disks go on failing independently.
type RackLoss struct {
	DataSlots int
	Profile   erasure.Profile
	// LostNodeCount of the NodeCount nodes over which the stripes are spread were in the rack.
	NodeCount, LostNodeCount int
	VolumeCount              float64
	// Delay precedes the repair. FullRepairTime is the time in which the other nodes can read all volumes.
	Delay, FullRepairTime time.Duration
	// StoredFractions holds, by chunk count, the fraction of the stored stripes that have that many chunks in the rack.
	// It replaces a smaller fraction of the proportional spread.
	StoredFractions map[int]float64
}

// lossClass is the volumes whose stripes have lost up to lostChunkCount chunks.
type lossClass struct {
	lostChunkCount int
	stripeCount    float64
	// Their repair takes the time from start to end, measured from the loss.
	start, end time.Duration
}

// listClasses returns the classes in the order of their repair. In a proportional spread, the rack has one of two
// consecutive numbers of chunks of each stripe, and at most as many as that has parities.
func (loss RackLoss) listClasses() (classes []lossClass) {
	if loss.LostNodeCount == 0 {
		return nil
	}
	meanCount := float64(loss.Profile.GetWidth()*loss.LostNodeCount) / float64(loss.NodeCount)
	lowCount, highFraction := math.Modf(min(meanCount, float64(loss.Profile.ParityCount)))
	spreadFractions := map[int]float64{int(lowCount): 1 - highFraction, int(lowCount) + 1: highFraction}
	stripesPerVolume := float64(loss.DataSlots / loss.Profile.DataCount)
	start, laterFraction := loss.Delay, 1.0
	for chunkCount := loss.Profile.ParityCount; chunkCount > 0; chunkCount-- {
		fraction := min(laterFraction, max(spreadFractions[chunkCount], loss.StoredFractions[chunkCount]))
		if fraction <= 0 {
			continue
		}
		laterFraction -= fraction
		// A volume is repaired as a whole, at the rank of its worst stripe.
		end := loss.Delay + time.Duration((1-math.Pow(laterFraction, stripesPerVolume))*float64(loss.FullRepairTime))
		classes = append(classes, lossClass{chunkCount, loss.VolumeCount * stripesPerVolume * fraction, start, end})
		start = end
	}
	return classes
}

// GetRepairTime returns the time until the last volume is repaired.
func (loss RackLoss) GetRepairTime() (repairTime time.Duration) {
	for _, class := range loss.listClasses() {
		repairTime = class.end
	}
	return repairTime
}

// GetSpareParityCount returns the parities that the worst stripes keep, and the time until they have more.
func (loss RackLoss) GetSpareParityCount() (parityCount int, duration time.Duration) {
	classes := loss.listClasses()
	if len(classes) == 0 {
		return loss.Profile.ParityCount, 0
	}
	return loss.Profile.ParityCount - classes[0].lostChunkCount, classes[0].end
}

// GetLossProbability returns the probability that some volume loses data before the repair ends, at failureRate
// failures per disk-year. For each class it takes the smaller of two upper bounds: the expected number of lost
// stripes, and the probability that enough of all disks fail. The second matters because volumes share disks.
func (loss RackLoss) GetLossProbability(failureRate float64) (probability float64) {
	if failureRate <= 0 {
		return 0
	}
	for _, class := range loss.listClasses() {
		fatalCount := loss.Profile.ParityCount - class.lostChunkCount + 1
		exponent := float64(fatalCount)
		// start and end are the expected failures of one disk.
		start := failureRate * convertToDays(class.start) / daysPerYear
		end := failureRate * convertToDays(class.end) / daysPerYear
		meanPower := math.Pow(end, exponent)
		if end > start {
			meanPower = (math.Pow(end, exponent+1) - math.Pow(start, exponent+1)) / ((exponent + 1) * (end - start))
		}
		combinationCount := combin.Binomial(loss.Profile.GetWidth()-class.lostChunkCount, fatalCount)
		lostStripeCount := class.stripeCount * float64(combinationCount) * meanPower
		probability += min(lostStripeCount, mathext.GammaIncReg(exponent, float64(loss.NodeCount-loss.LostNodeCount)*end))
	}
	return min(1, probability)
}

// GetToleratedRate returns the highest failure rate at which GetLossProbability is at most maxProbability.
func (loss RackLoss) GetToleratedRate(maxProbability float64) float64 {
	return searchMaxRate(func(rate float64) bool { return loss.GetLossProbability(rate) <= maxProbability })
}
