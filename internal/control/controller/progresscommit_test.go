package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProgressCommitsOfAllBuildsHaveOneRate(t *testing.T) {
	for buildCount, expected := range map[int]time.Duration{
		1: recordInterval, 250: recordInterval, 1000: 20 * time.Second, 20_000: time.Minute,
	} {
		interval := recordInterval
		for !isProgressCommitDue(buildCount, interval) {
			interval += recordInterval
		}
		require.Equal(t, expected, interval, "%d builds", buildCount)
	}
}
