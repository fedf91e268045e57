package statemachine_test

import (
	"errors"
	"testing"

	"restripe/internal/base/knownbug"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/metadata"
)

func TestScrubFindsDamageInParityThatIsBeingBuilt(t *testing.T) {
	m := newConvertingModel(t, narrowProfile, wideProfile, 15, 5)
	m.runThrough(statemachine.Build)
	m.corruptChunks(m.record.Operation.Pending[0], m.liveRows)
	m.scrubAfterFailure(statemachine.Build)
	var violation error
	if m.record.Operation.Pending[0].Damage == metadata.Intact {
		violation = errors.New("the scrub has finished without finding the corrupt chunks of a pending shard")
	}
	knownbug.ExpectFailure(t, "F179", violation)
	m.checkConvergence(wideProfile)
}
