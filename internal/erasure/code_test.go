package erasure

import (
	"encoding/json"
	"fmt"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
)

func TestParseProfile(t *testing.T) {
	for _, text := range []string{"12+3", " 12+3\n", "12 + 3", "12-of-15", "12-OF-15"} {
		profile, err := ParseProfile(text)
		require.NoError(t, err, text)
		require.Equal(t, wideProfile, profile)
	}
	for _, text := range []string{"", "12", "12+", "+3", "12+0", "0+3", "-6+3", "6++3", "6+3+1", "12-of-12", "12-of-3", "6.5+3", "999+3"} {
		_, err := ParseProfile(text)
		require.ErrorIs(t, err, errkind.Invalid, text)
		require.ErrorContains(t, err, fmt.Sprintf("%q", text))
	}
}

func TestParseBasis(t *testing.T) {
	basis, err := ParseBasis(" Nested ")
	require.NoError(t, err)
	require.Equal(t, Nested, basis)
	_, err = ParseBasis("flat")
	require.ErrorIs(t, err, errkind.Invalid)
}

func TestStoredEncodingsAreStable(t *testing.T) {
	require.Equal(t, []byte{0x83, 1, 6, 12}, codec.Encode(NewParityRole(1, 6, 12)))
	require.Equal(t, []byte{0x83, 3, 0, 0}, codec.Encode(NewDataRole(3)))
	require.Equal(t, []byte{0xa2, 1, 12, 2, 3}, codec.Encode(wideProfile))
	require.Equal(t, []byte("\xa3\x01\x0c\x02\x03\x03\x66nested"), codec.Encode(nestedCode))

	profiles := []Profile{wideProfile, {}}
	text, err := json.Marshal(profiles)
	require.NoError(t, err)
	require.JSONEq(t, `["12+3", ""]`, string(text))
	var decoded []Profile
	require.NoError(t, json.Unmarshal(text, &decoded))
	require.Equal(t, profiles, decoded)
	require.ErrorIs(t, json.Unmarshal([]byte(`["12"]`), &decoded), errkind.Invalid)
}

func TestListRoles(t *testing.T) {
	require.Equal(
		t,
		"[d00 d01 d02 d03 p0-00-04 p0-02-04 p1-00-04 p1-02-04]",
		fmt.Sprint(Code{4, 3, Nested}.ListRoles(Profile{2, 2})),
	)
	require.Equal(t, "[d00 d01 d02 d03 p0-00-02 p0-02-04]", fmt.Sprint(Code{4, 3, Separate}.ListRoles(Profile{2, 1})))
	require.Equal(t, 7, nestedCode.GetSlot(NewDataRole(7)))
	require.Equal(t, 14, nestedCode.GetSlot(NewParityRole(2, 6, 12)))
}

func TestRoleInPartialRow(t *testing.T) {
	require.True(t, NewDataRole(5).IsStored(6))
	require.False(t, NewDataRole(6).IsStored(6))
	require.False(t, NewParityRole(0, 6, 12).IsStored(6))
	require.True(t, NewParityRole(0, 6, 12).IsStored(7))
	require.Equal(t, []byte{0, 0, 16, 64, 0x1d}, NewParityRole(2, 2, 12).GetCoefficients(5))
	require.Equal(t, []byte{0, 0}, NewDataRole(6).GetCoefficients(2))
}

func TestValidateProfile(t *testing.T) {
	require.NoError(t, Code{21, 4, Nested}.ValidateProfile(Profile{21, 4}))
	require.NoError(t, Code{24, 4, Nested}.ValidateProfile(Profile{12, 4}))
	for _, test := range []struct {
		code    Code
		profile Profile
		reason  string
	}{
		{nestedCode, Profile{5, 3}, "must divide"},
		{nestedCode, Profile{0, 3}, "must divide"},
		{nestedCode, Profile{24, 3}, "must divide"},
		{nestedCode, Profile{6, 4}, "parity count 4"},
		{nestedCode, Profile{6, 0}, "parity count 0"},
		{Code{22, 4, Nested}, Profile{22, 4}, "not MDS"},
		{Code{12, 5, Nested}, Profile{12, 5}, "parity slot count 5"},
		{Code{0, 3, Nested}, narrowProfile, "data slot count 0"},
		{Code{12, 3, ""}, narrowProfile, "basis"},
	} {
		err := test.code.ValidateProfile(test.profile)
		require.ErrorIs(t, err, errkind.Invalid)
		require.ErrorContains(t, err, test.reason)
	}
}

// hasSingularSubmatrix tries each square submatrix that extends columns with columns below limit.
func hasSingularSubmatrix(rows [][]byte, columns []int, limit int) bool {
	if len(columns) == len(rows) {
		return getReferenceRank(selectColumns(rows, columns)) < len(rows)
	}
	for column := range limit {
		if hasSingularSubmatrix(rows, append(columns, column), column) {
			return true
		}
	}
	return false
}

// searchMaxDataCount uses the stripe that starts at slot 0. Any other stripe has the same rows, each scaled.
func searchMaxDataCount(parityCount int) int {
	for lastSlot := range MaxDataSlots {
		for rowMask := uint(1); rowMask < 1<<parityCount; rowMask++ {
			var rows [][]byte
			for remaining := rowMask; remaining != 0; remaining &= remaining - 1 {
				rows = append(rows, NewParityRole(bits.TrailingZeros(remaining), 0, MaxDataSlots).GetCoefficients(MaxDataSlots))
			}
			if hasSingularSubmatrix(rows, []int{lastSlot}, lastSlot) {
				return lastSlot
			}
		}
	}
	return MaxDataSlots
}

func TestMaxDataCountMatchesExhaustiveSearch(t *testing.T) {
	for parityCount := 1; parityCount <= MaxParitySlots; parityCount++ {
		require.Equal(t, searchMaxDataCount(parityCount), getMaxDataCount(parityCount), "parity count %d", parityCount)
	}
	require.Equal(t, 5, searchMaxDataCount(5), "the reason for MaxParitySlots")
}

func FuzzParseProfile(f *testing.F) {
	for _, text := range []string{"6+3", " 12-OF-15", "1-of-1", "256+1", "+"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		profile, err := ParseProfile(text)
		if err != nil {
			require.ErrorIs(t, err, errkind.Invalid)
			return
		}
		require.Positive(t, min(profile.DataCount, profile.ParityCount))
		reparsed, err := ParseProfile(profile.String())
		require.NoError(t, err)
		require.Equal(t, profile, reparsed)
	})
}

func FuzzParseRole(f *testing.F) {
	for _, text := range []string{"d03", "p1-00-12", "d3", "p1-06-06", "p0-00-00", "d99", "../d03", "dp1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		role, err := ParseRole(text)
		if err != nil {
			require.ErrorIs(t, err, errkind.Invalid)
			return
		}
		require.Equal(t, text, role.String())
		require.True(t, role.IsStored(MaxDataSlots))
	})
}

func TestParseRoleAcceptsEveryRole(t *testing.T) {
	code := Code{MaxDataSlots, MaxParitySlots, Nested}
	for _, profile := range listProfiles(code) {
		for _, role := range code.ListRoles(profile) {
			parsed, err := ParseRole(role.String())
			require.NoError(t, err)
			require.Equal(t, role, parsed)
		}
	}
}
