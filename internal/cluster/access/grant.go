package access

import (
	"slices"
	"strings"
	"unicode/utf8"

	"restripe/internal/base/errkind"
)

const (
	// AllBuckets is the bucket name of the grants that apply wherever no grant of the bucket itself does.
	AllBuckets = "*"
	// maxPrefixSize is that of an object key.
	maxPrefixSize = 1024
)

// Grant gives Rights on the object keys that begin with Prefix, in Bucket, which is a name or AllBuckets.
type Grant struct {
	Bucket, Prefix string
	Rights         Rights
}

func (grant Grant) getScope() string {
	if grant.Prefix == "" {
		return grant.Bucket
	}
	return grant.Bucket + "/" + grant.Prefix
}

// ValidatePrefix refuses a prefix that matches no object key, or looks like a pattern.
func ValidatePrefix(prefix string) error {
	switch {
	case prefix == "" || len(prefix) > maxPrefixSize || !utf8.ValidString(prefix):
		return errkind.Invalid.Errorf("the prefix must have 1 to %d bytes of UTF-8", maxPrefixSize)
	case strings.HasSuffix(prefix, "*"):
		return errkind.Invalid.Errorf("prefix %q is compared literally: remove the final *", prefix)
	}
	return nil
}

// Grants maps BUCKET, or BUCKET/PREFIX, to rights. Exactly one grant decides on an object key: that of its bucket with
// the longest matching prefix, or else that of AllBuckets with the longest.
type Grants map[string]Rights

// GetRights returns the rights on an object key. For the empty key they are those on the bucket itself.
func (grants Grants) GetRights(bucket, objectKey string) (rights Rights) {
	bestRank := -1
	for scope, granted := range grants {
		name, prefix, _ := strings.Cut(scope, "/")
		rank := len(prefix)
		if name != AllBuckets {
			rank += maxPrefixSize + 1
		}
		if (name == bucket || name == AllBuckets) && rank > bestRank && strings.HasPrefix(objectKey, prefix) {
			rights, bestRank = granted, rank
		}
	}
	return rights
}

// GetCommonRights returns the rights that hold for every object key with prefix.
func (grants Grants) GetCommonRights(bucket, prefix string) Rights {
	rights := AllRights
	grants.visitRights(bucket, prefix, func(nested Rights) { rights &= nested })
	return rights
}

// GetAnyRights returns the rights that hold for some object key of a bucket.
func (grants Grants) GetAnyRights(bucket string) (rights Rights) {
	grants.visitRights(bucket, "", func(nested Rights) { rights |= nested })
	return rights
}

// visitRights visits each set of rights that an object key with prefix can have.
func (grants Grants) visitRights(bucket, prefix string, visit func(Rights)) {
	visit(grants.GetRights(bucket, prefix))
	var ownPrefixes []string
	for scope, granted := range grants {
		if name, nested, _ := strings.Cut(scope, "/"); name == bucket {
			ownPrefixes = append(ownPrefixes, nested)
			if nested != prefix && strings.HasPrefix(nested, prefix) {
				visit(granted)
			}
		}
	}
	// A grant of AllBuckets decides on its own prefix, unless one of the bucket does, which has been visited.
	for scope, granted := range grants {
		nested, isShared := strings.CutPrefix(scope, AllBuckets+"/")
		if isShared && nested != prefix && strings.HasPrefix(nested, prefix) &&
			!slices.ContainsFunc(ownPrefixes, func(own string) bool { return strings.HasPrefix(nested, own) }) {
			visit(granted)
		}
	}
}
