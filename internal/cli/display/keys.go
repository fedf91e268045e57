package display

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"restripe/internal/admin/customeradmin"
)

// PrintKeys prints one row per key, without its secret.
func PrintKeys(output io.Writer, keys []customeradmin.KeyReport) {
	table := newTable(output)
	fmt.Fprintln(table, "CUSTOMER\tACCESS KEY\tCREATED\tEXPIRES\tGRANTS")
	for _, key := range keys {
		expiry := "never"
		if !key.ExpiresAt.IsZero() {
			expiry = key.ExpiresAt.Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n",
			key.Customer, key.AccessKey, key.CreatedAt.Format(time.RFC3339), expiry, formatGrants(key))
	}
	table.Flush()
}

// PrintKey is PrintKeys for one key.
func PrintKey(output io.Writer, key customeradmin.KeyReport) {
	PrintKeys(output, []customeradmin.KeyReport{key})
}

func formatGrants(key customeradmin.KeyReport) string {
	if key.IsRevoked {
		return "revoked"
	}
	var grants []string
	for _, bucket := range slices.Sorted(maps.Keys(key.Grants)) {
		grants = append(grants, bucket+"="+cmp.Or(strings.Join(key.Grants[bucket], ","), "none"))
	}
	return strings.Join(grants, " ")
}
