package s3

import (
	"encoding/xml"

	"restripe/internal/gateway/s3/apierror"
)

// Only access keys give access to a bucket. Every bucket and object therefore has the one ACL that gives its owner
// full control, as under S3's BucketOwnerEnforced setting, and a request for any other gets NotImplemented.

const (
	aclHeader           = "x-amz-acl"
	expectedOwnerHeader = "x-amz-expected-bucket-owner"
	fullControl         = "FULL_CONTROL"
	ownerEnforced       = "BucketOwnerEnforced"
)

type grantee struct {
	Namespace string `xml:"xmlns:xsi,attr"`
	Type      string `xml:"xsi:type,attr"`
	owner
}

type grant struct {
	Grantee    grantee
	Permission string
}

type aclDocument struct {
	XMLName xml.Name `xml:"AccessControlPolicy"`
	Owner   owner
	Grants  []grant `xml:"AccessControlList>Grant"`
}

// checkExpectedOwner compares the owner that a header names, if any, with that of all buckets that the caller can reach.
func (call *call) checkExpectedOwner(name string) error {
	if expected := call.header.Get(name); expected != "" && expected != call.caller.Customer {
		return apierror.AccessDenied.Errorf("%s is %q, but the access key belongs to %q", name, expected, call.caller.Customer)
	}
	return nil
}

// requireResource fails unless the bucket, or the object version, that the request names exists.
func (call *call) requireResource() error {
	if call.key == "" {
		return call.backend.HeadBucket(call.ctx, call.bucket)
	}
	_, err := call.fetchVersion()
	return err
}

// writeFixedResult sends a result that is the same for every bucket or object of the caller.
func (call *call) writeFixedResult(rootName string, result any) error {
	if err := call.requireResource(); err != nil {
		return err
	}
	return call.writeResult(rootName, result)
}

func (call *call) getACL() error {
	owner := *call.getOwner()
	return call.writeFixedResult("AccessControlPolicy", aclDocument{
		Owner: owner, Grants: []grant{{grantee{"http://www.w3.org/2001/XMLSchema-instance", "CanonicalUser", owner}, fullControl}},
	})
}

// putACL relies on aclRules, which admits only the canned ACLs that equal the fixed one.
func (call *call) putACL() error {
	document, err := call.readDocument()
	if err != nil {
		return err
	}
	if len(document) > 0 || call.header.Get(aclHeader) == "" {
		var request aclDocument
		if err := decodeDocument(document, &request); err != nil {
			return err
		}
		ownerID, grants := call.getOwner().ID, request.Grants
		if request.Owner.ID != "" && request.Owner.ID != ownerID || len(grants) != 1 || grants[0].Grantee.ID != ownerID || grants[0].Permission != fullControl {
			return apierror.NotImplemented.Errorf("the only implemented ACL grants %s to owner %q; give others access with access keys", fullControl, ownerID)
		}
	}
	return call.requireResource()
}

func (call *call) getPolicyStatus() error {
	return call.writeFixedResult("PolicyStatus", struct{ IsPublic bool }{})
}
