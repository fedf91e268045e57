package customeradmin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/admin/adminconn"
	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/cluster/usage"
	"restripe/internal/metadata"
)

// activityPageSize keeps a reply under 10 MiB.
const activityPageSize = 50_000

// storagePageSize keeps the buckets of a reply under 20 MiB.
const storagePageSize = 100_000

// UsageQuery selects a UsageReport.
type UsageQuery struct {
	// Customer is "" for all customers.
	Customer string
	// FirstDay and LastDay bound the period of the activity. 0 stands for today, at which the period ends at the
	// latest.
	FirstDay, LastDay usage.Day
	IncludesDays      bool
	// AcceptsGap returns a report although some tablets are missing, instead of waiting for them.
	AcceptsGap bool
	// AcceptsCached returns stored bytes that are a few seconds old, at no cost to the tablets.
	AcceptsCached bool
}

// UsageReport has what customers store at MeasuredAt, and their activity from FirstDay to LastDay.
type UsageReport struct {
	MeasuredAt time.Time `json:"measured_at"`
	FirstDay   string    `json:"from"`
	LastDay    string    `json:"to"`
	// Gap says why the stored bytes are not exact, or is empty.
	Gap string `json:"gap,omitempty"`
	// Rollbacks are the parts of the period whose requests, ingress and egress a restore has discarded.
	Rollbacks []cluster.Rollback `json:"rollbacks,omitempty"`
	// Customers and their buckets are ordered by name.
	Customers []*CustomerUsage `json:"customers"`
}

// UsageFigures are those of a bucket, or the totals of a customer.
type UsageFigures struct {
	Name string `json:"name"`
	metadata.BucketUsage
	usage.Activity
	// Days lacks the days without activity.
	Days []DailyActivity `json:"days,omitempty"`
}

// DailyActivity is the activity on one UTC date.
type DailyActivity struct {
	Date string `json:"date"`
	usage.Activity
}

// CustomerUsage has totals that also include the requests without a bucket.
type CustomerUsage struct {
	UsageFigures
	CustomerLimits
	Buckets []*UsageFigures `json:"buckets"`
	// DeletedBuckets have activity in the period, and no longer exist.
	DeletedBuckets []*UsageFigures `json:"deleted_buckets,omitempty"`
}

// GetUsage waits until every tablet has answered, unless query.AcceptsGap.
func (client *Client) GetUsage(ctx context.Context, query UsageQuery) (*UsageReport, error) {
	now, err := client.GetTime(ctx)
	if err != nil {
		return nil, err
	}
	if err := query.resolvePeriod(usage.GetDay(now)); err != nil {
		return nil, err
	}
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	fetchDay := func(ctx context.Context, day usage.Day) ([]usage.DailyRecord, error) {
		request := usage.ActivityRequest{Day: day, Customer: query.Customer}
		if clusterMap.FormatVersion >= release.Level5 {
			request.Limit = activityPageSize
		}
		return client.fetchActivity(ctx, request)
	}
	var builder *usageBuilder
	var records []usage.DailyRecord
	calls, callCtx := errgroup.WithContext(ctx)
	calls.Go(func() error {
		storage, err := client.fetchStorage(callCtx, query, clusterMap.FormatVersion)
		builder = newUsageBuilder(storage, query)
		return err
	})
	calls.Go(func() (err error) {
		records, err = fetchDay(callCtx, query.FirstDay)
		return err
	})
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	builder.addDay(query.FirstDay, records)
	for day := query.FirstDay + 1; day <= query.LastDay; day++ {
		if records, err = fetchDay(ctx, day); err != nil {
			return nil, err
		}
		builder.addDay(day, records)
	}
	if query.Customer != "" && len(builder.customers) == 0 {
		return nil, errkind.NotFound.Errorf("customer %q has no key, limit, bucket or activity", query.Customer)
	}
	builder.report.Rollbacks = clusterMap.ListRollbacks(query.FirstDay.GetStart(), (query.LastDay + 1).GetStart())
	return builder.finishReport(), nil
}

// fetchActivity returns all pages of request.
func (client *Client) fetchActivity(
	ctx context.Context, request usage.ActivityRequest,
) (records []usage.DailyRecord, err error) {
	for {
		page, err := adminconn.CallRoot(ctx, client.Conn, usage.GetActivity, request)
		if err != nil {
			return nil, err
		}
		records = append(records, page...)
		if request.Limit == 0 || len(page) < request.Limit {
			return records, nil
		}
		request.After = &page[len(page)-1].Key
	}
}

func (client *Client) fetchStorage(
	ctx context.Context, query UsageQuery, level release.Level,
) (storage usage.Storage, err error) {
	request := usage.StorageRequest{Customer: query.Customer, AcceptsCached: query.AcceptsCached}
	if level >= release.Level5 {
		request.Limit = storagePageSize
	}
	err = client.WaitUntil(ctx, func() (pending string, err error) {
		storage, err = usage.CollectStorage(request, func(request usage.StorageRequest) (usage.Storage, error) {
			return adminconn.CallRoot(ctx, client.Conn, usage.GetStorage, request)
		})
		if query.AcceptsGap {
			return "", err
		}
		return storage.Gap, err
	})
	return storage, err
}

func (query *UsageQuery) resolvePeriod(today usage.Day) error {
	query.LastDay = min(cmp.Or(query.LastDay, today), today)
	query.FirstDay = cmp.Or(query.FirstDay, query.LastDay)
	if query.FirstDay > query.LastDay {
		return errkind.Invalid.Errorf("the period begins on %s, after its end on %s", query.FirstDay, query.LastDay)
	}
	if oldest := today - usage.RetentionDays + 1; query.FirstDay < oldest {
		return errkind.Invalid.Errorf("the period begins on %s, and the cluster keeps only the %d days from %s",
			query.FirstDay, usage.RetentionDays, oldest)
	}
	return nil
}

type usageBuilder struct {
	report       *UsageReport
	includesDays bool
	customers    map[string]*CustomerUsage
	// buckets is indexed by customer and bucket, because a name can pass to another customer.
	buckets map[[2]string]*UsageFigures
}

func newUsageBuilder(storage usage.Storage, query UsageQuery) *usageBuilder {
	builder := &usageBuilder{
		report: &UsageReport{
			MeasuredAt: storage.MeasuredAt.UTC(), FirstDay: query.FirstDay.String(), LastDay: query.LastDay.String(),
			Gap: storage.Gap, Customers: []*CustomerUsage{},
		},
		includesDays: query.IncludesDays, customers: map[string]*CustomerUsage{},
		buckets: make(map[[2]string]*UsageFigures, len(storage.Buckets)),
	}
	for _, customer := range storage.Customers {
		builder.getCustomer(customer.Name).CustomerLimits = newCustomerLimits(customer)
	}
	for _, bucket := range storage.Buckets {
		customer := builder.getCustomer(bucket.Customer)
		figures := &UsageFigures{Name: bucket.Name, BucketUsage: bucket.Usage}
		customer.AddUsage(bucket.Usage, 1)
		customer.Buckets = append(customer.Buckets, figures)
		builder.buckets[[2]string{bucket.Customer, bucket.Name}] = figures
	}
	return builder
}

func (builder *usageBuilder) getCustomer(name string) *CustomerUsage {
	customer := builder.customers[name]
	if customer == nil {
		customer = &CustomerUsage{UsageFigures: UsageFigures{Name: name}, Buckets: []*UsageFigures{}}
		builder.customers[name] = customer
		builder.report.Customers = append(builder.report.Customers, customer)
	}
	return customer
}

// addDay must be called in the order of the days.
func (builder *usageBuilder) addDay(day usage.Day, records []usage.DailyRecord) {
	date := day.String()
	for _, record := range records {
		customer := builder.getCustomer(record.Key.Customer)
		builder.addActivity(&customer.UsageFigures, date, record.Activity)
		if record.Key.Bucket == "" {
			continue
		}
		key := [2]string{record.Key.Customer, record.Key.Bucket}
		if builder.buckets[key] == nil {
			builder.buckets[key] = &UsageFigures{Name: record.Key.Bucket}
			customer.DeletedBuckets = append(customer.DeletedBuckets, builder.buckets[key])
		}
		builder.addActivity(builder.buckets[key], date, record.Activity)
	}
}

func (builder *usageBuilder) addActivity(figures *UsageFigures, date string, activity usage.Activity) {
	figures.AddActivity(activity)
	if !builder.includesDays {
		return
	}
	if len(figures.Days) == 0 || figures.Days[len(figures.Days)-1].Date != date {
		figures.Days = append(figures.Days, DailyActivity{Date: date})
	}
	figures.Days[len(figures.Days)-1].AddActivity(activity)
}

func (builder *usageBuilder) finishReport() *UsageReport {
	customers := builder.report.Customers
	slices.SortFunc(customers, func(left, right *CustomerUsage) int { return cmp.Compare(left.Name, right.Name) })
	for _, customer := range customers {
		slices.SortFunc(customer.DeletedBuckets, func(left, right *UsageFigures) int {
			return cmp.Compare(left.Name, right.Name)
		})
	}
	return builder.report
}
