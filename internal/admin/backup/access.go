package backup

import (
	"slices"

	"restripe/internal/base/keyring"
	"restripe/internal/base/release"
	"restripe/internal/cluster"
)

// AccessReport says what a restore has done about the changes of keys and customers after its backup.
type AccessReport struct {
	// RepeatedRestrictions took effect before the cluster served a request.
	RepeatedRestrictions []cluster.Restriction `json:"repeated_restrictions,omitempty"`
	// MayLackRestrictions means that the nodes have not stored all of them: after a backup below level 5, or too
	// many.
	MayLackRestrictions bool `json:"may_lack_restrictions"`
	// InactiveMasterKey was activated after the backup, or is the newest of the administrator's file, and is not the
	// master key of the restored cluster.
	InactiveMasterKey keyring.Fingerprint `json:"inactive_master_key,omitempty"`
}

// planAccess sets rotatedRing. It fails if the administrator lacks a master key that was activated after the backup.
func (r *restorer) planAccess(options RestoreOptions) (report AccessReport, err error) {
	entries, isComplete := r.config.Restrictions.ListEntriesAfter(r.restrictions)
	report.MayLackRestrictions = !isComplete || r.clusterMap.Config.FormatVersion < release.Level5
	ring, masters := r.ring, options.MasterKeys
	var activated cluster.Restriction
	for _, entry := range entries {
		if entry.Kind == cluster.MasterKeyActivation {
			activated = entry
		} else {
			report.RepeatedRestrictions = append(report.RepeatedRestrictions, entry)
		}
	}
	fingerprint := keyring.Fingerprint(activated.Subject)
	switch index := slices.Index(masters.ListFingerprints(), fingerprint); {
	case fingerprint == "" || fingerprint == ring.GetMasterKey():
	case index >= 0:
		// Moving the key to the end keeps the later lines, one of which may wrap the backup's keys.
		if ring, err = ring.RotateKeys(append(slices.Clone(masters), masters[index])); err != nil {
			return report, err
		}
		ring.Revision++
		r.rotatedRing, report.RepeatedRestrictions = &ring, append(report.RepeatedRestrictions, activated)
	case options.MayLackMasterKey:
		report.InactiveMasterKey = fingerprint
		return report, nil
	default:
		return report, keyring.ErrMissingMasterKey.Errorf("master key %s was activated after the backup, and the "+
			"administrator's file lacks it: take the file from the host of a gateway", fingerprint)
	}
	if len(masters) > 0 && masters.GetNewest().Fingerprint != ring.GetMasterKey() {
		report.InactiveMasterKey = masters.GetNewest().Fingerprint
	}
	return report, nil
}
