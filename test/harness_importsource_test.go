package test

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/importer"
)

// listingOrder is the store whose order of listing a mockSource has.
type listingOrder string

const (
	s3Order listingOrder = "S3"
	// versitygwOrder has the delete markers of a page before its versions.
	versitygwOrder listingOrder = "versitygw"
	// seaweedOrder is directory by directory, and has the null version of a key last, and with IsLatest unless
	// versioning is suspended.
	seaweedOrder listingOrder = "SeaweedFS"
)

// mockVersion is a delete marker if it has no parts.
type mockVersion struct {
	key, id, etag string
	modifiedAt    time.Time
	parts         [][]byte
	header        http.Header
}

// mockSource is another S3 store with the bucket importSourceBucket. It checks no signature. A test may change it while
// no command runs, or in intercept.
type mockSource struct {
	endpoint string

	mutex      sync.Mutex
	versioning string
	// histories has the versions of each key, the oldest first.
	histories map[string][]*mockVersion
	// documents has the responses to the subresources of the bucket and of all versions.
	documents    map[string]string
	order        listingOrder
	pageSize     int
	versionCount int
	// walksDirectories selects walkVersions, and requires seaweedOrder.
	walksDirectories bool
	// now is the time of the next version.
	now time.Time
	// intercept may replace the response to a request.
	intercept func(request *http.Request, response *httptest.ResponseRecorder)
}

func startMockSource(t *testing.T, versioning string) *mockSource {
	source := &mockSource{
		versioning: versioning, histories: map[string][]*mockVersion{}, order: s3Order, pageSize: 1000,
		documents: map[string]string{
			"location": "<LocationConstraint/>", "tagging": "<Tagging><TagSet/></Tagging>", "acl": formatACL("<ID>owner</ID>"),
		},
		now:       time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC),
		intercept: func(*http.Request, *httptest.ResponseRecorder) {},
	}
	server := httptest.NewServer(source)
	t.Cleanup(server.Close)
	source.endpoint = server.URL
	return source
}

func formatACL(grantee string) string {
	return "<AccessControlPolicy><Owner><ID>owner</ID></Owner><AccessControlList><Grant><Grantee>" + grantee +
		"</Grantee><Permission>READ</Permission></Grant></AccessControlList></AccessControlPolicy>"
}

// addVersion is PutObject, a multipart upload, or without parts DeleteObject.
func (source *mockSource) addVersion(key string, parts ...string) *mockVersion {
	source.versionCount++
	added := &mockVersion{key: key, id: "null", modifiedAt: source.now, header: http.Header{}}
	source.now = source.now.Add(2 * time.Second)
	var digests []byte
	for _, part := range parts {
		digest := md5.Sum([]byte(part))
		added.parts, digests = append(added.parts, []byte(part)), append(digests, digest[:]...)
	}
	if added.etag = fmt.Sprintf("%x", digests); len(parts) > 1 {
		added.etag = fmt.Sprintf("%x-%d", md5.Sum(digests), len(parts))
	}
	if source.versioning == minio.Enabled {
		added.id = fmt.Sprintf("version-%09d", source.versionCount)
	}
	source.removeVersion(key, added.id)
	if source.versioning != "" || len(parts) > 0 {
		source.histories[key] = append(source.histories[key], added)
	}
	return added
}

func (source *mockSource) removeVersion(key, id string) {
	source.histories[key] = slices.DeleteFunc(source.histories[key], func(stored *mockVersion) bool { return stored.id == id })
	if len(source.histories[key]) == 0 {
		delete(source.histories, key)
	}
}

func (source *mockSource) isLatest(stored *mockVersion) bool {
	return source.histories[stored.key][len(source.histories[stored.key])-1] == stored
}

func (source *mockSource) compareKeys(first, second string) int {
	if source.order == seaweedOrder {
		return slices.Compare(strings.Split(first, "/"), strings.Split(second, "/"))
	}
	return cmp.Compare(first, second)
}

// listVersions skips the rest of the marker's key if the marker's version has been deleted.
func (source *mockSource) listVersions(query url.Values) (listed []*mockVersion) {
	if source.walksDirectories && query.Has("versions") {
		return source.walkVersions(query)
	}
	keyMarker := query.Get("key-marker") + query.Get("continuation-token") + query.Get("start-after")
	for _, key := range slices.SortedFunc(maps.Keys(source.histories), source.compareKeys) {
		versions := slices.Clone(source.histories[key])
		slices.Reverse(versions)
		findIndex := func(id string) int {
			return slices.IndexFunc(versions, func(stored *mockVersion) bool { return stored.id == id })
		}
		if index := findIndex("null"); index >= 0 && source.order == seaweedOrder {
			versions = slices.Concat(versions[:index], versions[index+1:], versions[index:index+1])
		}
		if index := findIndex(query.Get("version-id-marker")); key == keyMarker && index >= 0 {
			versions = versions[index+1:]
		} else if source.compareKeys(key, keyMarker) <= 0 || !strings.HasPrefix(key, query.Get("prefix")) {
			continue
		}
		listed = append(listed, slices.DeleteFunc(versions, func(stored *mockVersion) bool {
			return !query.Has("versions") && (stored.parts == nil || !source.isLatest(stored))
		})...)
	}
	return listed
}

func (source *mockSource) formatListing(query url.Values) string {
	listed, content := source.listVersions(query), "<EncodingType>url</EncodingType>"
	if len(listed) > source.pageSize {
		listed = listed[:source.pageSize]
		last := listed[len(listed)-1]
		content += fmt.Sprintf("<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", last.key)
		if query.Has("versions") {
			content = fmt.Sprintf("<EncodingType>url</EncodingType><IsTruncated>true</IsTruncated><NextKeyMarker>%s"+
				"</NextKeyMarker><NextVersionIdMarker>%s</NextVersionIdMarker>", url.QueryEscape(last.key), last.id)
		}
	}
	if source.order == versitygwOrder {
		slices.SortStableFunc(listed, func(first, second *mockVersion) int {
			return cmp.Compare(min(len(first.parts), 1), min(len(second.parts), 1))
		})
	}
	rootName := "ListBucketResult"
	for _, stored := range listed {
		if stored.id == "" {
			content += fmt.Sprintf("<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", url.QueryEscape(stored.key))
			continue
		}
		name, fields := "Contents", fmt.Sprintf("<Key>%s</Key><LastModified>%s</LastModified>", url.QueryEscape(stored.key),
			stored.modifiedAt.UTC().Format(time.RFC3339Nano))
		if query.Has("versions") {
			name = "DeleteMarker"
			isLatest := source.isLatest(stored) ||
				source.order == seaweedOrder && stored.id == "null" && source.versioning == minio.Enabled
			fields += fmt.Sprintf("<VersionId>%s</VersionId><IsLatest>%t</IsLatest>", stored.id, isLatest)
		}
		if stored.parts != nil {
			name = strings.Replace(name, "DeleteMarker", "Version", 1)
			fields += fmt.Sprintf(`<ETag>"%s"</ETag><Size>%d</Size>`, source.getListedETag(stored, query),
				len(bytes.Join(stored.parts, nil)))
		}
		content += fmt.Sprintf("<%s>%s</%[1]s>", name, fields)
	}
	if query.Has("versions") {
		rootName = "ListVersionsResult"
	}
	return fmt.Sprintf("<%s><MaxKeys>%d</MaxKeys>%s</%[1]s>", rootName, source.pageSize, content)
}

// replaceWithError makes response an S3 error document.
func replaceWithError(response *httptest.ResponseRecorder, status int, code string) {
	*response = *httptest.NewRecorder()
	response.WriteHeader(status)
	fmt.Fprintf(response, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

// serveObject compares If-Match with the key's current version, as SeaweedFS does.
func (source *mockSource) serveObject(response *httptest.ResponseRecorder, request *http.Request, key string) {
	query, history := request.URL.Query(), source.histories[key]
	index := slices.IndexFunc(history, func(stored *mockVersion) bool {
		return stored.id == query.Get("versionId") || !query.Has("versionId") && source.isLatest(stored)
	})
	if index < 0 || history[index].parts == nil {
		replaceWithError(response, http.StatusNotFound, "NoSuchKey")
		return
	}
	if condition := request.Header.Get("If-Match"); condition != "" && condition != `"`+history[len(history)-1].etag+`"` {
		replaceWithError(response, http.StatusPreconditionFailed, "PreconditionFailed")
		return
	}
	stored, unconditional := history[index], request.Clone(request.Context())
	content := bytes.Join(stored.parts, nil)
	if number, err := strconv.Atoi(query.Get("partNumber")); err == nil {
		content = stored.parts[number-1]
	}
	response.Header().Set("Content-Type", "text/plain")
	maps.Copy(response.Header(), stored.header)
	response.Header().Set("ETag", `"`+stored.etag+`"`)
	unconditional.Header.Del("If-Match")
	http.ServeContent(response, unconditional, "", stored.modifiedAt, bytes.NewReader(content))
}

func (source *mockSource) serveRequest(response *httptest.ResponseRecorder, request *http.Request) {
	key, query := strings.TrimPrefix(request.URL.Path, "/"+importSourceBucket+"/"), request.URL.Query()
	for subresource, document := range source.documents {
		if query.Has(subresource) {
			fmt.Fprint(response, document)
			return
		}
	}
	switch {
	case query.Has("versioning"):
		fmt.Fprintf(response, "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", source.versioning)
	case query.Has("versions") || query.Has("list-type"):
		fmt.Fprint(response, source.formatListing(query))
	case key == "" || query.Has("retention") || query.Has("legal-hold"):
		replaceWithError(response, http.StatusNotFound, "NoSuchConfiguration")
	default:
		source.serveObject(response, request, key)
	}
}

func (source *mockSource) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	response := httptest.NewRecorder()
	source.mutex.Lock()
	source.serveRequest(response, request)
	source.intercept(request, response)
	source.mutex.Unlock()
	maps.Copy(writer.Header(), response.Header())
	writer.WriteHeader(response.Code)
	// The command may have closed the connection.
	_, _ = response.Body.WriteTo(writer)
}

// observedVersion is what a client gets of a version. Its fields are exported for the differences that a test prints.
type observedVersion struct {
	ID, ETag    string
	UnixSeconds int64
	Digest      [md5.Size]byte
}

func (stored *mockVersion) observeVersion() observedVersion {
	return observedVersion{stored.id, stored.etag, stored.modifiedAt.Unix(), md5.Sum(bytes.Join(stored.parts, nil))}
}

// observeHistories returns the versions of each key, the oldest first.
func (source *mockSource) observeHistories() map[string][]observedVersion {
	histories := map[string][]observedVersion{}
	for key, history := range source.histories {
		for _, stored := range history {
			histories[key] = append(histories[key], stored.observeVersion())
		}
	}
	return histories
}

// fetchHistories reads every version of a bucket whose store lists in the order of S3, without the importer's code.
func fetchHistories(t *testing.T, client *minio.Core, bucket string) map[string][]observedVersion {
	histories := map[string][]observedVersion{}
	for entry := range client.ListObjectsIter(t.Context(), bucket, minio.ListObjectsOptions{WithVersions: true, Recursive: true}) {
		require.NoError(t, entry.Err)
		var content []byte
		if !entry.IsDeleteMarker {
			body, _, _, err := client.GetObject(t.Context(), bucket, entry.Key, minio.GetObjectOptions{VersionID: entry.VersionID})
			require.NoError(t, err)
			content, err = io.ReadAll(body)
			require.NoError(t, cmp.Or(err, body.Close()))
		}
		observed := observedVersion{entry.VersionID, entry.ETag, entry.LastModified.Unix(), md5.Sum(content)}
		histories[entry.Key] = slices.Insert(histories[entry.Key], 0, observed)
	}
	return histories
}

// mockImport imports a mockSource into one bucket.
type mockImport struct {
	*mockSource
	t       *testing.T
	fixture importFixture
	target  *minio.Core
	bucket  string
}

func startImportFixture(t *testing.T) importFixture {
	cluster := startCluster(t, "--nodes", "9", "--tablets", "1")
	key := cluster.createKey("new", "--rights", "all")
	return importFixture{cluster: cluster, endpoint: cluster.readManifest().S3Endpoints[0], source: key, target: key}
}

func (fixture importFixture) newMockImport(t *testing.T, versioning string) mockImport {
	bucket := fmt.Sprintf("%x", md5.Sum([]byte(t.Name())))
	source := startMockSource(t, versioning)
	fixture.sourceEndpoint = source.endpoint
	return mockImport{source, t, fixture, fixture.target.gateways[0], bucket}
}

// importOutcome has an empty report if the command has not visited every key.
type importOutcome struct {
	importer.Report
	exitCode int
	output   string
}

func (run mockImport) runCommand(flags ...string) importOutcome {
	command := run.fixture.newCommand(run.bucket, flags...)
	stdout, stderr, _ := captureOutput(command)
	// The handlers' changes precede the test's next access.
	run.mutex.Lock()
	defer run.mutex.Unlock()
	outcome := importOutcome{exitCode: command.ProcessState.ExitCode(), output: stdout + stderr}
	if stdout != "" {
		outcome.Report = decodeJSON[importer.Report](run.t, stdout)
	}
	return outcome
}

func (run mockImport) requireSuccess(flags ...string) {
	run.t.Helper()
	outcome := run.runCommand(flags...)
	require.Zero(run.t, outcome.exitCode, outcome.output)
}

func (run mockImport) requireFailure(expectedText string, flags ...string) importOutcome {
	run.t.Helper()
	outcome := run.runCommand(flags...)
	require.Equal(run.t, 1, outcome.exitCode, outcome.output)
	require.Contains(run.t, outcome.output, expectedText)
	return outcome
}

func (run mockImport) fetchTarget() map[string][]observedVersion {
	return fetchHistories(run.t, run.target, run.bucket)
}

// requireExactCopy imports, compares the buckets, and verifies.
func (run mockImport) requireExactCopy() {
	run.t.Helper()
	run.requireSuccess()
	require.Equal(run.t, run.observeHistories(), run.fetchTarget())
	run.requireSuccess("--verify")
}
