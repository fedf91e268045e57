package s3

import (
	"cmp"
	"encoding/xml"
	"slices"
	"strings"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
)

// Nothing is ever public, and a bucket's owner owns all of its objects. Every value of these two settings therefore
// holds already. They are stored only for the tools that set them and read them back.

const (
	ownershipHeader = "x-amz-object-ownership"
	// deletedOwnership is stored by DeleteBucketOwnershipControls. The empty value stands for ownerEnforced.
	deletedOwnership = "none"
)

var ownerships = []string{ownerEnforced, "BucketOwnerPreferred", "ObjectWriter"}

type ownershipDocument struct {
	XMLName   xml.Name `xml:"OwnershipControls"`
	Ownership string   `xml:"Rule>ObjectOwnership"`
}

// findOwnership returns the spelling of S3, or "".
func findOwnership(text string) string {
	index := slices.IndexFunc(ownerships, func(ownership string) bool { return strings.EqualFold(ownership, text) })
	if index < 0 {
		return ""
	}
	return ownerships[index]
}

func (call *call) getOwnershipControls() error {
	configuration, err := call.backend.GetConfiguration(call.ctx, call.bucket)
	if err != nil {
		return err
	}
	if configuration.ObjectOwnership == deletedOwnership {
		return apierror.OwnershipControlsNotFound.Errorf("bucket %q has no ownership controls", call.bucket)
	}
	ownership := cmp.Or(configuration.ObjectOwnership, ownerEnforced)
	return call.writeResult("OwnershipControls", ownershipDocument{Ownership: ownership})
}

func (call *call) putOwnershipControls() error {
	document, err := call.readDocument()
	if err != nil {
		return err
	}
	var request ownershipDocument
	if err := decodeDocument(document, &request); err != nil {
		return err
	}
	if !slices.Contains(ownerships, request.Ownership) {
		return apierror.MalformedXML.Errorf("ObjectOwnership %q is not one of %q", request.Ownership, ownerships)
	}
	return call.changeConfiguration(metadata.ObjectOwnershipField,
		metadata.Configuration{ObjectOwnership: request.Ownership})
}

func (call *call) deleteOwnershipControls() error {
	values := metadata.Configuration{ObjectOwnership: deletedOwnership}
	return call.writeNoContent(call.changeConfiguration(metadata.ObjectOwnershipField, values))
}

type publicAccessDocument struct {
	XMLName                                  xml.Name `xml:"PublicAccessBlockConfiguration"`
	BlockPublicAcls, IgnorePublicAcls        bool
	BlockPublicPolicy, RestrictPublicBuckets bool
}

func (call *call) getPublicAccessBlock() error {
	configuration, err := call.backend.GetConfiguration(call.ctx, call.bucket)
	if err != nil {
		return err
	}
	block := configuration.PublicAccessBlock
	if block == nil {
		return apierror.NoSuchPublicAccessBlock.Errorf("bucket %q has no public access block", call.bucket)
	}
	return call.writeResult("PublicAccessBlockConfiguration", publicAccessDocument{
		BlockPublicAcls: block.BlocksACLs, IgnorePublicAcls: block.IgnoresACLs,
		BlockPublicPolicy: block.BlocksPolicy, RestrictPublicBuckets: block.RestrictsBucket,
	})
}

func (call *call) putPublicAccessBlock() error {
	var request publicAccessDocument
	if err := call.decodeBody(&request); err != nil {
		return err
	}
	block := &metadata.PublicAccessBlock{
		BlocksACLs: request.BlockPublicAcls, IgnoresACLs: request.IgnorePublicAcls,
		BlocksPolicy: request.BlockPublicPolicy, RestrictsBucket: request.RestrictPublicBuckets,
	}
	return call.changeConfiguration(metadata.PublicAccessBlockField, metadata.Configuration{PublicAccessBlock: block})
}

func (call *call) deletePublicAccessBlock() error {
	return call.writeNoContent(call.changeConfiguration(metadata.PublicAccessBlockField, metadata.Configuration{}))
}
