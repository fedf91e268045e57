package bucketapi

import (
	"encoding/xml"
	"errors"
	"strings"

	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/metadata/bucketmeta"
)

type createBucketRequest struct {
	XMLName xml.Name `xml:"CreateBucketConfiguration"`
	// LocationConstraint has no effect: a cluster answers for every region.
	LocationConstraint string
	Tags               []exchange.Tag   `xml:"Tags>Tag"`
	Unknown            []xmldoc.Element `xml:",any"`
}

// CreateBucket serves the S3 operation of that name.
func (handler Handler) CreateBucket(request *exchange.Request, response *exchange.Response) error {
	document, err := request.ReadDocument()
	if err != nil {
		return err
	}
	var input createBucketRequest
	if len(document) > 0 {
		if err := xmldoc.Decode(document, &input); err != nil {
			return err
		}
		if err := xmldoc.RejectUnknownElements(input.Unknown); err != nil {
			return err
		}
	}
	configuration := bucketmeta.Configuration{ObjectOwnership: findOwnership(request.Header.Get(exchange.OwnershipHeader))}
	if configuration.Tags, err = exchange.CollectTags(input.Tags, exchange.MaxBucketTagCount); err != nil {
		return err
	}
	if strings.EqualFold(request.Header.Get(exchange.BucketLockHeader), "true") {
		configuration.Versioning = bucketmeta.VersioningEnabled
		configuration.ObjectLock.IsEnabled = true
	}
	if err := handler.checkNewName(request); err != nil {
		return err
	}
	hasOptions := input.LocationConstraint != "" || configuration.ObjectLock.IsEnabled || len(configuration.Tags) > 0
	err = handler.backend.CreateBucket(request.Context, request.Bucket, configuration)
	if errors.Is(err, bucketmeta.ErrBucketExists) && !hasOptions {
		// In its default region, S3 lets the owner create a bucket again.
		err = nil
	}
	if err != nil {
		return err
	}
	response.SetHeader("Location", "/"+request.Bucket)
	return nil
}

// checkNewName accepts the reserved name of an existing bucket, which clients create again before they write to it.
func (handler Handler) checkNewName(request *exchange.Request) error {
	nameErr := exchange.RejectReservedBucketName(request.Bucket)
	if nameErr == nil {
		return nil
	}
	err := handler.backend.HeadBucket(request.Context, request.Bucket)
	if errors.Is(err, bucketmeta.ErrNoSuchBucket) {
		return nameErr
	}
	return err
}

// HeadBucket serves the S3 operation of that name.
func (handler Handler) HeadBucket(request *exchange.Request, response *exchange.Response) error {
	if err := handler.backend.HeadBucket(request.Context, request.Bucket); err != nil {
		return err
	}
	response.SetHeader("x-amz-bucket-region", exchange.DefaultRegion)
	return nil
}

// DeleteBucket serves the S3 operation of that name.
func (handler Handler) DeleteBucket(request *exchange.Request, response *exchange.Response) error {
	return response.WriteNoContent(handler.backend.DeleteBucketIf(request.Context, request.Bucket,
		func(lock bucketmeta.ObjectLock) error {
			if lock.DefaultMode == "" {
				return nil
			}
			// The caller could create the bucket again, without its default retention.
			return requireDefaultRetentionRight(request)
		}))
}

// GetBucketLocation serves the S3 operation of that name.
func (handler Handler) GetBucketLocation(request *exchange.Request, response *exchange.Response) error {
	if err := handler.backend.HeadBucket(request.Context, request.Bucket); err != nil {
		return err
	}
	return response.WriteResult("LocationConstraint", struct{}{})
}
