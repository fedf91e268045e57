package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// F1563.
func TestEmptyFlagIsRefusedUnlessItHasAMeaning(t *testing.T) {
	for commandLine, isRefused := range map[string]bool{
		"node drain --rack r1 --host=":         true,
		"node drain --host first --host=":      true,
		"node remove --rack= --cohort old":     true,
		"node maintenance start a --cohort=":   true,
		"node rebalance --stop --cohort=":      true,
		"convert pause --cohort=":              true,
		"key list --customer=":                 true,
		"import --prefix=":                     true,
		"import --source-bucket=":              true,
		"encryption default aws:kms --key=":    true,
		"settings --conversion-window=":        true,
		"credentials rotate distrust --dir=":   true,
		"dashboard --token-file=":              true,
		"status --config=":                     true,
		"deploy --s3-domain= --metadata-disk=": false,
		"object damaged --cursor=":             false,
		"bench run --prefix=":                  false,
	} {
		var stdout, stderr strings.Builder
		exitCode := RunCommand(t.Context(), strings.Fields(commandLine+" --help"), &stdout, &stderr)
		require.Equal(t, isRefused, exitCode != 0, "%s: %s", commandLine, &stderr)
		require.Equal(t, isRefused, strings.Contains(stderr.String(), "the value is empty"), commandLine)
		require.NotContains(t, stdout.String(), "(default [])")
	}
}

// F1563.
func TestEmptyArgumentIsRefused(t *testing.T) {
	t.Setenv(configVariable, "")
	for _, commandLine := range []string{"node drain --rack r1", "credentials revoke --file a.pem", "metadata backup"} {
		var stdout, stderr strings.Builder
		require.Equal(t, 1, RunCommand(t.Context(), append(strings.Fields(commandLine), ""), &stdout, &stderr))
		require.Regexp(t, "argument 1 of .* is empty", stderr.String())
	}
}
