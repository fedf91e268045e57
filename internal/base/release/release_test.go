package release_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
)

func TestCheckLevels(t *testing.T) {
	info := release.Info{Version: "v1", MinLevel: 5, MaxLevel: 6}
	for levels, expectedMessage := range map[release.Levels]string{
		{}:                       "",
		{Active: 5, Required: 5}: "",
		{Active: 5, Required: 6}: "",
		{Active: 6, Required: 6}: "",
		{
			Active: 6, Required: 7,
		}: "release v1 supports only format levels 5 to 6, and the cluster has been finalized at level 7",
		{Active: 4, Required: 4}: "the cluster is at level 4: first upgrade",
		{Active: 4, Required: 5}: "the cluster is at level 4: first upgrade",
	} {
		err := info.CheckLevels(levels)
		if expectedMessage == "" {
			require.NoError(t, err, levels)
		} else {
			require.ErrorIs(t, err, release.ErrIncompatible, levels)
			require.ErrorContains(t, err, expectedMessage)
		}
	}
}
