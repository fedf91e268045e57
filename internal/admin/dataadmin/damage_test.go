package dataadmin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
)

func FuzzParseDamageCursor(f *testing.F) {
	for _, text := range []string{
		"", "1-", "-", "gA", damageCursor{}.String(), damageCursor{Bucket: "a\x00"}.String(),
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		cursor, err := parseDamageCursor(text)
		if err != nil {
			require.ErrorIs(t, err, errkind.Invalid)
			return
		}
		parsed, err := parseDamageCursor(cursor.String())
		require.NoError(t, err)
		require.Equal(t, cursor.String(), parsed.String())
	})
}
