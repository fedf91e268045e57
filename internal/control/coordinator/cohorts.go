package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/control/durability"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

const (
	cohortCheckInterval = time.Second
	// The tablets are asked about a repair once per this fraction of its age, which bounds the error of its duration.
	repairAgeFraction = 50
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

func importHistories(editor mapEditor, request ImportRequest) error {
	if err := editor.ValidateCohorts(slices.Sorted(maps.Keys(request.Cohorts))); err != nil {
		return err
	}
	for cohort, added := range request.Cohorts {
		stored, _, err := importTable.Get(editor.transaction, []byte(cohort))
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
			return errkind.Invalid.Errorf("cohort %s would have %d imported models, and the limit is %d: pass --replace", cohort, len(stored), maxImportedModels)
		}
		importTable.Put(editor.transaction, []byte(cohort), stored)
	}
	return nil
}

// updateCohortRecords observes every cohort under the current map, and stores the records that are due or that change reports as changed.
func (c *coordinator) updateCohortRecords(ctx context.Context, change func(*cohortRecord) bool) error {
	return tablet.UpdateLocally(ctx, c.leader, cohortLockKey, func(transaction *tablet.Transaction) error {
		loaded, err := c.loadSnapshot(transaction)
		if err != nil {
			return err
		}
		for cohort, nodes := range listCohortNodes(loaded.Map) {
			record, _, err := cohortTable.Get(transaction, []byte(cohort))
			if err != nil {
				return err
			}
			if isDue := record.observeCohort(nodes, loaded.GetPolicy(cohort).Profile, transaction.GetTime()); change(&record) || isDue {
				cohortTable.Put(transaction, []byte(cohort), record)
			}
		}
		return nil
	})
}

// observeCohorts records disk-days, failures and the durations of repairs.
func (c *coordinator) observeCohorts(ctx context.Context, clusterMap *cluster.Map) error {
	isRepairCheckDue := false
	err := c.updateCohortRecords(ctx, func(record *cohortRecord) bool {
		lostAt := record.getLatestUnrepairedLoss()
		isRepairCheckDue = isRepairCheckDue || !lostAt.IsZero() && time.Since(c.repairsCheckedAt) > c.leader.GetClock().GetTime().Sub(lostAt)/repairAgeFraction
		return false
	})
	if err != nil || !isRepairCheckDue {
		return err
	}
	c.repairsCheckedAt = time.Now()
	usageCtx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	usage, err := reporting.CollectCohortUsage(usageCtx, c.cluster, clusterMap)
	if err != nil {
		return err
	}
	return c.updateCohortRecords(ctx, func(record *cohortRecord) bool {
		return record.finishRepairs(clusterMap, usage, c.leader.GetClock().GetTime())
	})
}
