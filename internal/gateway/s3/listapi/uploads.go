package listapi

import (
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/metadata"
)

type uploadEntry struct {
	Key              xmldoc.Text
	UploadID         string `xml:"UploadId"`
	Initiator, Owner *exchange.Owner
	StorageClass     string
	Initiated        string
}

type listUploadsResult struct {
	Bucket                   string
	KeyMarker, NextKeyMarker xmldoc.Text
	UploadIDMarker           string `xml:"UploadIdMarker"`
	NextUploadIDMarker       string `xml:"NextUploadIdMarker"`
	MaxUploads               int
	listingFields
	Uploads []uploadEntry `xml:"Upload"`
}

// ListMultipartUploads serves the S3 operation of that name.
func (handler Handler) ListMultipartUploads(request *exchange.Request, response *exchange.Response) (err error) {
	query, idMarker := metadata.ListQuery{After: request.Query.Get("key-marker")}, request.Query.Get("upload-id-marker")
	if query.After != "" && idMarker != "" {
		if query.AfterUpload, err = metadata.ParseUploadID(idMarker); err != nil {
			return apierror.InvalidArgument.Errorf("invalid upload-id-marker: %v", err)
		}
	}
	listing, err := handler.fetchListing(request, handler.backend.ListUploads, query, "max-uploads")
	if err != nil {
		return err
	}
	fields, entries := listing.splitEntries()
	result := listUploadsResult{
		Bucket: request.Bucket, KeyMarker: listing.encodeKey(query.After), UploadIDMarker: idMarker,
		MaxUploads: listing.query.Limit, listingFields: fields,
	}
	for _, entry := range entries {
		result.Uploads = append(result.Uploads, uploadEntry{
			Key: listing.encodeKey(entry.Key), UploadID: entry.Upload.String(), Initiator: request.GetOwner(),
			Owner:        request.GetOwner(),
			StorageClass: exchange.FormatStorageClass(entry.StorageClass), Initiated: xmldoc.FormatTimestamp(entry.ModifiedAt),
		})
	}
	if nextMarker, exists := listing.getNextMarker(); exists {
		result.NextKeyMarker = listing.encodeKey(nextMarker.Key)
		if !nextMarker.IsPrefix {
			result.NextUploadIDMarker = nextMarker.Upload.String()
		}
	}
	return response.WriteResult("ListMultipartUploadsResult", result)
}
