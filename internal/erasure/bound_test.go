package erasure

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestCostsBesideAccessBounds checks the table of docs/design/codes.md.
func TestCostsBesideAccessBounds(t *testing.T) {
	for _, test := range []struct {
		dataSlots        int
		from, to         Profile
		nested, separate Cost
		bound            AccessBound
	}{
		{12, Profile{6, 3}, Profile{12, 3}, Cost{0, 0, 0}, Cost{6, 3, 0}, AccessBound{6, 3}},
		{12, Profile{12, 3}, Profile{6, 3}, Cost{6, 3, 8}, Cost{9, 6, 8}, AccessBound{9, 6}},
		{12, Profile{4, 3}, Profile{12, 3}, Cost{0, 0, 0}, Cost{9, 3, 0}, AccessBound{9, 3}},
		{12, Profile{12, 3}, Profile{4, 3}, Cost{8, 6, 12}, Cost{11, 9, 12}, AccessBound{11, 9}},
		{12, Profile{12, 3}, Profile{3, 3}, Cost{9, 9, 15}, Cost{12, 12, 15}, AccessBound{12, 12}},
		{12, Profile{4, 3}, Profile{6, 3}, Cost{5, 3, 4}, Cost{11, 6, 4}, AccessBound{10, 6}},
		{12, Profile{6, 3}, Profile{4, 3}, Cost{7, 6, 8}, Cost{10, 9, 8}, AccessBound{10, 9}},
		{12, Profile{12, 3}, Profile{12, 2}, Cost{0, 0, 0}, Cost{0, 0, 0}, AccessBound{0, 0}},
		{12, Profile{12, 2}, Profile{12, 3}, Cost{12, 1, 12}, Cost{12, 1, 12}, AccessBound{12, 1}},
		{24, Profile{6, 3}, Profile{24, 3}, Cost{0, 0, 0}, Cost{12, 3, 0}, AccessBound{12, 3}},
		{24, Profile{24, 3}, Profile{12, 3}, Cost{12, 3, 14}, Cost{15, 6, 14}, AccessBound{15, 6}},
	} {
		nested, separate := Code{test.dataSlots, 3, Nested}, Code{test.dataSlots, 3, Separate}
		require.Equal(t, []any{test.nested, test.separate, test.bound}, []any{
			nested.GetConversionCost(
				test.from,
				test.to,
				test.dataSlots,
			),
			separate.GetConversionCost(test.from, test.to, test.dataSlots),
			nested.GetAccessBound(test.from, test.to),
		}, "%s to %s", test.from, test.to)
	}
}

// The Separate basis is within the published model, so it must never beat the bound. It must meet it in the merge and
// split regimes.
func TestSeparateBasisMeetsAccessBound(t *testing.T) {
	for _, code := range []Code{{12, 4, Separate}, {24, 3, Separate}} {
		for _, from := range code.ListProfiles() {
			for _, to := range code.ListProfiles() {
				cost, bound := code.GetConversionCost(from, to, code.DataSlots), code.GetAccessBound(from, to)
				require.GreaterOrEqual(t, cost.DiskRead, bound.DiskRead, "%s to %s", from, to)
				require.Equal(t, bound.DiskWrite, cost.DiskWrite, "%s to %s", from, to)
				isMergeOrSplit := from.DataCount%to.DataCount == 0 || to.DataCount%from.DataCount == 0
				if isMergeOrSplit && from.ParityCount == to.ParityCount && to.ParityCount <= min(from.DataCount, to.DataCount) {
					require.Equal(t, bound.DiskRead, cost.DiskRead, "%s to %s", from, to)
				}
			}
		}
	}
}
