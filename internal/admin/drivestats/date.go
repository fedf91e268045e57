package drivestats

import (
	"fmt"
	"regexp"
	"slices"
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
	YearFirst  DateOrder = "ymd"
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
	layoutsByOrder = map[DateOrder][]string{
		DayFirst:   {"2/1/2006", "2/1/06", "2-1-2006", "2-1-06", "2.1.2006", "2.1.06"},
		MonthFirst: {"1/2/2006", "1/2/06", "1-2-2006", "1-2-06", "1.2.2006", "1.2.06"},
		YearFirst:  {"06/1/2", "06-1-2", "06.1.2"},
	}
)

// ParseDateOrder accepts "dmy", "mdy" and "ymd" in any case.
func ParseDateOrder(text string) (DateOrder, error) {
	order := DateOrder(strings.ToLower(text))
	if layoutsByOrder[order] == nil {
		return "", fmt.Errorf("invalid date order %q: expected %s, %s or %s", text, DayFirst, MonthFirst, YearFirst)
	}
	return order, nil
}

// parseDay ignores a time of day.
func parseDay(text string, order DateOrder) (durability.Day, error) {
	date := timeOfDayPattern.ReplaceAllString(text, "")
	if day, isValid := parseWithLayouts(date, unambiguousLayouts); isValid {
		return day, nil
	}
	if serial, err := strconv.ParseUint(date, 10, 16); err == nil && serial >= 36526 { // 2000-01-01
		return durability.Day(serial) + spreadsheetEpochDay, nil
	}
	orders := []DateOrder{order}
	switch {
	case order != "":
	case strings.Contains(date, "."):
		// Few locales write dots with the month first.
		orders = []DateOrder{DayFirst, YearFirst}
	default:
		orders = []DateOrder{DayFirst, MonthFirst, YearFirst}
	}
	var days []durability.Day
	var dayNames, orderNames []string
	for _, candidate := range orders {
		if day, isValid := parseWithLayouts(date, layoutsByOrder[candidate]); isValid && !slices.Contains(days, day) {
			days, dayNames, orderNames = append(days, day), append(dayNames, day.String()), append(orderNames, string(candidate))
		}
	}
	if len(days) == 1 {
		return days[0], nil
	}
	if len(days) > 1 {
		return 0, fmt.Errorf("date %q is either %s: pass --date-order %s", text, strings.Join(dayNames, " or "),
			strings.Join(orderNames, " or "))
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
