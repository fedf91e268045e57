package s3

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"restripe/internal/cluster/access"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
)

const (
	bypassHeader        = "x-amz-bypass-governance-retention"
	matchSizeHeader     = "x-amz-if-match-size"
	matchModifiedHeader = "x-amz-if-match-last-modified-time"
)

var deleteConditionRules = headerRules{"if-match": nil, matchSizeHeader: nil, matchModifiedHeader: nil}

// isBypassRequested reports whether the request bypasses governance retention. authorizeRoute checks the right.
func (call *call) isBypassRequested() bool {
	return strings.EqualFold(call.header.Get(bypassHeader), "true")
}

// deleteCondition holds the unparsed conditions of a deletion. An absent one is nil.
type deleteCondition struct{ ETag, Size, LastModifiedTime *string }

func (text deleteCondition) parseCondition() (condition metadata.DeleteCondition, err error) {
	if text.ETag != nil {
		if condition.IfMatch, err = parseRequiredETag(*text.ETag); err != nil {
			return condition, err
		}
	}
	if text.Size != nil {
		size, err := strconv.ParseInt(*text.Size, 10, 64)
		if condition.Size = &size; err != nil {
			return condition, apierror.InvalidArgument.Errorf("size %q of a conditional deletion is not an integer", *text.Size)
		}
	}
	if text.LastModifiedTime != nil {
		var isValid bool
		if condition.ModifiedAt, isValid = parseConditionTime(*text.LastModifiedTime); !isValid {
			return condition, apierror.InvalidArgument.Errorf("time %q of a conditional deletion is not an HTTP or ISO 8601 date", *text.LastModifiedTime)
		}
	}
	return condition, nil
}

// findHeader returns nil if the request lacks the header.
func (call *call) findHeader(name string) *string {
	if values := call.header.Values(name); len(values) > 0 {
		return new(strings.Join(values, ","))
	}
	return nil
}

// authorizeDeletion checks the rights on the key of one target.
func (call *call) authorizeDeletion(target metadata.DeleteTarget) error {
	object := newObjectTarget(call.bucket, target.Key)
	err := call.requireAnyRight(object, access.Delete)
	if err == nil && target.VersionID != "" {
		err = call.requireAnyRight(object, access.DeleteVersion)
	}
	if err == nil && target.BypassesGovernance {
		err = call.requireAnyRight(object, access.BypassGovernance)
	}
	return err
}

// deleteTargets requires the read right if a condition names an ETag, size or time, since the outcome discloses it.
func (call *call) deleteTargets(targets ...metadata.DeleteTarget) ([]object.DeleteResult, error) {
	for _, target := range targets {
		if condition := target.Condition; isExplicitETag(condition.IfMatch) || condition.Size != nil || !condition.ModifiedAt.IsZero() {
			if err := call.requireAnyRight(newObjectTarget(call.bucket, target.Key), access.Read); err != nil {
				return nil, err
			}
		}
	}
	return call.backend.DeleteObjects(call.ctx, call.bucket, targets)
}

func (call *call) deleteObject() (err error) {
	target := metadata.DeleteTarget{Key: call.key, BypassesGovernance: call.isBypassRequested()}
	if target.VersionID, err = parseVersionParameter(call.query); err != nil {
		return err
	}
	condition := deleteCondition{call.findHeader("If-Match"), call.findHeader(matchSizeHeader), call.findHeader(matchModifiedHeader)}
	if target.Condition, err = condition.parseCondition(); err != nil {
		return err
	}
	if target.Origin, err = call.parseOrigin(true); err != nil {
		return err
	}
	if target.Origin != nil && target.VersionID != "" {
		return apierror.InvalidRequest.Errorf("versionId and %s are mutually exclusive", OriginVersionHeader)
	}
	if err := call.authorizeDeletion(target); err != nil {
		return err
	}
	results, err := call.deleteTargets(target)
	if err != nil {
		return err
	}
	call.setVersionID(target.VersionID)
	if results[0].Marker != "" {
		call.setVersionID(results[0].Marker)
		call.setHeader(deleteMarkerHeader, "true")
	}
	return call.writeNoContent(results[0].Err)
}

// entryField is a child of an Object element. It keeps all that encoding/xml would drop from a string field.
type entryField struct {
	XMLName    xml.Name
	Text       string     `xml:",chardata"`
	Attributes []xml.Attr `xml:",any,attr"`
	Children   []struct{} `xml:",any"`
}

type deleteEntry struct {
	Fields     []entryField `xml:",any"`
	Attributes []xml.Attr   `xml:",any,attr"`
	Text       string       `xml:",chardata"`
}

var deleteFieldNames = []string{"Key", "VersionId", "ETag", "Size", "LastModifiedTime"}

// findField returns the text of the first field with this name, or nil.
func (entry deleteEntry) findField(name string) *string {
	for index := range entry.Fields {
		if field := &entry.Fields[index]; field.XMLName.Local == name {
			return &field.Text
		}
	}
	return nil
}

func (entry deleteEntry) getField(name string) string { return *cmp.Or(entry.findField(name), new("")) }

// validateStructure refuses whatever parseTarget would ignore, because the deletion could then reach another version than intended.
func (entry deleteEntry) validateStructure() error {
	if strings.TrimSpace(entry.Text) != "" || hasDataAttribute(entry.Attributes) {
		return apierror.MalformedXML.Errorf(`XML element "Object" has unexpected text or an attribute`)
	}
	for index, field := range entry.Fields {
		switch name := field.XMLName.Local; {
		case !slices.Contains(deleteFieldNames, name):
			return rejectUnknownElements([]namedElement{{XMLName: field.XMLName}})
		case entry.findField(name) != &entry.Fields[index].Text:
			return apierror.MalformedXML.Errorf("XML element %q is repeated", name)
		case len(field.Children) > 0 || hasDataAttribute(field.Attributes):
			return apierror.MalformedXML.Errorf("XML element %q has a child element or an attribute", name)
		}
	}
	return nil
}

func (entry deleteEntry) parseTarget() (target metadata.DeleteTarget, err error) {
	target.Key = entry.getField("Key")
	target.Condition, err = deleteCondition{entry.findField("ETag"), entry.findField("Size"), entry.findField("LastModifiedTime")}.parseCondition()
	if id := entry.findField("VersionId"); err == nil && id != nil {
		target.VersionID, err = parseVersionID(*id)
	}
	return target, cmp.Or(validateKey(target.Key), entry.validateStructure(), err)
}

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Entries []deleteEntry  `xml:"Object"`
	Unknown []namedElement `xml:",any"`
}

type deleteOutcome struct {
	Key          xmlText
	VersionID    string             `xml:"VersionId,omitempty"`
	DeleteMarker bool               `xml:",omitempty"`
	MarkerID     metadata.VersionID `xml:"DeleteMarkerVersionId,omitempty"`
	Code         string             `xml:",omitempty"`
	Message      string             `xml:",omitempty"`
}

type deleteResult struct {
	Deleted []deleteOutcome
	Errors  []deleteOutcome `xml:"Error"`
}

// addError shortens the message, because one that quotes an invalid value can be larger than the memory that the request is charged for.
func (result *deleteResult) addError(outcome deleteOutcome, apiError *apierror.Error) {
	outcome.Code, outcome.Message = apiError.Code.Name, fmt.Sprintf("%.512s", apiError.Message)
	result.Errors = append(result.Errors, outcome)
}

// parseDeleteRequest does not validate the entries, each of which fails alone.
func parseDeleteRequest(document []byte) (request deleteRequest, err error) {
	if err := decodeDocument(document, &request); err != nil {
		return request, err
	}
	if len(request.Entries) == 0 || len(request.Entries) > maxDeleteKeyCount {
		return request, apierror.MalformedXML.Errorf("the request has %d objects, outside the range 1 to %d", len(request.Entries), maxDeleteKeyCount)
	}
	return request, rejectUnknownElements(request.Unknown)
}

func (call *call) deleteObjects() error {
	document, err := call.readDocument()
	if err != nil {
		return err
	}
	request, err := parseDeleteRequest(document)
	if err != nil {
		return err
	}
	var response deleteResult
	var targets []metadata.DeleteTarget
	for _, entry := range request.Entries {
		target, err := entry.parseTarget()
		target.BypassesGovernance = call.isBypassRequested()
		if err == nil {
			err = call.authorizeDeletion(target)
		}
		if err != nil {
			response.addError(deleteOutcome{Key: xmlText(entry.getField("Key")), VersionID: entry.getField("VersionId")}, call.convertError(err))
			continue
		}
		targets = append(targets, target)
	}
	results, err := call.deleteTargets(targets...)
	if err != nil {
		return err
	}
	for index, result := range results {
		target := targets[index]
		outcome := deleteOutcome{Key: xmlText(target.Key), VersionID: string(target.VersionID), DeleteMarker: result.Marker != "", MarkerID: result.Marker}
		if result.Err != nil {
			response.addError(outcome, call.convertError(result.Err))
			continue
		}
		call.deletedEntries = append(call.deletedEntries, deletedEntry{target.Key, outcome.VersionID, string(result.Marker)})
		if !request.Quiet {
			response.Deleted = append(response.Deleted, outcome)
		}
	}
	return call.writeResult("DeleteResult", response)
}
