package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Every case fails before a connection is opened.
func TestInvalidBenchCommandsNameTheCause(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "access")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for arguments, expectedMessage := range map[string]string{
		"load":                                  "no data set",
		"load --count 1":                        "no S3 endpoint",
		"load --count 1 --total 1M":             "expected one positive value",
		"load --count 1 --size 2M-1M":           "minimum <= maximum",
		"load --count 1 --endpoints 127.0.0.1":  "invalid endpoint",
		"verify --count 1 --concurrency 0":      "--concurrency 0",
		"verify --count 1 --request-timeout 0s": "--request-timeout 0s",
		"delete --count 1 --deleted 0.75":       "invalid percentage",
		"run":                                   "no data set",
		"run --mix put --buckets 0":             "--buckets 0",
		"run --mix put --list-keys 0":           "--list-keys 0",
		"run --mix list":                        "no data set",
		"run --mix delete":                      "delete requires put",
		"run --mix put --rate NaN":              "--rate NaN",
		"run --mix put --zipf -1":               "--zipf -1",
		"check --keys 0":                        "--keys 0",
	} {
		var stdout, stderr bytes.Buffer
		require.Equal(t, 1, RunCommand(t.Context(), strings.Fields("bench "+arguments), &stdout, &stderr), arguments)
		require.Contains(t, stderr.String(), expectedMessage, arguments)
		require.Empty(t, stdout.String(), arguments)
	}
}
