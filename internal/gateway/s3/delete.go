package s3

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"strconv"
	"strings"
	"time"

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
		if condition.ModifiedAt, err = http.ParseTime(*text.LastModifiedTime); err != nil {
			condition.ModifiedAt, err = time.Parse(time.RFC3339, *text.LastModifiedTime)
		}
		if err != nil || condition.ModifiedAt.IsZero() {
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

// deleteTargets requires the read right if a condition names an ETag, size or time, since the outcome discloses it.
func (call *call) deleteTargets(targets ...metadata.DeleteTarget) ([]object.DeleteResult, error) {
	for _, target := range targets {
		if condition := target.Condition; isExplicitETag(condition.IfMatch) || condition.Size != nil || !condition.ModifiedAt.IsZero() {
			if err := call.requireAnyRight(call.bucket, access.Read); err != nil {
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

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []struct {
		Key       string
		VersionID string `xml:"VersionId"`
		deleteCondition
		Unknown []namedElement `xml:",any"`
	} `xml:"Object"`
}

type deleteOutcome struct {
	Key          keyText
	VersionID    metadata.VersionID `xml:"VersionId,omitempty"`
	DeleteMarker bool               `xml:",omitempty"`
	MarkerID     metadata.VersionID `xml:"DeleteMarkerVersionId,omitempty"`
	Code         string             `xml:",omitempty"`
	Message      string             `xml:",omitempty"`
}

type deleteResult struct {
	Deleted []deleteOutcome
	Errors  []deleteOutcome `xml:"Error"`
}

// parseDeleteRequest rejects the whole request if any entry is invalid or not implemented.
func parseDeleteRequest(document []byte) (targets []metadata.DeleteTarget, isQuiet bool, err error) {
	var request deleteRequest
	if err := decodeDocument(document, &request); err != nil {
		return nil, false, err
	}
	if len(request.Objects) == 0 || len(request.Objects) > maxDeleteKeyCount {
		return nil, false, apierror.MalformedXML.Errorf("the request has %d objects, outside the range 1 to %d", len(request.Objects), maxDeleteKeyCount)
	}
	for _, entry := range request.Objects {
		target := metadata.DeleteTarget{Key: entry.Key}
		if target.Condition, err = entry.parseCondition(); err == nil && entry.VersionID != "" {
			target.VersionID, err = parseVersionID(entry.VersionID)
		}
		if err := cmp.Or(validateKey(entry.Key), rejectUnknownElements(entry.Unknown), err); err != nil {
			return nil, false, err
		}
		targets = append(targets, target)
	}
	return targets, request.Quiet, nil
}

func (call *call) deleteObjects() error {
	document, err := call.readDocument()
	if err != nil {
		return err
	}
	targets, isQuiet, err := parseDeleteRequest(document)
	if err != nil {
		return err
	}
	for index := range targets {
		targets[index].BypassesGovernance = call.isBypassRequested()
	}
	results, err := call.deleteTargets(targets...)
	if err != nil {
		return err
	}
	var response deleteResult
	for index, result := range results {
		outcome := deleteOutcome{Key: keyText(targets[index].Key), VersionID: targets[index].VersionID, DeleteMarker: result.Marker != "", MarkerID: result.Marker}
		if result.Err != nil {
			apiError := call.convertError(result.Err)
			outcome.Code, outcome.Message = apiError.Code.Name, apiError.Message
			response.Errors = append(response.Errors, outcome)
		} else if !isQuiet {
			response.Deleted = append(response.Deleted, outcome)
		}
	}
	return call.writeResult("DeleteResult", response)
}
