package drivestats

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"restripe/internal/control/durability"
)

// syntheticCSV is made up, in the layout of Backblaze's Drive Stats.
const syntheticCSV = `date,serial_number,model,capacity_bytes,failure,smart_1_raw
2024-01-02,A1,SYN 100,4000787030016,0,
2024-01-02,A2,SYN 100,4000787030016,0,7
2024-01-02,B1,OTHER,4000787030016,1,
2024-01-13,A1,SYN 100,4000787030016,1,
`

var (
	firstDay        = durability.GetDay(time.Date(2024, 1, 2, 0, 0, 0, 0, time.UTC))
	expectedHistory = durability.History{firstDay: {DiskDays: 2}, firstDay + 11: {DiskDays: 1, FailureCount: 1}}
)

func newTestCollector(order DateOrder) *Collector {
	return NewCollector([]string{"syn  100"}, order, firstDay+100)
}

func replaceText(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(syntheticCSV) }

func replaceDates(first, second string) string {
	return replaceText("2024-01-02", first, "2024-01-13", second)
}

func requireExpectedHistory(t *testing.T, collector *Collector) {
	history, err := collector.GetHistory("SYN 100")
	require.NoError(t, err)
	require.Equal(t, expectedHistory, history)
}

func TestReadCSVAcceptsSavedForms(t *testing.T) {
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(replaceText(",", "\t"))
	require.NoError(t, err)
	for name, test := range map[string]struct {
		text  string
		order DateOrder
	}{
		"plain":         {text: syntheticCSV},
		"BOM and CRLF":  {text: "\ufeff" + replaceText("\n", "\r\n")},
		"CR":            {text: replaceText("\n", "\r")},
		"UTF-16":        {text: utf16Text},
		"semicolons":    {text: "sep=;\n" + replaceText(",", ";") + ";;;;;\n"},
		"title, spaces": {text: "Drives, Q1\n\n" + replaceText(",", " , ", "\n", "\n\n")},
		"quotes":        {text: replaceText("date", `"date"`, "SYN 100", `"SYN 100"`, "OTHER", `"a,""b"""`)},
		"names": {
			text: replaceText("serial_number", "Serial Number", "failure", "FAILURE", "SYN", "Syn"),
		},
		"full width": {text: replaceText("A2,SYN", "A2,\uff33\uff39\uff2e")},
		"NUL padding": {
			text: replaceText("A2,SYN 100", "A2,SYN 100\x00", "13,A1", "13,A1\x00", ",1,", ",1\x00,"),
		},
		"column order": {
			text: "failure,model,date,serial_number\n0,SYN 100,2024-01-02,A1\n0,SYN 100,2024-01-02,A2\n1,SYN 100,2024-01-13,A1",
		},
		"concatenated": {text: syntheticCSV + "\ufeff" + syntheticCSV},
		"second header": {
			text: replaceText("2024-01-13,A1,SYN 100,4000787030016,1,",
				"date,model,serial_number,x,failure\n2024-01-13,SYN 100,A1,,1"),
		},
		"comments": {text: syntheticCSV + "# a, b, c, d, e, f\n#\n"},
		"error in another column": {
			text: replaceText("date", "slot,date", "2024-01-02", "1,2024-01-02", "2024-01-13", "#N/A,2024-01-13"),
		},
		"dots, month first": {replaceDates("01.02.2024", "1.13.24"), MonthFirst},
		"booleans":          {text: replaceText(",0,", ",FALSE,", ",1,", ",1.0,")},
		"time of day":       {text: replaceDates("2024-01-02T00:00:00Z", "2024/1/13 0:00")},
		"dots":              {text: replaceDates("02.01.2024", "13.1.2024")},
		"dots, day first":   {replaceDates("02.01.24", "13.1.24"), DayFirst},
		"year first":        {replaceDates("24/01/02", "24-1-13"), YearFirst},
		"month names":       {text: replaceDates("2-Jan-24", `"Jan 13, 2024"`)},
		"serial numbers":    {text: replaceDates("45293", "45304")},
		"month first":       {replaceDates("1/2/24", "1/13/2024"), MonthFirst},
		"day first":         {replaceDates("02/01/2024", "13/01/2024"), DayFirst},
	} {
		t.Run(name, func(t *testing.T) {
			collector := newTestCollector(test.order)
			require.NoError(t, collector.ReadCSV(t.Context(), strings.NewReader(test.text)))
			requireExpectedHistory(t, collector)
		})
	}
}

func TestReadCSVNamesLineAndCause(t *testing.T) {
	for expectedMessage, text := range map[string]string{
		"line 1: the header lacks the columns date, serial_number, model, failure": "",
		"line 2: the header lacks the columns failure": "title\n" + replaceText("failure",
			"failed"),
		"line 1: the file is not UTF-8 text": "\x1f\x8b\x08\x00",
		"line 1: the header has column model twice": replaceText("capacity_bytes",
			"Model"),
		`line 2: date "01/02/2024" is either 2024-02-01 or 2024-01-02`: replaceDates("01/02/2024",
			"01/13/2024"),
		`line 5: date "24/01/13" is either 2013-01-24 or 2024-01-13: pass --date-order dmy or ymd`: replaceDates(
			"2024-01-02", "24/01/13"),
		`line 5: date "24.01.13" is either 2013-01-24 or 2024-01-13`: replaceDates("2024-01-02", "24.01.13"),
		`line 5: invalid date "2024-02-30"`: replaceDates("2024-01-02",
			"2024-02-30"),
		`line 5: date "2025-01-01" (2025-01-01) is in the future`: replaceDates("2024-01-02",
			"2025-01-01"),
		`line 4: invalid failure "2"`: replaceText(",1,", ",2,"),
		`line 5: the row begins with "#" but has data`: replaceDates("2024-01-02",
			"########"),
		"line 4: column model has the spreadsheet error #REF!": replaceText("OTHER", "#REF!"),
		"line 2: the row has 10 fields, and the header has 6": replaceText("4000787030016",
			"4,000,787,030,016"),
		"line 2: the row has 1 fields":                       "x,date,serial_number,model,failure\nx;2024-01-02;A1;SYN 100;1",
		"line 3: column serial_number is empty":              replaceText("A2", ""),
		`line 3: serial_number "1.23E+11" has been rounded`:  replaceText("A2", "1.23E+11"),
		"line 7: the row has 3 fields, and the header has 6": syntheticCSV + "\n2024-01-14,A2,SYN",
		`line 4: extraneous or missing " in quoted-field`:    replaceText("OTHER", `"OTHER`),
	} {
		require.ErrorContains(t, newTestCollector("").ReadCSV(t.Context(), strings.NewReader(text)), expectedMessage)
	}
}

func TestDriveFailsOnce(t *testing.T) {
	collector := newTestCollector("")
	require.NoError(t,
		collector.ReadCSV(t.Context(), strings.NewReader(replaceText("A2,SYN 100,4000787030016,0", "A1,SYN 100,0,1"))))
	history, err := collector.GetHistory("SYN 100")
	require.NoError(t, err)
	require.Equal(t, durability.History{firstDay: {DiskDays: 1, FailureCount: 1}, firstDay + 11: {DiskDays: 1}},
		history)
	_, err = collector.GetHistory("absent")
	require.ErrorContains(t, err, `["OTHER" "SYN 100"]`)
}

func TestSimilarModelsAreListed(t *testing.T) {
	collector := newTestCollector("")
	text := syntheticCSV + "2024-01-02,C1,VENDOR SYN 100,0,0\n2024-01-02,C2,SYN100,0,0\n2024-01-02,C3,100,0,0\n2024-01-02,C4,SYN 200,0,0\n"
	require.NoError(t, collector.ReadCSV(t.Context(), strings.NewReader(text)))
	require.Equal(t, []string{"100", "SYN100", "VENDOR SYN 100"}, collector.ListSimilarModels())
}

func TestReadPathReadsDirectoriesAndArchives(t *testing.T) {
	directory, archivePath := t.TempDir(), filepath.Join(t.TempDir(), "quarter.ZIP")
	require.ErrorContains(t, newTestCollector("").ReadPath(t.Context(), directory), "contains no .csv file")
	for name, content := range map[string]string{
		"a.csv": syntheticCSV, "copy.CSV": syntheticCSV, "._a.csv": "\x00", "notes.txt": "text",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	require.NoError(t, writer.AddFS(os.DirFS(directory)))
	require.NoError(t, writer.Close())
	require.NoError(t, os.WriteFile(archivePath, archive.Bytes(), 0o600))
	for _, path := range []string{directory, archivePath} {
		collector := newTestCollector("")
		require.NoError(t, collector.ReadPath(t.Context(), path))
		require.Equal(t, []int{8, 3}, []int{collector.RowCount, collector.DuplicateCount})
		requireExpectedHistory(t, collector)
	}
	require.ErrorContains(t, newTestCollector("").ReadPath(t.Context(), filepath.Join(directory, "notes.txt")),
		"notes.txt: line 1: ")
}

func TestReadPathReadsOrNamesEveryFile(t *testing.T) {
	createArchive := func(name, content string) string {
		var archive strings.Builder
		writer := zip.NewWriter(&archive)
		member, err := writer.Create(name)
		require.NoError(t, err)
		_, err = io.WriteString(member, content)
		require.NoError(t, errors.Join(err, writer.Close()))
		return archive.String()
	}
	var compressed strings.Builder
	compressor := gzip.NewWriter(&compressed)
	_, err := io.WriteString(compressor, syntheticCSV)
	require.NoError(t, errors.Join(err, compressor.Close()))
	for name, test := range map[string]struct {
		content, expectedError string
		isIgnored              bool
	}{
		"b.csv.gz":      {content: compressed.String()},
		"b.txt":         {content: replaceText(",", "\t")},
		".b.csv":        {content: syntheticCSV},
		"backslash.zip": {content: createArchive(`daily\b.csv`, syntheticCSV)},
		"cp437.zip":     {content: createArchive("M\x84rz/b.csv", syntheticCSV)},
		"nested.zip":    {content: createArchive("b.zip", ""), expectedError: "nested.zip/b.zip: an archive within"},
		"b.csv.xz":      {content: "\xfd7zXZ\x00", expectedError: "b.csv.xz: line 1: the file is not UTF-8 text"},
		"short.csv.gz":  {content: compressed.String()[:compressed.Len()-9], expectedError: "unexpected EOF"},
		"b.xlsx":        {content: createArchive("sheet.xml", ""), isIgnored: true},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			path := filepath.Join(directory, name)
			firstDayRows, _, _ := strings.Cut(syntheticCSV, "2024-01-13")
			require.NoError(t, os.WriteFile(filepath.Join(directory, "a.csv"), []byte(firstDayRows), 0o600))
			require.NoError(t, os.WriteFile(path, []byte(test.content), 0o600))
			collector := newTestCollector("")
			err := collector.ReadPath(t.Context(), directory)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			if test.isIgnored {
				require.Equal(t, []string{path}, collector.IgnoredPaths)
			} else {
				requireExpectedHistory(t, collector)
			}
		})
	}
}

// FuzzReadCSV checks that an error names its line, and that reading a file twice changes nothing.
func FuzzReadCSV(f *testing.F) {
	f.Add(syntheticCSV)
	f.Add("\ufefftitle\r\n" + replaceText(",", ";", "2024-01-13", "13/1/24 0:00", "A2", `"A;2"`))
	f.Fuzz(func(t *testing.T, text string) {
		collector := newTestCollector("")
		if err := collector.ReadCSV(t.Context(), strings.NewReader(text)); err != nil {
			require.Regexp(t, `^line \d+: `, err.Error())
			return
		}
		first, _ := collector.GetHistory("SYN 100")
		require.LessOrEqual(t, float64(first.SumSamples().FailureCount), first.SumSamples().DiskDays)
		require.NoError(t, collector.ReadCSV(t.Context(), strings.NewReader(text)))
		second, _ := collector.GetHistory("SYN 100")
		require.Equal(t, first, second)
	})
}

// BenchmarkReadCSV reads a synthetic day of 100,000 drives with 190 columns.
func BenchmarkReadCSV(b *testing.B) {
	var file bytes.Buffer
	fmt.Fprintln(&file, "date,serial_number,model,failure"+strings.Repeat(",smart", 186))
	for index := range 100_000 {
		fmt.Fprintf(&file, "2024-01-02,S%08d,SYN 100,0%s\n", index, strings.Repeat(",100,12345,,,,", 31))
	}
	b.SetBytes(int64(file.Len()))
	for b.Loop() {
		require.NoError(b, newTestCollector("").ReadCSV(b.Context(), bytes.NewReader(file.Bytes())))
	}
}

func TestOversizedRowIsRefusedWithoutReadingOn(t *testing.T) {
	for name, remainder := range map[string]string{
		"unclosed quote":    `2024-01-14,"A2` + strings.Repeat("\n2024-01-14,A2,SYN 100,0,0,", 200_000),
		"no line separator": strings.Repeat("2024-01-14,A2,SYN 100,0,0,", 200_000),
	} {
		input := strings.NewReader(syntheticCSV + remainder)
		require.ErrorContains(t, newTestCollector("").ReadCSV(t.Context(), input), "line 6: the row is longer than",
			name)
		require.Less(t, input.Size()-int64(input.Len()), int64(1<<20), name)
	}
	// The limit applies to each row, not to the file.
	require.NoError(t, newTestCollector("").ReadCSV(t.Context(), strings.NewReader(strings.Repeat(syntheticCSV, 5000))))
}

// A set that grows by a constant amount is copied a linear number of times, which takes quadratic time.
func TestPresenceSetGrowsGeometrically(t *testing.T) {
	const driveCount = 500_000
	allocationCount := testing.AllocsPerRun(1, func() {
		drives := newTestCollector("").models["SYN 100"]
		for index := range 2 * driveCount {
			drives.addDay(index%driveCount, firstDay, false)
		}
		require.Equal(t, durability.History{firstDay: {DiskDays: driveCount}}, drives.history)
	})
	require.Less(t, allocationCount, 100.0)
}
