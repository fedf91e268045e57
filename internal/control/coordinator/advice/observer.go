// Package advice records the failures and repairs of each cohort, and recommends a profile from them.
//
// It starts a wave only if the settings ask for that, and never against an administrator's pause or cancellation.
package advice

import (
	"context"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/wave"
	"restripe/internal/control/durability"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/leaderterm"
	"restripe/internal/tablet/table"
)

const (
	cohortCheckInterval = time.Second
	// The tablets are asked about a repair once per this fraction of its age, which bounds the error of its duration.
	repairAgeFraction = 50
	usageTimeout      = 10 * time.Second
	maxImportedModels = 16
	cohortLockKey     = "cohorts"
)

// Both tables have the cohort's name as their key.
const (
	cohortTable table.Table[cohortRecord]   = 'H'
	importTable table.Table[ModelHistories] = 'I'
)

// ImportHistories stores failure data. An imported day replaces the same day of the same model.
const ImportHistories tablet.Method[ImportRequest, metadata.Empty] = "coordinator.ImportHistories"

// ModelHistories holds the history of each drive model.
type ModelHistories map[string]durability.History

// ImportRequest holds the imported models of each cohort.
type ImportRequest struct {
	Cohorts map[string]ModelHistories
	// ShouldReplace first deletes all that has been imported for these cohorts.
	ShouldReplace bool
}

// Observer keeps the failure record of each cohort, and advises on its profile, during one term.
type Observer struct {
	root  mapstore.Root
	waves *wave.Tracker
	// repairsCheckedAt belongs to observeCohorts.
	repairsCheckedAt time.Time
}

// NewObserver returns the observer of root's term. It previews and starts waves through waves.
func NewObserver(root mapstore.Root, waves *wave.Tracker) *Observer {
	return &Observer{root: root, waves: waves}
}

// RegisterHandlers makes host serve the package's methods of the root tablet.
func RegisterHandlers(host *tablet.Host, store *mapstore.Store, lookup leaderterm.Lookup[Observer]) {
	mapstore.HandleUpdate(store, host, ImportHistories, importHistories)
	leaderterm.Handle(lookup, host, ListCohorts, (*Observer).listCohorts)
}

// ListTasks returns the periodic work of the observer.
func (observer *Observer) ListTasks() []mapstore.Task {
	return []mapstore.Task{
		{Description: "observe cohorts", Interval: cohortCheckInterval, Run: observer.observeCohorts},
		{Description: "apply advice", Interval: adviceCheckInterval, Run: observer.applyAdvice},
	}
}

// ListUnrepairedNodes records the current outages, and returns the nodes whose repair has not ended.
func (observer *Observer) ListUnrepairedNodes(ctx context.Context) (map[topology.NodeID]bool, error) {
	isUnrepaired := map[topology.NodeID]bool{}
	err := observer.updateCohortRecords(ctx, func(record *cohortRecord) bool {
		for id, entry := range record.Outages {
			isUnrepaired[id] = isUnrepaired[id] || !entry.IsRepaired
		}
		return false
	})
	return isUnrepaired, err
}

func importHistories(editor mapstore.Editor, request ImportRequest) error {
	if err := editor.ValidateCohorts(slices.Sorted(maps.Keys(request.Cohorts))); err != nil {
		return err
	}
	for cohort, added := range request.Cohorts {
		stored, _, err := importTable.Get(editor.Transaction, []byte(cohort))
		if err != nil {
			return err
		}
		if stored == nil || request.ShouldReplace {
			stored = ModelHistories{}
		}
		for model, history := range added {
			if stored[model] == nil {
				stored[model] = durability.History{}
			}
			maps.Copy(stored[model], history)
			stored[model].DropOldDays()
		}
		if len(stored) > maxImportedModels {
			return errkind.Invalid.Errorf("cohort %s would have %d imported models, and the limit is %d: pass "+
				"--replace", cohort, len(stored), maxImportedModels)
		}
		importTable.Put(editor.Transaction, []byte(cohort), stored)
	}
	return nil
}

// updateCohortRecords observes every cohort under the current map, and stores the records that are due or that change
// reports as changed.
func (observer *Observer) updateCohortRecords(ctx context.Context, change func(*cohortRecord) bool) error {
	return tablet.UpdateLocally(ctx, observer.root.Leader, cohortLockKey, func(transaction *tablet.Transaction) error {
		loaded, err := observer.root.Store.LoadMap(transaction)
		if err != nil {
			return err
		}
		for cohort, nodes := range listCohortNodes(loaded) {
			record, _, err := cohortTable.Get(transaction, []byte(cohort))
			if err != nil {
				return err
			}
			outages, now := record.Outages, transaction.GetTime()
			isDue := record.observeCohort(nodes, loaded.GetPolicy(cohort).Profile, now)
			if loaded.FormatVersion >= release.Level5 && record.countReplacedDisks(nodes, outages, now) {
				isDue = true
			}
			if change(&record) || isDue {
				cohortTable.Put(transaction, []byte(cohort), record)
			}
		}
		return nil
	})
}

// observeCohorts records disk-days, failures and the durations of repairs.
func (observer *Observer) observeCohorts(ctx context.Context, clusterMap *cluster.Map) error {
	isRepairCheckDue := false
	err := observer.updateCohortRecords(ctx, func(record *cohortRecord) bool {
		lostAt := record.getLatestUnrepairedLoss()
		isRepairCheckDue = isRepairCheckDue ||
			!lostAt.IsZero() && time.Since(observer.repairsCheckedAt) > observer.root.GetTime().Sub(lostAt)/repairAgeFraction
		return false
	})
	if err != nil || !isRepairCheckDue {
		return err
	}
	observer.repairsCheckedAt = time.Now()
	usageCtx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	usage, err := reporting.CollectCohortUsage(usageCtx, observer.root.Client, clusterMap)
	if err != nil {
		return err
	}
	return observer.updateCohortRecords(ctx, func(record *cohortRecord) bool {
		return record.finishRepairs(clusterMap, usage, observer.root.GetTime())
	})
}
