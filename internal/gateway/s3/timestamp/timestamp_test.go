package timestamp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestParseTime(t *testing.T) {
	for _, text := range []string{
		"20300102T030400Z", "2030-01-02T03:04:00.000Z", "2030-01-02T04:04:00+01:00", "2030-01-02T03:04:00.000+0000",
		"2030-01-02T03:04Z", "Wed, 02 Jan 2030 03:04:00 GMT", "Wed, 2 Jan 2030 03:04:00 GMT",
		"Wed, 02 Jan 2030 03:04:00 UTC", "Wed, 02 Jan 2030 04:04:00 +0100", "Wednesday, 02-Jan-30 03:04:00 GMT",
		"Wed Jan  2 03:04:00 2030",
	} {
		parsed, isValid := ParseTime(text)
		assert.True(t, isValid, text)
		assert.Equal(t, time.Date(2030, 1, 2, 3, 4, 0, 0, time.UTC), parsed, text)
	}
	for _, text := range []string{"", "2030-01-02", "2030-01-02T03:04:00", "Wed, 02 Jan 2030 03:04:00 CET"} {
		_, isValid := ParseTime(text)
		assert.False(t, isValid, text)
	}
}
