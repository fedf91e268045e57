package object

import (
	"restripe/internal/base/release"
	"restripe/internal/metadata"
)

// applyFormatLevel limits origin, which may be nil, to the fields of the active level.
func (store *Store) applyFormatLevel(origin *metadata.Origin) {
	if origin != nil {
		origin.RecordsImport = store.cluster.RPC.GetCredentials().GetLevels().Active >= release.Level5
		origin.MayRestoreDeleted = origin.MayRestoreDeleted && origin.RecordsImport
	}
}
