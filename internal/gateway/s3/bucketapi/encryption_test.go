package bucketapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/datakey"
	"restripe/internal/metadata/bucketmeta"
)

// F820.
func TestEncryptionDocumentKeepsItsValues(t *testing.T) {
	parseRule := func(keyID string) (bucketmeta.Configuration, error) {
		return parseEncryptionDocument([]byte("<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault>" +
			"<SSEAlgorithm>aws:kms</SSEAlgorithm><KMSMasterKeyID>" + keyID + "</KMSMasterKeyID>" +
			"</ApplyServerSideEncryptionByDefault><BucketKeyEnabled>true</BucketKeyEnabled></Rule>" +
			"</ServerSideEncryptionConfiguration>"))
	}
	values, err := parseRule("alias/archive")
	require.NoError(t, err)
	require.Equal(t, datakey.Policy{Mode: datakey.ModeKMS, KeyName: "archive"}, values.Encryption)
	require.Equal(t, bucketmeta.EncryptionRule{KeyID: "alias/archive", IsBucketKeyEnabled: true}, values.EncryptionRule)
	_, err = parseRule("arn:aws:kms:" + strings.Repeat("x", maxKeyIDSize) + ":1:key/archive")
	require.ErrorContains(t, err, "above the maximum")
}
