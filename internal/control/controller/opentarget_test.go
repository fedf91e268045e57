package controller

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestManyTabletsOpenFewerVolumesEach(t *testing.T) {
	for tabletCount, expectedTarget := range map[int]int{1: 4, 4: 4, 64: 4, 132: 2, 256: 1, 4096: 1} {
		require.Equal(t, expectedTarget, getOpenVolumeTarget(tabletCount), "%d tablets", tabletCount)
	}
}
