package importer

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
)

const aclRootName = "AccessControlPolicy"

// aclDocument is the zero value for a store without ACLs.
type aclDocument struct {
	OwnerID string `xml:"Owner>ID"`
	Grants  []struct {
		Grantee    struct{ ID, URI, EmailAddress string }
		Permission string
	} `xml:"AccessControlList>Grant"`
}

// requirePrivate fails if acl grants anything to others than its owner, because the cluster has no such ACLs.
func (acl aclDocument) requirePrivate() error {
	var grants []string
	for _, grant := range acl.Grants {
		if name := cmp.Or(grant.Grantee.URI, grant.Grantee.EmailAddress, grant.Grantee.ID); name != acl.OwnerID && name != "" {
			grants = append(grants, grant.Permission+" to "+name)
		}
	}
	if len(grants) == 0 {
		return nil
	}
	return errDifferent.Errorf("the source's ACL grants %s, but a copy is private: pass --drop-acls to accept that",
		strings.Join(grants, ", "))
}

// checkVersionACL fails if a copy of listed would lose a grant. A read of listed must follow, because MinIO answers
// NoSuchKey for each version of a key whose latest is a delete marker.
func (run *importer) checkVersionACL(ctx context.Context, listed version) error {
	if run.options.DropsACLs {
		return nil
	}
	var acl aclDocument
	err := run.source.fetchSubresource(ctx, listed, "acl", aclRootName, &acl)
	if err != nil && getStatus(err) != http.StatusNotFound {
		return fmt.Errorf("read the ACL, which --drop-acls omits: %w", err)
	}
	return acl.requirePrivate()
}

// checkBucketACL reports the grants of the source bucket as a difference of the settings.
func (run *importer) checkBucketACL(ctx context.Context) error {
	if run.options.DropsACLs {
		return nil
	}
	var acl aclDocument
	if _, err := run.source.fetchSetting(ctx, "acl", aclRootName, &acl); err != nil {
		return fmt.Errorf("read the ACL of the source bucket %q, which --drop-acls omits: %w", run.source.name, err)
	}
	if err := acl.requirePrivate(); err != nil {
		run.report.SettingDifferences = append(run.report.SettingDifferences, err.Error())
	}
	return nil
}
