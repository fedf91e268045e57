package display

import (
	"bufio"
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"time"

	"restripe/internal/admin/customeradmin"
	"restripe/internal/cluster"
	"restripe/internal/cluster/usage"
	"restripe/internal/config"
)

// usageScope says what a row of a usage report sums.
type usageScope string

const (
	customerScope      usageScope = "customer"
	bucketScope        usageScope = "bucket"
	deletedBucketScope usageScope = "deleted-bucket"
)

type usageRow struct {
	*customeradmin.UsageFigures
	scope    usageScope
	customer *customeradmin.CustomerUsage
	// bucket is empty in customerScope.
	bucket string
}

// listUsageRows yields each customer before its buckets.
func listUsageRows(report *customeradmin.UsageReport, includesBuckets bool) iter.Seq[usageRow] {
	return func(yield func(usageRow) bool) {
		for _, customer := range report.Customers {
			if !yield(usageRow{&customer.UsageFigures, customerScope, customer, ""}) {
				return
			}
			if !includesBuckets {
				continue
			}
			for index, bucket := range slices.Concat(customer.Buckets, customer.DeletedBuckets) {
				row := usageRow{bucket, bucketScope, customer, bucket.Name}
				if index >= len(customer.Buckets) {
					row.scope = deletedBucketScope
				}
				if !yield(row) {
					return
				}
			}
		}
	}
}

func (row usageRow) formatName() string {
	switch {
	case row.scope == bucketScope:
		return "  " + row.Name
	case row.scope == deletedBucketScope:
		return "  " + row.Name + " (deleted)"
	case row.customer.IsSuspended:
		return row.Name + " (suspended)"
	}
	return row.Name
}

func (row usageRow) formatQuota() string {
	quotaBytes := row.customer.QuotaBytes
	if row.scope != customerScope || quotaBytes == 0 {
		return "-"
	}
	return fmt.Sprintf("%d%% of %s", int64(100*float64(row.GetBilledBytes())/float64(quotaBytes)),
		FormatBytes(quotaBytes))
}

const activityHeadings = "GIB-HOURS\tREQUESTS\tINGRESS\tEGRESS"

func formatActivity(activity usage.Activity) string {
	return fmt.Sprintf("%.3f\t%d\t%s\t%s", activity.ByteHours/(1<<30), activity.RequestCount,
		FormatBytes(activity.IngressBytes), FormatBytes(activity.EgressBytes))
}

// PrintUsage prints one row per customer or bucket, or per day of each if isDaily.
func PrintUsage(output io.Writer, report *customeradmin.UsageReport, includesBuckets, isDaily bool) {
	// A tabwriter writes each cell separately.
	buffered := bufio.NewWriter(output)
	defer buffered.Flush()
	table := newTable(buffered)
	if isDaily {
		fmt.Fprintln(table, "CUSTOMER\tDATE\t"+activityHeadings)
	} else {
		fmt.Fprintln(table, "CUSTOMER\tSTORED\tVERSIONS\tUNFINISHED\tQUOTA\t"+activityHeadings)
	}
	for row := range listUsageRows(report, includesBuckets) {
		for _, day := range row.Days {
			fmt.Fprintf(table, "%s\t%s\t%s\n", row.formatName(), day.Date, formatActivity(day.Activity))
		}
		if !isDaily {
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\n", row.formatName(), FormatBytes(row.LogicalBytes),
				row.VersionCount, FormatBytes(row.PartBytes), row.formatQuota(), formatActivity(row.Activity))
		}
	}
	table.Flush()
	fmt.Fprintf(buffered, "\nThe last four columns cover %s to %s, in UTC.\n", report.FirstDay, report.LastDay)
}

// FormatRollback says what a usage report lacks.
func FormatRollback(rollback cluster.Rollback) string {
	end := "its restore"
	if !rollback.RestoredAt.IsZero() {
		end += " at " + rollback.RestoredAt.UTC().Format(time.RFC3339)
	}
	return fmt.Sprintf("the usage lacks the requests, ingress and egress between the backup of %s and %s",
		rollback.BackupTime.UTC().Format(time.RFC3339), end)
}

func appendIntegers(fields []string, values ...int64) []string {
	for _, value := range values {
		fields = append(fields, strconv.FormatInt(value, 10))
	}
	return fields
}

func appendActivity(fields []string, activity usage.Activity) []string {
	fields = append(fields, strconv.FormatFloat(activity.ByteHours, 'f', 0, 64))
	return appendIntegers(fields,
		activity.RequestCount, activity.WriteRequestCount, activity.IngressBytes, activity.EgressBytes)
}

// WriteUsageCSV writes the rows of PrintUsage, with the names and units of the JSON fields.
func WriteUsageCSV(output io.Writer, report *customeradmin.UsageReport, isDaily bool) error {
	headings := []string{"date"}
	if !isDaily {
		headings = []string{"logical_bytes", "version_count", "delete_marker_count", "part_bytes", "part_count"}
	}
	writer := csv.NewWriter(output)
	// Error returns the failure of any Write.
	_ = writer.Write(slices.Concat([]string{"scope", "customer", "bucket"}, headings,
		[]string{"byte_hours", "request_count", "write_request_count", "ingress_bytes", "egress_bytes"}))
	for row := range listUsageRows(report, true) {
		names := []string{string(row.scope), row.customer.Name, row.bucket}
		for _, day := range row.Days {
			_ = writer.Write(appendActivity(append(names, day.Date), day.Activity))
		}
		if !isDaily {
			fields := appendIntegers(names,
				row.LogicalBytes, row.VersionCount, row.DeleteMarkerCount, row.PartBytes, row.PartCount)
			_ = writer.Write(appendActivity(fields, row.Activity))
		}
	}
	writer.Flush()
	return writer.Error()
}

func formatLimit(limit int64, text string) string {
	if limit == 0 {
		return "none"
	}
	return text
}

// PrintCustomer prints the state and the limits of a customer.
func PrintCustomer(output io.Writer, customer customeradmin.CustomerReport) {
	state := "active"
	if customer.IsSuspended {
		state = "suspended"
	}
	table := newTable(output)
	fmt.Fprintln(table, "CUSTOMER\tSTATE\tQUOTA\tREQUEST RATE\tBANDWIDTH")
	fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", customer.Name, state,
		formatLimit(customer.QuotaBytes, config.Size(customer.QuotaBytes).String()),
		formatLimit(customer.RequestsPerSecond, fmt.Sprintf("%d/s", customer.RequestsPerSecond)),
		formatLimit(customer.BytesPerSecond, FormatBytes(customer.BytesPerSecond)+"/s"))
	table.Flush()
}

// FormatPurgeProgress returns one line.
func FormatPurgeProgress(report customeradmin.PurgeReport) string {
	return fmt.Sprintf("Deleted: buckets %d, versions %d (%s), unfinished uploads %d.", report.DeletedBucketCount,
		report.DeletedVersionCount, FormatBytes(report.DeletedBytes), report.AbortedUploadCount)
}

// PrintPurge prints the result of a purge that has run to its end.
func PrintPurge(output io.Writer, report customeradmin.PurgeReport) {
	fmt.Fprintln(output, FormatPurgeProgress(report))
	if len(report.LockedBuckets) == 0 {
		fmt.Fprintf(output, "Customer %s has no data left, and its keys are revoked.\n", report.Customer)
		return
	}
	table := newTable(output)
	fmt.Fprintln(table, "BUCKET\tLOCKED VERSIONS\tSIZE\tEXAMPLE")
	for _, bucket := range report.LockedBuckets {
		fmt.Fprintf(table, "%s\t%d\t%s\t%q\n",
			bucket.Name, bucket.VersionCount, FormatBytes(bucket.LogicalBytes), bucket.Example)
	}
	table.Flush()
}
