package importer

import (
	"testing"
	"time"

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
		require.Equal(t, expected, planKey(parseHistory(test.source), parseHistory(test.target), 0), test.name)
	}
}

// F1076: the source's Date may have been assigned at any moment of its request, and the target's likewise.
func TestClockOffsetIsNeverUnderestimated(t *testing.T) {
	const latency = 700 * time.Millisecond
	readClock := func(sentAt time.Time, offset, delay time.Duration) clockReading {
		return clockReading{sentAt.Add(delay + offset).Truncate(time.Second), sentAt, sentAt.Add(latency)}
	}
	for offset := time.Duration(0); offset < 3*time.Second; offset += 100 * time.Millisecond {
		for phase := time.Duration(0); phase < time.Second; phase += 50 * time.Millisecond {
			for _, delay := range []time.Duration{0, latency} {
				sentAt := time.Unix(1000, 0).Add(phase)
				source, target := readClock(sentAt, offset, delay), readClock(sentAt.Add(3500*time.Millisecond), 0, latency-delay)
				bound := time.Duration(source.getMaxOffsetSeconds(target)) * time.Second
				require.GreaterOrEqual(t, bound, offset)
				require.Less(t, bound, offset+3*time.Second+2*latency)
			}
		}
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
