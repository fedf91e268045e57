package cluster

// BuildRates are the bytes per second that a node's disk reads, or else writes, for conversions and repairs. Both are 0
// if no limit is known.
type BuildRates struct {
	_           struct{} `cbor:",toarray"`
	Read, Write int64
	// IsMeasured is false for the rates of a typical hard disk.
	IsMeasured bool
}

// IsKnown reports whether GetSeconds may be called.
func (rates BuildRates) IsKnown() bool { return rates.Read > 0 && rates.Write > 0 }

// GetSeconds returns the time for which the disk is busy with these bytes.
func (rates BuildRates) GetSeconds(readBytes, writtenBytes int64) float64 {
	return float64(readBytes)/float64(rates.Read) + float64(writtenBytes)/float64(rates.Write)
}

// IsFarFrom reports whether other differs by more than the noise of a measurement, which stays out of the map.
func (rates BuildRates) IsFarFrom(other BuildRates) bool {
	return rates.IsMeasured != other.IsMeasured || max(rates.Read-other.Read, other.Read-rates.Read) > rates.Read/8
}
