package objectapi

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
	"restripe/internal/gateway/s3/auth"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/metadata"
)

const maxDeleteKeyCount = 1000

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
		condition.Size = &size
		if err != nil {
			return condition, apierror.InvalidArgument.Errorf("size %q of a conditional deletion is not an integer", *text.Size)
		}
	}
	if text.LastModifiedTime != nil {
		var isValid bool
		condition.ModifiedAt, isValid = parseConditionTime(*text.LastModifiedTime)
		if !isValid {
			return condition, apierror.InvalidArgument.Errorf(
				"time %q of a conditional deletion is not an HTTP or ISO 8601 date", *text.LastModifiedTime)
		}
	}
	return condition, nil
}

// authorizeDeletion checks the rights on the key of one target.
func authorizeDeletion(request *exchange.Request, target metadata.DeleteTarget) error {
	object := auth.NewObjectTarget(request.Bucket, target.Key)
	err := request.RequireRightOn(object, access.Delete)
	if err == nil && target.VersionID != "" {
		err = request.RequireRightOn(object, access.DeleteVersion)
	}
	if err == nil && target.BypassesGovernance {
		err = request.RequireRightOn(object, access.BypassGovernance)
	}
	// The outcome discloses the ETag, size or time that a condition names.
	if condition := target.Condition; err == nil &&
		(isExplicitETag(condition.IfMatch) || condition.Size != nil || !condition.ModifiedAt.IsZero()) {
		err = request.RequireRightOn(object, access.Read)
	}
	return err
}

// deleteWithinQuota refuses nothing. Beyond its quota of records, a customer adds at most one marker per version.
func (handler Handler) deleteWithinQuota(
	request *exchange.Request, targets []metadata.DeleteTarget,
) ([]object.DeleteResult, error) {
	hasMaxRecords := request.Caller.HasMaxRecords(request.Context)
	for index := range targets {
		targets[index].OmitsRedundantMarker = hasMaxRecords
	}
	return handler.backend.DeleteObjects(request.Context, request.Bucket, targets)
}

// DeleteObject serves the S3 operation of that name.
func (handler Handler) DeleteObject(request *exchange.Request, response *exchange.Response) (err error) {
	target := metadata.DeleteTarget{Key: request.Key, BypassesGovernance: request.IsBypassRequested()}
	if target.VersionID, err = exchange.ParseVersionParameter(request.Query); err != nil {
		return err
	}
	condition := deleteCondition{
		request.FindHeader("If-Match"),
		request.FindHeader(exchange.MatchSizeHeader),
		request.FindHeader(exchange.MatchModifiedHeader),
	}
	if target.Condition, err = condition.parseCondition(); err != nil {
		return err
	}
	if target.Origin, err = parseOrigin(request, true); err != nil {
		return err
	}
	if target.Origin != nil && target.VersionID != "" {
		return apierror.InvalidRequest.Errorf("versionId and %s are mutually exclusive", exchange.OriginVersionHeader)
	}
	if err := authorizeDeletion(request, target); err != nil {
		return err
	}
	results, err := handler.deleteWithinQuota(request, []metadata.DeleteTarget{target})
	if err != nil {
		return err
	}
	response.SetVersionID(target.VersionID)
	if results[0].Marker != "" {
		response.SetVersionID(results[0].Marker)
		response.SetHeader(exchange.DeleteMarkerHeader, "true")
	}
	return response.WriteNoContent(results[0].Err)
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

// validateStructure refuses whatever parseTarget would ignore, because the deletion could then reach another version
// than intended.
func (entry deleteEntry) validateStructure() error {
	if strings.TrimSpace(entry.Text) != "" || xmldoc.HasDataAttribute(entry.Attributes) {
		return apierror.MalformedXML.Errorf(`XML element "Object" has unexpected text or an attribute`)
	}
	for index, field := range entry.Fields {
		switch name := field.XMLName.Local; {
		case !slices.Contains(deleteFieldNames, name):
			return xmldoc.RejectUnknownElements([]xmldoc.Element{{XMLName: field.XMLName}})
		case entry.findField(name) != &entry.Fields[index].Text:
			return apierror.MalformedXML.Errorf("XML element %q is repeated", name)
		case len(field.Children) > 0 || xmldoc.HasDataAttribute(field.Attributes):
			return apierror.MalformedXML.Errorf("XML element %q has a child element or an attribute", name)
		}
	}
	return nil
}

func (entry deleteEntry) parseTarget() (target metadata.DeleteTarget, err error) {
	target.Key = entry.getField("Key")
	target.Condition, err = deleteCondition{
		entry.findField("ETag"),
		entry.findField("Size"),
		entry.findField("LastModifiedTime"),
	}.parseCondition()
	if id := entry.findField("VersionId"); err == nil && id != nil {
		target.VersionID, err = exchange.ParseVersionID(*id)
	}
	return target, cmp.Or(exchange.ValidateKey(target.Key), entry.validateStructure(), err)
}

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Entries []deleteEntry    `xml:"Object"`
	Unknown []xmldoc.Element `xml:",any"`
}

type deleteOutcome struct {
	Key          xmldoc.Text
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

// addError shortens the message, because one that quotes an invalid value can be larger than the memory that the
// request is charged for.
func (result *deleteResult) addError(outcome deleteOutcome, apiError *apierror.Error) {
	outcome.Code, outcome.Message = apiError.Code.Name, fmt.Sprintf("%.512s", apiError.Message)
	result.Errors = append(result.Errors, outcome)
}

// parseDeleteRequest does not validate the entries, each of which fails alone.
func parseDeleteRequest(document []byte) (request deleteRequest, err error) {
	if err := xmldoc.Decode(document, &request); err != nil {
		return request, err
	}
	if len(request.Entries) == 0 || len(request.Entries) > maxDeleteKeyCount {
		return request, apierror.MalformedXML.Errorf(
			"the request has %d objects, outside the range 1 to %d", len(request.Entries), maxDeleteKeyCount)
	}
	return request, xmldoc.RejectUnknownElements(request.Unknown)
}

// DeleteObjects serves the S3 operation of that name.
func (handler Handler) DeleteObjects(request *exchange.Request, response *exchange.Response) error {
	document, err := request.ReadDocument()
	if err != nil {
		return err
	}
	input, err := parseDeleteRequest(document)
	if err != nil {
		return err
	}
	var output deleteResult
	var targets []metadata.DeleteTarget
	for _, entry := range input.Entries {
		target, err := entry.parseTarget()
		target.BypassesGovernance = request.IsBypassRequested()
		if err == nil {
			err = authorizeDeletion(request, target)
		}
		if err != nil {
			output.addError(
				deleteOutcome{Key: xmldoc.Text(entry.getField("Key")), VersionID: entry.getField("VersionId")},
				response.ConvertError(err),
			)
			continue
		}
		targets = append(targets, target)
	}
	results, err := handler.deleteWithinQuota(request, targets)
	if err != nil {
		return err
	}
	for index, result := range results {
		target := targets[index]
		outcome := deleteOutcome{
			Key:          xmldoc.Text(target.Key),
			VersionID:    string(target.VersionID),
			DeleteMarker: result.Marker != "",
			MarkerID:     result.Marker,
		}
		if result.Err != nil {
			output.addError(outcome, response.ConvertError(result.Err))
			continue
		}
		response.Summary.DeletedEntries = append(response.Summary.DeletedEntries, exchange.DeletedEntry{
			Key: target.Key, VersionID: outcome.VersionID, MarkerID: string(result.Marker),
		})
		if !input.Quiet {
			output.Deleted = append(output.Deleted, outcome)
		}
	}
	return response.WriteResult("DeleteResult", output)
}
