package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFramesAreOverdueOnlyIfThePeerShouldHaveAcknowledgedThem(t *testing.T) {
	for name, test := range map[string]struct {
		expectsResponse bool
		// reported is nil if the peer sends nothing.
		reported        *frameCounts
		expectedOverdue bool
	}{
		"an unanswered request":   {expectsResponse: true, expectedOverdue: true},
		"an answered request":     {expectsResponse: true, reported: &frameCounts{appendLink: 1}},
		"the other link delivers": {expectsResponse: true, reported: &frameCounts{1, 0}, expectedOverdue: true},
		"a last response":         {},
		"a received response":     {reported: &frameCounts{appendLink: 1}},
		"a lost response":         {reported: &frameCounts{}, expectedOverdue: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var receipts peerReceipts
			_, isOverdue := receipts.noteSentFrame(appendLink, test.expectsResponse)
			require.False(t, isOverdue, name)
			time.Sleep(2 * receiptTimeout)
			var expectedCounts frameCounts
			if test.reported != nil {
				receipts.noteReceivedFrame(heartbeatLink, *test.reported)
				expectedCounts[heartbeatLink] = 1
			}
			counts, isOverdue := receipts.noteSentFrame(appendLink, true)
			require.Equal(t, test.expectedOverdue, isOverdue, name)
			require.Equal(t, expectedCounts, counts, name)
		})
	}
}
