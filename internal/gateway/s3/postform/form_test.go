package postform

import (
	"encoding/base64"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/s3/apierror"
)

const (
	keyField   = "--b\r\nContent-Disposition: form-data; name=\"Key\"\r\n\r\n${filename}\r\n"
	fileHeader = "--b\r\nContent-Disposition: form-data; name=\"file\"; filename=\"name\"\r\n\r\n"
	formEnd    = "--b--\r\n"
)

func readFile(body string, contentLength int) (*Form, string, error) {
	form, err := ParseForm(strings.NewReader(body), int64(contentLength), "b")
	if err != nil {
		return nil, "", err
	}
	content, err := io.ReadAll(form.File)
	return form, string(content), err
}

func TestFileSizeIsKnownInAdvance(t *testing.T) {
	for _, expected := range []string{"", " leading space", "\r\n--other\r\n", strings.Repeat("a", 100_000)} {
		body := keyField + fileHeader + expected + "\r\n" + formEnd
		form, content, err := readFile(body, len(body))
		require.NoError(t, err)
		require.Equal(t, expected, content)
		require.EqualValues(t, len(expected), form.FileSize)
		require.Equal(t, map[string]string{"key": "name"}, form.Fields)
	}
}

func TestMalformedFormFails(t *testing.T) {
	for _, body := range []string{"", keyField + formEnd, fileHeader + "content\r\n" + keyField + formEnd} {
		_, _, err := readFile(body, len(body))
		require.ErrorIs(t, err, apierror.MalformedPOSTRequest, body)
	}
	body := keyField + fileHeader + "content\r\n" + formEnd
	for length := range len(body) - len(formEnd) {
		_, _, err := readFile(body[:length], len(body))
		require.Error(t, err, body[:length])
	}
}

func newPolicyForm(document string) *Form {
	return &Form{Fields: map[string]string{"policy": base64.StdEncoding.EncodeToString([]byte(document)), "content-type": "text/plain, text/html"}}
}

const policyPrefix = `{"expiration": "2100-01-01T00:00:00.000Z", "conditions": [{"BUCKET": "bucket"}, `

func TestPolicyConditions(t *testing.T) {
	for condition, expected := range map[string]error{
		`["Starts-With", "$Content-Type", "text/"]`:      nil,
		`["starts-with", "$content-type", "text/plain"]`: apierror.AccessDenied,
		`["eq", "$content-type", "text/"]`:               apierror.AccessDenied,
		`["eq", "$absent", ""]`:                          apierror.AccessDenied,
		`["ends-with", "$content-type", ""]`:             apierror.InvalidPolicyDocument,
		`["eq", "content-type", ""]`:                     apierror.InvalidPolicyDocument,
		`["content-length-range", -1, 1]`:                apierror.InvalidPolicyDocument,
		`{"a": "", "b": ""}`:                             apierror.InvalidPolicyDocument,
		`{}`:                                             apierror.InvalidPolicyDocument,
	} {
		require.ErrorIs(t, newPolicyForm(policyPrefix+condition+"]}").CheckPolicy("bucket", time.Now()), expected, condition)
	}
}

func FuzzForm(f *testing.F) {
	f.Add(keyField + fileHeader + "content\r\n" + formEnd)
	f.Add(policyPrefix + `["starts-with", "$content-type", ""], ["content-length-range", 0, 1]]}`)
	f.Fuzz(func(t *testing.T, text string) {
		if form, content, err := readFile(text, len(text)); err == nil {
			require.EqualValues(t, len(content), form.FileSize)
		}
		if newPolicyForm(text).CheckPolicy("bucket", time.Now()) == nil {
			require.Error(t, newPolicyForm(text).CheckPolicy("bucket", time.Date(10_001, 1, 1, 0, 0, 0, 0, time.UTC)))
		}
	})
}
