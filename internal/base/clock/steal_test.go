package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestStealTimeIsTheMeanOfTheProcessors(t *testing.T) {
	const processorLines = "cpu0 1 2 3 4 5 6 7 100 9 10\ncpu1 1 2 3 4 5 6 7 201 9 10\nintr 5 0 0\nctxt 7\n"
	for stat, expected := range map[string]time.Duration{
		"cpu  2 4 6 8 10 12 14 301 18 20\n" + processorLines: 1505 * time.Millisecond,
		"cpu  2 4 6 8 10 12 14 -1 18 20\n" + processorLines:  0,
		"cpu  2 4 6 8 10 12 14\n" + processorLines:           0,
		"cpu  2 4 6 8 10 12 14 301 18 20\n":                  0,
		"":                                                   0,
	} {
		assert.Equal(t, expected, parseStealTime([]byte(stat)), "%q", stat)
	}
}

func FuzzParseStealTime(f *testing.F) {
	f.Add([]byte("cpu  2 4 6 8 10 12 14 301 18 20\ncpu0 2 4 6 8 10 12 14 301 18 20\n"))
	f.Fuzz(func(t *testing.T, stat []byte) { assert.GreaterOrEqual(t, parseStealTime(stat), time.Duration(0)) })
}
