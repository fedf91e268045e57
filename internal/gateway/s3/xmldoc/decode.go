// Package xmldoc decodes and encodes the XML documents of S3, and bounds their memory.
//
// The memory of a decoded document is linear in its size and tag count. A key is never decoded or encoded as another
// key.
package xmldoc

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"

	"restripe/internal/gateway/s3/apierror"
)

// Element is a text element whose name is not fixed by a field tag.
type Element struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

// RejectUnknownElements takes the elements that a field with the tag ",any" has collected.
func RejectUnknownElements(elements []Element) error {
	if len(elements) > 0 {
		return apierror.NotImplemented.Errorf("XML element %q is not implemented", elements[0].XMLName.Local)
	}
	return nil
}

func countTags(text []byte) int { return bytes.Count(text, []byte("<")) }

// Decode ignores namespaces, provided that the field tags of target name none.
func Decode(document []byte, target any) error {
	if tagCount := countTags(document); tagCount > maxDocumentTagCount {
		return apierror.MalformedXML.Errorf(
			"the XML document has %d tags, above the maximum of %d", tagCount, maxDocumentTagCount)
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
