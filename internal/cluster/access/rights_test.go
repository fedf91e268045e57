package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
)

func TestSetRights(t *testing.T) {
	rights := AllRights
	for text, expected := range map[string]Rights{"none": 0, "ALL": AllRights, "delete, Read": Read | Delete, "bypass-governance": BypassGovernance} {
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
	key := Key{Grants: map[string]Rights{AllBuckets: AllRights, "archive": Read, "hidden": 0}}
	require.Equal(t, []Rights{AllRights, Read, 0}, []Rights{key.GetRights("other"), key.GetRights("archive"), key.GetRights("hidden")})
}
