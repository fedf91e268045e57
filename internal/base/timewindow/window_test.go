package timewindow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
)

func TestParseWindow(t *testing.T) {
	for expected, texts := range map[string][]string{
		"always": {"always", " Always\n", "00:00-24:00", "0-24 Europe/Berlin"},
		"22:00-06:00 UTC": {
			"22:00-06:00", " 22:00 - 6:00 ", "22-6", "2200-0600", "2200-600", "22.00-06.00", "22h-6h", "22h00-06h00",
			"22:00\u201306:00", "22:00\u00a0\u2014\u00a006:00", "22:00 to 06:00 utc", "10pm-6am", "10 P.M. to 6 a.m.",
			"22:00:00-06:00:00", "22:00-06:00Z", "22:00-06:00 GMT",
		},
		"22:00-00:00 UTC":           {"22:00-24:00", "10pm-12am"},
		"00:00-12:30 UTC":           {"24:00-12:30", "12am-12:30pm"},
		"22:00-06:00 Europe/Berlin": {"22:00-06:00 Europe/Berlin", "22-6 EUROPE/BERLIN", "22-6 (europe/berlin)"},
		"22:00-06:00 America/New_York": {
			"22:00-06:00 America/New_York", "22-6 america/new york", "10pm-6am America/New_York",
		},
		"22:00-06:00 CET":    {"22:00-06:00 cet"},
		"22:00-06:00 +02:00": {"22:00-06:00 +02:00", "22:00-06:00+0200", "22-6 UTC+2", "22-6 gmt +2"},
		"22:00-06:00 -03:30": {"22:00-06:00 -03:30", "22:00-06:00-03:30"},
	} {
		for _, text := range texts {
			window, err := ParseWindow(text)
			require.NoError(t, err, text)
			require.Equal(t, expected, window.String(), text)
			require.NoError(t, window.Validate(), text)
		}
	}
	for text, expectedMessage := range map[string]string{
		"":                        "expected",
		"nights":                  "expected",
		"22:00":                   "expected",
		"22:00-22:00":             "same time",
		"24:00-00:00":             "same time",
		"25:00-06:00":             "hour 25",
		"22:60-06:00":             "minute 60",
		"22:00-24:01":             "hour 24",
		"13pm-6am":                "hour 13",
		"10-6am":                  "both times",
		"22:00-06:5":              "unknown time zone",
		"22:00-06:00 Mars/Base":   "unknown time zone",
		"22:00-06:00 PST":         "unknown time zone",
		"22:00-06:00 +15":         "unknown time zone",
		"22:00-06:00 local":       "differ between nodes",
		"22:00-06:00,12:00-13:00": "unknown time zone",
	} {
		_, err := ParseWindow(text)
		require.ErrorIs(t, err, errkind.Invalid, text)
		require.ErrorContains(t, err, expectedMessage, text)
	}
	require.Error(t, Window{StartMinute: 5, EndMinute: 5}.Validate())
	require.Error(t, Window{EndMinute: 5, Zone: "Mars/Base"}.Validate())
}

func TestWindowOpensAndCloses(t *testing.T) {
	for _, test := range []struct {
		window, now string
		isOpen      bool
		nextChange  string
	}{
		{"22:00-06:00", "2027-01-09T21:59:59Z", false, "2027-01-09T22:00:00Z"},
		{"22:00-06:00", "2027-01-09T22:00:00Z", true, "2027-01-10T06:00:00Z"},
		{"22:00-06:00", "2027-01-10T06:00:00Z", false, "2027-01-10T22:00:00Z"},
		{"09:00-17:00 +05:30", "2027-01-10T03:30:00Z", true, "2027-01-10T11:30:00Z"},
		{"22:00-06:00 Europe/Berlin", "2027-01-09T21:00:00Z", true, "2027-01-10T05:00:00Z"},
		{"22:00-06:00 Europe/Berlin", "2027-07-09T20:00:00Z", true, "2027-07-10T04:00:00Z"},
		// The clocks go forward on 28 March and back on 31 October, at 01:00 UTC.
		{"22:00-06:00 Europe/Berlin", "2027-03-27T21:00:00Z", true, "2027-03-28T04:00:00Z"},
		{"22:00-06:00 Europe/Berlin", "2027-10-30T20:00:00Z", true, "2027-10-31T05:00:00Z"},
		{"02:30-05:00 Europe/Berlin", "2027-03-28T00:00:00Z", false, "2027-03-28T01:00:00Z"},
		{"02:00-03:00 Europe/Berlin", "2027-03-28T00:00:00Z", false, "2027-03-29T00:00:00Z"},
		{"02:00-03:00 Europe/Berlin", "2027-10-31T00:00:00Z", true, "2027-10-31T02:00:00Z"},
		{"always", "2027-01-09T12:00:00Z", true, "0001-01-01T00:00:00Z"},
	} {
		window, now := parseTestCase(t, test.window, test.now)
		require.Equal(t, test.isOpen, window.IsOpen(now), "%+v", test)
		require.Equal(t, test.nextChange, window.GetNextChange(now).UTC().Format(time.RFC3339), "%+v", test)
	}
}

func TestElapsedTimeIncludesClosedHours(t *testing.T) {
	for _, test := range []struct {
		window, now             string
		openHours, elapsedHours float64
	}{
		{"always", "2027-01-09T12:00:00Z", 100, 100},
		{"22:00-06:00", "2027-01-09T23:00:00Z", 7, 7},
		{"22:00-06:00", "2027-01-09T23:00:00Z", 8, 24},
		{"22:00-06:00", "2027-01-09T12:00:00Z", 1, 11},
		{"22:00-06:00", "2027-01-09T12:00:00Z", 800, 99*24 + 18},
		{"22:00-06:00 Europe/Berlin", "2027-03-27T21:00:00Z", 8, 24},
	} {
		window, now := parseTestCase(t, test.window, test.now)
		require.InDelta(t, test.elapsedHours, window.GetElapsedSeconds(now, 3600*test.openHours)/3600, 1e-9, "%+v",
			test)
	}
}

func parseTestCase(t *testing.T, windowText, nowText string) (Window, time.Time) {
	window, err := ParseWindow(windowText)
	require.NoError(t, err)
	now, err := time.Parse(time.RFC3339, nowText)
	require.NoError(t, err)
	return window, now
}
