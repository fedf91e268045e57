package postform

import (
	"encoding/base64"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/timestamp"
)

// exemptFields need no condition in the policy.
var exemptFields = []string{"policy", "x-amz-signature", "signature", "awsaccesskeyid"}

const ignoredFieldPrefix = "x-ignore-"

type fieldCondition struct {
	name, value string
	isPrefix    bool
}

type policy struct {
	expiresAt  time.Time
	conditions []fieldCondition
	// sizeRanges holds the minimum and maximum of each content-length-range.
	sizeRanges [][2]float64
}

func parsePolicy(encoded string) (parsed policy, err error) {
	// A map keeps the names case-sensitive.
	var members map[string]any
	if document, err := base64.StdEncoding.DecodeString(encoded); err != nil || json.Unmarshal(document, &members) != nil {
		return parsed, apierror.InvalidPolicyDocument.Errorf("the policy is not a JSON object in base64")
	}
	expiration, _ := members["expiration"].(string)
	conditions, hasConditions := members["conditions"].([]any)
	var hasExpiration bool
	parsed.expiresAt, hasExpiration = timestamp.ParseTime(expiration)
	if !hasExpiration || !hasConditions || len(members) != 2 {
		return parsed, apierror.InvalidPolicyDocument.Errorf(
			`the policy must consist of an ISO 8601 "expiration" and a list of "conditions"`)
	}
	for _, condition := range conditions {
		if !parsed.addCondition(condition) {
			return parsed, apierror.InvalidPolicyDocument.Errorf("policy condition %v is invalid", condition)
		}
	}
	return parsed, nil
}

func (policy *policy) addCondition(condition any) (isValid bool) {
	if members, isObject := condition.(map[string]any); isObject && len(members) == 1 {
		for name, value := range members {
			condition = []any{"eq", "$" + name, value}
		}
	}
	terms, _ := condition.([]any)
	if len(terms) != 3 {
		return false
	}
	operator, _ := terms[0].(string)
	operator = strings.ToLower(operator)
	if operator == "content-length-range" {
		minimum, hasMinimum := terms[1].(float64)
		maximum, hasMaximum := terms[2].(float64)
		policy.sizeRanges = append(policy.sizeRanges, [2]float64{minimum, maximum})
		return hasMinimum && hasMaximum && minimum >= 0
	}
	reference, _ := terms[1].(string)
	name, hasName := strings.CutPrefix(strings.ToLower(reference), "$")
	value, hasValue := terms[2].(string)
	policy.conditions = append(policy.conditions, fieldCondition{name, value, operator == "starts-with"})
	return hasName && hasValue && (operator == "eq" || operator == "starts-with")
}

func (condition fieldCondition) matchValue(value string) bool {
	switch {
	case !condition.isPrefix:
		return value == condition.value
	case condition.name == "content-type":
		// Browsers use the last type of a list, so each one must match.
		return !slices.ContainsFunc(
			strings.Split(value, ","),
			func(item string) bool { return !strings.HasPrefix(strings.TrimSpace(item), condition.value) },
		)
	default:
		return strings.HasPrefix(value, condition.value)
	}
}

// CheckPolicy fails unless the form's policy, whose signature the caller has verified, allows this upload into bucket.
func (form *Form) CheckPolicy(bucket string, now time.Time) error {
	policy, err := parsePolicy(form.Fields["policy"])
	if err != nil {
		return err
	}
	if now.After(policy.expiresAt) {
		return apierror.AccessDenied.Errorf("the policy expired at %s", policy.expiresAt.Format(time.RFC3339))
	}
	fields := maps.Clone(form.Fields)
	fields["bucket"] = bucket
	for _, condition := range policy.conditions {
		if value := fields[condition.name]; !condition.matchValue(value) {
			return apierror.AccessDenied.Errorf("the policy does not allow value %q of field %s", value, condition.name)
		}
	}
	for name := range fields {
		isCovered := slices.ContainsFunc(
			policy.conditions, func(condition fieldCondition) bool { return condition.name == name })
		if !isCovered && !slices.Contains(exemptFields, name) && !strings.HasPrefix(name, ignoredFieldPrefix) {
			return apierror.AccessDenied.Errorf("the policy has no condition for field %s", name)
		}
	}
	for _, sizeRange := range policy.sizeRanges {
		if size := float64(form.FileSize); size < sizeRange[0] {
			return apierror.EntityTooSmall.Errorf(
				"the file has %.0f bytes, below the policy's minimum of %.0f", size, sizeRange[0])
		} else if size > sizeRange[1] {
			return apierror.EntityTooLarge.Errorf(
				"the file has %.0f bytes, above the policy's maximum of %.0f", size, sizeRange[1])
		}
	}
	return nil
}
