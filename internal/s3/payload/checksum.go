package payload

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/crc64nvme"

	"restripe/internal/metadata"
	"restripe/internal/s3/apierror"
)

const checksumHeaderPrefix = "x-amz-checksum-"

type algorithm struct {
	newHash func() hash.Hash
	// polynomial is in reversed bit order, and is 0 for an algorithm that is not a CRC.
	polynomial uint64
}

var algorithms = map[string]algorithm{
	"CRC32":     {func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	"CRC32C":    {func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli},
	"CRC64NVME": {func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME},
	"SHA1":      {sha1.New, 0},
	"SHA256":    {sha256.New, 0},
}

// ListAlgorithms returns the upper-case S3 names of the supported checksum algorithms.
func ListAlgorithms() []string { return slices.Sorted(maps.Keys(algorithms)) }

// GetChecksumHeader returns the lower-case name of the header that carries a checksum of the algorithm.
func GetChecksumHeader(algorithmName string) string {
	return checksumHeaderPrefix + strings.ToLower(algorithmName)
}

// ParseChecksumHeader returns the checksum in header, or the zero value if it has none.
func ParseChecksumHeader(header http.Header) (checksum metadata.Checksum, err error) {
	for name := range algorithms {
		for _, value := range header.Values(GetChecksumHeader(name)) {
			if checksum.Algorithm != "" {
				return checksum, newMultipleChecksumsError()
			}
			checksum = metadata.Checksum{Algorithm: name, Value: value}
		}
	}
	return checksum, nil
}

func newMultipleChecksumsError() error {
	return apierror.InvalidRequest.Errorf("the request has more than one %s* header or trailer", checksumHeaderPrefix)
}

// parseBodyChecksum returns the checksum that header declares for the body. For a trailing checksum, only
// Algorithm is set.
func parseBodyChecksum(header http.Header) (checksum metadata.Checksum, isTrailing bool, err error) {
	if checksum, err = ParseChecksumHeader(header); err != nil {
		return checksum, false, err
	}
	trailerName := strings.ToLower(strings.Join(header.Values("X-Amz-Trailer"), ","))
	if isTrailing = trailerName != ""; isTrailing {
		if checksum.Algorithm != "" {
			return checksum, false, newMultipleChecksumsError()
		}
		checksum.Algorithm = strings.ToUpper(strings.TrimPrefix(trailerName, checksumHeaderPrefix))
		if _, isSupported := algorithms[checksum.Algorithm]; !isSupported || trailerName != GetChecksumHeader(checksum.Algorithm) {
			return checksum, false, apierror.NotImplemented.Errorf("trailer %q is not implemented", trailerName)
		}
	}
	if declared := header.Get("X-Amz-Sdk-Checksum-Algorithm"); declared != "" && checksum.Algorithm == "" {
		return checksum, false, apierror.InvalidRequest.Errorf("x-amz-sdk-checksum-algorithm is %q, but no header or trailer has a checksum", declared)
	}
	return checksum, isTrailing, nil
}

func compareChecksum(expected metadata.Checksum, computed string) error {
	if expected.Value != computed {
		return apierror.BadDigest.Errorf("the %s checksum is %s, but the request declares %q", expected.Algorithm, computed, expected.Value)
	}
	return nil
}

func encodeDigest(digest []byte) string { return base64.StdEncoding.EncodeToString(digest) }
