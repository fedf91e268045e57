package object

import (
	"restripe/internal/base/release"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
)

func isLevel5Active(client *mapclient.Client) bool {
	return client.RPC.GetCredentials().GetLevels().Active >= release.Level5
}

// applyConditionLevel limits condition to the fields of the active level.
func (store *Store) applyConditionLevel(condition *metadata.WriteCondition) {
	store.applyFormatLevel(condition.Origin)
	condition.ReportsSourceChange = condition.ReportsSourceChange && isLevel5Active(store.cluster)
}

// applyFormatLevel limits origin, which may be nil, to the fields of the active level.
func (store *Store) applyFormatLevel(origin *metadata.Origin) {
	if origin != nil {
		origin.RecordsImport = isLevel5Active(store.cluster)
		origin.MayRestoreDeleted = origin.MayRestoreDeleted && origin.RecordsImport
	}
}
