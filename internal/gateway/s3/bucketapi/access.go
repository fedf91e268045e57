package bucketapi

import (
	"cmp"
	"encoding/xml"
	"slices"
	"strings"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/metadata/bucketmeta"
)

// Nothing is ever public, and a bucket's owner owns all of its objects. Every value of these two settings therefore
// holds already. They are stored only for the tools that set them and read them back.

const (
	ownerEnforced = "BucketOwnerEnforced"
	// deletedOwnership is stored by DeleteBucketOwnershipControls. The empty value stands for ownerEnforced.
	deletedOwnership = "none"
)

// Ownerships has the valid values of ObjectOwnership.
var Ownerships = []string{ownerEnforced, "BucketOwnerPreferred", "ObjectWriter"}

type ownershipDocument struct {
	XMLName   xml.Name `xml:"OwnershipControls"`
	Ownership string   `xml:"Rule>ObjectOwnership"`
}

// findOwnership returns the spelling of S3, or "".
func findOwnership(text string) string {
	index := slices.IndexFunc(Ownerships, func(ownership string) bool { return strings.EqualFold(ownership, text) })
	if index < 0 {
		return ""
	}
	return Ownerships[index]
}

// GetBucketOwnershipControls serves the S3 operation of that name.
func (handler Handler) GetBucketOwnershipControls(request *exchange.Request, response *exchange.Response) error {
	configuration, err := handler.backend.GetConfiguration(request.Context, request.Bucket)
	if err != nil {
		return err
	}
	if configuration.ObjectOwnership == deletedOwnership {
		return apierror.OwnershipControlsNotFound.Errorf("bucket %q has no ownership controls", request.Bucket)
	}
	ownership := cmp.Or(configuration.ObjectOwnership, ownerEnforced)
	return response.WriteResult("OwnershipControls", ownershipDocument{Ownership: ownership})
}

// PutBucketOwnershipControls serves the S3 operation of that name.
func (handler Handler) PutBucketOwnershipControls(request *exchange.Request, _ *exchange.Response) error {
	document, err := request.ReadDocument()
	if err != nil {
		return err
	}
	var input ownershipDocument
	if err := xmldoc.Decode(document, &input); err != nil {
		return err
	}
	if !slices.Contains(Ownerships, input.Ownership) {
		return apierror.MalformedXML.Errorf("ObjectOwnership %q is not one of %q", input.Ownership, Ownerships)
	}
	return handler.changeConfiguration(request, bucketmeta.ObjectOwnershipField,
		bucketmeta.Configuration{ObjectOwnership: input.Ownership})
}

// DeleteBucketOwnershipControls serves the S3 operation of that name.
func (handler Handler) DeleteBucketOwnershipControls(request *exchange.Request, response *exchange.Response) error {
	values := bucketmeta.Configuration{ObjectOwnership: deletedOwnership}
	return response.WriteNoContent(handler.changeConfiguration(request, bucketmeta.ObjectOwnershipField, values))
}

type publicAccessDocument struct {
	XMLName                                  xml.Name `xml:"PublicAccessBlockConfiguration"`
	BlockPublicAcls, IgnorePublicAcls        bool
	BlockPublicPolicy, RestrictPublicBuckets bool
}

// GetPublicAccessBlock serves the S3 operation of that name.
func (handler Handler) GetPublicAccessBlock(request *exchange.Request, response *exchange.Response) error {
	configuration, err := handler.backend.GetConfiguration(request.Context, request.Bucket)
	if err != nil {
		return err
	}
	block := configuration.PublicAccessBlock
	if block == nil {
		return apierror.NoSuchPublicAccessBlock.Errorf("bucket %q has no public access block", request.Bucket)
	}
	return response.WriteResult("PublicAccessBlockConfiguration", publicAccessDocument{
		BlockPublicAcls: block.BlocksACLs, IgnorePublicAcls: block.IgnoresACLs,
		BlockPublicPolicy: block.BlocksPolicy, RestrictPublicBuckets: block.RestrictsBucket,
	})
}

// PutPublicAccessBlock serves the S3 operation of that name.
func (handler Handler) PutPublicAccessBlock(request *exchange.Request, _ *exchange.Response) error {
	var input publicAccessDocument
	if err := request.DecodeBody(&input); err != nil {
		return err
	}
	block := &bucketmeta.PublicAccessBlock{
		BlocksACLs: input.BlockPublicAcls, IgnoresACLs: input.IgnorePublicAcls,
		BlocksPolicy: input.BlockPublicPolicy, RestrictsBucket: input.RestrictPublicBuckets,
	}
	return handler.changeConfiguration(
		request, bucketmeta.PublicAccessBlockField, bucketmeta.Configuration{PublicAccessBlock: block})
}

// DeletePublicAccessBlock serves the S3 operation of that name.
func (handler Handler) DeletePublicAccessBlock(request *exchange.Request, response *exchange.Response) error {
	return response.WriteNoContent(
		handler.changeConfiguration(request, bucketmeta.PublicAccessBlockField, bucketmeta.Configuration{}),
	)
}

// GetBucketACL serves the S3 operation of that name.
func (handler Handler) GetBucketACL(request *exchange.Request, response *exchange.Response) error {
	if err := handler.backend.HeadBucket(request.Context, request.Bucket); err != nil {
		return err
	}
	return response.WriteACL()
}

// PutBucketACL serves the S3 operation of that name.
func (handler Handler) PutBucketACL(request *exchange.Request, _ *exchange.Response) error {
	if err := request.ValidateACL(); err != nil {
		return err
	}
	return handler.backend.HeadBucket(request.Context, request.Bucket)
}

// GetBucketPolicyStatus serves the S3 operation of that name.
func (handler Handler) GetBucketPolicyStatus(request *exchange.Request, response *exchange.Response) error {
	if err := handler.backend.HeadBucket(request.Context, request.Bucket); err != nil {
		return err
	}
	return response.WriteResult("PolicyStatus", struct{ IsPublic bool }{})
}
