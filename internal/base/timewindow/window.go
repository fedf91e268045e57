// Package timewindow describes a daily range of wall-clock time in a time zone.
package timewindow

import (
	"fmt"
	"time"

	"restripe/internal/base/errkind"
)

const (
	minutesPerDay = 24 * 60
	day           = 24 * time.Hour
)

// Window is open from StartMinute until before EndMinute of each day in Zone, across midnight if EndMinute is the
// smaller. It follows the wall clock, so a change of daylight saving time within it makes it an hour shorter or longer.
// The zero value is always open.
type Window struct {
	StartMinute int `cbor:"1,keyasint,omitempty"`
	EndMinute   int `cbor:"2,keyasint,omitempty"`
	// Zone is a name of the IANA database, an offset such as "+02:00", or empty for UTC.
	Zone string `cbor:"3,keyasint,omitempty"`
}

// IsZero reports whether the window is always open.
func (window Window) IsZero() bool { return window == Window{} }

// Validate returns an errkind.Invalid error unless ParseWindow can have returned the window.
func (window Window) Validate() error {
	parsed, err := ParseWindow(window.String())
	if err == nil && parsed != window {
		return errkind.Invalid.Errorf("invalid window: minutes %d to %d in zone %q",
			window.StartMinute, window.EndMinute, window.Zone)
	}
	return err
}

// String returns "always", or the form "22:00-06:00 UTC".
func (window Window) String() string {
	if window.IsZero() {
		return alwaysText
	}
	start, end := window.StartMinute, window.EndMinute
	return fmt.Sprintf("%02d:%02d-%02d:%02d %s", start/60, start%60, end/60, end%60, window.getLocation())
}

// MarshalText returns the result of String.
func (window Window) MarshalText() ([]byte, error) { return []byte(window.String()), nil }

// UnmarshalText accepts what ParseWindow accepts.
func (window *Window) UnmarshalText(text []byte) (err error) {
	*window, err = ParseWindow(string(text))
	return err
}

// getLocation returns UTC for a zone that this machine does not know.
func (window Window) getLocation() *time.Location {
	location, err := loadLocation(window.Zone)
	if err != nil {
		return time.UTC
	}
	return location
}

// IsOpen reports whether the window contains now.
func (window Window) IsOpen(now time.Time) bool {
	return window.IsZero() || window.containsLocalTime(now.In(window.getLocation()))
}

func (window Window) containsLocalTime(local time.Time) bool {
	hour, minute, _ := local.Clock()
	return (hour*60+minute-window.StartMinute+minutesPerDay)%minutesPerDay < window.countOpenMinutes()
}

func (window Window) countOpenMinutes() int {
	return (window.EndMinute-window.StartMinute+minutesPerDay-1)%minutesPerDay + 1
}

// GetOpenFraction returns the share of a day in which the window is open.
func (window Window) GetOpenFraction() float64 {
	return float64(window.countOpenMinutes()) / minutesPerDay
}

// GetNextChange returns the first time after now at which the window opens or closes, in its zone. It returns the zero
// time for a window that is always open.
func (window Window) GetNextChange(now time.Time) time.Time {
	if window.countOpenMinutes() == minutesPerDay {
		return time.Time{}
	}
	// Arithmetic on dates would need special cases for the wall-clock times that are skipped or repeated.
	next := now.Truncate(time.Minute).In(window.getLocation())
	for wasOpen := window.containsLocalTime(next); window.containsLocalTime(next) == wasOpen; {
		next = next.Add(time.Minute)
	}
	return next
}

// GetElapsedSeconds returns the time from now until the window has been open for openSeconds. It counts the changes of
// daylight saving time in the next two days only.
func (window Window) GetElapsedSeconds(now time.Time, openSeconds float64) float64 {
	if window.countOpenMinutes() == minutesPerDay {
		return openSeconds
	}
	dailySeconds := float64(window.countOpenMinutes() * 60)
	skippedDays := max(0, float64(int64(openSeconds/dailySeconds))-1)
	remaining := time.Duration((openSeconds - skippedDays*dailySeconds) * float64(time.Second))
	end := now
	for remaining > 0 {
		step := window.GetNextChange(end).Sub(end)
		if window.IsOpen(end) {
			step = min(step, remaining)
			remaining -= step
		}
		end = end.Add(step)
	}
	return skippedDays*day.Seconds() + end.Sub(now).Seconds()
}
