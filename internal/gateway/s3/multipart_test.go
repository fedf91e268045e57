package s3

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
)

// UploadPart sends a part with a CRC32 trailer, and returns its element for the completion.
func (fixture *fixture) uploadPart(uploadTarget string, number int, content string) string {
	request := rawRequest{method: http.MethodPut, target: fmt.Sprint(uploadTarget, "&partNumber=", number), body: content, mode: signedTrailerMode}
	header := fixture.requireStatus(http.StatusOK, request.addChecksum(minio.ChecksumCRC32)).header
	return fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag><ChecksumCRC32>%s</ChecksumCRC32><ChecksumSHA1/></Part>",
		number, header.Get("ETag"), header.Get("X-Amz-Checksum-Crc32"))
}

func newCompleteRequest(uploadTarget, parts string, headers headers) rawRequest {
	return rawRequest{method: http.MethodPost, target: uploadTarget, body: "<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>", headers: headers}
}

func TestCompleteUpload(t *testing.T) {
	fixture := newFixture(t)
	for _, attribute := range []string{"", namespaceAttribute} {
		fixture.storeObject("key", oldContent)
		target := fixture.createUpload("key")
		last, first := fixture.uploadPart(target, 10_000, "last"), fixture.uploadPart(target, 1, "first ")
		fixture.uploadPart(target, 2, "unused")
		request := newCompleteRequest(target, first+last, headers{
			"x-amz-checksum-crc32": minio.ChecksumCRC32.EncodeToString([]byte("first last")), "x-amz-checksum-type": "FULL_OBJECT", exchange.ObjectSizeHeader: "10",
		})
		request.body = strings.Replace(request.body, ">", attribute+">", 1)
		assert.Contains(t, fixture.requireStatus(http.StatusOK, request).body, "<Location>http://localhost/bucket/key</Location>")
		fixture.requireContent("key", "first last")
	}
}

func TestInvalidCompletionCommitsNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	target := fixture.createUpload("key")
	first, second := fixture.uploadPart(target, 1, "first"), fixture.uploadPart(target, 2, "second")
	for _, test := range []struct {
		parts    string
		headers  headers
		expected apierror.Code
	}{
		{"", nil, apierror.MalformedXML},
		{second + first, nil, apierror.InvalidPartOrder},
		{first + first, nil, apierror.InvalidPartOrder},
		{strings.Replace(first, ">1<", ">10001<", 1), nil, apierror.InvalidArgument},
		{strings.Replace(first, "<ETag>", "<ETag>0", 1), nil, apierror.InvalidPart},
		{strings.Replace(first, "<ChecksumCRC32>", "<ChecksumCRC32>A", 1), nil, apierror.InvalidPart},
		{strings.ReplaceAll(first, "CRC32", "SHA384"), nil, apierror.NotImplemented},
		{strings.Replace(first, ">1<", ">3<", 1), headers{exchange.ObjectSizeHeader: "5"}, apierror.InvalidPart},
		{first + second, headers{exchange.ObjectSizeHeader: "-5"}, apierror.InvalidArgument},
		{first + second, headers{"if-none-match": "*"}, apierror.PreconditionFailed},
	} {
		fixture.requireError(test.expected, newCompleteRequest(target, test.parts, test.headers))
	}
	fixture.requireStatus(http.StatusNoContent, rawRequest{method: http.MethodDelete, target: target})
	for _, target := range []string{target, "/bucket/key?uploadId=invalid", "/bucket/key?uploadId="} {
		fixture.requireError(apierror.NoSuchUpload, newCompleteRequest(target, first, headers{exchange.ObjectSizeHeader: "5"}))
		fixture.requireError(apierror.NoSuchUpload, rawRequest{method: http.MethodDelete, target: target})
		fixture.requireError(apierror.NoSuchUpload, rawRequest{method: http.MethodGet, target: target + "&max-parts=0"})
		fixture.requireError(apierror.NoSuchUpload, rawRequest{method: http.MethodPut, target: target + "&partNumber=1"})
	}
}

func TestInvalidPartIsNotStored(t *testing.T) {
	fixture := newOverwriteFixture(t)
	target := fixture.createUpload("key")
	for _, parameter := range []string{"", "&partNumber=0", "&partNumber=10001", "&partNumber=a"} {
		fixture.requireError(apierror.InvalidArgument, rawRequest{method: http.MethodPut, target: target + parameter})
	}
	request := newPutRequest(unsignedTrailerMode).addChecksum(minio.ChecksumCRC64NVME)
	request.target, request.body = target+"&partNumber=1", "other content"
	fixture.requireError(apierror.BadDigest, request)
	assert.NotContains(t, fixture.getDocument(target), "<Part>")
}

func TestUploadChecksumSchemes(t *testing.T) {
	fixture := newFixture(t)
	for _, test := range []struct{ algorithm, checksumType, expectedType string }{
		{"sha256", omittedHeader, "COMPOSITE"}, {"CRC32", "FULL_OBJECT", "FULL_OBJECT"}, {"CRC64NVME", omittedHeader, "FULL_OBJECT"},
		{"SHA1", "FULL_OBJECT", ""}, {"CRC64NVME", "COMPOSITE", ""}, {omittedHeader, "COMPOSITE", ""},
	} {
		request := rawRequest{method: http.MethodPost, target: "/bucket/key?uploads", headers: headers{exchange.ChecksumAlgorithmHeader: test.algorithm, exchange.ChecksumTypeHeader: test.checksumType}}
		if test.expectedType == "" {
			fixture.requireError(apierror.InvalidRequest, request)
			continue
		}
		response := fixture.requireStatus(http.StatusOK, request)
		assert.Equal(t, test.expectedType, response.header.Get(exchange.ChecksumTypeHeader))
		var upload struct {
			Bucket, Key string
			UploadID    string `xml:"UploadId"`
		}
		require.NoError(t, xml.Unmarshal([]byte(response.body), &upload))
		part := rawRequest{method: http.MethodPut, target: "/bucket/key?partNumber=1&uploadId=" + upload.UploadID, body: "part"}
		assert.NotEmpty(t, fixture.requireStatus(http.StatusOK, part).header.Get("X-Amz-Checksum-"+test.algorithm))
		fixture.requireError(apierror.InvalidRequest, part.addChecksum(minio.ChecksumCRC32C))
	}
}

func TestClientListsParts(t *testing.T) {
	fixture := newFixture(t)
	target := fixture.createUpload("key")
	_, uploadID, _ := strings.Cut(target, "=")
	for _, number := range []int{7, 2, 5} {
		fixture.uploadPart(target, number, "part")
	}
	marker := 0
	for index, expected := range [][]int{{2, 5}, {7}} {
		page, err := fixture.newClient(false).ListObjectParts(t.Context(), testBucket, "key", uploadID, marker, 2)
		require.NoError(t, err)
		var numbers []int
		for _, part := range page.ObjectParts {
			numbers = append(numbers, part.PartNumber)
			assert.Equal(t, minio.ChecksumCRC32.EncodeToString([]byte("part")), part.ChecksumCRC32)
			assert.EqualValues(t, 4, part.Size)
		}
		assert.Equal(t, expected, numbers)
		assert.Equal(t, index == 0, page.IsTruncated)
		marker = page.NextPartNumberMarker
	}
	assert.NotContains(t, fixture.getDocument(target+"&max-parts=0"), "<Part>")
}

func TestClientListsUploadsAtEveryPageSize(t *testing.T) {
	client := newFixture(t).newClient(false)
	expected := []string{"b/"}
	for _, key := range []string{"a +", "a +", "a +", "b/1", "b/2", "c"} {
		uploadID, err := client.NewMultipartUpload(t.Context(), testBucket, key, minio.PutObjectOptions{})
		require.NoError(t, err)
		if !strings.HasPrefix(key, "b/") {
			expected = append(expected, key+uploadID)
		}
	}
	for pageSize := 1; pageSize <= len(expected); pageSize++ {
		var listed []string
		for page := (minio.ListMultipartUploadsResult{IsTruncated: true}); page.IsTruncated && len(listed) <= len(expected); {
			var err error
			page, err = client.ListMultipartUploads(t.Context(), testBucket, "", page.NextKeyMarker, page.NextUploadIDMarker, "/", pageSize)
			require.NoError(t, err)
			for _, upload := range page.Uploads {
				listed = append(listed, upload.Key+upload.UploadID)
			}
			for _, prefix := range page.CommonPrefixes {
				listed = append(listed, prefix.Prefix)
			}
		}
		assert.ElementsMatch(t, expected, listed, "page size %d", pageSize)
	}
}
