package payload

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/sigv4"
	"restripe/internal/metadata"
)

type exampleKeyStore struct{}

func (exampleKeyStore) GetSecretKey(string) (string, error) {
	return "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY", nil
}

// chunkedExample is one of the two chunked uploads in the Amazon S3 API reference.
type chunkedExample struct {
	headers                      map[string]string
	signedHeaders, seedSignature string
	chunkSignatures              [3]string
	trailer                      string
	checksum                     metadata.Checksum
}

var chunkedExamples = []chunkedExample{{
	headers:       map[string]string{"X-Amz-Content-Sha256": "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "Content-Length": "66824"},
	signedHeaders: "content-encoding;content-length;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-storage-class",
	seedSignature: "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9",
	chunkSignatures: [3]string{
		"ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
		"0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497",
		"b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9",
	},
}, {
	headers:       map[string]string{"X-Amz-Content-Sha256": "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER", "X-Amz-Trailer": "x-amz-checksum-crc32c"},
	signedHeaders: "content-encoding;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-storage-class;x-amz-trailer",
	seedSignature: "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e",
	chunkSignatures: [3]string{
		"b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
		"1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7",
		"2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992",
	},
	trailer:  "x-amz-checksum-crc32c:sOO8/Q==\r\nx-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n",
	checksum: metadata.Checksum{Algorithm: "CRC32C", Value: "sOO8/Q=="},
}}

const exampleSize = 66560

func (example chunkedExample) encodeBody() string {
	return "10000;chunk-signature=" + example.chunkSignatures[0] + "\r\n" + strings.Repeat("a", 65536) + "\r\n" +
		"400;chunk-signature=" + example.chunkSignatures[1] + "\r\n" + strings.Repeat("a", 1024) + "\r\n" +
		"0;chunk-signature=" + example.chunkSignatures[2] + "\r\n" + example.trailer + "\r\n"
}

func (example chunkedExample) openReader(t *testing.T, body io.Reader) *Reader {
	request := httptest.NewRequest(http.MethodPut, "https://s3.amazonaws.com/examplebucket/chunkObject.txt", nil)
	request.Header = http.Header{
		"Content-Encoding": {"aws-chunked"}, "X-Amz-Date": {"20130524T000000Z"},
		"X-Amz-Decoded-Content-Length": {"66560"}, "X-Amz-Storage-Class": {"REDUCED_REDUNDANCY"},
		"Authorization": {"AWS4-HMAC-SHA256 Credential=AKIAIOSFODNN7EXAMPLE/20130524/us-east-1/s3/aws4_request, SignedHeaders=" +
			example.signedHeaders + ", Signature=" + example.seedSignature},
	}
	for name, value := range example.headers {
		request.Header.Set(name, value)
	}
	signature, err := sigv4.VerifyRequest(request, nil, exampleKeyStore{}, time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC))
	require.NoError(t, err)
	reader, err := NewReader(Source{Body: body, ContentLength: UnknownSize, Header: request.Header, Signature: signature})
	require.NoError(t, err)
	return reader
}

func TestDocumentedChunkedUploads(t *testing.T) {
	for _, example := range chunkedExamples {
		for _, wrap := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
			reader := example.openReader(t, wrap(strings.NewReader(example.encodeBody())))
			require.NoError(t, iotest.TestReader(reader, []byte(strings.Repeat("a", exampleSize))))
			assert.Equal(t, example.checksum, reader.GetChecksum())
		}
	}
}

func TestReadOfExactSizeReportsFinalSignature(t *testing.T) {
	for _, example := range chunkedExamples {
		example.chunkSignatures[2] = strings.Repeat("0", 64)
		reader := example.openReader(t, strings.NewReader(example.encodeBody()))
		_, err := io.ReadFull(reader, make([]byte, exampleSize))
		require.ErrorIs(t, err, apierror.SignatureDoesNotMatch)
		_, err = reader.Read(make([]byte, 1))
		require.ErrorIs(t, err, apierror.SignatureDoesNotMatch, "a later read must not return io.EOF")
	}
}
