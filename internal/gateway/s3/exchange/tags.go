package exchange

import (
	"encoding/xml"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/xmldoc"
)

const (
	MaxObjectTagCount = 10
	MaxBucketTagCount = 50
	maxTagKeyLength   = 128
	maxTagValueLength = 256
)

var tagPattern = regexp.MustCompile(`^[\pL\pZ\pN_.:/=+@-]*$`)

type Tag struct{ Key, Value string }

type taggingDocument struct {
	XMLName xml.Name `xml:"Tagging"`
	TagSet  *struct{ Tag []Tag }
}

// CollectTags returns nil for an empty list.
func CollectTags(list []Tag, maxCount int) (tags map[string]string, err error) {
	if len(list) > maxCount {
		return nil, apierror.InvalidTag.Errorf("the request has %d tags, above the maximum of %d", len(list), maxCount)
	} else if len(list) > 0 {
		tags = map[string]string{}
	}
	for _, tag := range list {
		switch _, isRepeated := tags[tag.Key]; {
		case isRepeated:
			return nil, apierror.InvalidTag.Errorf("two tags have key %q", tag.Key)
		case tag.Key == "" || utf8.RuneCountInString(tag.Key) > maxTagKeyLength ||
			utf8.RuneCountInString(tag.Value) > maxTagValueLength:
			return nil, apierror.InvalidTag.Errorf(
				"a tag needs a key of 1 to %d characters and a value of at most %d", maxTagKeyLength, maxTagValueLength)
		case !tagPattern.MatchString(tag.Key) || !tagPattern.MatchString(tag.Value):
			return nil, apierror.InvalidTag.Errorf(
				"tag %q=%q has a character other than letters, digits, spaces and _.:/=+-@", tag.Key, tag.Value)
		case strings.HasPrefix(tag.Key, "aws:"):
			return nil, apierror.InvalidTag.Errorf("tag key %q has the reserved prefix aws:", tag.Key)
		}
		tags[tag.Key] = tag.Value
	}
	return tags, nil
}

// ParseTaggingHeader parses tags in the form of a URL query.
func ParseTaggingHeader(text string) (map[string]string, error) {
	query, err := url.ParseQuery(text)
	if err != nil {
		return nil, apierror.InvalidArgument.Errorf("%s is not a URL-encoded query: %v", TaggingHeader, err)
	}
	var list []Tag
	for key, values := range query {
		for _, value := range values {
			list = append(list, Tag{key, value})
		}
	}
	return CollectTags(list, MaxObjectTagCount)
}

func (request *Request) ReadTags(maxCount int) (map[string]string, error) {
	document, err := request.ReadDocument()
	if err != nil {
		return nil, err
	}
	return ParseTaggingDocument(document, maxCount)
}

func ParseTaggingDocument(document []byte, maxCount int) (map[string]string, error) {
	var request taggingDocument
	if err := xmldoc.Decode(document, &request); err != nil {
		return nil, err
	}
	if request.TagSet == nil {
		return nil, apierror.MalformedXML.Errorf("the request has no TagSet element")
	}
	return CollectTags(request.TagSet.Tag, maxCount)
}

func (response *Response) WriteTags(tags map[string]string) error {
	result := taggingDocument{TagSet: &struct{ Tag []Tag }{}}
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		result.TagSet.Tag = append(result.TagSet.Tag, Tag{key, tags[key]})
	}
	return response.WriteResult("Tagging", result)
}
