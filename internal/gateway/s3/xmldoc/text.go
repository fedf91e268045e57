package xmldoc

import (
	"encoding/xml"
	"fmt"
	"strings"
	"time"
)

// Text is a key, a part of one or an ETag in a response, escaped as S3 does it. encoding/xml replaces the characters
// that XML 1.0 forbids with U+FFFD, which names a different key, and writes quotes as numeric references, which some
// SDKs do not decode.
type Text string

func (text Text) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
	escaped := string(text)
	if strings.ContainsFunc(escaped, needsReference) {
		escaped = escapeCharacters(escaped)
	}
	return encoder.EncodeElement(struct {
		Text string `xml:",innerxml"`
	}{escaped}, start)
}

var namedEntities = map[rune]string{'<': "&lt;", '>': "&gt;", '&': "&amp;", '"': "&quot;"}

func needsReference(character rune) bool {
	switch character {
	case '<', '>', '&', '"', 0x85, 0x2028, 0xFFFE, 0xFFFF:
		return true
	}
	return character < ' '
}

func escapeCharacters(text string) string {
	var escaped strings.Builder
	escaped.Grow(2 * len(text))
	for _, character := range text {
		switch {
		case !needsReference(character):
			escaped.WriteRune(character)
		case namedEntities[character] != "":
			escaped.WriteString(namedEntities[character])
		default:
			fmt.Fprintf(&escaped, "&#x%X;", character)
		}
	}
	return escaped.String()
}

// FormatTimestamp truncates to seconds, so that a listing agrees with the Last-Modified header.
func FormatTimestamp(instant time.Time) string {
	return strings.TrimSuffix(instant.UTC().Format(time.RFC3339), "Z") + ".000Z"
}
