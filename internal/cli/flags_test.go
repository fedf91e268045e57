package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// F781.
func TestRepeatedFlagIsNeverSilentlyDropped(t *testing.T) {
	for commandLine, isRefused := range map[string]bool{
		"key grant KEY --bucket first --bucket second":           true,
		"key create --prefix a/ --prefix b/":                     true,
		"key create --rights read --rights write":                true,
		"key import --customer first --customer second":          true,
		"import --prefix a/ --prefix b/":                         true,
		"import --source-bucket first --source-bucket second":    true,
		"credentials revoke --file first.pem --file second.pem":  true,
		"credentials issue alice --role monitor --role operator": true,
		"usage --month 2027-01 --month 2027-02":                  true,
		"key grant KEY --bucket first --bucket first":            false,
		"convert --cohort first --cohort second":                 false,
		"node drain --rack first --rack second":                  false,
		"deploy --trusted-proxies ::1 --trusted-proxies ::2":     false,
		"status --timeout 1s --timeout 2s":                       false,
	} {
		var stdout, stderr strings.Builder
		exitCode := RunCommand(t.Context(), strings.Fields(commandLine+" --help"), &stdout, &stderr)
		require.Equal(t, isRefused, exitCode != 0, "%s: %s", commandLine, &stderr)
		require.Equal(t, isRefused, strings.Contains(stderr.String(), "takes one value"), commandLine)
	}
}
