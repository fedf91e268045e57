package s3

import (
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
)

const (
	versionIDHeader    = "x-amz-version-id"
	deleteMarkerHeader = "x-amz-delete-marker"
)

func parseVersionID(text string) (metadata.VersionID, error) {
	id, err := metadata.ParseVersionID(text)
	if err != nil {
		return "", apierror.InvalidArgument.Errorf("%v", err)
	}
	return id, nil
}

// parseVersionParameter returns the versionId parameter, or "" if query has none.
func parseVersionParameter(query url.Values) (metadata.VersionID, error) {
	if !query.Has("versionId") {
		return "", nil
	}
	return parseVersionID(query.Get("versionId"))
}

func (call *call) setVersionID(id metadata.VersionID) {
	if id != "" {
		call.versionID = id
		call.setHeader(versionIDHeader, string(id))
	}
}

// setVersionHeaders describes a version that the request has read or written.
func (call *call) setVersionHeaders(version metadata.Object) {
	call.setVersionID(version.VersionID)
	if expiry := version.Expiry; !expiry.Time.IsZero() {
		call.setHeader("x-amz-expiration", fmt.Sprintf(`expiry-date="%s", rule-id="%s"`, expiry.Time.UTC().Format(http.TimeFormat), url.PathEscape(expiry.RuleID)))
	}
}

// annotateDeleteMarker sets the headers that describe the delete marker that has caused err, if any, and returns err.
func (call *call) annotateDeleteMarker(err error) error {
	if markerError, isMarker := errors.AsType[object.DeleteMarkerError](err); isMarker {
		call.setVersionID(markerError.Marker.VersionID)
		call.setHeader(deleteMarkerHeader, "true")
		if errors.Is(err, metadata.ErrDeleteMarker) {
			call.setHeader("Allow", http.MethodDelete)
			call.setHeader("Last-Modified", markerError.Marker.ModifiedAt.UTC().Format(http.TimeFormat))
		}
	}
	return err
}

func (call *call) lookUpVersion(id metadata.VersionID, selection metadata.PartSelection) (metadata.Object, []metadata.Part, error) {
	if selection.Limit > 0 {
		return call.backend.HeadObjectParts(call.ctx, call.bucket, call.key, id, selection)
	}
	version, err := call.backend.HeadObject(call.ctx, call.bucket, call.key, id)
	return version, nil, err
}

// fetchVersion returns the version that the request selects, and sets its ID in the response.
func (call *call) fetchVersion() (metadata.Object, error) {
	version, _, err := call.fetchVersionWithParts(metadata.PartSelection{})
	return version, err
}

func (call *call) fetchVersionWithParts(selection metadata.PartSelection) (metadata.Object, []metadata.Part, error) {
	id, err := parseVersionParameter(call.query)
	if err != nil {
		return metadata.Object{}, nil, err
	}
	version, parts, err := call.lookUpVersion(id, selection)
	if err == nil {
		call.setVersionID(version.VersionID)
	}
	return version, parts, call.annotateDeleteMarker(err)
}

// changeAttribute changes the version that the request selects, and sets its ID in the response.
func (call *call) changeAttribute(field metadata.AttributeField, values metadata.Attributes) error {
	id, err := parseVersionParameter(call.query)
	if err != nil {
		return err
	}
	change := metadata.AttributeChange{Field: field, Values: values, BypassesGovernance: call.isBypassRequested()}
	if id, err = call.backend.ChangeAttribute(call.ctx, call.bucket, call.key, id, change); err == nil {
		call.setVersionID(id)
	}
	return err
}

func (call *call) changeConfiguration(field metadata.ConfigurationField, values metadata.Configuration) error {
	return call.backend.ChangeConfiguration(call.ctx, call.bucket, metadata.ConfigurationChange{Field: field, Values: values})
}

func (call *call) getBucketVersioning() error {
	configuration, err := call.backend.GetConfiguration(call.ctx, call.bucket)
	if err != nil {
		return err
	}
	return call.writeResult("VersioningConfiguration", struct {
		Status metadata.Versioning `xml:",omitempty"`
	}{configuration.Versioning})
}

func (call *call) putBucketVersioning() error {
	var request struct {
		XMLName   xml.Name `xml:"VersioningConfiguration"`
		Status    metadata.Versioning
		MfaDelete string
	}
	switch err := call.decodeBody(&request); {
	case err != nil:
		return err
	case request.MfaDelete != "" && request.MfaDelete != "Disabled":
		return apierror.NotImplemented.Errorf("MfaDelete %q is not implemented", request.MfaDelete)
	case request.Status != metadata.VersioningEnabled && request.Status != metadata.VersioningSuspended:
		return apierror.MalformedXML.Errorf("Status %q is neither %s nor %s", request.Status, metadata.VersioningEnabled, metadata.VersioningSuspended)
	}
	return call.changeConfiguration(metadata.VersioningField, metadata.Configuration{Versioning: request.Status})
}

// versionEntry is a Version or DeleteMarker element. Clients rely on their common order.
type versionEntry struct {
	XMLName      xml.Name
	Key          xmlText
	VersionID    metadata.VersionID `xml:"VersionId"`
	IsLatest     bool
	LastModified string
	ETag         xmlText `xml:",omitempty"`
	Size         *int64
	StorageClass string `xml:",omitempty"`
	Owner        *owner
}

type listVersionsResult struct {
	Name                string
	KeyMarker           xmlText
	VersionIDMarker     metadata.VersionID `xml:"VersionIdMarker"`
	NextKeyMarker       xmlText            `xml:",omitempty"`
	NextVersionIDMarker metadata.VersionID `xml:"NextVersionIdMarker,omitempty"`
	MaxKeys             int
	listingFields
	Versions []versionEntry
}

func (call *call) listVersions() (err error) {
	query := metadata.ListQuery{After: call.query.Get("key-marker")}
	if idMarker := call.query.Get("version-id-marker"); idMarker != "" && query.After == "" {
		return apierror.InvalidArgument.Errorf("version-id-marker %q needs a key-marker", idMarker)
	} else if idMarker != "" {
		if query.AfterVersion, err = parseVersionID(idMarker); err != nil {
			return err
		}
	}
	listing, err := call.fetchListing(call.backend.ListVersions, query, "max-keys")
	if err != nil {
		return err
	}
	fields, entries := listing.splitEntries()
	nextMarker, _ := listing.getNextMarker()
	result := listVersionsResult{
		Name: call.bucket, KeyMarker: listing.encodeKey(query.After), VersionIDMarker: query.AfterVersion, MaxKeys: listing.query.Limit,
		NextKeyMarker: listing.encodeKey(nextMarker.Key), NextVersionIDMarker: nextMarker.Version.GetPosition(), listingFields: fields,
	}
	for _, entry := range entries {
		version := versionEntry{
			XMLName: xml.Name{Local: "DeleteMarker"}, Key: listing.encodeKey(entry.Key), VersionID: entry.Version.ID,
			IsLatest: entry.Version.IsLatest, LastModified: formatTimestamp(entry.ModifiedAt), Owner: call.getOwner(),
		}
		if !entry.Version.IsDeleteMarker {
			version.XMLName.Local, version.ETag, version.Size = "Version", formatETagElement(entry.ETag), &entry.Size
			version.StorageClass = formatStorageClass(entry.StorageClass)
		}
		result.Versions = append(result.Versions, version)
	}
	return call.writeResult("ListVersionsResult", result)
}
