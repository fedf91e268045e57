package test

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
)

const opaqueETag = "0123456789abcdef0123456789abcdef"

func isObjectRead(request *http.Request, response *httptest.ResponseRecorder) bool {
	return request.Method == http.MethodGet && response.Header().Get("ETag") != ""
}

func isListing(request *http.Request) bool {
	return request.URL.Query().Has("list-type") || request.URL.Query().Has("versions")
}

func isLaterPage(request *http.Request) bool {
	query := request.URL.Query()
	return query.Has("continuation-token") || query.Has("key-marker") || query.Has("start-after")
}

func formatULID(sequenceNumber int) string { return fmt.Sprintf("01K%023d", sequenceNumber) }

func formatLockDocument(mode minio.RetentionMode, dayCount int) string {
	return fmt.Sprintf("<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>"+
		"<Mode>%s</Mode><Days>%d</Days></DefaultRetention></Rule></ObjectLockConfiguration>", mode, dayCount)
}

func (run mockImport) fetchHeader(key string) http.Header {
	options := minio.GetObjectOptions{Checksum: true}
	options.Set("Accept-Encoding", "identity")
	body, _, header, err := run.target.GetObject(run.t.Context(), run.bucket, key, options)
	require.NoError(run.t, err)
	require.NoError(run.t, body.Close())
	return header
}

// putClientVersion writes key in the target, and returns the time of the version.
func (run mockImport) putClientVersion(key string) time.Time {
	require.NoError(run.t, putText(run.t.Context(), run.target, run.bucket, key))
	info, err := run.target.StatObject(run.t.Context(), run.bucket, key, minio.StatObjectOptions{})
	require.NoError(run.t, err)
	return info.LastModified
}

// importScenario is a subtest with a new source and target.
type importScenario struct {
	name, versioning string
	run              func(*testing.T, mockImport)
}

func runImportScenarios(t *testing.T, scenarios []importScenario) {
	fixture := startImportFixture(t)
	for _, scenario := range scenarios {
		t.Run(scenario.name, func(t *testing.T) { scenario.run(t, fixture.newMockImport(t, scenario.versioning)) })
	}
}

func TestImportKeepsClientWrites(t *testing.T) {
	runImportScenarios(t, []importScenario{
		{"write in the same second", "", func(t *testing.T, run mockImport) {
			run.addVersion("imported", "first")
			run.requireSuccess()
			run.now = run.putClientVersion("key")
			run.addVersion("key", "older")
			expected := run.fetchTarget()
			run.requireFailure("not recorded as imported")
			require.Equal(t, expected, run.fetchTarget())
		}},
		{"copy of an imported version onto itself", "", func(t *testing.T, run mockImport) {
			run.addVersion("key", "first")
			run.requireSuccess()
			require.NoError(t, keepError(run.target.Client.CopyObject(t.Context(),
				minio.CopyDestOptions{Bucket: run.bucket, Object: "key", ReplaceMetadata: true, UserMetadata: map[string]string{"a": "b"}},
				minio.CopySrcOptions{Bucket: run.bucket, Object: "key"})))
			run.now = time.Now().Add(time.Minute)
			run.addVersion("key", "second")
			run.requireFailure("not recorded as imported")
			require.Equal(t, "b", run.fetchHeader("key").Get("X-Amz-Meta-A"))
		}},
		{"noncurrent null version", "", func(t *testing.T, run mockImport) {
			run.requireSuccess()
			run.putClientVersion("key")
			require.NoError(t, run.target.EnableVersioning(t.Context(), run.bucket))
			run.now = run.putClientVersion("key").Add(time.Minute)
			run.addVersion("key", "later")
			run.versioning = minio.Enabled
			expected := run.fetchTarget()
			run.requireFailure("may be a client's")
			require.Equal(t, expected, run.fetchTarget())
		}},
		{"source with a clock that is ahead", minio.Enabled, func(t *testing.T, run mockImport) {
			run.requireSuccess()
			run.intercept = func(_ *http.Request, response *httptest.ResponseRecorder) {
				response.Header().Set("Date", time.Now().Add(5*time.Minute).UTC().Format(http.TimeFormat))
			}
			run.now = run.putClientVersion("key").Add(4 * time.Minute)
			run.addVersion("key", "a minute older")
			run.requireFailure("already has a newer one")
			require.Len(t, run.fetchTarget()["key"], 1)
		}},
		{"source with a clock that is ahead, and a slow read of its locks", minio.Enabled, func(t *testing.T, run mockImport) {
			run.requireSuccess()
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if request.URL.Query().Has("object-lock") {
					time.Sleep(3 * time.Second)
				}
				response.Header().Set("Date", time.Now().Add(time.Minute).UTC().Format(http.TimeFormat))
			}
			run.now = run.putClientVersion("key").Add(time.Minute)
			run.addVersion("key", "written in the same second")
			run.requireFailure("already has a newer one")
			require.Len(t, run.fetchTarget()["key"], 1)
		}},
		{"date that a change of the lock has advanced beyond a client's write", minio.Enabled, func(t *testing.T, run mockImport) {
			run.requireSuccess()
			older := run.addVersion("key", "older")
			older.modifiedAt = run.putClientVersion("key").Add(time.Minute)
			run.requireFailure("may be a client's")
			require.Len(t, run.fetchTarget()["key"], 1)
		}},
		{"no client, and a copied version that the source has deleted", minio.Enabled, func(t *testing.T, run mockImport) {
			expired := run.addVersion("key", "expired")
			run.requireExactCopy()
			latest := run.addVersion("key", "latest")
			run.removeVersion("key", expired.id)
			run.requireSuccess()
			require.Equal(t, []observedVersion{expired.observeVersion(), latest.observeVersion()}, run.fetchTarget()["key"])
		}},
		{"no client, and an overwrite in the same second", "", func(_ *testing.T, run mockImport) {
			for _, parts := range [][]string{{"first"}, {strings.Repeat("a", minPartSize), "second"}, {"third"}} {
				run.now = run.addVersion("key", parts...).modifiedAt
				run.requireExactCopy()
			}
		}},
	})
}

// L22.
func TestImportRestoresNoDeletedVersion(t *testing.T) {
	// checkDeletion imports the key, and calls precede before a client deletes every version.
	checkDeletion := func(precede func(mockImport), parts ...string) func(*testing.T, mockImport) {
		return func(t *testing.T, run mockImport) {
			run.addVersion("key", parts...)
			run.requireExactCopy()
			precede(run)
			for _, stored := range run.fetchTarget()["key"] {
				require.NoError(t, run.target.RemoveObject(t.Context(), run.bucket, "key",
					minio.RemoveObjectOptions{VersionID: stored.ID}))
			}
			run.requireFailure("deleted after an import")
			require.Empty(t, run.fetchTarget())
			run.requireSuccess("--restore-deleted")
			run.requireExactCopy()
		}
	}
	doNothing := func(mockImport) {}
	runImportScenarios(t, []importScenario{
		{"object", "", checkDeletion(doNothing, "content")},
		{"overwritten object", "", checkDeletion(func(run mockImport) { run.putClientVersion("key") }, "content")},
		{"multipart version", minio.Enabled, checkDeletion(doNothing, strings.Repeat("a", minPartSize), "last")},
		{"delete marker", minio.Enabled, checkDeletion(doNothing)},
	})
}

func TestImportReadsListingsOfOtherStores(t *testing.T) {
	checkOrder := func(order listingOrder) func(*testing.T, mockImport) {
		return func(t *testing.T, run mockImport) {
			run.order = order
			for _, key := range []string{"db/full", "db.json", "dc"} {
				run.addVersion(key, "before versioning")
			}
			run.requireExactCopy()
			run.versioning = minio.Enabled
			run.addVersion("new", "first")
			for _, key := range []string{"db/full", "dc", "new"} {
				run.addVersion(key)
				run.addVersion(key, "written again")
			}
			run.addVersion("dc")
			run.addVersion("index", "named")
			run.requireExactCopy()
			run.versioning = minio.Suspended
			require.NoError(t, run.target.SuspendVersioning(t.Context(), run.bucket))
			run.addVersion("index", "null")
			run.requireExactCopy()
		}
	}
	// F1423. The pages of ListObjectVersions are full, and those of ListObjectsV2 have fewer entries than MaxKeys.
	checkFalseEnd := func(order listingOrder) func(*testing.T, mockImport) {
		return func(_ *testing.T, run mockImport) {
			run.order, run.pageSize = order, 2
			for _, key := range []string{"a", "b", "b", "c/1", "c/2", "c/3", "c.log", "d"} {
				run.addVersion(key, "content")
			}
			run.addVersion("d")
			run.requireSuccess("--prefix", "a")
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if isListing(request) {
					replacer := strings.NewReplacer("<IsTruncated>true", "<IsTruncated>false", "Next", "Unknown")
					response.Body = bytes.NewBufferString(replacer.Replace(response.Body.String()))
				}
				if request.URL.Query().Has("list-type") {
					response.Body = bytes.NewBufferString(strings.Replace(response.Body.String(), "<MaxKeys>2", "<MaxKeys>1000", 1))
				}
			}
			run.requireFailure("the target lacks version", "--verify")
			run.requireExactCopy()
		}
	}
	runImportScenarios(t, []importScenario{
		{"false end of ListObjectsV2", "", checkFalseEnd(seaweedOrder)},
		{"false end of ListObjectVersions", minio.Enabled, checkFalseEnd(s3Order)},
		{"source that ignores start-after", "", func(_ *testing.T, run mockImport) {
			run.pageSize = 1
			run.addVersion("a", "a")
			run.documents["start-after"] = run.formatListing(nil)
			run.addVersion("b", "b")
			run.requireExactCopy()
		}},
		{"client that appends a key after each listing", "", func(t *testing.T, run mockImport) {
			run.addVersion("key", "content")
			run.now = time.Now().Add(5 * time.Minute)
			const maxKeyCount = 100
			run.intercept = func(request *http.Request, _ *httptest.ResponseRecorder) {
				if isListing(request) && run.versionCount < maxKeyCount {
					run.addVersion(fmt.Sprintf("log-%03d", run.versionCount), "content")
				}
			}
			run.requireSuccess()
			require.Contains(t, run.fetchTarget(), "key")
			require.Less(t, run.versionCount, maxKeyCount)
		}},
		// F1440.
		{"key that ListObjectsV2 skips within a page", "", func(_ *testing.T, run mockImport) {
			run.addVersion("a", "listed")
			run.addVersion("c", "listed")
			run.requireSuccess()
			incomplete := run.formatListing(nil)
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if query := request.URL.Query(); query.Has("list-type") && query.Get("prefix") == "" {
					response.Body = bytes.NewBufferString(incomplete)
				}
			}
			run.addVersion("b", "skipped")
			run.requireFailure("the target lacks version", "--verify")
			run.requireExactCopy()
			run.addVersion("b", "overwritten")
			run.requireExactCopy()
		}},
		{"store without ListObjectVersions", "", func(_ *testing.T, run mockImport) {
			run.addVersion("key", "content")
			for _, status := range []int{http.StatusNotImplemented, http.StatusForbidden, http.StatusOK} {
				run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
					if request.URL.Query().Has("versions") && status == http.StatusOK {
						response.Body = bytes.NewBufferString(run.formatListing(nil))
					} else if request.URL.Query().Has("versions") {
						replaceWithError(response, status, "Refused")
					}
				}
				run.requireExactCopy()
			}
		}},
		// F1422.
		{"listed key without versions", minio.Enabled, func(_ *testing.T, run mockImport) {
			hidden := run.addVersion("report/", "content")
			run.documents["list-type"] = run.formatListing(nil)
			run.removeVersion(hidden.key, hidden.id)
			run.requireFailure("but no version of it")
			run.requireFailure("but no version of it", "--verify")
		}},
		{"order of versitygw", "", checkOrder(versitygwOrder)},
		// F1543.
		{"delete markers and versions of one second in versitygw", minio.Enabled, func(_ *testing.T, run mockImport) {
			run.order, run.pageSize = versitygwOrder, 4
			// Each bit of pattern selects a version or a delete marker.
			for pattern := range 1 << 5 {
				for index := range 5 {
					added := run.addVersion(fmt.Sprint(pattern), []string{"content"}[:pattern>>index&1]...)
					added.id, run.now = formatULID(run.versionCount), added.modifiedAt
				}
			}
			run.requireExactCopy()
		}},
		{"null version in the second of a delete marker of versitygw", minio.Enabled, func(_ *testing.T, run mockImport) {
			run.order = versitygwOrder
			marker := run.addVersion("key")
			marker.id, run.now = formatULID(1), marker.modifiedAt
			run.addVersion("key", "suspended").id = "null"
			run.addVersion("key", "latest").id = formatULID(2)
			run.requireFailure("does not list the order")
			run.removeVersion("key", marker.id)
			run.requireExactCopy()
		}},
		{"order of SeaweedFS", "", checkOrder(seaweedOrder)},
		{"page that ends within an earlier key than its marker's", "", func(t *testing.T, run mockImport) {
			run.order, run.pageSize, run.walksDirectories = seaweedOrder, 4, true
			run.addVersion("app.log", "before versioning")
			run.versioning = minio.Enabled
			for _, key := range []string{
				"app/1", "app/2", "app/3", "app/4", "app.log", "backup/1", "backup/2", "backup.log", "backup.log", "backup.log", "backup.log",
			} {
				run.addVersion(key, "content")
			}
			run.addVersion("app.log")
			for _, prefix := range []string{"app", "backup"} {
				run.requireSuccess("--prefix", prefix)
			}
			require.Equal(t, run.observeHistories(), run.fetchTarget())
		}},
		{"listing that ends with the directory of its prefix", "", func(_ *testing.T, run mockImport) {
			run.order, run.pageSize = seaweedOrder, 2
			for _, key := range []string{"backup/1", "backup/2", "backup/3"} {
				run.addVersion(key, "listed")
			}
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				query := request.URL.Query()
				if query.Has("delimiter") && run.histories["backup2/1"] != nil {
					response.Body = bytes.NewBufferString("<ListBucketResult><CommonPrefixes><Prefix>backup/</Prefix></CommonPrefixes>" +
						"<CommonPrefixes><Prefix>backup2/</Prefix></CommonPrefixes></ListBucketResult>")
				} else if isLaterPage(request) && query.Get("prefix") == "backup" {
					query.Set("prefix", "backup/")
					response.Body = bytes.NewBufferString(run.formatListing(query))
				}
			}
			run.requireSuccess("--prefix", "backup")
			run.addVersion("backup2/1", "omitted")
			run.requireFailure(`omits "backup2/"`, "--prefix", "backup")
			run.requireFailure(`omits "backup2/"`, "--prefix", "backup", "--verify")
			run.requireExactCopy()
		}},
		{"key that lacks the prefix", "", func(t *testing.T, run mockImport) {
			run.order, run.walksDirectories = seaweedOrder, true
			run.addVersion("app", "before versioning")
			run.versioning = minio.Enabled
			run.addVersion("app", "named")
			run.requireSuccess("--prefix", "app.")
			require.Empty(t, run.fetchTarget())
			run.requireExactCopy()
		}},
		{"null version that is listed with another ETag", "", func(t *testing.T, run mockImport) {
			run.order, run.walksDirectories = seaweedOrder, true
			run.addVersion("key", "before versioning")
			run.versioning = minio.Enabled
			run.requireExactCopy()
			require.Zero(t, run.runCommand().CopiedVersionCount)
			run.addVersion("key", "named")
			run.requireExactCopy()
		}},
		{"noncurrent null version", "", func(_ *testing.T, run mockImport) {
			run.addVersion("key", "null")
			run.versioning = minio.Enabled
			run.addVersion("key", "named")
			run.requireExactCopy()
		}},
		{"date that a change of the lock has advanced", minio.Enabled, func(_ *testing.T, run mockImport) {
			locked := run.addVersion("key", "first")
			run.addVersion("key")
			run.addVersion("key", "second")
			run.requireExactCopy()
			run.addVersion("key", "third")
			expected := run.observeHistories()
			locked.modifiedAt = run.now
			run.requireSuccess()
			require.Equal(run.t, expected, run.fetchTarget())
			run.requireSuccess("--verify")
		}},
		{"deleted key that ListObjectsV2 still has", minio.Enabled, func(_ *testing.T, run mockImport) {
			run.addVersion("key", "content")
			run.documents["list-type"] = run.formatListing(nil)
			run.addVersion("key")
			run.requireExactCopy()
		}},
		{"pages that are no listing", "", func(_ *testing.T, run mockImport) {
			run.pageSize = 1
			run.addVersion("a", "a")
			run.addVersion("b", "b")
			pages := []string{
				"<Error><Code>InternalError</Code></Error>", "<html></html>",
				"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
			}
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if isLaterPage(request) && len(pages) > 0 {
					response.Body.Reset()
					response.Body.WriteString(pages[0])
					pages = pages[1:]
				}
			}
			run.requireExactCopy()
		}},
		{"version deleted at a page boundary", minio.Enabled, func(_ *testing.T, run mockImport) {
			run.pageSize = 2
			run.addVersion("key", "oldest")
			last := run.addVersion("key", "last of the first page")
			run.addVersion("key", "newest")
			run.addVersion("later", "later")
			run.intercept = func(request *http.Request, _ *httptest.ResponseRecorder) {
				if isListing(request) {
					run.removeVersion("key", last.id)
				}
			}
			run.requireExactCopy()
		}},
		{"archived objects", "", func(t *testing.T, run mockImport) {
			const archivedCount = 150
			for index := range archivedCount {
				run.addVersion(fmt.Sprintf("archived/%03d", index), "archived")
			}
			run.addVersion("readable", "readable")
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if isObjectRead(request, response) && strings.Contains(request.URL.Path, "archived") {
					replaceWithError(response, http.StatusForbidden, "InvalidObjectState")
				}
			}
			outcome := run.requireFailure("InvalidObjectState")
			require.EqualValues(t, 1, outcome.CopiedVersionCount)
			for index := range archivedCount {
				require.Contains(t, outcome.output, fmt.Sprintf("archived/%03d", index))
			}
		}},
	})
}

func TestImportVerificationFindsDifferences(t *testing.T) {
	runImportScenarios(t, []importScenario{
		{"latest version removed from the source", minio.Enabled, func(t *testing.T, run mockImport) {
			run.addVersion("undeleted", "first")
			marker := run.addVersion("undeleted")
			run.requireExactCopy()
			run.removeVersion("undeleted", marker.id)
			run.requireFailure("the latest version is")
			run.requireFailure(marker.id, "--verify")
			require.NoError(t, run.target.RemoveObject(t.Context(), run.bucket, "undeleted",
				minio.RemoveObjectOptions{VersionID: marker.id}))
			run.requireExactCopy()
		}},
		{"key deleted from an unversioned source", "", func(_ *testing.T, run mockImport) {
			run.addVersion("deleted", "first")
			run.addVersion("kept", "first")
			run.requireExactCopy()
			run.addVersion("deleted")
			run.requireFailure(`"deleted"`, "--verify")
		}},
		{"listing that contradicts a read", minio.Enabled, func(_ *testing.T, run mockImport) {
			older := run.addVersion("key", "older")
			run.addVersion("key", "newer")
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if request.Method == http.MethodHead && !request.URL.Query().Has("versionId") {
					response.Header().Set("ETag", older.etag)
				}
			}
			run.requireFailure("the target bucket", "--verify")
			run.requireSuccess()
			run.requireFailure("the ETag of the current version", "--verify")
		}},
		{"deleted keys that the listing of versions omits", minio.Enabled, func(t *testing.T, run mockImport) {
			run.order, run.pageSize = seaweedOrder, 3
			run.requireSuccess()
			for _, key := range []string{"backup/1", "backup/2", "backup/3"} {
				run.addVersion(key, "listed")
			}
			for _, key := range []string{"backup-old/1", "backup.log"} {
				run.addVersion(key, "only copy")
				run.addVersion(key)
			}
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				switch query := request.URL.Query(); {
				case query.Has("delimiter") && query.Get("prefix") == "backup":
					response.Body = bytes.NewBufferString("<ListVersionsResult><DeleteMarker><Key>backup.log</Key></DeleteMarker>" +
						"<CommonPrefixes><Prefix>backup-old/</Prefix></CommonPrefixes>" +
						"<CommonPrefixes><Prefix>backup/</Prefix></CommonPrefixes></ListVersionsResult>")
				case strings.HasPrefix(query.Get("key-marker"), "backup/"):
					response.Body = bytes.NewBufferString("<ListVersionsResult></ListVersionsResult>")
				}
			}
			require.EqualValues(t, 2, run.requireFailure("omits this key").FailedKeyCount)
			require.Equal(t, run.observeHistories(), run.fetchTarget())
			for _, entry := range run.fetchTarget()["backup-old/1"] {
				require.NoError(t, run.target.RemoveObject(t.Context(), run.bucket, "backup-old/1",
					minio.RemoveObjectOptions{VersionID: entry.ID}))
			}
			run.requireFailure("the target lacks version", "--verify")
		}},
		{"live key that both listings omit", minio.Enabled, func(t *testing.T, run mockImport) {
			run.order, run.pageSize, run.walksDirectories = seaweedOrder, 3, true
			for _, key := range []string{"backup/1", "backup/2", "backup/3", "backup/4"} {
				run.addVersion(key, "listed")
			}
			run.requireSuccess()
			run.documents["list-type"] = "<ListBucketResult/>"
			run.addVersion("backup.log", "omitted")
			run.requireFailure("the target lacks version", "--verify")
			run.requireFailure("omits this key")
			require.Equal(t, run.observeHistories(), run.fetchTarget())
		}},
		{"key behind a page of keys that begin with it", minio.Enabled, func(t *testing.T, run mockImport) {
			run.order, run.pageSize = seaweedOrder, 3
			run.requireSuccess()
			for _, key := range []string{"deleted", "live", "partial"} {
				for index := range 4 {
					run.addVersion(fmt.Sprint(key, "-", index), "listed")
				}
				run.addVersion(key, "oldest")
				run.addVersion(key, "newer")
			}
			run.addVersion("deleted")
			// Only the prefix KEY.versions lists the oldest version of "partial", and any of the other two.
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				query, histories := request.URL.Query(), run.histories
				if !query.Has("versions") {
					return
				}
				defer func() { run.histories = histories }()
				if key, isDirectory := strings.CutSuffix(query.Get("prefix"), ".versions"); isDirectory {
					run.histories = map[string][]*mockVersion{key: histories[key]}
					query.Del("prefix")
				} else {
					run.histories = maps.Clone(histories)
					run.histories["deleted"], run.histories["live"], run.histories["partial"] = nil, nil, histories["partial"][1:]
				}
				response.Body = bytes.NewBufferString(run.formatListing(query))
			}
			run.requireFailure("omits this key")
			require.Equal(t, run.observeHistories(), run.fetchTarget())
		}},
		{"key that the listing of versions omits", minio.Enabled, func(t *testing.T, run mockImport) {
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if query := request.URL.Query(); query.Has("versions") && query.Get("prefix") == "" {
					response.Body = bytes.NewBufferString("<ListVersionsResult></ListVersionsResult>")
				}
			}
			run.requireSuccess()
			for _, parts := range [][]string{{"first"}, nil} {
				run.addVersion("key", parts...)
				run.requireFailure("the target lacks version", "--verify")
				run.requireFailure("omits this key")
				require.Equal(t, run.observeHistories(), run.fetchTarget())
				run.requireFailure("omits this key", "--verify")
				run.requireSuccess("--verify", "--prefix", "k")
			}
		}},
	})
}

func TestImportChecksBytesBeforeCommit(t *testing.T) {
	largePart := strings.Repeat("a", minPartSize)
	runImportScenarios(t, []importScenario{
		{"throttled request for the size of a part", "", func(t *testing.T, run mockImport) {
			run.addVersion("damaged", largePart, "last").parts[1] = []byte("lost")
			run.addVersion("intact", largePart, "last")
			isThrottled := map[string]bool{}
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if request.URL.Query().Has("partNumber") && !isThrottled[request.URL.Path] {
					isThrottled[request.URL.Path] = true
					replaceWithError(response, http.StatusServiceUnavailable, "SlowDown")
				}
			}
			run.requireFailure("do not match their ETag")
			require.NotContains(t, run.fetchTarget(), "damaged")
			info, err := run.target.StatObject(t.Context(), run.bucket, "intact", minio.StatObjectOptions{PartNumber: 2})
			require.NoError(t, err)
			require.EqualValues(t, len("last"), info.Size)
		}},
		{"damaged read without a digest", "", func(t *testing.T, run mockImport) {
			run.addVersion("single", "content").etag = "opaque"
			run.addVersion("multipart", largePart, "last").etag = "opaque-2"
			isDamaged := map[string]bool{}
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if isObjectRead(request, response) && !isDamaged[request.URL.Path] {
					isDamaged[request.URL.Path] = true
					response.Body.Bytes()[0] ^= 1
				}
			}
			run.requireFailure("an earlier read")
			require.NotContains(t, run.fetchTarget(), "single")
			run.requireExactCopy()
		}},
	})
}

func TestImportKeepsProtection(t *testing.T) {
	runImportScenarios(t, []importScenario{
		{"default encryption", "", func(t *testing.T, run mockImport) {
			run.documents["encryption"] = "<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault>" +
				"<SSEAlgorithm>AES256</SSEAlgorithm></ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>"
			run.requireExactCopy()
			run.putClientVersion("key")
			require.Equal(t, "AES256", describeEncryption(run.fetchHeader("key")))
			require.NoError(t, run.target.RemoveBucketEncryption(t.Context(), run.bucket))
			run.requireFailure("default encryption is", "--verify")
		}},
		{"later versioning and default retention", minio.Suspended, func(t *testing.T, run mockImport) {
			run.requireExactCopy()
			run.versioning = minio.Enabled
			run.requireFailure("versioning is", "--verify")
			run.requireExactCopy()
			run.documents["object-lock"] = formatLockDocument(minio.Governance, 1)
			run.requireExactCopy()
			run.documents["object-lock"] = formatLockDocument(minio.Compliance, 365)
			run.requireFailure("default retention is", "--verify")
			run.requireExactCopy()
			// Neither a weaker default nor one that is stronger in only one respect replaces the target's.
			run.documents["object-lock"] = formatLockDocument(minio.Governance, 1)
			run.requireSuccess()
			run.documents["object-lock"] = formatLockDocument(minio.Governance, 400)
			run.requireFailure("default retention is")
			_, mode, dayCount, _, err := run.target.GetObjectLockConfig(t.Context(), run.bucket)
			require.NoError(t, err)
			require.Equal(t, []any{minio.Compliance, uint(365)}, []any{*mode, *dayCount})
		}},
		// F1540.
		{"default retention that versitygw stores with no version", minio.Enabled, func(t *testing.T, run mockImport) {
			requireFailedKeyCount := func(expectedCount int) {
				for _, flags := range [][]string{nil, {"--verify"}} {
					require.Len(t, run.requireFailure("lacks the default retention", flags...).Failures, expectedCount)
				}
				require.Equal(t, run.observeHistories(), run.fetchTarget())
			}
			setRetention := func(mode minio.RetentionMode, rest time.Duration) {
				run.documents["retention"] = fmt.Sprintf("<Retention><Mode>%s</Mode><RetainUntilDate>%s</RetainUntilDate></Retention>",
					mode, time.Now().Add(rest).UTC().Format(time.RFC3339))
			}
			run.documents["object-lock"] = formatLockDocument(minio.Compliance, 30)
			run.addVersion("key", "content").id = "null"
			run.addVersion("marker").id = formatULID(1)
			run.requireExactCopy()
			run.addVersion("ulid", "first").id = formatULID(2)
			run.addVersion("ulid", "second").id = formatULID(3)
			requireFailedKeyCount(1)
			run.intercept = func(_ *http.Request, response *httptest.ResponseRecorder) {
				response.Header().Set("Server", "VERSITYGW")
			}
			requireFailedKeyCount(2)
			setRetention(minio.Governance, -time.Hour)
			run.requireExactCopy()
			setRetention(minio.Governance, time.Hour)
			requireFailedKeyCount(2)
			setRetention(minio.Compliance, time.Hour)
			run.requireExactCopy()
		}},
		// F1645.
		{"cluster with the version IDs of versitygw as the source", minio.Enabled, func(t *testing.T, run mockImport) {
			run.documents["object-lock"] = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>" +
				"</ObjectLockConfiguration>"
			null := run.addVersion("key", "content")
			null.id, run.now = "null", null.modifiedAt
			run.addVersion("key").id = formatULID(1)
			run.addVersion("other", "content").id = formatULID(2)
			run.requireExactCopy()
			require.NoError(t, run.target.RemoveObject(t.Context(), run.bucket, "key", minio.RemoveObjectOptions{}))
			require.NoError(t, run.target.SetObjectLockConfig(t.Context(), run.bucket, new(minio.Compliance), new(uint(30)),
				new(minio.Days)))
			second := run
			second.bucket, second.fixture.sourceEndpoint, second.fixture.sourceBucket = run.bucket+"-copy", "", run.bucket
			second.requireSuccess()
			second.requireSuccess("--verify")
			require.Equal(t, run.fetchTarget(), second.fetchTarget())
		}},
		// F1600.
		{"Object Lock without versioning", "", func(t *testing.T, run mockImport) {
			run.addVersion("key", "first")
			serverName := "AmazonS3"
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if request.URL.Query().Has("object-lock") && run.documents["object-lock"] == "" {
					replaceWithError(response, http.StatusForbidden, "AccessDenied")
				}
				response.Header().Set("Server", serverName)
			}
			run.requireExactCopy()
			serverName = "VERSITYGW"
			run.requireFailure("read the object-lock configuration")
			run.documents["object-lock"] = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>" +
				"</ObjectLockConfiguration>"
			run.requireFailure("Object Lock is", "--verify")
			run.requireExactCopy()
			run.addVersion("key", "overwritten")
			run.requireExactCopy()
			run.documents["legal-hold"] = "<LegalHold><Status>ON</Status></LegalHold>"
			run.addVersion("later", "content")
			run.requireExactCopy()
			for key := range run.histories {
				require.Equal(t, "ON", run.fetchHeader(key).Get("X-Amz-Object-Lock-Legal-Hold"), key)
			}
			expected := run.fetchTarget()
			run.addVersion("key", "replacement of a locked copy")
			run.requireFailure(`"key"`)
			require.Equal(t, expected, run.fetchTarget())
		}},
		{"ACLs", "", func(t *testing.T, run mockImport) {
			run.addVersion("private", "content")
			run.addVersion("shared", "content")
			sharedPath := "/shared"
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if request.URL.Query().Has("acl") && strings.HasSuffix(request.URL.Path, sharedPath) {
					response.Body = bytes.NewBufferString(formatACL("<URI>AllUsers</URI>"))
				}
			}
			require.EqualValues(t, 1, run.requireFailure("grants READ to AllUsers").CopiedVersionCount)
			run.requireSuccess("--drop-acls")
			require.EqualValues(t, 1, run.requireFailure("grants READ to AllUsers", "--verify").FailedKeyCount)
			run.requireSuccess("--verify", "--drop-acls")
			sharedPath = importSourceBucket + "/"
			require.Len(t, run.requireFailure("grants READ to AllUsers").SettingDifferences, 1)
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if request.URL.Query().Has("acl") {
					replaceWithError(response, http.StatusForbidden, "AccessDenied")
				}
			}
			run.requireFailure("read the ACL")
			run.requireSuccess("--drop-acls")
		}},
		{"later locks of a version", minio.Enabled, func(t *testing.T, run mockImport) {
			setRetention := func(mode minio.RetentionMode, rest time.Duration) {
				run.documents["retention"] = fmt.Sprintf("<Retention><Mode>%s</Mode><RetainUntilDate>%s</RetainUntilDate></Retention>",
					mode, time.Now().Add(rest).UTC().Format(time.RFC3339))
			}
			run.documents["object-lock"] = formatLockDocument(minio.Governance, 1)
			run.addVersion("key", "content")
			setRetention(minio.Governance, 55*time.Second)
			run.requireExactCopy()
			require.Equal(t, "GOVERNANCE", run.fetchHeader("key").Get("X-Amz-Object-Lock-Mode"))
			setRetention(minio.Governance, time.Hour)
			run.requireFailure("Retain-Until-Date", "--verify")
			run.requireExactCopy()
			setRetention(minio.Compliance, 2*time.Hour)
			run.documents["legal-hold"] = "<LegalHold><Status>ON</Status></LegalHold>"
			run.requireExactCopy()
			delete(run.documents, "legal-hold")
			run.requireSuccess()
			run.requireFailure("Legal-Hold", "--verify")
		}},
	})
}

func TestImportKeepsAttributes(t *testing.T) {
	checkCopiedETag := func(t *testing.T, run mockImport) {
		require.NoError(t, copyText(t.Context(), run.target, run.bucket, run.bucket))
		require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum([]byte("content"))), run.fetchHeader("copy").Get("ETag"))
	}
	runImportScenarios(t, []importScenario{
		{"SSE-KMS", "", func(t *testing.T, run mockImport) {
			added := run.addVersion("key", "content")
			added.etag = opaqueETag
			added.header.Set(algorithmHeader, "aws:kms")
			run.requireExactCopy()
			require.Equal(t, "aws:kms default", describeEncryption(run.fetchHeader("key")))
			checkCopiedETag(t, run)
		}},
		{"opaque ETag", "", func(t *testing.T, run mockImport) {
			run.addVersion("key", "content").etag = opaqueETag
			run.requireSuccess("--opaque-etags")
			checkCopiedETag(t, run)
		}},
		{"store that ignores the parameters tagging and acl", "", func(_ *testing.T, run mockImport) {
			delete(run.documents, "acl")
			delete(run.documents, "tagging")
			run.addVersion("key", "content")
			run.requireExactCopy()
		}},
		{"overwrite of the headers in the second of the first read", "", func(t *testing.T, run mockImport) {
			added := run.addVersion("key", "content")
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if request.Method == http.MethodHead && added.header.Get("X-Amz-Meta-A") == "" {
					response.Header().Set("Date", added.modifiedAt.Format(http.TimeFormat))
					added.header.Set("X-Amz-Meta-A", "b")
				}
			}
			run.requireExactCopy()
			require.Equal(t, "b", run.fetchHeader("key").Get("X-Amz-Meta-A"))
		}},
		{"website redirect", "", func(t *testing.T, run mockImport) {
			const name = "X-Amz-Website-Redirect-Location"
			run.addVersion("key", "content").header.Set(name, "/other")
			run.requireSuccess()
			require.Equal(t, run.observeHistories(), run.fetchTarget())
			run.requireFailure(name, "--verify")
		}},
		{"non-ASCII spaces", "", func(t *testing.T, run mockImport) {
			header := run.addVersion("key", "content").header
			header.Set("Content-Disposition", "attachment; filename=\"9.41\u202fAM\u3000.png\"")
			header.Set("X-Amz-Meta-Name", "a\u00a0 b")
			run.requireExactCopy()
			require.Subset(t, run.fetchHeader("key"), header)
		}},
		{"aws-chunked", "", func(t *testing.T, run mockImport) {
			run.addVersion("key", "content").header.Set("Content-Encoding", "br,aws-chunked")
			run.addVersion("plain", "content").header.Set("Content-Encoding", "aws-chunked")
			run.requireExactCopy()
			require.Equal(t, "br", run.fetchHeader("key").Get("Content-Encoding"))
		}},
		// F1545.
		{"empty last part", "", func(t *testing.T, run mockImport) {
			const name = "X-Amz-Checksum-Sha256"
			largePart := strings.Repeat("a", minPartSize)
			first, last := sha256.Sum256([]byte(largePart)), sha256.Sum256(nil)
			composite, emptyComposite := sha256.Sum256(append(first[:], last[:]...)), sha256.Sum256(last[:])
			run.addVersion("large", largePart, "").header.Set(name, base64.StdEncoding.EncodeToString(composite[:])+"-2")
			empty, digest := run.addVersion("empty", ""), md5.Sum(nil)
			empty.etag = fmt.Sprintf("%x-1", md5.Sum(digest[:]))
			empty.header.Set(name, base64.StdEncoding.EncodeToString(emptyComposite[:])+"-1")
			run.requireExactCopy()
			for key, history := range run.histories {
				require.Equal(t, history[0].header.Get(name), run.fetchHeader(key).Get(name), key)
			}
			// A refusal is no size of 0. This store answers for part 1 with the whole object.
			run.addVersion("joined", largePart, "last").parts = [][]byte{[]byte(largePart + "last"), nil}
			run.addVersion("opaque", "").etag = "opaque-etag"
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if request.URL.Query().Get("partNumber") == "2" {
					replaceWithError(response, http.StatusRequestedRangeNotSatisfiable, "InvalidPartNumber")
					response.Header().Set("Content-Length", "0")
				} else if strings.HasSuffix(request.URL.Path, "/counted") {
					response.Header().Set("X-Amz-Mp-Parts-Count", "2")
				}
			}
			// MinIO refuses an empty part, but counts it.
			run.addVersion("counted", largePart, "").header = run.histories["large"][0].header
			run.requireExactCopy()
			require.Equal(t, run.histories["large"][0].header.Get(name), run.fetchHeader("counted").Get(name))
		}},
		{"additional checksums", "", func(t *testing.T, run mockImport) {
			const name = "X-Amz-Checksum-Sha256"
			largePart := strings.Repeat("a", minPartSize)
			first, last := sha256.Sum256([]byte(largePart)), sha256.Sum256([]byte("last"))
			composite := sha256.Sum256(append(first[:], last[:]...))
			run.addVersion("single", "last").header.Set(name, base64.StdEncoding.EncodeToString(last[:]))
			run.addVersion("multipart", largePart, "last").header.Set(name, base64.StdEncoding.EncodeToString(composite[:])+"-2")
			run.requireExactCopy()
			for key, history := range run.histories {
				require.Equal(t, history[0].header.Get(name), run.fetchHeader(key).Get(name), key)
			}
			run.histories["single"][0].header.Set(name, base64.StdEncoding.EncodeToString(first[:]))
			run.histories["multipart"][0].header.Set(name, base64.StdEncoding.EncodeToString(first[:])+"-2")
			unchecked := run.addVersion("unchecked", "last")
			run.requireSuccess()
			unchecked.header.Set(name, base64.StdEncoding.EncodeToString(last[:]))
			require.EqualValues(t, 3, run.requireFailure("checksum-sha256", "--verify").FailedKeyCount)
			// No copy has a composite checksum whose parts are unknown.
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if request.URL.Query().Has("partNumber") {
					replaceWithError(response, http.StatusNotImplemented, "NotImplemented")
				}
			}
			run.requireSuccess("--verify", "--prefix", "multipart")
		}},
	})
}
