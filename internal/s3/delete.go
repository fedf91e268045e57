package s3

import (
	"encoding/xml"

	"restripe/internal/s3/apierror"
)

// checkVersionID accepts only the null version, which is the one version of a key in an unversioned bucket.
func checkVersionID(versionID string) error {
	if versionID != "null" {
		return apierror.NotImplemented.Errorf("version ID %q is not implemented; buckets are unversioned", versionID)
	}
	return nil
}

func (call *call) checkVersionParameter() error {
	if !call.query.Has("versionId") {
		return nil
	}
	return checkVersionID(call.query.Get("versionId"))
}

func (call *call) deleteObject() error {
	if err := call.checkVersionParameter(); err != nil {
		return err
	}
	keyErrors, err := call.backend.DeleteObjects(call.ctx, call.bucket, []string{call.key})
	if err != nil {
		return err
	}
	return call.writeNoContent(keyErrors[0])
}

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []struct {
		Key       string
		VersionID string `xml:"VersionId"`
		// Unknown includes the conditions ETag, Size and LastModifiedTime.
		Unknown []namedElement `xml:",any"`
	} `xml:"Object"`
}

type deleteOutcome struct {
	Key       keyText
	VersionID string `xml:"VersionId,omitempty"`
	Code      string `xml:",omitempty"`
	Message   string `xml:",omitempty"`
}

type deleteResult struct {
	Deleted []deleteOutcome
	Errors  []deleteOutcome `xml:"Error"`
}

// parseDeleteRequest rejects the whole request if any entry is invalid or not implemented.
func parseDeleteRequest(document []byte) (request deleteRequest, err error) {
	if err := decodeDocument(document, &request); err != nil {
		return request, err
	}
	if len(request.Objects) == 0 || len(request.Objects) > maxDeleteKeyCount {
		return request, apierror.MalformedXML.Errorf("the request has %d objects, outside the range 1 to %d", len(request.Objects), maxDeleteKeyCount)
	}
	for _, entry := range request.Objects {
		if err := validateKey(entry.Key); err != nil {
			return request, err
		}
		if err := rejectUnknownElements(entry.Unknown); err != nil {
			return request, err
		}
		if entry.VersionID != "" {
			if err := checkVersionID(entry.VersionID); err != nil {
				return request, err
			}
		}
	}
	return request, nil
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
	keys := make([]string, len(request.Objects))
	for index, entry := range request.Objects {
		keys[index] = entry.Key
	}
	keyErrors, err := call.backend.DeleteObjects(call.ctx, call.bucket, keys)
	if err != nil {
		return err
	}
	var result deleteResult
	for index, entry := range request.Objects {
		outcome := deleteOutcome{Key: keyText(entry.Key), VersionID: entry.VersionID}
		if keyErrors[index] != nil {
			apiError := call.convertError(keyErrors[index])
			outcome.Code, outcome.Message = apiError.Code.Name, apiError.Message
			result.Errors = append(result.Errors, outcome)
		} else if !request.Quiet {
			result.Deleted = append(result.Deleted, outcome)
		}
	}
	return call.writeResult("DeleteResult", result)
}
