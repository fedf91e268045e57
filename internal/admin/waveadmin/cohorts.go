package waveadmin

import (
	"context"
	"slices"

	"restripe/internal/admin/adminconn"
	"restripe/internal/admin/describe"
	"restripe/internal/base/errkind"
	"restripe/internal/control/coordinator/advice"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

// Cohort is the state of one cohort, with its advice.
type Cohort = advice.Cohort

// AdviceReport is the advice for some cohorts.
type AdviceReport struct {
	Cohorts []Cohort `json:"cohorts"`
	// Conversion is the wave that ApplyAdvice has started, or nil.
	Conversion *ConversionReport `json:"conversion,omitempty"`
}

// RowCost compares the planner's conversion of one full row with the published bound, in chunks.
type RowCost struct {
	From    erasure.Profile     `json:"from"`
	To      erasure.Profile     `json:"to"`
	Planned erasure.Cost        `json:"planned"`
	Bound   erasure.AccessBound `json:"published_bound"`
}

// ValidateCohorts fails if one of names is not a cohort.
func (client *Client) ValidateCohorts(ctx context.Context, names []string) error {
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return err
	}
	return clusterMap.ValidateCohorts(names)
}

// ListCohorts returns the cohorts of names, or all of them if names is empty.
func (client *Client) ListCohorts(ctx context.Context, names []string) ([]Cohort, error) {
	if err := client.ValidateCohorts(ctx, names); err != nil {
		return nil, err
	}
	cohorts, err := adminconn.CallRoot(ctx, client.Conn, advice.ListCohorts, metadata.Empty{})
	return slices.DeleteFunc(cohorts, func(cohort Cohort) bool {
		return len(names) > 0 && !slices.Contains(names, cohort.Name)
	}), err
}

// ImportHistories stores the failure data of cohorts in one transaction.
func (client *Client) ImportHistories(ctx context.Context, request advice.ImportRequest) error {
	_, err := adminconn.CallRoot(ctx, client.Conn, advice.ImportHistories, request)
	return err
}

// ApplyAdvice starts one wave for all cohorts whose advice is a change. It returns nil if there is none.
// It ends no pause: it fails for the paused cohorts among those, after it has started the others.
func (client *Client) ApplyAdvice(ctx context.Context, cohorts []Cohort) (report *ConversionReport, err error) {
	var requestedCohorts, pausedCohorts []string
	for _, cohort := range cohorts {
		if request, isChange := cohort.GetWaveRequest(); isChange && cohort.IsPaused {
			pausedCohorts = append(pausedCohorts, cohort.Name)
		} else if isChange {
			request.KeepsPause = true
			if report, err = client.StartConversion(ctx, request); err != nil {
				return nil, err
			}
			requestedCohorts = append(requestedCohorts, request.Cohorts...)
			report.requestedCohorts = requestedCohorts
		}
	}
	if len(pausedCohorts) > 0 {
		return report, errkind.Conflict.Errorf("the advice is not applied to %s, where conversions are paused: run "+
			"`restripe convert resume` first", describe.JoinNames(pausedCohorts))
	}
	return report, nil
}

// PlanConversionWithBounds is PlanConversion with a RowCost for each profile that the selected cohorts would leave.
func (client *Client) PlanConversionWithBounds(
	ctx context.Context, request ConversionRequest,
) (*ConversionReport, error) {
	report, err := client.PlanConversion(ctx, request)
	if err != nil {
		return nil, err
	}
	if !report.Window.IsZero() {
		// Even a wave without transfers waits for the window to open.
		now := client.Cluster.Router.GetClock().GetTime()
		report.WindowSeconds = report.Window.GetElapsedSeconds(now, max(1, report.DurationSeconds))
	}
	cohorts, err := client.ListCohorts(ctx, request.Cohorts)
	if err != nil {
		return nil, err
	}
	code, to := client.Cluster.GetMap().Settings.Code, request.Profile
	for _, cohort := range cohorts {
		for _, from := range cohort.ListProfiles(code) {
			cost := RowCost{from, to, code.GetConversionCost(from, to, code.DataSlots), code.GetAccessBound(from, to)}
			if from != to && !slices.Contains(report.RowCosts, cost) {
				report.RowCosts = append(report.RowCosts, cost)
			}
		}
	}
	return report, nil
}
