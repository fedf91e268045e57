package dashboard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"restripe/internal/admin/customeradmin"
)

const (
	// usageIntervalFactor is the interval between polls of the usage, in those of the status. A poll reads every
	// bucket.
	usageIntervalFactor = 5
	// The page shows the largest customers, and the largest buckets of each.
	shownCustomerCount = 20
	shownBucketCount   = 3
)

// usageSnapshot is the immutable result of the polls of the usage so far.
type usageSnapshot struct {
	// Error is the failure of the latest poll, or its report's gap. The other exported fields are from the latest
	// report without a gap, because a new leader of the root counts a silent tablet as empty.
	Error string `json:"error,omitempty"`
	// ObservedAt is zero before the first such report.
	ObservedAt    time.Time                     `json:"observed_at,omitzero"`
	CustomerCount int                           `json:"customer_count"`
	Largest       []customeradmin.CustomerUsage `json:"largest_customers"`
	// report is nil before the first poll, and while Error is set.
	report *customeradmin.UsageReport
}

func (monitor *Monitor) pollUsage(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	report, err := monitor.source.GetUsage(ctx, customeradmin.UsageQuery{AcceptsGap: true, AcceptsCached: true})
	if err == nil && report.Gap != "" {
		err = errors.New(report.Gap)
	}
	if err != nil {
		next := *monitor.usage.Load()
		next.Error, next.report = err.Error(), nil
		monitor.usage.Store(&next)
		return err
	}
	next := &usageSnapshot{ObservedAt: time.Now(), CustomerCount: len(report.Customers), report: report}
	for _, customer := range selectLargest(report.Customers, shownCustomerCount) {
		shown := *customer
		shown.Buckets, shown.DeletedBuckets = selectLargest(customer.Buckets, shownBucketCount), nil
		next.Largest = append(next.Largest, shown)
	}
	monitor.usage.Store(next)
	return nil
}

func selectLargest[Figures interface{ GetBilledBytes() int64 }](all []Figures, count int) []Figures {
	sorted := slices.SortedStableFunc(slices.Values(all), func(left, right Figures) int {
		return cmp.Compare(right.GetBilledBytes(), left.GetBilledBytes())
	})
	return sorted[:min(len(sorted), count)]
}

// usageMetric is a gauge of each customer or bucket. Those of the activity start again at each UTC midnight.
type usageMetric struct {
	suffix, help string
	getValue     func(*customeradmin.UsageFigures) float64
}

var usageMetrics = []usageMetric{
	{"logical_bytes", "Bytes in all versions.", func(f *customeradmin.UsageFigures) float64 {
		return float64(f.LogicalBytes)
	}},
	{
		"versions",
		"Versions, without delete markers.",
		func(f *customeradmin.UsageFigures) float64 { return float64(f.VersionCount) },
	},
	{"part_bytes", "Bytes in unfinished uploads.", func(f *customeradmin.UsageFigures) float64 {
		return float64(f.PartBytes)
	}},
	{
		"today_byte_seconds",
		"Stored bytes times seconds, today.",
		func(f *customeradmin.UsageFigures) float64 { return 3600 * f.ByteHours },
	},
	{"today_requests", "Requests today.", func(f *customeradmin.UsageFigures) float64 {
		return float64(f.RequestCount)
	}},
	{
		"today_ingress_bytes",
		"Bytes received today.",
		func(f *customeradmin.UsageFigures) float64 { return float64(f.IngressBytes) },
	},
	{"today_egress_bytes", "Bytes sent today.", func(f *customeradmin.UsageFigures) float64 {
		return float64(f.EgressBytes)
	}},
}

// usageCollector exports the customers or, because those are many more series, the buckets.
type usageCollector struct {
	monitor        *Monitor
	exportsBuckets bool
}

// Describe describes nothing, as for clusterCollector.
func (usageCollector) Describe(chan<- *prometheus.Desc) {}

// Collect exports no figure of a report with a gap, so that none is too low.
func (collector usageCollector) Collect(output chan<- prometheus.Metric) {
	report := collector.monitor.usage.Load().report
	if report == nil {
		return
	}
	if collector.exportsBuckets {
		writeBucketUsage(output, report.Customers)
	} else {
		writeCustomerUsage(output, report.Customers)
	}
}

func writeBucketUsage(output chan<- prometheus.Metric, customers []*customeradmin.CustomerUsage) {
	for _, metric := range usageMetrics {
		description := prometheus.NewDesc("restripe_bucket_"+metric.suffix, metric.help, []string{"customer", "bucket"},
			nil)
		for _, customer := range customers {
			for _, bucket := range customer.Buckets {
				output <- prometheus.MustNewConstMetric(
					description, prometheus.GaugeValue, metric.getValue(bucket), customer.Name, bucket.Name)
			}
		}
	}
}

func writeCustomerUsage(gauges gaugeWriter, customers []*customeradmin.CustomerUsage) {
	for _, customer := range customers {
		name := labels{"customer": customer.Name}
		for _, metric := range usageMetrics {
			gauges.write("restripe_customer_"+metric.suffix, metric.help, metric.getValue(&customer.UsageFigures), name)
		}
		gauges.write("restripe_customer_suspended", "1 if the customer is suspended.",
			convertBool(customer.IsSuspended), name)
		if customer.QuotaBytes > 0 {
			gauges.write("restripe_customer_quota_bytes", "Quota of the customer.", float64(customer.QuotaBytes), name)
		}
	}
}
