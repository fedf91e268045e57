package timewindow

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	// A zone must load on every node, also on one without the system's database.
	_ "time/tzdata"

	"restripe/internal/base/errkind"
)

const (
	alwaysText     = "always"
	maxOffsetHours = 14
	// clockPattern captures the hour, the minutes, and "a" or "p".
	clockPattern = `(\d{1,2})(?:[:.h]?(\d\d))?(?::00)?h?(?:\s*([ap])\.?m\b\.?)?`
)

var (
	// The separator is a hyphen, any dash, a minus sign or "to".
	windowPattern = regexp.MustCompile(
		`(?i)^` + clockPattern + `\s*(?:[\p{Pd}\x{2212}]|to)\s*` + clockPattern + `\s*(\D.*)?$`)
	offsetPattern = regexp.MustCompile(`(?i)^(?:UTC|GMT)?\s*([+-])(\d{1,2})(?::?([0-5]\d))?$`)
	wordPattern   = regexp.MustCompile(`[a-z]+`)
)

// ParseWindow accepts "always", or two times of day and an optional zone: "22:00-06:00", "22-6 UTC+2",
// "10pm to 6:30am Europe/Berlin". Letter case and surrounding spaces do not matter.
func ParseWindow(text string) (Window, error) {
	window, err := parseWindow(strings.Join(strings.Fields(text), " "))
	if err != nil {
		return Window{}, errkind.Invalid.Errorf("invalid window %q: %v", text, err)
	}
	return window, nil
}

func parseWindow(text string) (Window, error) {
	if strings.EqualFold(text, alwaysText) {
		return Window{}, nil
	}
	fields := windowPattern.FindStringSubmatch(text)
	if fields == nil {
		return Window{}, errors.New(`expected "always", or a form such as "22:00-06:00" or "22:00-06:00 Europe/Berlin"`)
	}
	if (fields[3] == "") != (fields[6] == "") {
		return Window{}, errors.New("give am or pm for both times, or for neither")
	}
	start, startErr := parseMinute(fields[1], fields[2], fields[3])
	end, endErr := parseMinute(fields[4], fields[5], fields[6])
	zone, zoneErr := parseZone(strings.Trim(fields[7], " ,()"))
	switch err := cmp.Or(startErr, endErr, zoneErr); {
	case err != nil:
		return Window{}, err
	case start == 0 && end == minutesPerDay:
		return Window{}, nil
	case start%minutesPerDay == end%minutesPerDay:
		return Window{}, errors.New(`it starts and ends at the same time; "always" is the whole day`)
	}
	return Window{StartMinute: start % minutesPerDay, EndMinute: end % minutesPerDay, Zone: zone}, nil
}

// parseMinute takes the captures of clockPattern, and returns minutesPerDay for 24:00.
func parseMinute(hourText, minuteText, half string) (int, error) {
	// The pattern admits only digits, and absent minutes are 0.
	hour, _ := strconv.Atoi(hourText)
	minute, _ := strconv.Atoi(minuteText)
	if minute > 59 || hour*60+minute > minutesPerDay || half != "" && (hour < 1 || hour > 12) {
		return 0, fmt.Errorf("hour %d and minute %d are not a time of day", hour, minute)
	}
	if half != "" {
		hour %= 12
	}
	if strings.EqualFold(half, "p") {
		hour += 12
	}
	return hour*60 + minute, nil
}

// parseZone returns the value of Window.Zone.
func parseZone(text string) (string, error) {
	switch strings.ToUpper(text) {
	case "", "UTC", "GMT", "Z":
		return "", nil
	case "LOCAL", "LOCALTIME":
		return "", errors.New("the local zone may differ between nodes: name one, such as Europe/Berlin")
	}
	name := strings.ReplaceAll(text, " ", "_")
	capitalized := wordPattern.ReplaceAllStringFunc(strings.ToLower(name), func(word string) string {
		return strings.ToUpper(word[:1]) + word[1:]
	})
	for _, candidate := range []string{text, name, capitalized, strings.ToUpper(name)} {
		if location, err := loadLocation(candidate); err == nil {
			return location.String(), nil
		}
	}
	return "", fmt.Errorf("unknown time zone %q: expected a name such as America/New_York, or an offset such as +02:00",
		text)
}

// loadLocation gives an offset its canonical name. "UTC+2" is ahead of UTC, unlike in POSIX.
func loadLocation(zone string) (*time.Location, error) {
	fields := offsetPattern.FindStringSubmatch(zone)
	if fields == nil {
		return time.LoadLocation(zone)
	}
	hours, _ := strconv.Atoi(fields[2])
	minutes, _ := strconv.Atoi(fields[3])
	if hours > maxOffsetHours {
		return nil, fmt.Errorf("offset %s exceeds %d hours", zone, maxOffsetHours)
	}
	seconds := hours*3600 + minutes*60
	if fields[1] == "-" {
		seconds = -seconds
	}
	return time.FixedZone(fmt.Sprintf("%s%02d:%02d", fields[1], hours, minutes), seconds), nil
}
