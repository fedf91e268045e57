package exchange

import (
	"encoding/xml"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/xmldoc"
)

// Only access keys give access to a bucket. Every bucket and object therefore has the one ACL that gives its owner
// full control, as under S3's BucketOwnerEnforced setting, and a request for any other gets NotImplemented.

const fullControl = "FULL_CONTROL"

type grantee struct {
	Namespace string `xml:"xmlns:xsi,attr"`
	Type      string `xml:"xsi:type,attr"`
	Owner
}

type grant struct {
	Grantee    grantee
	Permission string
}

type aclDocument struct {
	XMLName xml.Name `xml:"AccessControlPolicy"`
	Owner   Owner
	Grants  []grant `xml:"AccessControlList>Grant"`
}

// WriteACL sends the ACL that every bucket and object of the caller has.
func (response *Response) WriteACL() error {
	grantee := grantee{"http://www.w3.org/2001/XMLSchema-instance", "CanonicalUser", *response.request.GetOwner()}
	document := aclDocument{Owner: grantee.Owner, Grants: []grant{{grantee, fullControl}}}
	return response.WriteResult("AccessControlPolicy", document)
}

// ValidateACL reads the body, and refuses any other ACL than that one. The route admits only canned ACLs that equal it.
func (request *Request) ValidateACL() error {
	document, err := request.ReadDocument()
	if err != nil || len(document) == 0 && request.Header.Get(ACLHeader) != "" {
		return err
	}
	var input aclDocument
	if err := xmldoc.Decode(document, &input); err != nil {
		return err
	}
	ownerID, grants := request.GetOwner().ID, input.Grants
	hasOtherOwner := input.Owner.ID != "" && input.Owner.ID != ownerID
	if hasOtherOwner || len(grants) != 1 || grants[0].Grantee.ID != ownerID || grants[0].Permission != fullControl {
		return apierror.NotImplemented.Errorf(
			"the only implemented ACL grants %s to owner %q; give others access with access keys", fullControl, ownerID)
	}
	return nil
}
