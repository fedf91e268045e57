package objectapi

import (
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseRange(f *testing.F) {
	for _, header := range []string{"bytes=0-0", "bytes=-5", "bytes=5-", "bytes=-", "bytes=+1-2", "bytes=1--2", "bytes=0-99999999999999999999"} {
		f.Add(header, uint32(10))
	}
	grammar := regexp.MustCompile(`^bytes=(\d*)-(\d*)$`)
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		byteRange := parseRange(header)
		offset, length, isSatisfiable := byteRange.ResolveRange(int64(size))
		match := grammar.FindStringSubmatch(strings.ToLower(strings.Join(strings.Fields(header), "")))
		if match == nil {
			require.Nil(t, byteRange)
		} else if byteRange != nil && isSatisfiable {
			require.True(t, offset >= 0 && length > 0 && offset+length <= int64(size), "offset %d, length %d", offset, length)
			if first, hasFirst := new(big.Int).SetString(match[1], 10); hasFirst {
				require.Equal(t, first.String(), strconv.FormatInt(offset, 10))
			} else {
				require.Equal(t, int64(size), offset+length)
			}
		}
	})
}
