package listapi

import (
	"encoding/xml"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/metadata"
)

// versionEntry is a Version or DeleteMarker element. Clients rely on their common order.
type versionEntry struct {
	XMLName      xml.Name
	Key          xmldoc.Text
	VersionID    metadata.VersionID `xml:"VersionId"`
	IsLatest     bool
	LastModified string
	ETag         xmldoc.Text `xml:",omitempty"`
	Size         *int64
	StorageClass string `xml:",omitempty"`
	Owner        *exchange.Owner
}

type listVersionsResult struct {
	Name                string
	KeyMarker           xmldoc.Text
	VersionIDMarker     metadata.VersionID `xml:"VersionIdMarker"`
	NextKeyMarker       xmldoc.Text        `xml:",omitempty"`
	NextVersionIDMarker metadata.VersionID `xml:"NextVersionIdMarker,omitempty"`
	MaxKeys             int
	listingFields
	Versions []versionEntry
}

// ListObjectVersions serves the S3 operation of that name.
func (handler Handler) ListObjectVersions(request *exchange.Request, response *exchange.Response) (err error) {
	query := metadata.ListQuery{After: request.Query.Get("key-marker")}
	if idMarker := request.Query.Get("version-id-marker"); idMarker != "" && query.After == "" {
		return apierror.InvalidArgument.Errorf("version-id-marker %q needs a key-marker", idMarker)
	} else if idMarker != "" {
		if query.AfterVersion, err = exchange.ParseVersionID(idMarker); err != nil {
			return err
		}
	}
	listing, err := handler.fetchListing(request, handler.backend.ListVersions, query, "max-keys")
	if err != nil {
		return err
	}
	fields, entries := listing.splitEntries()
	nextMarker, _ := listing.getNextMarker()
	result := listVersionsResult{
		Name: request.Bucket, KeyMarker: listing.encodeKey(query.After), VersionIDMarker: query.AfterVersion,
		MaxKeys:       listing.query.Limit,
		NextKeyMarker: listing.encodeKey(nextMarker.Key), NextVersionIDMarker: nextMarker.Version.GetPosition(),
		listingFields: fields,
	}
	for _, entry := range entries {
		version := versionEntry{
			XMLName: xml.Name{Local: "DeleteMarker"}, Key: listing.encodeKey(entry.Key), VersionID: entry.Version.ID,
			IsLatest: entry.Version.IsLatest, LastModified: xmldoc.FormatTimestamp(entry.ModifiedAt), Owner: request.GetOwner(),
		}
		if !entry.Version.IsDeleteMarker {
			version.XMLName.Local, version.ETag, version.Size = "Version", exchange.FormatETagElement(entry.ETag), &entry.Size
			version.StorageClass = exchange.FormatStorageClass(entry.StorageClass)
		}
		result.Versions = append(result.Versions, version)
	}
	return response.WriteResult("ListVersionsResult", result)
}
