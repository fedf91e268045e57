package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"restripe/internal/gateway/s3/apierror"
)

// owner is reported for every bucket, object and upload.
type owner struct{ ID, DisplayName string }

// namedElement is a text element whose name is not fixed by a field tag.
type namedElement struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

func rejectUnknownElements(elements []namedElement) error {
	if len(elements) > 0 {
		return apierror.NotImplemented.Errorf("XML element %q is not implemented", elements[0].XMLName.Local)
	}
	return nil
}

func countTags(text []byte) int { return bytes.Count(text, []byte("<")) }

// decodeDocument ignores namespaces, provided that the field tags of target name none.
func decodeDocument(document []byte, target any) error {
	if tagCount := countTags(document); tagCount > maxDocumentTagCount {
		return apierror.MalformedXML.Errorf("the XML document has %d tags, above the maximum of %d", tagCount, maxDocumentTagCount)
	}
	decoder := newBoundedDecoder(document)
	err := decoder.Decode(target)
	if err == nil {
		err = readRemainingTokens(decoder)
	}
	if err != nil {
		return apierror.MalformedXML.Errorf("cannot parse the XML document: %v", err)
	}
	return nil
}

// readRemainingTokens returns the first error in what follows the root element, which Decode does not read.
func readRemainingTokens(decoder *xml.Decoder) error {
	for {
		if _, err := decoder.Token(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// xmlText is a key, a part of one or an ETag in a response, escaped as S3 does it. encoding/xml replaces the characters
// that XML 1.0 forbids with U+FFFD, which names a different key, and writes quotes as numeric references, which some
// SDKs do not decode.
type xmlText string

func (text xmlText) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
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

// formatTimestamp truncates to seconds, so that a listing agrees with the Last-Modified header.
func formatTimestamp(instant time.Time) string {
	return strings.TrimSuffix(instant.UTC().Format(time.RFC3339), "Z") + ".000Z"
}

func quoteETag(etag string) string { return `"` + etag + `"` }

func formatETagElement(etag string) xmlText { return xmlText(quoteETag(etag)) }

func unquoteETag(etag string) string { return strings.Trim(etag, "\" \t\r\n") }

// writeResult sends a 200 response whose root element has the given name and the S3 namespace.
func (call *call) writeResult(rootName string, result any) error {
	// With a namespace in the name, encoding/xml would take each element with a variable name out of it.
	namespace := xml.Attr{Name: xml.Name{Local: "xmlns"}, Value: "http://s3.amazonaws.com/doc/2006-03-01/"}
	return call.writeDocument(http.StatusOK, rootName, result, namespace)
}

// writeDocument returns an error only if it has sent nothing.
func (call *call) writeDocument(status int, rootName string, content any, attributes ...xml.Attr) error {
	document := call.takeResponseBuffer()
	defer document.ReleaseChunks()
	isKeptAlive := call.response.status != 0
	if !isKeptAlive {
		// The first chunk needs no wait, so this cannot fail.
		_, _ = io.WriteString(document, xml.Header)
	}
	err := xml.NewEncoder(document).EncodeElement(content, xml.StartElement{Name: xml.Name{Local: rootName}, Attr: attributes})
	call.releaseDecodedMemory()
	if err != nil {
		return fmt.Errorf("encode XML element %s: %w", rootName, err)
	}
	if !isKeptAlive {
		call.setHeader("Content-Type", "application/xml")
		call.setHeader("Content-Length", strconv.Itoa(document.GetSize()))
		call.response.WriteHeader(status)
	}
	document.RunTransfer(func() {
		for _, chunk := range document.GetChunks() {
			if _, err := call.response.Write(chunk); err != nil {
				call.logFailure(err)
				return
			}
		}
	}, func() { _ = call.response.controller.SetWriteDeadline(time.Now()) })
	return nil
}
