// Package timestamp parses the forms in which S3 clients send times.
package timestamp

import "time"

// layouts holds the forms of ISO 8601 with a zone, the three forms of an HTTP date, and the variants of the first that
// the RFC 1123 formatters of Go and Java write. time.Parse accepts a fraction after the seconds of each.
var layouts = []string{
	"20060102T150405Z0700", time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04Z07:00",
	"Mon, 2 Jan 2006 15:04:05 GMT", "Monday, 02-Jan-06 15:04:05 GMT", time.ANSIC,
	"Mon, 2 Jan 2006 15:04:05 UTC", "Mon, 2 Jan 2006 15:04:05 -0700",
}

// ParseTime returns a time in UTC.
func ParseTime(text string) (parsed time.Time, isValid bool) {
	for _, layout := range layouts {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed.UTC(), true
		}
	}
	return time.Time{}, false
}
