package bucketapi

import (
	"encoding/xml"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/metadata/bucketmeta"
)

func (handler Handler) changeConfiguration(
	request *exchange.Request, field bucketmeta.ConfigurationField, values bucketmeta.Configuration,
) error {
	change := bucketmeta.ConfigurationChange{Field: field, Values: values}
	if field == bucketmeta.LifecycleField || field == bucketmeta.TagsField {
		// A raised quota takes effect at once.
		request.Caller.RefreshKey(request.Context)
		change.QuotaBytes = request.Caller.GetKey().Limits.QuotaBytes
	}
	return handler.backend.ChangeConfiguration(request.Context, request.Bucket, change)
}

// GetBucketVersioning serves the S3 operation of that name.
func (handler Handler) GetBucketVersioning(request *exchange.Request, response *exchange.Response) error {
	configuration, err := handler.backend.GetConfiguration(request.Context, request.Bucket)
	if err != nil {
		return err
	}
	response.SetHeader(exchange.StoreHeader, "true")
	return response.WriteResult("VersioningConfiguration", struct {
		Status bucketmeta.Versioning `xml:",omitempty"`
	}{configuration.Versioning})
}

// PutBucketVersioning serves the S3 operation of that name.
func (handler Handler) PutBucketVersioning(request *exchange.Request, _ *exchange.Response) error {
	var input struct {
		XMLName   xml.Name `xml:"VersioningConfiguration"`
		Status    bucketmeta.Versioning
		MfaDelete string
	}
	switch err := request.DecodeBody(&input); {
	case err != nil:
		return err
	case input.MfaDelete != "" && input.MfaDelete != "Disabled":
		return apierror.NotImplemented.Errorf("MfaDelete %q is not implemented", input.MfaDelete)
	case input.Status != bucketmeta.VersioningEnabled && input.Status != bucketmeta.VersioningSuspended:
		return apierror.MalformedXML.Errorf(
			"Status %q is neither %s nor %s", input.Status, bucketmeta.VersioningEnabled, bucketmeta.VersioningSuspended)
	}
	return handler.changeConfiguration(
		request, bucketmeta.VersioningField, bucketmeta.Configuration{Versioning: input.Status})
}

// GetBucketTagging serves the S3 operation of that name.
func (handler Handler) GetBucketTagging(request *exchange.Request, response *exchange.Response) error {
	configuration, err := handler.backend.GetConfiguration(request.Context, request.Bucket)
	if err != nil {
		return err
	}
	if len(configuration.Tags) == 0 {
		return apierror.NoSuchTagSet.Errorf("bucket %q has no tags", request.Bucket)
	}
	return response.WriteTags(configuration.Tags)
}

// PutBucketTagging serves the S3 operation of that name.
func (handler Handler) PutBucketTagging(request *exchange.Request, response *exchange.Response) error {
	tags, err := request.ReadTags(exchange.MaxBucketTagCount)
	if err != nil {
		return err
	}
	return response.WriteNoContent(
		handler.changeConfiguration(request, bucketmeta.TagsField, bucketmeta.Configuration{Tags: tags}),
	)
}

// DeleteBucketTagging serves the S3 operation of that name.
func (handler Handler) DeleteBucketTagging(request *exchange.Request, response *exchange.Response) error {
	return response.WriteNoContent(handler.changeConfiguration(request, bucketmeta.TagsField, bucketmeta.Configuration{}))
}
