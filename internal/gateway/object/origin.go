package object

import (
	"restripe/internal/base/release"
	"restripe/internal/metadata"
)

// applyFormatLevel sets origin.RecordsImport, unless origin is nil.
func (store *Store) applyFormatLevel(origin *metadata.Origin) {
	if origin != nil {
		origin.RecordsImport = store.cluster.RPC.GetCredentials().GetLevels().Active >= release.Level5
	}
}
