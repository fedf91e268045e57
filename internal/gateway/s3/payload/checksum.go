package payload

import (
	"net/http"
	"slices"
	"strings"

	"restripe/internal/base/checksum"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
)

const checksumHeaderPrefix = "x-amz-checksum-"

// GetChecksumHeader returns the lower-case name of the header that carries a checksum of the algorithm.
func GetChecksumHeader(algorithmName string) string {
	return checksumHeaderPrefix + strings.ToLower(algorithmName)
}

// ParseChecksumHeader returns the checksum in header, or the zero value if it has none.
func ParseChecksumHeader(header http.Header) (sum metadata.Checksum, err error) {
	for _, name := range checksum.Algorithms {
		for _, value := range header.Values(GetChecksumHeader(name)) {
			if sum.Algorithm != "" {
				return sum, newMultipleChecksumsError()
			}
			sum = metadata.Checksum{Algorithm: name, Value: value}
		}
	}
	return sum, nil
}

func newMultipleChecksumsError() error {
	return apierror.InvalidRequest.Errorf("the request has more than one %s* header or trailer", checksumHeaderPrefix)
}

// parseBodyChecksum returns the checksum that header declares for the body. For a trailing checksum, only
// Algorithm is set.
func parseBodyChecksum(header http.Header) (sum metadata.Checksum, isTrailing bool, err error) {
	if sum, err = ParseChecksumHeader(header); err != nil {
		return sum, false, err
	}
	trailerName := strings.ToLower(strings.Join(header.Values("X-Amz-Trailer"), ","))
	isTrailing = trailerName != ""
	if isTrailing {
		if sum.Algorithm != "" {
			return sum, false, newMultipleChecksumsError()
		}
		sum.Algorithm = strings.ToUpper(strings.TrimPrefix(trailerName, checksumHeaderPrefix))
		if !slices.Contains(checksum.Algorithms, sum.Algorithm) || trailerName != GetChecksumHeader(sum.Algorithm) {
			return sum, false, apierror.NotImplemented.Errorf("trailer %q is not implemented", trailerName)
		}
	}
	if declared := header.Get("X-Amz-Sdk-Checksum-Algorithm"); declared != "" && sum.Algorithm == "" {
		return sum, false, apierror.InvalidRequest.Errorf(
			"x-amz-sdk-checksum-algorithm is %q, but no header or trailer has a checksum", declared)
	}
	return sum, isTrailing, nil
}

func compareChecksum(expected metadata.Checksum, computed string) error {
	if expected.Value != computed {
		return apierror.BadDigest.Errorf(
			"the %s checksum is %s, but the request declares %q", expected.Algorithm, computed, expected.Value)
	}
	return nil
}
