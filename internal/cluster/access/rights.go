package access

import (
	"slices"
	"strings"

	"restripe/internal/base/errkind"
)

// Rights is a set of operations on a bucket. The bit positions are part of the stored format.
type Rights uint8

// The rights, in the order of rightNames.
const (
	// Read allows reading and listing objects, versions and uploads.
	Read Rights = 1 << iota
	// Write allows storing objects, and setting their tags.
	Write
	// Delete allows deleting keys, which in a versioned bucket only adds a delete marker.
	Delete
	// Manage allows creating, configuring and deleting the bucket, and releasing legal holds.
	Manage
	// BypassGovernance allows a request to override retention in governance mode.
	BypassGovernance
	// DeleteVersion, with Delete, allows a deletion that names a version.
	DeleteVersion
	// SetRetention allows setting a retention or legal hold with Write, and a default retention with Manage.
	SetRetention
	// Import, with Write or Delete, allows a new version to keep an ID, time and ETag, and to lack the default
	// retention.
	Import

	AllRights = Read | Write | Delete | Manage | BypassGovernance | DeleteVersion | SetRetention | Import
)

var rightNames = []string{
	"read", "write", "delete", "manage", "bypass-governance", "delete-version", "set-retention", "import",
}

// addFormerlyImplied returns the rights that allow what these did before DeleteVersion and SetRetention existed.
func (rights Rights) addFormerlyImplied() Rights {
	if rights&Delete != 0 {
		rights |= DeleteVersion
	}
	if rights&(Write|Manage) != 0 {
		rights |= SetRetention
	}
	return rights
}

// ListNames returns the name of each right in the set.
func (rights Rights) ListNames() []string {
	names := []string{}
	for index, name := range rightNames {
		if rights&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}

func (rights Rights) String() string {
	if rights == 0 {
		return "none"
	}
	return strings.Join(rights.ListNames(), ",")
}

// Set parses a comma-separated list of rights, "all" or "none". With Type, it implements pflag.Value.
func (rights *Rights) Set(text string) error {
	var parsed Rights
	for name := range strings.SplitSeq(strings.ToLower(text), ",") {
		name = strings.TrimSpace(name)
		switch index := slices.Index(rightNames, name); {
		case index >= 0:
			parsed |= 1 << index
		case name == "all":
			parsed = AllRights
		case name != "none":
			return errkind.Invalid.Errorf("unknown right %q: expected all, none, or a list of %s", name,
				strings.Join(rightNames, ", "))
		}
	}
	*rights = parsed
	return nil
}

// Type returns the placeholder of a flag's value.
func (*Rights) Type() string { return "rights" }
