package access

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
)

func TestSetRights(t *testing.T) {
	rights := AllRights
	for text, expected := range map[string]Rights{
		"none": 0, "ALL": AllRights, "delete, Read": Read | Delete, "bypass-governance": BypassGovernance,
	} {
		require.NoError(t, rights.Set(text))
		require.Equal(t, expected, rights, text)
	}
	for _, text := range []string{"", "read,", "list"} {
		require.ErrorIs(t, rights.Set(text), errkind.Invalid, text)
	}
}

func FuzzRightsRoundTrip(f *testing.F) {
	f.Add("write,manage")
	f.Fuzz(func(t *testing.T, text string) {
		var parsed, reparsed Rights
		if parsed.Set(text) == nil {
			require.NoError(t, reparsed.Set(parsed.String()))
			require.Equal(t, parsed, reparsed)
		}
	})
}

func TestGrantOnBucketOverridesGrantOnAll(t *testing.T) {
	grants := Grants{AllBuckets: AllRights, "archive": Read, "hidden": 0}
	for bucket, expected := range map[string]Rights{"other": AllRights, "archive": Read, "hidden": 0} {
		require.Equal(t, expected, grants.GetRights(bucket, "key"), bucket)
	}
}

func TestLongestPrefixDecides(t *testing.T) {
	grants := Grants{"repo": Read | Write, "repo/locks/": Delete, "*/shared/": Read, "logs/a/b/": Write, "logs/a": 0}
	for path, expected := range map[string]Rights{
		"repo/": Read | Write, "repo/locks": Read | Write, "repo/locks/1": Delete, "repo/shared/1": Read | Write,
		"repository/locks/1": 0, "logs/": 0, "logs/shared/1": Read, "logs/a/b/1": Write, "logs/a/c": 0,
		"logs/x/a/b/": 0,
	} {
		bucket, objectKey, _ := strings.Cut(path, "/")
		require.Equal(t, expected, grants.GetRights(bucket, objectKey), path)
	}
}

func TestRightsOfAPrefixFollowFromThoseOfItsKeys(t *testing.T) {
	objectKeys := []string{"", "a", "b", "aa", "ab", "ba", "bb"}
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		grants := Grants{}
		for range 4 {
			grant := Grant{
				Bucket: []string{"bucket", "other", AllBuckets}[random.IntN(3)], Prefix: objectKeys[random.IntN(7)],
			}
			grants[grant.getScope()] = Rights(random.IntN(8))
		}
		for _, prefix := range objectKeys {
			commonRights, anyRights := AllRights, Rights(0)
			for _, objectKey := range objectKeys {
				anyRights |= grants.GetRights("bucket", objectKey)
				if strings.HasPrefix(objectKey, prefix) {
					commonRights &= grants.GetRights("bucket", objectKey)
				}
			}
			require.Equal(t, commonRights, grants.GetCommonRights("bucket", prefix), "%q in %v", prefix, grants)
			require.Equal(t, anyRights, grants.GetAnyRights("bucket"), grants)
		}
	}
}

func TestOnlyKeysOfEarlierReleasesGainTheNewRights(t *testing.T) {
	stored := Grants{"a": Read, "b": Write, "c": Delete, "d": Manage}
	key, err := codec.Decode[Key](codec.Encode(map[int]any{1: "access", 2: "secret", 3: "alice", 4: stored}))
	require.NoError(t, err)
	expected := Grants{"a": Read, "b": Write | SetRetention, "c": Delete | DeleteVersion, "d": Manage | SetRetention}
	require.Equal(t, Key{AccessKey: "access", SecretKey: "secret", Customer: "alice", Grants: expected}, key)

	key.Grants = stored
	decoded, err := codec.Decode[Key](codec.Encode(key))
	require.NoError(t, err)
	require.Equal(t, key, decoded)
}

// F1007. The minimum of several runs omits the pauses of a busy machine.
func TestRightsOfABucketTakeTimeLinearInTheGrants(t *testing.T) {
	grants := Grants{}
	for index := range 1000 {
		grants[Grant{Bucket: AllBuckets, Prefix: strconv.Itoa(index) + "/"}.getScope()] = Read
	}
	measureMinDuration := func(getRights func() Rights) time.Duration {
		durations := make([]time.Duration, 20)
		for index := range durations {
			startedAt := time.Now()
			rights := getRights()
			durations[index] = time.Since(startedAt)
			require.Equal(t, Read, rights)
		}
		return slices.Min(durations)
	}
	scanDuration := measureMinDuration(func() Rights { return grants.GetRights("bucket", "1/") })
	require.Less(t, measureMinDuration(func() Rights { return grants.GetAnyRights("bucket") }), 50*scanDuration)
}
