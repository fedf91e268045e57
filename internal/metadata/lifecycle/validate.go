package lifecycle

import (
	"cmp"
	"fmt"
	"unicode/utf8"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
)

// Error kinds of Validate. errkind.Invalid is a forbidden combination of valid elements.
const (
	// ErrMalformed means that the elements do not fit the schema.
	ErrMalformed errkind.Kind = "malformed lifecycle rule"
	// ErrInvalidValue means that a value is outside its range.
	ErrInvalidValue errkind.Kind = "invalid lifecycle value"
)

const (
	maxRuleCount  = 1000
	maxIDLength   = 255
	maxPrefixSize = 1024
	maxFilterTags = 10
	maxNewerCount = 100
	maxDayCount   = 1_000_000
)

// Validate checks rules against S3's constraints. Every rule must have an ID.
func (rules Rules) Validate() error {
	if len(rules) == 0 || len(rules) > maxRuleCount {
		return ErrMalformed.Errorf("the configuration has %d rules, outside the range 1 to %d", len(rules), maxRuleCount)
	}
	isUsed := map[string]bool{}
	for _, rule := range rules {
		if length := utf8.RuneCountInString(rule.ID); length > maxIDLength {
			return ErrInvalidValue.Errorf("a rule ID has %d characters, above the maximum of %d", length, maxIDLength)
		} else if isUsed[rule.ID] {
			return ErrInvalidValue.Errorf("two rules have ID %q", rule.ID)
		}
		isUsed[rule.ID] = true
		if err := cmp.Or(
			rule.validateElements(),
			rule.getFilter().validateFilter(),
			rule.validateActions(),
			rule.validateCombination(),
			rule.validateSelection(),
		); err != nil {
			return fmt.Errorf("rule %q: %w", rule.ID, err)
		}
	}
	return nil
}

func countTrue(conditions ...bool) (count int) {
	for _, condition := range conditions {
		if condition {
			count++
		}
	}
	return count
}

func (rule Rule) validateElements() error {
	switch {
	case rule.Status != Enabled && rule.Status != Disabled:
		return ErrMalformed.Errorf("the Status %q is neither %s nor %s", rule.Status, Enabled, Disabled)
	case rule.Prefix != nil && rule.Filter != nil:
		return ErrMalformed.Errorf("the rule has both Prefix and Filter")
	case rule.Expiration == nil && rule.NoncurrentVersionExpiration == nil && rule.AbortIncompleteMultipartUpload == nil:
		return errkind.Invalid.Errorf("the rule has no action")
	}
	return nil
}

// validateSelection keeps a forgotten Filter from selecting all objects.
func (rule Rule) validateSelection() error {
	if rule.Prefix == nil && rule.Filter == nil {
		return ErrMalformed.Errorf("the rule has neither Filter nor Prefix; an empty Filter selects all objects")
	}
	return nil
}

// getConditions returns the filter that holds the conditions.
func (filter *Filter) getConditions() *Filter { return cmp.Or(filter.And, filter) }

func (filter *Filter) countElements() int {
	return len(
		filter.Tags,
	) + countTrue(
		filter.Prefix != nil,
		filter.ObjectSizeGreaterThan != nil,
		filter.ObjectSizeLessThan != nil,
		filter.And != nil,
	)
}

func (filter *Filter) validateFilter() error {
	conditions := filter.getConditions()
	minimum, maximum := conditions.ObjectSizeGreaterThan, conditions.ObjectSizeLessThan
	switch {
	case filter.countElements() > 1 || conditions.And != nil:
		return ErrMalformed.Errorf("a Filter with several conditions must hold them in one And element")
	case filter.And != nil && filter.And.countElements() == 0:
		return ErrMalformed.Errorf("the And element has no condition; an empty Filter selects all objects")
	case conditions.Prefix != nil && len(*conditions.Prefix) > maxPrefixSize:
		return ErrInvalidValue.Errorf(
			"the Prefix has %d bytes, above the maximum of %d",
			len(*conditions.Prefix),
			maxPrefixSize,
		)
	case len(conditions.Tags) > maxFilterTags:
		return ErrInvalidValue.Errorf("the Filter has %d tags, above the maximum of %d", len(conditions.Tags), maxFilterTags)
	case minimum != nil && *minimum < 0 || maximum != nil && *maximum < 1:
		return ErrInvalidValue.Errorf("ObjectSizeGreaterThan must be at least 0, and ObjectSizeLessThan at least 1")
	case minimum != nil && maximum != nil && *minimum >= *maximum:
		return ErrInvalidValue.Errorf("ObjectSizeGreaterThan %d is not below ObjectSizeLessThan %d", *minimum, *maximum)
	}
	isUsed := map[string]bool{}
	for _, tag := range conditions.Tags {
		if tag.Key == "" || isUsed[tag.Key] {
			return errkind.Invalid.Errorf("tag key %q of the Filter is empty or repeated", tag.Key)
		}
		isUsed[tag.Key] = true
	}
	return nil
}

// validateCount accepts an absent value.
func validateCount(name string, value *int, maximum int) error {
	if value != nil && (*value < 1 || *value > maximum) {
		return ErrInvalidValue.Errorf("%s is %d, outside the range 1 to %d", name, *value, maximum)
	}
	return nil
}

func (rule Rule) validateActions() (err error) {
	if expiration := rule.Expiration; expiration != nil {
		if countTrue(expiration.Days != nil, expiration.Date != nil, expiration.ExpiredObjectDeleteMarker != nil) != 1 {
			return ErrMalformed.Errorf("an Expiration needs exactly one of Days, Date and ExpiredObjectDeleteMarker")
		}
		if date := expiration.Date; date != nil && (!codec.CanEncodeTime(*date) || !codec.CanEncodeTime(date.UTC())) {
			return ErrInvalidValue.Errorf("the Date %s is after the year 9999, or has an offset of 24 hours or more", date)
		} else if date != nil && (date.Unix() < 0 || !date.Equal(GetMidnight(*date))) {
			return ErrInvalidValue.Errorf("the Date %s is not a midnight UTC since 1970", date)
		}
		err = validateCount("Days", expiration.Days, maxDayCount)
	}
	if expiration := rule.NoncurrentVersionExpiration; expiration != nil {
		err = cmp.Or(err, validateCount("NoncurrentDays", &expiration.NoncurrentDays, maxDayCount),
			validateCount("NewerNoncurrentVersions", expiration.NewerNoncurrentVersions, maxNewerCount))
	}
	if expiration := rule.AbortIncompleteMultipartUpload; expiration != nil {
		err = cmp.Or(err, validateCount("DaysAfterInitiation", &expiration.DaysAfterInitiation, maxDayCount))
	}
	return err
}

func (rule Rule) validateCombination() error {
	conditions := rule.getFilter().getConditions()
	isKeyFilter := len(conditions.Tags) == 0 && conditions.ObjectSizeGreaterThan == nil &&
		conditions.ObjectSizeLessThan == nil
	if !isKeyFilter && (rule.AbortIncompleteMultipartUpload != nil || rule.Expiration.removesMarkers()) {
		return errkind.Invalid.Errorf(
			"AbortIncompleteMultipartUpload and ExpiredObjectDeleteMarker cannot have a tag or size filter",
		)
	}
	return nil
}
