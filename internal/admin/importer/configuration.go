package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/sse"

	"restripe/internal/gateway/s3/exchange"
)

// bucketConfiguration has the settings that protect the versions of a bucket.
type bucketConfiguration struct {
	// versioning is empty if it has never been enabled.
	versioning string
	hasLock    bool
	retention  defaultRetention
	// encryption is the default, as a result of convertAlgorithm.
	encryption string
}

// defaultRetention is the zero value without one.
type defaultRetention struct {
	Mode        minio.RetentionMode
	Days, Years uint
}

func (retention defaultRetention) String() string {
	switch {
	case retention.Years > 0:
		return fmt.Sprintf("%s for %d years", retention.Mode, retention.Years)
	case retention.Days > 0:
		return fmt.Sprintf("%s for %d days", retention.Mode, retention.Days)
	}
	return ""
}

// covers reports whether retention is at least as long and as strict as other.
func (retention defaultRetention) covers(other defaultRetention) bool {
	return retention.Days+365*retention.Years >= other.Days+365*other.Years &&
		(retention.Mode == minio.Compliance || other.Mode != minio.Compliance)
}

// isUnsupported reports whether err says that a store lacks the operation.
func isUnsupported(err error) bool {
	return getStatus(err) == http.StatusNotImplemented || getStatus(err) == http.StatusMethodNotAllowed
}

// isAbsent reports whether err says that a store has no such setting. A refusal does not, because it could hide a lock.
// Nor does a 404 without an S3 code, or one that concerns the bucket or version itself.
func isAbsent(err error) bool {
	otherCodes := []string{"", minio.NoSuchBucket, minio.NoSuchKey, minio.NoSuchVersion}
	return isUnsupported(err) || getStatus(err) == http.StatusNotFound && !slices.Contains(otherCodes, getErrorCode(err))
}

// fetchSetting leaves document unchanged if the bucket lacks the setting. It returns the Date of a successful response,
// or else the local time.
func (b *bucket) fetchSetting(ctx context.Context, subresource, rootName string, document any) (now time.Time, err error) {
	read := request{method: http.MethodGet, query: url.Values{subresource: {""}}}
	err = retryTransientErrors(ctx, func() error {
		now = time.Now()
		err := b.streamRequest(ctx, read, func(received http.Header, body io.Reader) error {
			if date, err := http.ParseTime(received.Get("Date")); err == nil {
				now = date
			}
			b.isVersityGateway = received.Get("Server") == "VERSITYGW"
			if received.Get(exchange.StoreHeader) != "" {
				b.isRestripe = true
			}
			return decodeDocument(body, rootName, document)
		})
		// A store without the setting may ignore the parameter, and list the bucket.
		if isAbsent(err) || errors.Is(err, unexpectedRootError("ListBucketResult")) {
			return nil
		}
		return err
	})
	if err != nil {
		return now, fmt.Errorf("read the %s configuration: %w", subresource, err)
	}
	return now, nil
}

// loadConfiguration sets b.configuration, and reads the store's clock.
func (b *bucket) loadConfiguration(ctx context.Context) (time.Time, error) {
	var settings struct {
		Status, ObjectLockEnabled string
		Rules                     []struct {
			Retention defaultRetention `xml:"DefaultRetention"`
			Algorithm string           `xml:"ApplyServerSideEncryptionByDefault>SSEAlgorithm"`
		} `xml:"Rule"`
	}
	if _, err := b.fetchSetting(ctx, "encryption", "EncryptionConfiguration", &settings); err != nil {
		return time.Time{}, err
	}
	now, err := b.fetchSetting(ctx, "versioning", "VersioningConfiguration", &settings)
	if err != nil {
		return now, err
	}
	// S3 has no Object Lock without versioning, so a refusal hides none there. versitygw has.
	_, err = b.fetchSetting(ctx, "object-lock", "ObjectLockConfiguration", &settings)
	if err != nil && (settings.Status != "" || b.isVersityGateway || isTransient(err)) {
		return now, err
	}
	b.configuration = bucketConfiguration{versioning: settings.Status, hasLock: settings.ObjectLockEnabled == "Enabled"}
	for _, rule := range settings.Rules {
		if rule.Algorithm != "" {
			b.configuration.encryption = convertAlgorithm(rule.Algorithm)
		} else if rule.Retention.Mode != "" {
			b.configuration.retention = rule.Retention
		}
	}
	return now, nil
}

// prepareBuckets loads both configurations, raises the target's unless the run only verifies, and reports their
// differences.
func (run *importer) prepareBuckets(ctx context.Context) error {
	startedAt, err := run.source.loadConfiguration(ctx)
	if err != nil {
		return fmt.Errorf("read the source bucket %q: %w", run.source.name, err)
	}
	run.source.startedAt = startedAt
	if !run.options.VerifiesOnly {
		if err := run.target.raiseProtection(ctx, run.source.configuration); err != nil {
			return fmt.Errorf("prepare the target bucket %q: %w", run.target.name, err)
		}
	}
	if _, err := run.target.loadConfiguration(ctx); err != nil {
		return fmt.Errorf("read the target bucket %q: %w", run.target.name, err)
	}
	run.report.SettingDifferences = listSettingDifferences(run.source.configuration, run.target.configuration,
		run.options.VerifiesOnly)
	return run.checkBucketACL(ctx)
}

// raiseProtection creates the bucket if it is missing, and copies each setting in which source protects more.
func (b *bucket) raiseProtection(ctx context.Context, source bucketConfiguration) error {
	_, err := b.loadConfiguration(ctx)
	if getErrorCode(err) == minio.NoSuchBucket {
		// A concurrent import of another prefix may have created it.
		if err = b.core.MakeBucket(ctx, b.name, minio.MakeBucketOptions{}); getErrorCode(err) == minio.BucketAlreadyOwnedByYou {
			err = nil
		}
	}
	if err != nil {
		return err
	}
	current := b.configuration
	if source.encryption != "" && current.encryption == "" {
		rule := sse.Rule{Apply: sse.ApplySSEByDefault{SSEAlgorithm: source.encryption}}
		if err := b.core.SetBucketEncryption(ctx, b.name, &sse.Configuration{Rules: []sse.Rule{rule}}); err != nil {
			return fmt.Errorf("set the default encryption: %w", err)
		}
	}
	if !current.coversVersioning(source) {
		err := b.core.SetBucketVersioning(ctx, b.name, minio.BucketVersioningConfiguration{Status: source.getCopiedVersioning()})
		if err != nil {
			return fmt.Errorf("set the versioning: %w", err)
		}
	}
	retention := source.retention
	if !current.retention.covers(retention) && retention.covers(current.retention) {
		validity, unit := retention.Days, minio.Days
		if retention.Years > 0 {
			validity, unit = retention.Years, minio.Years
		}
		return b.core.SetObjectLockConfig(ctx, b.name, &retention.Mode, &validity, &unit)
	}
	if source.hasLock && !current.hasLock {
		return b.core.SetObjectLockConfig(ctx, b.name, nil, nil, nil)
	}
	return nil
}

// getCopiedVersioning returns the versioning of a copy of the bucket. The cluster's Object Lock requires it.
func (configuration bucketConfiguration) getCopiedVersioning() string {
	if configuration.hasLock {
		return minio.Enabled
	}
	return configuration.versioning
}

// coversVersioning reports whether configuration keeps every version that other does.
func (configuration bucketConfiguration) coversVersioning(other bucketConfiguration) bool {
	required := other.getCopiedVersioning()
	return configuration.versioning == required || configuration.versioning == minio.Enabled || required == ""
}

// listSettingDifferences omits the settings in which target protects more, unless isExact is true. Any default
// encryption of target suffices, because it may be that of its cluster.
func listSettingDifferences(source, target bucketConfiguration, isExact bool) []string {
	differences := []string{}
	for _, setting := range []struct {
		name           string
		source, target any
		isCovered      bool
	}{
		{"versioning", source.getCopiedVersioning(), target.versioning, !isExact && target.coversVersioning(source)},
		{"Object Lock", source.hasLock, target.hasLock, !isExact && target.hasLock},
		{"default retention", source.retention, target.retention, !isExact && target.retention.covers(source.retention)},
		{"default encryption", source.encryption, target.encryption, target.encryption != ""},
	} {
		if setting.source != setting.target && !setting.isCovered {
			err := newDifferenceError(setting.name, fmt.Sprint(setting.source), fmt.Sprint(setting.target))
			differences = append(differences, err.Error())
		}
	}
	return differences
}
