package usage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

func (f *fixture) addReport(process, sequence uint64) {
	record := DailyRecord{Key: DailyKey{Day: testDay, Customer: "alice"}, Activity: Activity{RequestCount: 1}}
	report := trafficReport{Gateway: 1, ID: reportID{process, sequence}, Records: []DailyRecord{record}}
	_, err := serveTrafficReport(f.t.Context(), f.root, tablet.RequestID{}, report)
	require.NoError(f.t, err)
}

// F807.
func TestLateReportOfAFormerProcessCountsOnce(t *testing.T) {
	f := newFixture(t)
	// The first copy of report 2 of process 7 arrives after its successors have reported.
	for _, id := range []reportID{{7, 1}, {3, 1}, {7, 1}, {5, 1}, {7, 1}, {3, 1}, {7, 2}, {5, 1}, {5, 2}, {7, 2}} {
		f.addReport(id.Process, id.Sequence)
	}
	require.EqualValues(t, 5, f.readDay(testDay)[0].Activity.RequestCount)
}

func TestReportsOfFormerProcessesExpire(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, tablet.UpdateLocally(t.Context(), f.root, "", func(transaction *tablet.Transaction) error {
		expired := addedReport{reportID{1, 1}, time.Now().Add(-formerReportLifetime - time.Minute)}
		reportTable.Put(transaction, trafficReport{Gateway: 1}.newProcessKey(1), expired)
		return nil
	}))
	f.addReport(2, 1)
	f.addReport(3, 1)
	rows, err := tablet.View(t.Context(), f.root, func(reader tablet.Reader) ([]table.Row[addedReport], error) {
		return reportTable.List(reader, table.Span{}, 10)
	})
	require.NoError(t, err)
	require.Len(t, rows, 2)
	require.Equal(t, []reportID{{3, 1}, {2, 1}}, []reportID{rows[0].Record.reportID, rows[1].Record.reportID})
}
