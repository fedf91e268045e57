package object

import (
	"crypto/md5"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/datakey"
	"restripe/internal/metadata"
)

func TestCopyReusesOnlyAnETagThatIsTheDigestOfItsBytes(t *testing.T) {
	digest := md5.Sum([]byte("source"))
	for name, test := range map[string]struct {
		change   func(*Download)
		isReused bool
	}{
		"whole object": {func(*Download) {}, true},
		"range":        {func(download *Download) { download.Length-- }, false},
		"multipart":    {func(download *Download) { download.Object.PartCount = 1 }, false},
		"opaque ETag":  {func(download *Download) { download.Object.ETag += "-2" }, false},
		"short ETag":   {func(download *Download) { download.Object.ETag = "abcd" }, false},
		"foreign ETag": {func(download *Download) { download.Object.HasForeignETag = true }, false},
		"KMS key": {func(download *Download) {
			download.Object.Encryption = &datakey.Envelope{Mode: datakey.ModeKMS}
		}, false},
		"customer key": {func(download *Download) {
			download.Object.Encryption = &datakey.Envelope{Mode: datakey.ModeCustomer}
		}, false},
	} {
		download := &Download{Object: metadata.Object{Size: 6, ETag: hex.EncodeToString(digest[:])}, Length: 6}
		test.change(download)
		if test.isReused {
			require.Equal(t, digest[:], download.findMD5(), name)
		} else {
			require.Nil(t, download.findMD5(), name)
		}
	}
}
