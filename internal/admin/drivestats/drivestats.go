// Package drivestats reads CSV files in the layout of Backblaze's public Drive Stats: one row per drive and day, with
// the columns date, serial_number, model and failure among any others. It streams the rows, and keeps one bit per drive
// and day.
package drivestats

import (
	"context"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"restripe/internal/control/durability"
)

// maxListedModels bounds the models that an error names.
const maxListedModels = 30

// roundedNumberPattern matches what a spreadsheet makes of a long numeric serial number.
var roundedNumberPattern = regexp.MustCompile(`^\d[.,]\d+E\+\d+$`)

// Collector counts the disk-days and failures of some drive models. A drive counts once per day however often it is
// listed, and fails at most once.
type Collector struct {
	// RowCount includes DuplicateCount and the rows of other models.
	RowCount, DuplicateCount int
	// IgnoredPaths holds the files of directories and archives that lack the header.
	IgnoredPaths []string

	fileCount int
	order     DateOrder
	latestDay durability.Day
	models    map[string]*driveSet
	// modelsByText has an entry for each spelling in the files. It is nil for a model that is not selected.
	modelsByText map[string]*driveSet
	daysByText   map[string]durability.Day
}

// driveSet numbers the drives of one model in order of appearance.
type driveSet struct {
	indexes map[string]int
	// presence has a bit set of drive indexes per day.
	presence    map[durability.Day][]byte
	history     durability.History
	failureDays map[int]durability.Day
}

// NormalizeModel makes the spellings of a model equal that differ in letter case, spaces or character width.
func NormalizeModel(model string) string {
	return strings.ToUpper(strings.Join(strings.Fields(norm.NFKC.String(model)), " "))
}

// NewCollector returns a collector for models. It refuses dates after tomorrow, which allows for any time zone.
func NewCollector(models []string, order DateOrder, today durability.Day) *Collector {
	collector := &Collector{
		order: order, latestDay: today + 1, models: map[string]*driveSet{}, modelsByText: map[string]*driveSet{},
		daysByText: map[string]durability.Day{},
	}
	for _, model := range models {
		collector.models[NormalizeModel(model)] = &driveSet{
			indexes: map[string]int{}, presence: map[durability.Day][]byte{}, history: durability.History{},
			failureDays: map[int]durability.Day{},
		}
	}
	return collector
}

// ReadCSV adds the rows of one file. An error names the line.
func (collector *Collector) ReadCSV(ctx context.Context, input io.Reader) error {
	return scanRows(ctx, input, collector.addRow)
}

func (collector *Collector) addRow(values row) error {
	collector.RowCount++
	drives, isKnown := collector.modelsByText[values[modelColumn]]
	if !isKnown {
		drives = collector.models[NormalizeModel(values[modelColumn])]
		collector.modelsByText[strings.Clone(values[modelColumn])] = drives
	}
	day, err := collector.getDay(values[dateColumn])
	if err != nil {
		return err
	}
	hasFailed, err := parseFailure(values[failureColumn])
	if err != nil || drives == nil {
		return err
	}
	index, err := drives.getIndex(values[serialColumn])
	if err == nil && !drives.addDay(index, day, hasFailed) {
		collector.DuplicateCount++
	}
	return err
}

func (collector *Collector) getDay(text string) (durability.Day, error) {
	if day, isKnown := collector.daysByText[text]; isKnown {
		return day, nil
	}
	day, err := parseDay(text, collector.order)
	if err != nil {
		return 0, err
	}
	if day > collector.latestDay {
		return 0, fmt.Errorf("date %q (%s) is in the future", text, day)
	}
	// Dates with a time of day may all differ.
	if len(collector.daysByText) > durability.RetainedDayCount {
		clear(collector.daysByText)
	}
	collector.daysByText[strings.Clone(text)] = day
	return day, nil
}

func parseFailure(text string) (hasFailed bool, err error) {
	switch strings.ToLower(text) {
	case "0", "false", "no":
		return false, nil
	case "1", "true", "yes":
		return true, nil
	}
	if value, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64); err == nil &&
		(value == 0 || value == 1) {
		return value == 1, nil
	}
	return false, fmt.Errorf("invalid failure %q: expected 0 or 1", text)
}

func (drives *driveSet) getIndex(serialNumber string) (int, error) {
	index, isKnown := drives.indexes[serialNumber]
	if isKnown {
		return index, nil
	}
	if roundedNumberPattern.MatchString(serialNumber) {
		return 0, fmt.Errorf("serial_number %q has been rounded by a spreadsheet: save that column as text",
			serialNumber)
	}
	index = len(drives.indexes)
	drives.indexes[strings.Clone(serialNumber)] = index
	return index, nil
}

func (drives *driveSet) addDay(index int, day durability.Day, hasFailed bool) (isNew bool) {
	if failureDay, exists := drives.failureDays[index]; hasFailed && (!exists || day < failureDay) {
		drives.failureDays[index] = day
	}
	presence, byteIndex, mask := drives.presence[day], index/8, byte(1)<<(index%8)
	if byteIndex >= len(presence) {
		presence = append(presence, make([]byte, byteIndex+1-len(presence))...)
		drives.presence[day] = presence
	}
	isNew = presence[byteIndex]&mask == 0
	if isNew {
		presence[byteIndex] |= mask
		drives.history.AddSample(day, durability.Sample{DiskDays: 1})
	}
	return isNew
}

// GetHistory returns the days of one of the selected models. It fails if no row had that model.
func (collector *Collector) GetHistory(model string) (durability.History, error) {
	drives := collector.models[NormalizeModel(model)]
	if drives == nil || len(drives.history) == 0 {
		others := slices.Sorted(maps.Keys(collector.modelsByText))
		return nil, fmt.Errorf("none of the %d rows has the model %q; their %d models include %q",
			collector.RowCount, model, len(others), others[:min(len(others), maxListedModels)])
	}
	history := maps.Clone(drives.history)
	for _, day := range drives.failureDays {
		history.AddSample(day, durability.Sample{FailureCount: 1})
	}
	return history, nil
}

// ListSimilarModels returns the ignored models that contain a selected one or are part of it, such as one with its
// vendor's name.
func (collector *Collector) ListSimilarModels() (similar []string) {
	removeSpaces := func(model string) string { return strings.ReplaceAll(NormalizeModel(model), " ", "") }
	selectedModels := slices.Collect(maps.Keys(collector.models))
	for text, drives := range collector.modelsByText {
		ignored := removeSpaces(text)
		if drives == nil && slices.ContainsFunc(selectedModels, func(model string) bool {
			selected := removeSpaces(model)
			return strings.Contains(ignored, selected) || strings.Contains(selected, ignored)
		}) {
			similar = append(similar, text)
		}
	}
	slices.Sort(similar)
	return similar[:min(len(similar), maxListedModels)]
}
