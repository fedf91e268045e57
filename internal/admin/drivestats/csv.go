package drivestats

import (
	"bufio"
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"

	"restripe/internal/base/errkind"
)

const (
	// The header must be among the first maxHeaderLine lines, and it and each row must end within bufferSize bytes of
	// their start.
	maxHeaderLine = 20
	bufferSize    = 256 << 10
)

// The indexes of columnNames.
const (
	dateColumn = iota
	serialColumn
	modelColumn
	failureColumn
	columnCount
)

var columnNames = [columnCount]string{"date", "serial_number", "model", "failure"}

var spreadsheetErrorPattern = regexp.MustCompile(`^#(N/A|NV|[A-Z/0]+[!?])\s*$`)

// errNoHeader marks a file that is not in the layout at all.
const errNoHeader errkind.Kind = "no header"

// row holds the trimmed values of columnNames.
type row [columnCount]string

type header struct {
	line      int
	delimiter rune
	columns
}

// columns locates columnNames among the fields of a row.
type columns struct {
	indexes    [columnCount]int
	fieldCount int
}

func newCSVReader(input io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(input)
	// TrimLeadingSpace would merge consecutive tabs.
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord, reader.TrimLeadingSpace = delimiter, -1, true,
		delimiter != '\t'
	return reader
}

func normalizeColumnName(name string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(name), func(character rune) bool {
		return strings.ContainsRune(" \t\u00a0_-\ufeff", character)
	}), "_")
}

// locateColumns also returns the columnNames that fields lacks. It fails if one of them is repeated.
func locateColumns(fields []string) (parsed columns, missing []string, err error) {
	names := make([]string, len(fields))
	for index, field := range fields {
		names[index] = normalizeColumnName(field)
	}
	parsed.fieldCount = len(names)
	for column, name := range columnNames {
		index := slices.Index(names, name)
		parsed.indexes[column] = index
		if index < 0 {
			missing = append(missing, name)
		} else if slices.Contains(names[index+1:], name) {
			err = fmt.Errorf("the header has column %s twice", name)
		}
	}
	return parsed, missing, err
}

// readHeader skips any title lines, and selects the delimiter under which a line has all of columnNames.
func readHeader(input *bufio.Reader) (header, error) {
	closestLine, closestMissing := 1, columnNames[:]
	for lineNumber := 1; lineNumber <= maxHeaderLine; lineNumber++ {
		line, readErr := input.ReadSlice('\n')
		if errors.Is(readErr, bufio.ErrBufferFull) {
			return header{}, errNoHeader.Errorf("line %d: the line is longer than %d bytes", lineNumber, bufferSize)
		}
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return header{}, addLine(lineNumber, readErr)
		}
		if bytes.ContainsRune(line, 0) {
			return header{}, addLine(lineNumber,
				errNoHeader.Errorf("the file is not UTF-8 text: decompress it, or save the workbook as CSV"))
		}
		for _, delimiter := range ",;\t|" {
			fields, _ := newCSVReader(bytes.NewReader(line), delimiter).Read() // A line that is not CSV lacks the columns.
			located, missing, err := locateColumns(fields)
			if len(missing) == 0 {
				return header{line: lineNumber, delimiter: delimiter, columns: located}, addLine(lineNumber, err)
			}
			if len(missing) < len(closestMissing) {
				closestLine, closestMissing = lineNumber, missing
			}
		}
	}
	return header{}, errNoHeader.Errorf("line %d: the header lacks the columns %s", closestLine,
		strings.Join(closestMissing, ", "))
}

func addLine(lineNumber int, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("line %d: %w", lineNumber, err)
}

// decodeText reads input as UTF-8 unless it has a UTF-16 byte order mark. It converts the line endings of a file that
// has only CR.
func decodeText(input io.Reader) (*bufio.Reader, error) {
	buffered := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), bufferSize)
	start, err := buffered.Peek(bufferSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if bytes.ContainsRune(start, '\n') {
		return buffered, nil
	}
	return bufio.NewReaderSize(transform.NewReader(buffered, runes.Map(func(character rune) rune {
		if character == '\r' {
			return '\n'
		}
		return character
	})), bufferSize), nil
}

func scanRows(ctx context.Context, input io.Reader, visit func(row) error) error {
	buffered, err := decodeText(input)
	if err != nil {
		return err
	}
	layout, err := readHeader(buffered)
	if err != nil {
		return err
	}
	// encoding/csv buffers a whole row, which after an unclosed quote is the rest of the file.
	rowInput := &io.LimitedReader{R: buffered}
	reader := newCSVReader(rowInput, layout.delimiter)
	lineNumber := 0
	for ctx.Err() == nil {
		rowInput.N = bufferSize
		fields, err := reader.Read()
		parseErr, isParseErr := errors.AsType[*csv.ParseError](err)
		if isParseErr {
			lineNumber, err = parseErr.StartLine, parseErr.Err
		} else if err == nil {
			lineNumber, _ = reader.FieldPos(0)
		}
		switch {
		case rowInput.N == 0:
			err = fmt.Errorf("the row is longer than %d bytes: check it for an unclosed quote", bufferSize)
		case errors.Is(err, io.EOF):
			return nil
		case err == nil:
			err = layout.visitFields(fields, visit)
		case !isParseErr:
			return err
		}
		if err != nil {
			return addLine(layout.line+lineNumber, err)
		}
	}
	return ctx.Err()
}

// visitFields skips empty rows and comments, and adopts the further headers of concatenated files.
func (layout *header) visitFields(fields []string, visit func(row) error) error {
	var values row
	for column, index := range layout.indexes {
		if index < len(fields) {
			values[column] = trimField(fields[index])
		}
	}
	hasAllColumns := len(fields) > slices.Max(layout.indexes[:])
	hasCommentPrefix := strings.HasPrefix(fields[0], "#") && !isSpreadsheetError(fields[0])
	if _, err := parseFailure(values[failureColumn]); err != nil {
		if next, missing, err := locateColumns(fields); len(missing) == 0 {
			layout.columns = next
			return err
		}
		if hasCommentPrefix || hasAllColumns && values == (row{}) || trimField(strings.Join(fields, "")) == "" {
			return nil
		}
	}
	if hasCommentPrefix {
		return errors.New(`the row begins with "#" but has data: delete the row or the "#"`)
	}
	// A row may end with a delimiter. Further fields mean that an unquoted delimiter has shifted the columns.
	extraFields := fields[min(len(fields), layout.fieldCount):]
	if !hasAllColumns || len(extraFields) > 1 || len(extraFields) == 1 && trimField(extraFields[0]) != "" {
		return fmt.Errorf("the row has %d fields, and the header has %d", len(fields), layout.fieldCount)
	}
	for column, value := range values {
		if value == "" {
			return fmt.Errorf("column %s is empty", columnNames[column])
		}
		if isSpreadsheetError(value) {
			return fmt.Errorf("column %s has the spreadsheet error %s", columnNames[column], value)
		}
	}
	return visit(values)
}

// trimField also removes the NUL padding of fixed-width exports.
func trimField(field string) string { return strings.TrimSpace(strings.TrimRight(field, "\x00")) }

func isSpreadsheetError(field string) bool {
	return strings.HasPrefix(field, "#") && spreadsheetErrorPattern.MatchString(field)
}
