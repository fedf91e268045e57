package test

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
)

// formatDirectoryListing answers a listing without the keys for which isHidden holds. Unlike formatListing, it applies
// the delimiter of ListObjectsV2. A hidden key still has its common prefix, unless isHidden holds for that too.
func (source *mockSource) formatDirectoryListing(query url.Values, isHidden func(key string) bool) string {
	histories, prefix := source.histories, query.Get("prefix")
	defer func() { source.histories = histories }()
	source.histories = map[string][]*mockVersion{}
	for key, history := range histories {
		rest, hasPrefix := strings.CutPrefix(key, prefix)
		if name, _, isNested := strings.Cut(rest, "/"); hasPrefix && isNested && query.Has("list-type") && query.Has("delimiter") {
			key = prefix + name + "/"
			history = []*mockVersion{{key: key, parts: [][]byte{}}}
		}
		if !isHidden(key) {
			source.histories[key] = history
		}
	}
	return source.formatListing(query)
}

// emulateDirectories makes the source answer a HEAD of each directory, and hide .uploads as SeaweedFS 4.18 does: only
// a ListObjectsV2 whose prefix or start-after is within such a directory has its entries.
func (source *mockSource) emulateDirectories() {
	source.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
		query, path := request.URL.Query(), strings.TrimPrefix(request.URL.Path, "/"+importSourceBucket+"/")
		isInPath := func(key string) bool { return strings.HasPrefix(key, path) }
		if isListing(request) {
			response.Body = bytes.NewBufferString(source.formatDirectoryListing(query, func(key string) bool {
				index := strings.LastIndex(key, ".uploads/")
				if index < 0 {
					return false
				}
				directory := key[:index] + ".uploads/"
				isWithin := func(name string) bool { return strings.HasPrefix(name, directory) && name != directory }
				return query.Has("versions") || !isWithin(query.Get("prefix")) && !isWithin(query.Get("start-after"))
			}))
		} else if strings.HasSuffix(path, "/") && path != "" && request.Method == http.MethodHead &&
			slices.ContainsFunc(slices.Collect(maps.Keys(source.histories)), isInPath) {
			*response = *httptest.NewRecorder()
		}
	}
}

// F1240, F1440.
func TestImportFindsKeysThatRecursiveListingsHide(t *testing.T) {
	hiddenKeys := []string{
		".uploads/root", "d/.uploads/1", "d/.uploads/2", "d/.uploads/3", "d/.uploads/4/nested", "d/.uploads/4/.uploads/5",
		"only/.uploads/key",
	}
	addKeys := func(run mockImport) {
		run.order, run.pageSize = seaweedOrder, 2
		run.emulateDirectories()
		for _, key := range append([]string{"a", "b/1", "b-1/2", "c", "d/listed"}, hiddenKeys...) {
			run.addVersion(key, "content of "+key)
		}
	}
	runImportScenarios(t, []importScenario{
		{"directories named .uploads", "", func(t *testing.T, run mockImport) {
			addKeys(run)
			run.requireSuccess("--prefix", "d/.up")
			require.Len(t, run.fetchTarget(), 5)
			require.EqualValues(t, 7, run.requireFailure("only/.uploads/key", "--verify").FailedKeyCount)
			run.requireExactCopy()
			run.addVersion("d/.uploads/2", "overwritten")
			run.requireExactCopy()
		}},
		{"directories named .uploads, with versioning", minio.Enabled, func(t *testing.T, run mockImport) {
			addKeys(run)
			for _, flags := range [][]string{nil, {"--verify"}} {
				var failedKeys []string
				for _, failure := range run.requireFailure("but no version of it", flags...).Failures {
					failedKeys = append(failedKeys, failure.Key)
				}
				require.ElementsMatch(t, hiddenKeys, failedKeys)
			}
		}},
		{"store that repeats start-after without encoding", "", func(_ *testing.T, run mockImport) {
			run.addVersion("x.versions/key", "content")
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if isListing(request) {
					element := "<StartAfter>" + request.URL.Query().Get("start-after") + "</StartAfter><MaxKeys>"
					response.Body = bytes.NewBufferString(strings.Replace(response.Body.String(), "<MaxKeys>", element, 1))
				}
			}
			run.requireSuccess("--prefix", "x.versions/")
		}},
		// F1602.
		{"hidden names that do not follow a space", "", func(_ *testing.T, run mockImport) {
			run.emulateDirectories()
			run.addVersion("d/.uploads/ ", "content")
			run.addVersion("d/.uploads/\tkey", "content")
			run.requireExactCopy()
		}},
		// F1601.
		{"directory named .uploads that has only another", "", func(_ *testing.T, run mockImport) {
			run.emulateDirectories()
			run.addVersion("d/.uploads/.uploads/key", "content")
			run.requireExactCopy()
		}},
		{"store that answers a HEAD of any directory", "", func(_ *testing.T, run mockImport) {
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if request.Method == http.MethodHead && strings.HasSuffix(request.URL.Path, "/") {
					*response = *httptest.NewRecorder()
				}
			}
			run.addVersion("key", "content")
			run.requireExactCopy()
		}},
		{"parts of a multipart upload", "", func(t *testing.T, run mockImport) {
			run.emulateDirectories()
			run.addVersion(".uploads/"+strings.Repeat("a", 40)+"_"+strings.Repeat("0", 32)+"/0001.part", "part")
			run.requireSuccess()
			require.Empty(t, run.fetchTarget())
		}},
		// F1646.
		{"digests and UUIDs as names in .uploads", "", func(_ *testing.T, run mockImport) {
			run.emulateDirectories()
			for _, name := range []string{"3f2b8c1e-7a4d-4e9b-b6c2-5d1f0a9e8c77", strings.Repeat("a", 40), strings.Repeat("b", 64)} {
				run.addVersion(".uploads/"+name+"/photo.jpg", "content")
			}
			run.requireExactCopy()
		}},
		// F1647.
		{"hidden directory that is an object", "", func(t *testing.T, run mockImport) {
			run.emulateDirectories()
			answerDirectories, etag := run.intercept, `"d41d8cd98f00b204e9800998ecf8427e-0"`
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				answerDirectories(request, response)
				if request.Method == http.MethodHead && strings.HasSuffix(request.URL.Path, "/.uploads/") {
					response.Header().Set("ETag", etag)
				}
			}
			run.addVersion("d/.uploads/key", "content")
			run.requireExactCopy()
			etag = `"3bb2feb7e61258b373ac25b4a937fcc9"`
			for _, flags := range [][]string{nil, {"--verify"}} {
				failures := run.requireFailure("that it does not list", flags...).Failures
				require.Len(t, failures, 1)
				require.Equal(t, "d/.uploads/", failures[0].Key)
			}
		}},
		// F1682.
		{"listed directory that is an object", "", func(t *testing.T, run mockImport) {
			run.emulateDirectories()
			answerDirectories, etag := run.intercept, `"d41d8cd98f00b204e9800998ecf8427e-0"`
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if strings.HasSuffix(request.URL.Path, "/marker/") {
					return
				}
				answerDirectories(request, response)
				if request.Method == http.MethodHead && strings.HasSuffix(request.URL.Path, "/reports/2026/") {
					response.Header().Set("ETag", etag)
				}
			}
			for _, key := range []string{"marker/", "marker/key", "reports/2026/summary"} {
				run.addVersion(key, "")
			}
			run.requireExactCopy()
			etag = `"3bb2feb7e61258b373ac25b4a937fcc9"`
			for _, flags := range [][]string{nil, {"--verify"}} {
				failures := run.requireFailure("that it does not list", flags...).Failures
				require.Len(t, failures, 1)
				require.Equal(t, "reports/2026/", failures[0].Key)
			}
		}},
		{"listed marker of a directory named .uploads", "", func(_ *testing.T, run mockImport) {
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if isListing(request) {
					response.Body = bytes.NewBufferString(
						run.formatDirectoryListing(request.URL.Query(), func(string) bool { return false }))
				}
			}
			run.addVersion(".uploads/", "")
			run.requireExactCopy()
		}},
		{"key that every recursive listing skips", "", func(_ *testing.T, run mockImport) {
			run.emulateDirectories()
			answerDirectories := run.intercept
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				answerDirectories(request, response)
				if query := request.URL.Query(); isListing(request) && !query.Has("delimiter") && query.Get("prefix") == "" {
					response.Body = bytes.NewBufferString(
						run.formatDirectoryListing(query, func(key string) bool { return key == "d/e/skipped" }))
				}
			}
			run.addVersion("d/e/listed", "content")
			run.addVersion("d/e/skipped", "content")
			run.requireExactCopy()
		}},
		{"directory with the name of an object", minio.Enabled, func(t *testing.T, run mockImport) {
			for _, key := range []string{"host", "host-1", "host/", "other/"} {
				run.addVersion(key, "content")
			}
			run.addVersion("host")
			run.requireExactCopy()
			// MinIO.
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if strings.HasSuffix(request.URL.Query().Get("prefix"), "/.") {
					replaceWithError(response, http.StatusBadRequest, "XMinioInvalidResourceName")
				}
			}
			for _, flags := range [][]string{nil, {"--verify"}} {
				failures := run.requireFailure("without the final slash", flags...).Failures
				require.Len(t, failures, 1)
				require.Equal(t, "host/", failures[0].Key)
			}
			run.addVersion("host/listed", "content")
			run.requireExactCopy()
		}},
		{"store without directories", "", func(t *testing.T, run mockImport) {
			for index := range 50 {
				run.addVersion(fmt.Sprint(index, "/key"), "content")
			}
			listingCount := 0
			run.intercept = func(request *http.Request, response *httptest.ResponseRecorder) {
				if query := request.URL.Query(); isListing(request) && query.Has("delimiter") {
					listingCount++
					response.Body = bytes.NewBufferString(run.formatDirectoryListing(query, func(string) bool { return false }))
				}
			}
			run.requireSuccess("--concurrency", "1")
			require.Equal(t, 2, listingCount, "expected listings of the root and of its first directory")
		}},
	})
}
