package s3

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRepeatedElementIsRefusedBesideAnOmittedOne(t *testing.T) {
	const repeatedValue, omittedValue = "<Tag><Key>a</Key><Value>1</Value><Value>2</Value></Tag>", "<Tag><Key>b</Key></Tag>"
	for _, filter := range []string{
		"<Filter><And>" + repeatedValue + omittedValue + "</And></Filter>",
		"<Filter><And>" + omittedValue + "<Tag><Value>1</Value><Key>a</Key><Value>2</Value></Tag></And></Filter>",
		"<Filter>" + omittedValue + "</Filter>" + expirationElement + "</Rule><Rule><Status>Enabled</Status><Filter>" + repeatedValue + "</Filter>",
	} {
		_, err := parseLifecycle([]byte(newLifecycleDocument(filter + expirationElement)))
		assert.ErrorContains(t, err, `Tag/Value" is repeated`, filter)
	}
	_, err := parseLifecycle([]byte(newLifecycleDocument("<Filter><And><Tag><Key>a</Key><Value>1</Value></Tag>" + omittedValue + "</And></Filter>" + expirationElement)))
	require.NoError(t, err)
}
