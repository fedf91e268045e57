package reporting

import (
	"context"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/control/fanout"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

const (
	// ListDamagedObjects returns a page, which may be empty, of the versions that are below full redundancy. No index
	// leads from a volume to its objects, so it scans them. It fails with metadata.ErrKeyMoved like a listing.
	ListDamagedObjects tablet.Method[DamageQuery, DamagePage] = "controller.ListDamagedObjects"
	// CheckDamage returns the zero value unless the filter may select a volume of the tablet.
	CheckDamage tablet.Method[DamageFilter, DamagedTablet] = "controller.CheckDamage"
	// AssessContents returns the Size and Health of at least the first foreign content. A freed one is healthy.
	AssessContents tablet.Method[AssessmentRequest, []DamagedObject] = "controller.AssessContents"
)

// DamageFilter selects the versions whose condition is MinCondition or worse.
type DamageFilter struct {
	MapVersion uint64
	// SilentNodes count as down.
	SilentNodes  []topology.NodeID
	MinCondition redundancy.Condition
}

// DamageQuery selects up to Limit versions.
type DamageQuery struct {
	DamageFilter
	metadata.ContentSpan
	// DamagedHomes is DamagedTablets.IDs.
	DamagedHomes []tablet.ID
	Limit        int
}

// AssessmentRequest names contents of a home whose keys are in another tablet.
type AssessmentRequest struct {
	DamageFilter
	Contents []metadata.ContentReference
}

// DamagePage has a nil Next at the end of its span.
type DamagePage struct {
	Objects []DamagedObject
	Next    *metadata.ContentPosition
}

// DamagedObject is a version or an unfinished upload, with the health of its worst row.
type DamagedObject struct {
	Position  metadata.ContentPosition
	VersionID metadata.VersionID
	UploadID  string
	Size      int64
	Health    redundancy.Health
}

// DamagedTablets have a volume that a filter may select.
type DamagedTablets struct {
	// IDs is ascending.
	IDs []tablet.ID
	// HasHome is false if each of them owns the keys of all its contents.
	HasHome bool
}

// DamagedTablet is the answer to CheckDamage.
type DamagedTablet struct {
	ID     tablet.ID
	IsHome bool
}

// ListDamagedTablets asks all object tablets.
func ListDamagedTablets(
	ctx context.Context, client *mapclient.Client, clusterMap *cluster.Map, filter DamageFilter,
) (tablets DamagedTablets, err error) {
	err = fanout.CallTablets(ctx, client, clusterMap, CheckDamage, filter, func(damaged DamagedTablet) {
		if damaged.ID != 0 {
			tablets.IDs = append(tablets.IDs, damaged.ID)
			tablets.HasHome = tablets.HasHome || damaged.IsHome
		}
	})
	slices.Sort(tablets.IDs)
	return tablets, err
}
