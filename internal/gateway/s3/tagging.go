package s3

import (
	"encoding/xml"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
)

const (
	taggingHeader     = "x-amz-tagging"
	maxObjectTagCount = 10
	maxBucketTagCount = 50
	maxTagKeyLength   = 128
	maxTagValueLength = 256
)

var tagPattern = regexp.MustCompile(`^[\pL\pZ\pN_.:/=+@-]*$`)

type tag struct{ Key, Value string }

type taggingDocument struct {
	XMLName xml.Name `xml:"Tagging"`
	TagSet  *struct{ Tag []tag }
}

// collectTags returns nil for an empty list.
func collectTags(list []tag, maxCount int) (tags map[string]string, err error) {
	if len(list) > maxCount {
		return nil, apierror.InvalidTag.Errorf("the request has %d tags, above the maximum of %d", len(list), maxCount)
	} else if len(list) > 0 {
		tags = map[string]string{}
	}
	for _, tag := range list {
		switch _, isRepeated := tags[tag.Key]; {
		case isRepeated:
			return nil, apierror.InvalidTag.Errorf("two tags have key %q", tag.Key)
		case tag.Key == "" || utf8.RuneCountInString(tag.Key) > maxTagKeyLength || utf8.RuneCountInString(tag.Value) > maxTagValueLength:
			return nil, apierror.InvalidTag.Errorf("a tag needs a key of 1 to %d characters and a value of at most %d", maxTagKeyLength, maxTagValueLength)
		case !tagPattern.MatchString(tag.Key) || !tagPattern.MatchString(tag.Value):
			return nil, apierror.InvalidTag.Errorf("tag %q=%q has a character other than letters, digits, spaces and _.:/=+-@", tag.Key, tag.Value)
		case strings.HasPrefix(tag.Key, "aws:"):
			return nil, apierror.InvalidTag.Errorf("tag key %q has the reserved prefix aws:", tag.Key)
		}
		tags[tag.Key] = tag.Value
	}
	return tags, nil
}

// parseTaggingHeader parses tags in the form of a URL query.
func parseTaggingHeader(text string) (map[string]string, error) {
	query, err := url.ParseQuery(text)
	if err != nil {
		return nil, apierror.InvalidArgument.Errorf("%s is not a URL-encoded query: %v", taggingHeader, err)
	}
	var list []tag
	for key, values := range query {
		for _, value := range values {
			list = append(list, tag{key, value})
		}
	}
	return collectTags(list, maxObjectTagCount)
}

func (call *call) readTags(maxCount int) (map[string]string, error) {
	document, err := call.readDocument()
	if err != nil {
		return nil, err
	}
	return parseTaggingDocument(document, maxCount)
}

func parseTaggingDocument(document []byte, maxCount int) (map[string]string, error) {
	var request taggingDocument
	if err := decodeDocument(document, &request); err != nil {
		return nil, err
	}
	if request.TagSet == nil {
		return nil, apierror.MalformedXML.Errorf("the request has no TagSet element")
	}
	return collectTags(request.TagSet.Tag, maxCount)
}

func (call *call) writeTags(tags map[string]string) error {
	result := taggingDocument{TagSet: &struct{ Tag []tag }{}}
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		result.TagSet.Tag = append(result.TagSet.Tag, tag{key, tags[key]})
	}
	return call.writeResult("Tagging", result)
}

func (call *call) getObjectTagging() error {
	version, err := call.fetchVersion()
	if err != nil {
		return err
	}
	return call.writeTags(version.Attributes.Tags)
}

func (call *call) putObjectTagging() error {
	tags, err := call.readTags(maxObjectTagCount)
	if err != nil {
		return err
	}
	return call.changeAttribute(metadata.TagsAttribute, metadata.Attributes{Tags: tags})
}

func (call *call) deleteObjectTagging() error {
	return call.writeNoContent(call.changeAttribute(metadata.TagsAttribute, metadata.Attributes{}))
}

func (call *call) getBucketTagging() error {
	configuration, err := call.backend.GetConfiguration(call.ctx, call.bucket)
	if err != nil {
		return err
	}
	if len(configuration.Tags) == 0 {
		return apierror.NoSuchTagSet.Errorf("bucket %q has no tags", call.bucket)
	}
	return call.writeTags(configuration.Tags)
}

func (call *call) putBucketTagging() error {
	tags, err := call.readTags(maxBucketTagCount)
	if err != nil {
		return err
	}
	return call.writeNoContent(call.changeConfiguration(metadata.TagsField, metadata.Configuration{Tags: tags}))
}

func (call *call) deleteBucketTagging() error {
	return call.writeNoContent(call.changeConfiguration(metadata.TagsField, metadata.Configuration{}))
}
