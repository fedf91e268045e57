package s3

import (
	"fmt"
	"maps"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
)

// presignForm returns fields that allow 1 to 100 bytes under a key that starts with "key".
func (fixture *fixture) presignForm(expiresAt time.Time) map[string]string {
	policy := minio.NewPostPolicy()
	for _, err := range []error{
		policy.SetBucket(testBucket), policy.SetKeyStartsWith("key"), policy.SetExpires(expiresAt), policy.SetContentLengthRange(1, 100),
		policy.SetUserMetadata("origin", "form"), policy.SetSuccessStatusAction("201"),
	} {
		require.NoError(fixture.t, err)
	}
	_, fields, err := fixture.newClient(false).PresignedPostPolicy(fixture.t.Context(), policy)
	require.NoError(fixture.t, err)
	return fields
}

func (fixture *fixture) postForm(target string, fields, changes map[string]string, content string) rawResponse {
	fields = maps.Collect(maps.All(fields))
	maps.Copy(fields, changes)
	var body strings.Builder
	form := multipart.NewWriter(&body)
	for name, value := range fields {
		require.NoError(fixture.t, form.WriteField(name, value))
	}
	file, err := form.CreateFormFile("file", "name.txt")
	require.NoError(fixture.t, err)
	fmt.Fprint(file, content)
	require.NoError(fixture.t, form.Close())
	return fixture.sendBytes(http.MethodPost,
		fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s", target, form.FormDataContentType(), body.Len(), &body))
}

func TestPostUpload(t *testing.T) {
	fixture := newFixture(t)
	response := fixture.postForm("/bucket", fixture.presignForm(time.Now().Add(time.Hour)), headers{"key": "key/${filename}", "x-ignore-a": ""}, newContent)
	require.Equal(t, http.StatusCreated, response.status, response.body)
	assert.Contains(t, response.body, "<Location>http://localhost/bucket/key/name.txt</Location>")
	stored := fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodGet, target: "/bucket/key/name.txt"})
	assert.Equal(t, newContent, stored.body)
	assert.Equal(t, "form", stored.header.Get("X-Amz-Meta-Origin"))
	assert.Equal(t, response.header.Get("ETag"), stored.header.Get("ETag"))
}

func TestRefusedPostUploadChangesNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	fields := fixture.presignForm(time.Now().Add(time.Hour))
	expired := fixture.presignForm(time.Now().Add(-time.Hour))
	for expected, cases := range map[apierror.Code][]headers{
		apierror.AccessDenied:                 {expired, {"key": "other"}, {"x-amz-meta-origin": "other"}, {"x-amz-meta-added": ""}},
		apierror.SignatureDoesNotMatch:        {{"policy": expired["policy"]}, {"x-amz-signature": "0"}, {"x-amz-algorithm": "", "AWSAccessKeyId": testAccessKey, "signature": "0"}},
		apierror.InvalidAccessKeyID:           {{"x-amz-credential": "other" + fields["x-amz-credential"]}},
		apierror.InvalidArgument:              {{"key": ""}, {"x-amz-signature": ""}, {"KEY": "key"}},
		apierror.MaxPostPreDataLengthExceeded: {{"x-ignore-a": strings.Repeat("a", 20<<10)}},
	} {
		for _, changes := range cases {
			fixture.postForm("/bucket", fields, changes, newContent).requireCode(t, expected)
		}
	}
	fixture.requireError(apierror.NotImplemented, rawRequest{
		method: http.MethodPost, target: "/bucket", headers: headers{"content-type": "multipart/form-data; boundary=b", "x-amz-server-side-encryption": "AES256"},
	})
	fixture.postForm("/bucket", nil, nil, newContent).requireCode(t, apierror.AccessDenied)
	fixture.postForm("/other", fields, nil, newContent).requireCode(t, apierror.AccessDenied)
	fixture.postForm("/bucket/key", fields, nil, newContent).requireCode(t, apierror.MethodNotAllowed)
	fixture.postForm("/bucket", fields, nil, "").requireCode(t, apierror.EntityTooSmall)
	fixture.postForm("/bucket", fields, nil, strings.Repeat("a", 101)).requireCode(t, apierror.EntityTooLarge)
	newKeyFixture(t, newSingleKeyStore(access.Grant{Bucket: testBucket, Rights: access.Read})).
		postForm("/bucket", fields, nil, newContent).requireCode(t, apierror.AccessDenied)
}
