package describe

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/control/reporting"
)

func TestDescriptionsAgreeInNumber(t *testing.T) {
	blocked := []reporting.BlockedVolume{{Volume: "v", Reason: "r"}}
	for count, expected := range map[int]string{
		1: "1 volume awaits a move, of which 1 is blocked", 2: "2 volumes await a move, of which 2 are blocked",
	} {
		require.Contains(t,
			FormatBacklog(reporting.Backlog{VolumeCount: count, BlockedCount: count, Blocked: blocked},
				"a move"), expected)
	}
	require.Equal(t, "would survive 1 further node loss", reporting.DescribeTolerance(1))
	require.Equal(t, "would survive 0 further node losses", reporting.DescribeTolerance(0))
}
