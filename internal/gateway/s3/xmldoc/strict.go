package xmldoc

import (
	"bytes"
	"encoding/xml"
	"iter"
	"slices"
	"strings"

	"restripe/internal/gateway/s3/apierror"
)

// MaxConfigurationSize bounds a document whose content is stored.
const MaxConfigurationSize = 1 << 20

// textSuffix follows the path of an element that has text, attributeSuffix that of one for which HasDataAttribute
// holds, and repetitionSuffix that of one whose parent has an earlier child of the same name.
const (
	textSuffix       = "/#text"
	attributeSuffix  = "/#attribute"
	repetitionSuffix = "/#repetition"
)

// HasDataAttribute reports whether any of attributes does more than name a namespace or a schema.
func HasDataAttribute(attributes []xml.Attr) bool {
	return slices.ContainsFunc(attributes, func(attribute xml.Attr) bool {
		return attribute.Name.Space != "xmlns" && attribute.Name.Local != "xmlns" && attribute.Name.Local != "schemaLocation"
	})
}

// iteratePaths yields the path of names of each element in a well-formed document, and once more with each suffix that
// applies.
func iteratePaths(document []byte) iter.Seq[string] {
	return func(yield func(string) bool) {
		decoder := newBoundedDecoder(document)
		var names []string
		// childNames has the distinct names of the children so far, for the document and for each open element.
		childNames := [][]string{nil}
		// A comment or a CDATA section divides one text into several tokens.
		isInText := false
		for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
			switch element := token.(type) {
			case xml.StartElement:
				isRepeated := slices.Contains(childNames[len(names)], element.Name.Local)
				if !isRepeated {
					childNames[len(names)] = append(childNames[len(names)], element.Name.Local)
				}
				names, childNames, isInText = append(names, element.Name.Local), append(childNames, nil), false
				path := strings.Join(names, "/")
				if !yield(path) || isRepeated && !yield(path+repetitionSuffix) ||
					HasDataAttribute(element.Attr) && !yield(path+attributeSuffix) {
					return
				}
			case xml.CharData:
				if isInText || len(bytes.TrimSpace(element)) == 0 || len(names) == 0 {
					continue
				}
				isInText = true
				if !yield(strings.Join(names, "/") + textSuffix) {
					return
				}
			case xml.EndElement:
				names, childNames, isInText = names[:len(names)-1], childNames[:len(names)], false
			}
		}
	}
}

// DecodeStrictly is Decode that refuses an element which decoding drops, because target lacks it or
// holds it only once, and an empty one which decoding gives a value. It finds those by encoding target again, so no
// field of target may have omitempty.
func DecodeStrictly(document []byte, target any) error {
	if len(document) > MaxConfigurationSize {
		return apierror.MaxMessageLengthExceeded.Errorf(
			"the XML document is longer than the maximum of %d bytes", MaxConfigurationSize)
	}
	if err := Decode(document, target); err != nil {
		return err
	}
	encoded, err := xml.Marshal(target)
	if err != nil {
		return apierror.MalformedXML.Errorf("a value of the XML document is out of range: %v", err)
	}
	keptCounts := map[string]int{}
	for path := range iteratePaths(encoded) {
		keptCounts[path]++
	}
	for path := range iteratePaths(document) {
		_, isKept := keptCounts[path]
		switch parent, isText := strings.CutSuffix(path, textSuffix); {
		case strings.HasSuffix(path, attributeSuffix):
			return apierror.MalformedXML.Errorf("XML element %q has an attribute", strings.TrimSuffix(path, attributeSuffix))
		case isText && !isKept:
			return apierror.MalformedXML.Errorf("XML element %q has unexpected text", parent)
		case strings.HasSuffix(path, repetitionSuffix) && !isKept:
			return apierror.MalformedXML.Errorf("XML element %q is repeated", strings.TrimSuffix(path, repetitionSuffix))
		case !isKept:
			return apierror.NotImplemented.Errorf("XML element %q is not implemented", path)
		}
		keptCounts[path]--
	}
	// The remaining counts are those of zero values. Only an absent element may have got one.
	for path, textCount := range keptCounts {
		if parent, isText := strings.CutSuffix(path, textSuffix); isText && textCount > keptCounts[parent] {
			return apierror.MalformedXML.Errorf("XML element %q is empty", parent)
		}
	}
	return nil
}
