package drivestats

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"restripe/internal/control/durability"
)

// DateOrder resolves a date such as 01/02/2024. Its zero value refuses one that has two meanings.
type DateOrder string

// The orders.
const (
	DayFirst   DateOrder = "dmy"
	MonthFirst DateOrder = "mdy"
)

const (
	minYear = 2000
	// Spreadsheets count days from 1899-12-30.
	spreadsheetEpochDay = -25569
)

var (
	timeOfDayPattern   = regexp.MustCompile(`(?i),?[ T]\d{1,2}:\d\d.*$`)
	unambiguousLayouts = []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "2-Jan-2006", "2-Jan-06", "2 Jan 2006", "2 January 2006",
		"Jan 2, 2006", "January 2, 2006",
	}
	// dottedLayouts are day first unless an order is given, because few locales write them month first.
	dottedLayouts  = map[DateOrder][]string{DayFirst: {"2.1.2006", "2.1.06"}, MonthFirst: {"1.2.2006", "1.2.06"}}
	layoutsByOrder = map[DateOrder][]string{
		DayFirst:   {"2/1/2006", "2/1/06", "2-1-2006"},
		MonthFirst: {"1/2/2006", "1/2/06", "1-2-2006"},
	}
)

// ParseDateOrder accepts "dmy" and "mdy" in any case.
func ParseDateOrder(text string) (DateOrder, error) {
	order := DateOrder(strings.ToLower(text))
	if layoutsByOrder[order] == nil {
		return "", fmt.Errorf("invalid date order %q: expected %s or %s", text, DayFirst, MonthFirst)
	}
	return order, nil
}

// parseDay ignores a time of day.
func parseDay(text string, order DateOrder) (durability.Day, error) {
	date := timeOfDayPattern.ReplaceAllString(text, "")
	if day, isValid := parseWithLayouts(date, unambiguousLayouts); isValid {
		return day, nil
	}
	if day, isValid := parseWithLayouts(date, dottedLayouts[cmp.Or(order, DayFirst)]); isValid {
		return day, nil
	}
	if serial, err := strconv.ParseUint(date, 10, 16); err == nil && serial >= 36526 { // 2000-01-01
		return durability.Day(serial) + spreadsheetEpochDay, nil
	}
	dayFirst, isDayFirst := parseWithLayouts(date, layoutsByOrder[DayFirst])
	monthFirst, isMonthFirst := parseWithLayouts(date, layoutsByOrder[MonthFirst])
	isDayFirst, isMonthFirst = isDayFirst && order != MonthFirst, isMonthFirst && order != DayFirst
	switch {
	case isDayFirst && isMonthFirst && dayFirst != monthFirst:
		return 0, fmt.Errorf("date %q is either %s or %s: pass --date-order %s or %s", text, dayFirst, monthFirst,
			DayFirst, MonthFirst)
	case isDayFirst:
		return dayFirst, nil
	case isMonthFirst:
		return monthFirst, nil
	}
	return 0, fmt.Errorf("invalid date %q: expected a date since %d such as 2024-01-31, or one that matches "+
		"--date-order", text, minYear)
}

func parseWithLayouts(text string, layouts []string) (day durability.Day, isValid bool) {
	for _, layout := range layouts {
		if instant, err := time.Parse(layout, text); err == nil && instant.Year() >= minYear {
			return durability.GetDay(instant), true
		}
	}
	return 0, false
}
