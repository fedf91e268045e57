package objectapi

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/metadata"
)

// setVersionHeaders describes a version that the request has read or written.
func setVersionHeaders(response *exchange.Response, version metadata.Object) {
	response.SetVersionID(version.VersionID)
	if expiry := version.Expiry; !expiry.Time.IsZero() {
		response.SetHeader(
			"x-amz-expiration",
			fmt.Sprintf(
				`expiry-date="%s", rule-id="%s"`, expiry.Time.UTC().Format(http.TimeFormat), url.PathEscape(expiry.RuleID),
			),
		)
	}
}

// annotateDeleteMarker sets the headers that describe the delete marker that has caused err, if any, and returns err.
func annotateDeleteMarker(response *exchange.Response, err error) error {
	if markerError, isMarker := errors.AsType[object.DeleteMarkerError](err); isMarker {
		response.SetVersionID(markerError.Marker.VersionID)
		response.SetHeader(exchange.DeleteMarkerHeader, "true")
		if errors.Is(err, metadata.ErrDeleteMarker) {
			response.SetHeader("Allow", http.MethodDelete)
			response.SetHeader("Last-Modified", markerError.Marker.ModifiedAt.UTC().Format(http.TimeFormat))
		}
	}
	return err
}

func lookUpVersion(
	backend Backend, request *exchange.Request, id metadata.VersionID, selection metadata.PartSelection,
) (metadata.Object, []metadata.Part, error) {
	if selection.Limit > 0 {
		return backend.HeadObjectParts(request.Context, request.Bucket, request.Key, id, selection)
	}
	version, err := backend.HeadObject(request.Context, request.Bucket, request.Key, id)
	return version, nil, err
}

// fetchVersion returns the version that the request selects, and sets its ID in the response.
func fetchVersion(backend Backend, request *exchange.Request, response *exchange.Response) (metadata.Object, error) {
	version, _, err := fetchVersionWithParts(backend, request, response, metadata.PartSelection{})
	return version, err
}

func fetchVersionWithParts(
	backend Backend, request *exchange.Request, response *exchange.Response, selection metadata.PartSelection,
) (metadata.Object, []metadata.Part, error) {
	id, err := exchange.ParseVersionParameter(request.Query)
	if err != nil {
		return metadata.Object{}, nil, err
	}
	version, parts, err := lookUpVersion(backend, request, id, selection)
	if err == nil {
		response.SetVersionID(version.VersionID)
	}
	return version, parts, annotateDeleteMarker(response, err)
}

// changeAttribute changes the version that the request selects, and sets its ID in the response.
func changeAttribute(
	backend Backend, request *exchange.Request, response *exchange.Response, field metadata.AttributeField,
	values metadata.Attributes,
) error {
	id, err := exchange.ParseVersionParameter(request.Query)
	if err != nil {
		return err
	}
	change := metadata.AttributeChange{Field: field, Values: values, BypassesGovernance: request.IsBypassRequested()}
	if id, err = backend.ChangeAttribute(request.Context, request.Bucket, request.Key, id, change); err == nil {
		response.SetVersionID(id)
	}
	return err
}

// GetObjectTagging serves the S3 operation of that name.
func (handler Handler) GetObjectTagging(request *exchange.Request, response *exchange.Response) error {
	version, err := fetchVersion(handler.backend, request, response)
	if err != nil {
		return err
	}
	return response.WriteTags(version.Attributes.Tags)
}

// PutObjectTagging serves the S3 operation of that name.
func (handler Handler) PutObjectTagging(request *exchange.Request, response *exchange.Response) error {
	tags, err := request.ReadTags(exchange.MaxObjectTagCount)
	if err != nil {
		return err
	}
	return changeAttribute(handler.backend, request, response, metadata.TagsAttribute, metadata.Attributes{Tags: tags})
}

// DeleteObjectTagging serves the S3 operation of that name.
func (handler Handler) DeleteObjectTagging(request *exchange.Request, response *exchange.Response) error {
	return response.WriteNoContent(
		changeAttribute(handler.backend, request, response, metadata.TagsAttribute, metadata.Attributes{}),
	)
}

// GetObjectACL serves the S3 operation of that name.
func (handler Handler) GetObjectACL(request *exchange.Request, response *exchange.Response) error {
	if _, err := fetchVersion(handler.backend, request, response); err != nil {
		return err
	}
	return response.WriteACL()
}

// PutObjectACL serves the S3 operation of that name.
func (handler Handler) PutObjectACL(request *exchange.Request, response *exchange.Response) error {
	if err := request.ValidateACL(); err != nil {
		return err
	}
	_, err := fetchVersion(handler.backend, request, response)
	return err
}
