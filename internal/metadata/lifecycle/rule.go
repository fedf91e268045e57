// Package lifecycle holds S3 lifecycle rules, and decides without I/O when they expire a version or an upload.
package lifecycle

import (
	"slices"
	"strings"
	"time"
)

const day = 24 * time.Hour

// Rule statuses.
const (
	Enabled  = "Enabled"
	Disabled = "Disabled"
)

// Rules is the lifecycle configuration of a bucket.
type Rules []Rule

// Rule has the form of S3's XML element, so that a client reads back what it wrote.
type Rule struct {
	ID string `cbor:"1,keyasint"`
	// Prefix is the deprecated alternative to Filter.
	Prefix                         *string               `cbor:"2,keyasint,omitzero"`
	Filter                         *Filter               `cbor:"3,keyasint,omitzero"`
	Status                         string                `cbor:"4,keyasint"`
	Expiration                     *Expiration           `cbor:"5,keyasint,omitzero"`
	NoncurrentVersionExpiration    *NoncurrentExpiration `cbor:"6,keyasint,omitzero"`
	AbortIncompleteMultipartUpload *UploadExpiration     `cbor:"7,keyasint,omitzero"`
}

// Filter selects the versions that meet all of its conditions.
type Filter struct {
	Prefix                *string `cbor:"1,keyasint,omitzero"`
	Tags                  []Tag   `cbor:"2,keyasint,omitempty" xml:"Tag"`
	ObjectSizeGreaterThan *int64  `cbor:"3,keyasint,omitzero"`
	ObjectSizeLessThan    *int64  `cbor:"4,keyasint,omitzero"`
	And                   *Filter `cbor:"5,keyasint,omitzero"`
}

// Tag is a tag that a version must have.
type Tag struct {
	Key   string `cbor:"1,keyasint"`
	Value string `cbor:"2,keyasint"`
}

// Expiration applies to current versions. Exactly one field is set.
type Expiration struct {
	Days                      *int       `cbor:"1,keyasint,omitzero"`
	Date                      *time.Time `cbor:"2,keyasint,omitzero"`
	ExpiredObjectDeleteMarker *bool      `cbor:"3,keyasint,omitzero"`
}

// NoncurrentExpiration removes a version that has been noncurrent for NoncurrentDays and has at least
// NewerNoncurrentVersions newer noncurrent versions.
type NoncurrentExpiration struct {
	NoncurrentDays          int  `cbor:"1,keyasint"`
	NewerNoncurrentVersions *int `cbor:"2,keyasint,omitzero"`
}

// UploadExpiration aborts multipart uploads.
type UploadExpiration struct {
	DaysAfterInitiation int `cbor:"1,keyasint"`
}

// Subject is what a filter examines. An upload or a delete marker has only a key.
type Subject struct {
	Key  string
	Size int64
	Tags map[string]string
}

// Expiry is the time from which a rule applies. The zero value means never.
type Expiry struct {
	Time   time.Time `cbor:"1,keyasint"`
	RuleID string    `cbor:"2,keyasint"`
}

// IsDue reports whether the expiry has been reached at now.
func (expiry Expiry) IsDue(now time.Time) bool {
	return !expiry.Time.IsZero() && !now.Before(expiry.Time)
}

func (filter *Filter) matchSubject(subject Subject) bool {
	if filter == nil {
		return true
	}
	lacksTag := func(tag Tag) bool {
		value, exists := subject.Tags[tag.Key]
		return !exists || value != tag.Value
	}
	return (filter.Prefix == nil || strings.HasPrefix(subject.Key, *filter.Prefix)) && !slices.ContainsFunc(filter.Tags, lacksTag) &&
		(filter.ObjectSizeGreaterThan == nil || subject.Size > *filter.ObjectSizeGreaterThan) &&
		(filter.ObjectSizeLessThan == nil || subject.Size < *filter.ObjectSizeLessThan) &&
		filter.And.matchSubject(subject)
}

func (rule Rule) getFilter() *Filter {
	if rule.Filter == nil {
		return &Filter{Prefix: rule.Prefix}
	}
	return rule.Filter
}

// GetMidnight returns the start of the UTC day of instant.
func GetMidnight(instant time.Time) time.Time { return instant.UTC().Truncate(day) }

// addDays rounds up to the next midnight UTC, as S3 does.
func addDays(start time.Time, dayCount int) time.Time {
	return GetMidnight(start).AddDate(0, 0, dayCount+1)
}

// findEarliest returns the earliest time that getTime yields for an enabled rule that selects subject.
func (rules Rules) findEarliest(subject Subject, getTime func(Rule) time.Time) (earliest Expiry) {
	for _, rule := range rules {
		if rule.Status != Enabled || !rule.getFilter().matchSubject(subject) {
			continue
		}
		if expiresAt := getTime(rule); !expiresAt.IsZero() && (earliest.Time.IsZero() || expiresAt.Before(earliest.Time)) {
			earliest = Expiry{expiresAt, rule.ID}
		}
	}
	return earliest
}

func (expiration *Expiration) getTime(createdAt time.Time) time.Time {
	switch {
	case expiration != nil && expiration.Days != nil:
		return addDays(createdAt, *expiration.Days)
	case expiration != nil && expiration.Date != nil:
		return *expiration.Date
	}
	return time.Time{}
}

func (expiration *Expiration) removesMarkers() bool {
	return expiration != nil && expiration.ExpiredObjectDeleteMarker != nil && *expiration.ExpiredObjectDeleteMarker
}

// GetCurrentExpiry returns when a current version is deleted.
func (rules Rules) GetCurrentExpiry(subject Subject, createdAt time.Time) Expiry {
	return rules.findEarliest(subject, func(rule Rule) time.Time { return rule.Expiration.getTime(createdAt) })
}

// GetMarkerExpiry returns when a delete marker that is the only version of its key is removed.
func (rules Rules) GetMarkerExpiry(key string, createdAt time.Time) Expiry {
	return rules.findEarliest(Subject{Key: key}, func(rule Rule) time.Time {
		if rule.Expiration.removesMarkers() {
			return createdAt
		}
		return rule.Expiration.getTime(createdAt)
	})
}

// GetNoncurrentExpiry returns when a noncurrent version with newerCount newer noncurrent versions is removed.
func (rules Rules) GetNoncurrentExpiry(subject Subject, noncurrentAt time.Time, newerCount int) Expiry {
	return rules.findEarliest(subject, func(rule Rule) time.Time {
		expiration := rule.NoncurrentVersionExpiration
		if expiration == nil ||
			expiration.NewerNoncurrentVersions != nil && newerCount < *expiration.NewerNoncurrentVersions {
			return time.Time{}
		}
		return addDays(noncurrentAt, expiration.NoncurrentDays)
	})
}

// GetMaxNewerCount returns the greatest newerCount that can affect GetNoncurrentExpiry.
func (rules Rules) GetMaxNewerCount() (count int) {
	for _, rule := range rules {
		if expiration := rule.NoncurrentVersionExpiration; expiration != nil && expiration.NewerNoncurrentVersions != nil {
			count = max(count, *expiration.NewerNoncurrentVersions)
		}
	}
	return count
}

// GetUploadExpiry returns when a multipart upload is aborted.
func (rules Rules) GetUploadExpiry(key string, startedAt time.Time) Expiry {
	return rules.findEarliest(Subject{Key: key}, func(rule Rule) time.Time {
		if rule.AbortIncompleteMultipartUpload == nil {
			return time.Time{}
		}
		return addDays(startedAt, rule.AbortIncompleteMultipartUpload.DaysAfterInitiation)
	})
}
