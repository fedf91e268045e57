package s3

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/base/knownbug"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/sse"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

// newCopyRequest copies /bucket/source to target, unless extra names another source.
func newCopyRequest(target string, extra headers) rawRequest {
	request := rawRequest{method: http.MethodPut, target: target, headers: headers{exchange.CopySourceHeader: "/bucket/source"}}
	maps.Copy(request.headers, extra)
	return request
}

func TestCopyDirectives(t *testing.T) {
	fixture := newFixture(t)
	source := rawRequest{method: http.MethodPut, target: "/bucket/source", body: newContent, headers: headers{"x-amz-meta-a": "old", exchange.TaggingHeader: "a=old"}}
	fixture.requireStatus(http.StatusOK, source.addChecksum(minio.ChecksumSHA1))
	for _, test := range []struct{ metadataDirective, taggingDirective, expectedMetadata, expectedTag string }{
		{omittedHeader, omittedHeader, "old", "old"}, {"REPLACE", "COPY", "new", "old"}, {"COPY", "REPLACE", "old", "new"},
	} {
		result := fixture.requireStatus(http.StatusOK, newCopyRequest("/bucket/key", headers{
			exchange.MetadataDirectiveHeader: test.metadataDirective, exchange.TaggingDirectiveHeader: test.taggingDirective, "x-amz-meta-a": "new", exchange.TaggingHeader: "a=new",
		}))
		assert.Contains(t, result.body, "<ChecksumSHA1>"+minio.ChecksumSHA1.EncodeToString([]byte(newContent))+"</ChecksumSHA1>")
		fixture.requireContent("key", newContent)
		stored, err := fixture.backend.findObject(testBucket, "key")
		require.NoError(t, err)
		assert.Equal(t, headers{"x-amz-meta-a": test.expectedMetadata}, stored.Attributes.Headers)
		assert.Equal(t, map[string]string{"a": test.expectedTag}, stored.Attributes.Tags)
	}
	result := fixture.requireStatus(http.StatusOK, newCopyRequest("/bucket/key", headers{exchange.ChecksumAlgorithmHeader: "crc32"}))
	assert.Contains(t, result.body, "<ChecksumCRC32>"+minio.ChecksumCRC32.EncodeToString([]byte(newContent))+"</ChecksumCRC32>")
}

func TestClientCopiesUnusualKeys(t *testing.T) {
	fixture := newFixture(t)
	for _, key := range unusualKeys {
		fixture.storeObject(key, key)
		_, err := fixture.newClient(false).Client.CopyObject(t.Context(),
			minio.CopyDestOptions{Bucket: testBucket, Object: "key"}, minio.CopySrcOptions{Bucket: testBucket, Object: key})
		require.NoError(t, err, key)
		fixture.requireContent("key", key)
	}
}

func TestRefusedCopyChangesNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	etag, uploadTarget := fixture.storeObject("source", "0123456789"), fixture.createUpload("key")
	partTarget := uploadTarget + "&partNumber=1"
	later, earlier := time.Now().Add(time.Hour).UTC().Format(http.TimeFormat), time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat)
	for expected, cases := range map[apierror.Code][]headers{
		apierror.PreconditionFailed: {
			{exchange.CopyConditionPrefix + "if-match": `"other"`}, {exchange.CopyConditionPrefix + "if-none-match": etag},
			{exchange.CopyConditionPrefix + "if-modified-since": later}, {exchange.CopyConditionPrefix + "if-unmodified-since": earlier},
		},
		apierror.InvalidArgument: {
			{exchange.CopySourceHeader: ""}, {exchange.CopySourceHeader: "bucket"}, {exchange.CopySourceHeader: "bucket/%zz"},
			{exchange.CopySourceHeader: "bucket/source?partNumber=1"}, {exchange.CopySourceHeader: "bucket/source?versionId=1"},
		},
		apierror.NoSuchKey:      {{exchange.CopySourceHeader: "bucket/missing"}},
		apierror.NoSuchBucket:   {{exchange.CopySourceHeader: "missing/source"}},
		apierror.AccessDenied:   {{exchange.SourceOwnerHeader: "other"}, {exchange.ExpectedOwnerHeader: "other"}},
		apierror.NotImplemented: {{"x-amz-copy-source-server-side-encryption": "AES256"}},
	} {
		for _, extra := range cases {
			fixture.requireError(expected, newCopyRequest("/bucket/key", extra))
			fixture.requireError(expected, newCopyRequest(partTarget, extra))
		}
	}
	fixture.requireError(apierror.PreconditionFailed, newCopyRequest("/bucket/key", headers{"if-none-match": "*"}))
	fixture.requireError(apierror.InvalidArgument, newCopyRequest("/bucket/key", headers{exchange.MetadataDirectiveHeader: "MERGE"}))
	fixture.requireError(apierror.InvalidRequest, newCopyRequest("/bucket/key", headers{exchange.CopySourceHeader: "bucket/key"}))
	fixture.requireError(apierror.NotImplemented, newCopyRequest("/bucket/key", headers{exchange.CopyRangeHeader: "bytes=0-1"}))
	fixture.requireError(apierror.InvalidRange, newCopyRequest(partTarget, headers{exchange.CopyRangeHeader: "bytes=0-10"}))
	for _, text := range []string{"0-1", "bytes=1-", "bytes=-1", "bytes=2-1", "bytes=0-1,3-4"} {
		fixture.requireError(apierror.InvalidArgument, newCopyRequest(partTarget, headers{exchange.CopyRangeHeader: text}))
	}
	assert.NotContains(t, fixture.getDocument(uploadTarget), "<Part>")
}

func TestCopySourceSizeLimit(t *testing.T) {
	fixture := newOverwriteFixture(t)
	oversized := newMemoryObject([]byte("0123456789"))
	oversized.Size = exchange.MaxPayloadSize + 1
	fixture.backend.buckets[testBucket]["source"] = oversized
	partTarget := fixture.createUpload("key") + "&partNumber=1"
	fixture.requireError(apierror.InvalidRequest, newCopyRequest("/bucket/key", nil))
	fixture.requireError(apierror.InvalidRequest, newCopyRequest(partTarget, nil))
	fixture.requireStatus(http.StatusOK, newCopyRequest(partTarget, headers{exchange.CopyRangeHeader: "bytes=0-9"}))
}

func TestCopyNeedsTheReadRightOnItsSource(t *testing.T) {
	keys := newSingleKeyStore(access.Grant{Bucket: testBucket, Rights: access.Write})
	keys.key.Grants["readable"] = access.Read
	fixture := newKeyFixture(t, keys)
	fixture.storeObject("source", oldContent)
	fixture.backend.buckets["readable"] = map[string]memoryObject{"source": newMemoryObject([]byte(newContent))}
	for _, target := range []string{"/bucket/key", fixture.createUpload("key") + "&partNumber=1"} {
		fixture.requireError(apierror.AccessDenied, newCopyRequest(target, nil))
		fixture.requireStatus(http.StatusOK, newCopyRequest(target, headers{exchange.CopySourceHeader: "readable/source"}))
	}
	fixture.requireError(apierror.AccessDenied, newCopyRequest("/readable/key", headers{exchange.CopySourceHeader: "readable/source"}))
}

func TestFailedSourceReadCommitsNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	failing := newBackendFixture(t, failingBackend{fixture.backend, errkind.Unavailable.Errorf("too few nodes")})
	failing.requireError(apierror.ServiceUnavailable, newCopyRequest("/bucket/key", nil))
}

func TestLongCopyKeepsTheConnectionActive(t *testing.T) {
	runWithPipe(t, func(t *testing.T, fixture *fixture, connection net.Conn) {
		fixture.storeObject("source", newContent)
		// The second request fails in its commit, after the status has been sent.
		for _, expectedRoot := range []string{"CopyObjectResult", "Error"} {
			head, _ := newCopyRequest("/bucket/key", headers{"if-none-match": "*"}).encodeRequest()
			writeText(t, connection, head)
			response := readResponse(timeoutReader{connection}, http.MethodPut)
			require.NoError(t, response.err)
			require.Equal(t, http.StatusOK, response.status)
			require.True(t, strings.HasPrefix(response.body, xml.Header+" "), response.body)
			var root xmldoc.Element
			require.NoError(t, xml.Unmarshal([]byte(response.body), &root))
			require.Equal(t, expectedRoot, root.XMLName.Local)
			require.Equal(t, 1, strings.Count(response.body, "<?xml"))
			fixture.requireContent("key", newContent)
		}
	})
}

// timeoutReader has the read timeout of the AWS SDK for Java.
type timeoutReader struct{ connection net.Conn }

func (reader timeoutReader) Read(buffer []byte) (int, error) {
	if err := reader.connection.SetReadDeadline(time.Now().Add(30 * time.Second)); err != nil {
		return 0, err
	}
	return reader.connection.Read(buffer)
}

func FuzzParseCopySource(f *testing.F) {
	for _, key := range unusualKeys {
		f.Add(key)
	}
	f.Add("bucket/key?versionId=null")
	f.Fuzz(func(t *testing.T, text string) {
		if source, err := exchange.ParseCopySource(text); err == nil {
			require.NoError(t, exchange.ValidateBucketName(source.Bucket))
			require.NoError(t, exchange.ValidateKey(source.Key))
		}
		for _, encoded := range []string{strings.ReplaceAll(url.PathEscape(text), "+", "%2B"), url.QueryEscape(text)} {
			source, err := exchange.ParseCopySource("bucket/" + encoded)
			if require.Equal(t, exchange.ValidateKey(text) == nil, err == nil); err == nil {
				require.Equal(t, text, source.Key)
			}
		}
	})
}

func TestPlusSignInCopySourceIsASpace(t *testing.T) {
	fixture := newFixture(t)
	fixture.storeObject("a+b", "plus")
	partTarget := fixture.createUpload("key") + "&partNumber=1"
	// The key with a plus sign is no substitute for the absent key with a space.
	fixture.requireError(apierror.NoSuchKey, newCopyRequest("/bucket/key", headers{exchange.CopySourceHeader: "bucket/a+b"}))
	etag := fixture.storeObject("a b", "space")
	for source, expected := range map[string]string{"bucket/a+b": "space", "bucket/a%20b": "space", "bucket/a%2Bb": "plus"} {
		fixture.requireStatus(http.StatusOK, newCopyRequest("/bucket/key", headers{exchange.CopySourceHeader: source}))
		fixture.requireContent("key", expected)
	}
	assert.Contains(t, fixture.requireStatus(http.StatusOK, newCopyRequest(partTarget, headers{exchange.CopySourceHeader: "bucket/a+b"})).body, exchange.UnquoteETag(etag))
	for _, key := range unusualKeys {
		fixture.storeObject(key, key)
		fixture.requireStatus(http.StatusOK, newCopyRequest("/bucket/key", headers{exchange.CopySourceHeader: url.QueryEscape("bucket/" + key)}))
		fixture.requireContent("key", key)
	}
}

func TestUnparsableConditionRefusesWrite(t *testing.T) {
	fixture := newOverwriteFixture(t)
	etag, uploadTarget := fixture.storeObject("source", newContent), fixture.createUpload("key")
	partTarget := uploadTarget + "&partNumber=1"
	for _, target := range []string{"/bucket/key", partTarget} {
		for _, name := range []string{"if-modified-since", "if-unmodified-since"} {
			for _, value := range []string{"", "yesterday", "2001-01-01"} {
				fixture.requireError(apierror.InvalidArgument, newCopyRequest(target, headers{exchange.CopyConditionPrefix + name: value}))
			}
		}
		for _, value := range []string{"Mon, 01 Jan 2001 00:00:00 UTC", "Mon, 01 Jan 2001 00:00:00 +0000", "Mon, 1 Jan 2001 00:00:00 GMT", "2001-01-01T00:00:00Z"} {
			fixture.requireError(apierror.PreconditionFailed, newCopyRequest(target, headers{exchange.CopyConditionPrefix + "if-unmodified-since": value}))
		}
		later := time.Now().Add(time.Hour).Format(time.RFC3339)
		fixture.requireError(apierror.PreconditionFailed, newCopyRequest(target, headers{exchange.CopyConditionPrefix + "if-modified-since": later}))
		fixture.requireError(apierror.InvalidArgument, newCopyRequest(target, headers{exchange.CopyConditionPrefix + "if-match": etag, exchange.CopyConditionPrefix + "if-none-match": ""}))
	}
	fixture.requireError(apierror.InvalidArgument, newCopyRequest(partTarget, headers{exchange.CopyRangeHeader: ""}))
	assert.NotContains(t, fixture.getDocument(uploadTarget), "<Part>")
}

func TestEmptyIfRangeSelectsWholeObject(t *testing.T) {
	fixture := newOverwriteFixture(t)
	response := fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodGet, target: "/bucket/key", headers: headers{"range": "bytes=0-0", "if-range": ""}})
	assert.Equal(t, oldContent, response.body)
}

const proposedVersionID, committedVersionID metadata.VersionID = "proposed", "committed"

func (*memoryBackend) ProposeVersionID(context.Context, string, string) (metadata.VersionID, error) {
	return proposedVersionID, nil
}

// timedBackend takes fixed times for the transfer and the commit of a write, and assigns version IDs.
type timedBackend struct {
	*memoryBackend
	transferTime, commitTime time.Duration
}

func (backend timedBackend) PutObject(ctx context.Context, request object.PutRequest) (metadata.Object, error) {
	time.Sleep(backend.transferTime)
	version, err := backend.memoryBackend.PutObject(ctx, request)
	version.VersionID = committedVersionID
	if announced := request.BeginCommit(); announced != nil {
		version.VersionID = *announced
	}
	time.Sleep(backend.commitTime)
	return version, err
}

// connectWithPipe returns the client's end of a connection to server. It must be called in a bubble of synctest.
func connectWithPipe(t *testing.T, server *http.Server) net.Conn {
	listener := make(pipeListener)
	go func() { _ = server.Serve(listener) }()
	clientEnd, serverEnd := net.Pipe()
	listener <- serverEnd
	t.Cleanup(func() {
		require.NoError(t, clientEnd.Close())
		require.NoError(t, server.Shutdown(context.Background()))
	})
	return clientEnd
}

func TestLongCopyReportsItsVersionID(t *testing.T) {
	for expected, backend := range map[metadata.VersionID]timedBackend{
		proposedVersionID:  {newMemoryBackend(), 3 * expectedKeepAliveInterval, time.Second},
		committedVersionID: {newMemoryBackend(), expectedKeepAliveInterval - time.Second, 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			backend.buckets[testBucket] = map[string]memoryObject{"source": newMemoryObject([]byte(newContent))}
			connection := connectWithPipe(t, NewServer(backend, testOptions))
			head, _ := newCopyRequest("/bucket/key", nil).encodeRequest()
			writeText(t, connection, head)
			response := readResponse(timeoutReader{connection}, http.MethodPut)
			require.NoError(t, response.err)
			require.Contains(t, response.body, "<CopyObjectResult")
			require.EqualValues(t, expected, response.header.Get("x-amz-version-id"))
		})
	}
}

// outdatedBackend takes transferTime for each write, and replaces the source before it refuses the first ones.
type outdatedBackend struct {
	*memoryBackend
	transferTime time.Duration
	refusalCount *atomic.Int64
	// newSourceID is the version ID of the replaced source.
	newSourceID metadata.VersionID
}

func (backend outdatedBackend) PutObject(ctx context.Context, request object.PutRequest) (metadata.Object, error) {
	time.Sleep(backend.transferTime)
	request.BeginCommit()
	if backend.refusalCount.Add(-1) < 0 {
		return backend.memoryBackend.PutObject(ctx, request)
	}
	source := newMemoryObject([]byte(newContent))
	source.VersionID = backend.newSourceID
	backend.buckets[testBucket]["source"] = source
	return metadata.Object{}, metadata.ErrSourceChanged
}

// F819 and L40. timeoutReader requires that the attempts of a copy share the timer of its white space.
func TestLongCopyReportsWhatItsLastAttemptHasStored(t *testing.T) {
	const shortTime, longTime = expectedKeepAliveInterval * 9 / 10, expectedKeepAliveInterval * 3 / 2
	for name, test := range map[string]struct {
		transferTime                  time.Duration
		refusalCount                  int64
		newSourceID, expectedSourceID metadata.VersionID
		expectedStatus                int
	}{
		"one attempt":                       {longTime, 0, "", "first", http.StatusOK},
		"new source before the headers":     {shortTime, 1, "second", "second", http.StatusOK},
		"same source ID after the headers":  {longTime, 1, "first", "first", http.StatusOK},
		"other source ID after the headers": {longTime, 1, "second", "first", http.StatusServiceUnavailable},
		"endless changes":                   {longTime, 1000, "first", "first", http.StatusServiceUnavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			backend := outdatedBackend{newMemoryBackend(), test.transferTime, &atomic.Int64{}, test.newSourceID}
			backend.refusalCount.Store(test.refusalCount)
			source := newMemoryObject([]byte(oldContent))
			source.VersionID = "first"
			backend.buckets[testBucket] = map[string]memoryObject{"source": source}
			outcomes, options := make(chan Outcome, 1), testOptions
			options.Observe, options.Vault = func(outcome Outcome) { outcomes <- outcome }, zeroKeyVault{}
			connection := connectWithPipe(t, NewServer(backend, options))
			head, _ := newCopyRequest("/bucket/key", headers{"x-amz-server-side-encryption": "AES256"}).encodeRequest()
			writeText(t, connection, head)
			response := readResponse(timeoutReader{connection}, http.MethodPut)
			require.NoError(t, response.err, name)
			require.Equal(t, http.StatusOK, response.status, name)
			require.Equal(t, test.expectedStatus == http.StatusOK, strings.Contains(response.body, "<CopyObjectResult"), name)
			require.Equal(t, "AES256", response.header.Get("x-amz-server-side-encryption"), name)
			require.EqualValues(t, test.expectedSourceID, response.header.Get("x-amz-copy-source-version-id"), name)
			require.Equal(t, test.expectedStatus, (<-outcomes).Status, name)
		})
	}
}

func TestLongCopyOutlastsChangesOfItsSource(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		backend := outdatedBackend{newMemoryBackend(), 2 * expectedKeepAliveInterval, &atomic.Int64{}, "second"}
		backend.refusalCount.Store(1)
		source := newMemoryObject([]byte(oldContent))
		source.VersionID = "first"
		backend.buckets[testBucket] = map[string]memoryObject{"source": source}
		connection := connectWithPipe(t, NewServer(backend, testOptions))
		head, _ := newCopyRequest("/bucket/source", headers{exchange.MetadataDirectiveHeader: "REPLACE"}).encodeRequest()
		writeText(t, connection, head)
		response := readResponse(timeoutReader{connection}, http.MethodPut)
		require.NoError(t, response.err)
		require.Equal(t, http.StatusOK, response.status)
		if !strings.Contains(response.body, "<CopyObjectResult") {
			violation = errors.New(response.body)
		}
	})
	knownbug.ExpectFailure(t, "L40", violation)
}

// staleDefaultBackend has cached that its buckets have no default encryption, and theirs is SSE-S3. It reads one byte of
// a body per byteTime.
type staleDefaultBackend struct {
	*memoryBackend
	byteTime    time.Duration
	isRefreshed *atomic.Bool
}

func (backend staleDefaultBackend) GetDefaultEncryption(context.Context, string) (policy datakey.Policy, _ error) {
	if backend.isRefreshed.Load() {
		policy.Mode = datakey.ModeS3
	}
	return policy, nil
}

func (backend staleDefaultBackend) GetConfiguration(context.Context, string) (bucketmeta.Configuration, error) {
	backend.isRefreshed.Store(true)
	return bucketmeta.Configuration{Encryption: datakey.Policy{Mode: datakey.ModeS3}}, nil
}

func (backend staleDefaultBackend) PutObject(ctx context.Context, request object.PutRequest) (metadata.Object, error) {
	var content bytes.Buffer
	for range request.Body.Size {
		time.Sleep(backend.byteTime)
		if _, err := io.CopyN(&content, request.Body.Reader, 1); err != nil {
			return metadata.Object{}, err
		}
	}
	request.BeginCommit()
	if request.Condition.IfDefaultEncryption.Mode != datakey.ModeS3 {
		backend.isRefreshed.Store(true)
		return metadata.Object{}, metadata.ErrEncryptionChanged
	}
	request.Body.Reader = &content
	return backend.memoryBackend.PutObject(ctx, request)
}

// F1410.
func TestLongCopyReplacesAnOutdatedDefaultBeforeItsHeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const byteCount = 10
		backend := staleDefaultBackend{newMemoryBackend(), 3 * expectedKeepAliveInterval / 2 / byteCount, &atomic.Bool{}}
		backend.buckets[testBucket] = map[string]memoryObject{"source": newMemoryObject(make([]byte, byteCount))}
		options := testOptions
		options.Vault = zeroKeyVault{}
		connection := connectWithPipe(t, NewServer(backend, options))
		head, _ := newCopyRequest("/bucket/key", nil).encodeRequest()
		writeText(t, connection, head)
		response := readResponse(timeoutReader{connection}, http.MethodPut)
		require.NoError(t, response.err)
		require.Contains(t, response.body, "<CopyObjectResult")
		require.Equal(t, "AES256", response.header.Get("x-amz-server-side-encryption"))
	})
}

// zeroKeyVault wraps every data key with the zero secret, and opens none.
type zeroKeyVault struct{ sse.Vault }

func (zeroKeyVault) GetDefaultPolicy() datakey.Policy { return datakey.Policy{} }

func (zeroKeyVault) CreateDataKey(_ context.Context, policy datakey.Policy) (*datakey.Key, error) {
	return datakey.GenerateKey(policy, 1, datakey.Secret{}), nil
}
