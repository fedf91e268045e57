package metadata

import (
	"cmp"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
)

const (
	maxTargetNines         = 30
	defaultMaxRackLossRisk = 0.01
)

// AdviceSettings control which profile is recommended for a cohort.
type AdviceSettings struct {
	// TargetNines is -log10 of the accepted probability that one volume loses data within a year.
	TargetNines float64 `cbor:"1,keyasint"`
	// MinRepairTime is a lower limit on the repair time in the durability model, which knows no correlated failures.
	MinRepairTime time.Duration `cbor:"2,keyasint"`
	// MinParityCount is the least parity count to recommend. 0 stands for that of the cluster's initial profile.
	MinParityCount int `cbor:"3,keyasint,omitempty"`
	// IsAutomatic starts the recommended waves, which saves the monthly review. It is off by default because a split takes
	// bandwidth and space that an operator should plan, and a merge acts on a model without correlated failures. Turn it on
	// once the advice has matched your own decisions for some months; see journal/advice.md.
	IsAutomatic bool `cbor:"4,keyasint,omitempty"`
	// MaxRackLossRisk is the accepted probability that a cohort loses any data after the loss of a rack. It is 0 in
	// records formats 1 to 3; see GetMaxRackLossRisk.
	MaxRackLossRisk float64 `cbor:"240,keyasint,omitempty"`
}

// GetMaxRackLossRisk returns MaxRackLossRisk, or the default if that is 0.
func (settings AdviceSettings) GetMaxRackLossRisk() float64 {
	return cmp.Or(settings.MaxRackLossRisk, defaultMaxRackLossRisk)
}

func newDefaultAdviceSettings() AdviceSettings {
	return AdviceSettings{TargetNines: 12, MinRepairTime: 90 * time.Minute}
}

func (settings AdviceSettings) validate(code erasure.Code) error {
	invalid := errkind.Invalid.Errorf
	switch {
	case !(settings.TargetNines >= 1 && settings.TargetNines <= maxTargetNines):
		return invalid("durability target %g must be between 1 and %d nines", settings.TargetNines, maxTargetNines)
	case !(settings.MaxRackLossRisk >= 0 && settings.MaxRackLossRisk <= 1):
		return invalid("maximum risk of a rack's loss %g%% must be between 0%% and 100%%", 100*settings.MaxRackLossRisk)
	case settings.MinRepairTime < 0:
		return invalid("minimum repair time %s must not be negative", settings.MinRepairTime)
	case settings.MinParityCount < 0 || settings.MinParityCount > code.ParitySlots:
		return invalid("minimum parity count %d must be between 0 and the parity slot count %d", settings.MinParityCount, code.ParitySlots)
	}
	return nil
}
