package xmldoc

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// These limits keep the memory of a decoded document, and of an error that quotes it, linear in its size and tag count.
const (
	maxElementDepth = 8
	// MaxSize admits the 1,000 keys of DeleteObjects, each of 1,024 escaped bytes.
	MaxSize = 8 << 20
	// maxChildCount and maxDocumentTagCount admit the 10,000 parts of CompleteMultipartUpload.
	maxChildCount       = 10_000
	maxDocumentTagCount = 16 * maxChildCount
	maxAttributeCount   = 16
	// maxTagSize ends a start tag before the decoder has collected a long list of attributes.
	maxTagSize = 4 << 10
	// maxTextSize applies to each element but the root, whose text no operation reads.
	maxTextSize = 16 << 10
)

const byteOrderMark = "\ufeff"

// documentSource fails a read at endOffset. It is an io.ByteReader, so that the decoder reads nothing ahead.
type documentSource struct {
	*bytes.Reader
	endOffset int64
}

func (source *documentSource) ReadByte() (byte, error) {
	if source.Len() > 0 && source.Size()-int64(source.Len()) >= source.endOffset {
		return 0, fmt.Errorf("a tag is longer than the maximum of %d bytes", maxTagSize)
	}
	return source.Reader.ReadByte()
}

// rootNamesByAlias maps the type names of the AWS SDKs, which some clients send as the root element, to the documented
// names.
var rootNamesByAlias = map[string]string{
	"CompletedMultipartUpload":     "CompleteMultipartUpload",
	"BucketLifecycleConfiguration": "LifecycleConfiguration",
	"ObjectLockRetention":          "Retention",
	"ObjectLockLegalHold":          "LegalHold",
}

func replaceAlias(token xml.Token) xml.Token {
	switch element := token.(type) {
	case xml.StartElement:
		if name, isAlias := rootNamesByAlias[element.Name.Local]; isAlias {
			element.Name.Local = name
			return element
		}
	case xml.EndElement:
		if name, isAlias := rootNamesByAlias[element.Name.Local]; isAlias {
			element.Name.Local = name
			return element
		}
	}
	return token
}

type openElement struct{ childCount, textSize int }

// boundedTokenReader yields the tokens of a document, and fails at the first that exceeds a limit.
type boundedTokenReader struct {
	document []byte
	source   *documentSource
	decoder  *xml.Decoder
	// path has an entry for the document itself, and one for each open element.
	path []openElement
}

func newBoundedDecoder(document []byte) *xml.Decoder {
	source := &documentSource{Reader: bytes.NewReader(document)}
	return xml.NewTokenDecoder(&boundedTokenReader{document, source, xml.NewDecoder(source), make([]openElement, 1)})
}

func (reader *boundedTokenReader) Token() (xml.Token, error) {
	offset := reader.decoder.InputOffset()
	reader.source.endOffset = reader.source.Size()
	// Text, CDATA and comments may be longer than a tag.
	if rest := reader.document[offset:]; bytes.HasPrefix(rest, []byte("<")) && !bytes.HasPrefix(rest, []byte("<!")) {
		reader.source.endOffset = offset + maxTagSize
	}
	token, err := reader.decoder.RawToken()
	if err != nil {
		return nil, err
	}
	if text, isText := token.(xml.CharData); isText && bytes.ContainsRune(text, utf8.RuneError) {
		if reference := findSurrogateReference(reader.document[offset:reader.decoder.InputOffset()]); reference != nil {
			return nil, fmt.Errorf("character reference %.20s names a surrogate", reference)
		}
	}
	token = replaceAlias(token)
	if err := reader.countToken(token); err != nil {
		return nil, err
	}
	return token, nil
}

var characterReferencePattern = regexp.MustCompile(`&#(x?)([[:xdigit:]]+);`)

// findSurrogateReference returns nil if the source of a text has none. encoding/xml decodes one as U+FFFD, which names
// another key.
func findSurrogateReference(source []byte) []byte {
	if bytes.HasPrefix(source, []byte("<![CDATA[")) {
		return nil
	}
	for _, match := range characterReferencePattern.FindAllSubmatch(source, maxTextSize) {
		base := 10
		if len(match[1]) > 0 {
			base = 16
		}
		if codePoint, _ := strconv.ParseInt(string(match[2]), base, 32); utf16.IsSurrogate(rune(codePoint)) {
			return match[0]
		}
	}
	return nil
}

func (reader *boundedTokenReader) countToken(token xml.Token) error {
	depth := len(reader.path) - 1
	current := &reader.path[depth]
	switch token := token.(type) {
	case xml.StartElement:
		current.childCount++
		switch {
		case depth == 0 && current.childCount > 1:
			return fmt.Errorf("element %q follows the root element", token.Name.Local)
		case depth == maxElementDepth:
			return fmt.Errorf("elements are nested more than %d deep", maxElementDepth)
		case current.childCount > maxChildCount:
			return fmt.Errorf("an element has more than %d children", maxChildCount)
		case len(token.Attr) > maxAttributeCount:
			return fmt.Errorf("element %q has more than %d attributes", token.Name.Local, maxAttributeCount)
		}
		reader.path = append(reader.path, openElement{})
	case xml.EndElement:
		// The outer decoder refuses an end tag without a start tag.
		reader.path = reader.path[:max(1, depth)]
	case xml.CharData:
		if depth == 0 && len(bytes.TrimSpace(bytes.TrimPrefix(token, []byte(byteOrderMark)))) > 0 {
			return errors.New("there is text outside the root element")
		}
		current.textSize += len(token)
		if depth > 1 && current.textSize > maxTextSize {
			return fmt.Errorf("an element has more than %d bytes of text", maxTextSize)
		}
	}
	return nil
}
