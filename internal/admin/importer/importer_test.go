package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata"
)

// parseHistory makes a version of each letter. Later letters have later times.
func parseHistory(letters string) (versions history) {
	for _, letter := range letters {
		versions = append(versions, version{key: "key", id: metadata.VersionID(letter), unixSeconds: int64(letter)})
	}
	return versions
}

func TestPlanOfAKey(t *testing.T) {
	for _, test := range []struct {
		name, source, target           string
		present, appendable, misplaced string
		extraCount                     int
	}{
		{"new key", "abc", "", "", "abc", "", 0},
		{"interrupted", "abc", "a", "a", "bc", "", 0},
		{"complete", "abc", "abc", "abc", "", "", 0},
		{"times that do not ascend", "cba", "c", "c", "ba", "", 0},
		{"deleted in the source", "ad", "ab", "a", "d", "", 1},
		{"deleted in the target", "abcd", "ac", "ac", "d", "b", 0},
		{"written in the target", "abc", "az", "a", "", "bc", 1},
		{"written in both", "abz", "ac", "a", "z", "b", 1},
	} {
		expected := keyPlan{
			parseHistory(test.present),
			parseHistory(test.appendable),
			parseHistory(test.misplaced),
			test.extraCount,
		}
		require.Equal(t, expected, planKey(parseHistory(test.source), parseHistory(test.target)), test.name)
	}
}

// F1076, F1241.
func TestPlanFollowsNoVersionThatMayBeAClients(t *testing.T) {
	source := history{{key: "key", id: "later-in-the-source", unixSeconds: 1 << 40}}
	for _, id := range []metadata.VersionID{metadata.NullVersion, "00000000000000010123456789abcdef"} {
		require.Equal(t, keyPlan{misplaced: source, extraCount: 1}, planKey(source, history{{key: "key", id: id}}), id)
	}
}

func TestPartsOfUnknownSizeFitTheLimits(t *testing.T) {
	for _, size := range []int64{1, defaultPartSize, defaultPartSize + 1, maxPartCount * defaultPartSize, 5 << 40} {
		partSizes := divideSize(size)
		require.LessOrEqual(t, len(partSizes), maxPartCount)
		for _, partSize := range partSizes {
			require.Positive(t, partSize)
			size -= partSize
		}
		require.Zero(t, size)
	}
}
