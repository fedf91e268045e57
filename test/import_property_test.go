package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/importer"
)

var importSeedCount = flag.Uint64("import-seeds", 18, "number of seeds of TestImportOfRandomHistories")

// randomImportKeys have another order in SeaweedFS, and some are prefixes of others.
var randomImportKeys = []string{"a", "a/b", "a/b/c", "a.b", "a-b", "a/b c+d", "b", "größe"}

// randomImport changes both buckets, and makes the source fail.
type randomImport struct {
	mockImport
	random *rand.Rand
	// clientVersions has the latest version that a client has written to each key of the target.
	clientVersions map[string]observedVersion
	// sourceVersions has every version that the source has had.
	sourceVersions map[observedVersion]bool
	faultCount     int
}

func (run *randomImport) selectKey() string {
	return randomImportKeys[run.random.IntN(len(randomImportKeys))]
}

// changeSource applies one random operation of a client of the source.
func (run *randomImport) changeSource() {
	key := run.selectKey()
	switch choice, history := run.random.IntN(20), run.histories[key]; {
	case choice == 0 && run.versioning == minio.Enabled:
		run.versioning = minio.Suspended
	case choice == 0:
		run.versioning = minio.Enabled
	case choice == 1 && len(history) > 0:
		run.removeVersion(key, history[run.random.IntN(len(history))].id)
	case choice < 7:
		run.sourceVersions[run.addVersion(key).observeVersion()] = true
	default:
		added := run.addVersion(key, fmt.Sprint(run.random.Uint64()))
		if choice == 7 {
			added.etag = fmt.Sprint("opaque", run.versionCount)
		}
		run.sourceVersions[added.observeVersion()] = true
	}
}

// injectFault spoils at most faultCount responses, which is fewer than the attempts of a request.
func (run *randomImport) injectFault(request *http.Request, response *httptest.ResponseRecorder) {
	if run.faultCount == 0 || request.URL.Query().Has("location") || run.random.IntN(15) > 0 {
		return
	}
	run.faultCount--
	switch choice, isRead := run.random.IntN(6), isObjectRead(request, response); {
	case choice == 0:
		replaceWithError(response, http.StatusServiceUnavailable, "SlowDown")
	case choice == 1:
		replaceWithError(response, http.StatusForbidden, "AccessDenied")
	case choice == 2 && request.Method == http.MethodGet:
		response.Body.Truncate(response.Body.Len() / 2)
	case choice == 3 && isRead:
		response.Body.Bytes()[0] ^= byte(1 + run.faultCount)
	case choice == 3 && request.Method == http.MethodGet:
		replaceWithError(response, http.StatusOK, "InternalError")
	}
}

// checkTarget requires that every version is a client's or an exact copy, and that none that counts has disappeared.
func (run *randomImport) checkTarget(before, after map[string][]observedVersion) {
	for key, history := range before {
		for _, observed := range history {
			if observed.ID != "null" || !run.sourceVersions[observed] {
				require.Contains(run.t, after[key], observed, key)
			}
		}
	}
	for key, history := range after {
		for _, observed := range history {
			require.True(run.t, run.sourceVersions[observed] || slices.Contains(before[key], observed), "%s: %v", key, observed)
		}
	}
	// No version of the source hides a client's, whatever its date.
	for key, observed := range run.clientVersions {
		require.Equal(run.t, observed, after[key][len(after[key])-1], key)
	}
}

// isOmission reports whether failure only says that the listing of walkVersions has omitted a key.
func (run *randomImport) isOmission(failure importer.Failure) bool {
	return run.walksDirectories && strings.Contains(failure.Reason, "omits this key")
}

func (run *randomImport) hasOnlyOmissions(outcome importOutcome) bool {
	return len(outcome.Failures) > 0 && len(outcome.SettingDifferences) == 0 &&
		!slices.ContainsFunc(outcome.Failures, func(failure importer.Failure) bool { return !run.isOmission(failure) })
}

// runPass imports and verifies with faults, and then without.
func (run *randomImport) runPass() {
	for _, faultCount := range []int{2, 0} {
		before, source := run.fetchTarget(), run.observeHistories()
		run.faultCount = faultCount
		imported := run.runCommand()
		target := run.fetchTarget()
		run.checkTarget(before, target)
		for key, history := range source {
			isCopied := len(target[key]) > 0 && target[key][len(target[key])-1] == history[len(history)-1] &&
				!slices.ContainsFunc(history, func(observed observedVersion) bool { return !slices.Contains(target[key], observed) })
			isNamed := slices.ContainsFunc(imported.Failures, func(failure importer.Failure) bool {
				return failure.Key == key && !run.isOmission(failure)
			})
			hasAborted := faultCount > 0 && imported.exitCode == 1 && imported.Failures == nil
			require.True(run.t, isCopied || hasAborted || isNamed && imported.exitCode == 1, "%s: %s", key, imported.output)
			if faultCount == 0 && len(before[key]) <= len(history) && slices.Equal(before[key], history[:len(before[key])]) {
				require.Equal(run.t, history, target[key], "%s: %s", key, imported.output)
				require.False(run.t, isNamed, "%s: %s", key, imported.output)
			}
		}
		run.faultCount = faultCount
		verified := run.runCommand("--verify")
		versioning, err := run.target.GetBucketVersioning(run.t.Context(), run.bucket)
		require.NoError(run.t, err)
		if isEqual := reflect.DeepEqual(source, target) && versioning.Status == run.versioning; faultCount == 0 || !isEqual {
			require.Equal(run.t, isEqual, verified.exitCode == 0 || run.hasOnlyOmissions(verified), verified.output)
		}
	}
}

// removeDifferences is the operator's remedy: it deletes each key that differs, and copies the versioning state.
func (run *randomImport) removeDifferences() {
	source := run.observeHistories()
	for key, history := range run.fetchTarget() {
		for _, observed := range history {
			if !slices.Equal(history, source[key]) {
				require.NoError(run.t, run.target.RemoveObject(run.t.Context(), run.bucket, key,
					minio.RemoveObjectOptions{VersionID: observed.ID}))
			}
		}
	}
	if run.versioning == minio.Suspended {
		require.NoError(run.t, run.target.SuspendVersioning(run.t.Context(), run.bucket))
	}
}

// The seed fixes the histories. The requests that fail also depend on the order of the command's concurrent requests.
func TestImportOfRandomHistories(t *testing.T) {
	fixture := startImportFixture(t)
	for seed := range *importSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			run := &randomImport{
				mockImport:     fixture.newMockImport(t, []string{"", minio.Enabled}[seed%2]),
				clientVersions: map[string]observedVersion{}, sourceVersions: map[observedVersion]bool{},
			}
			run.order, run.pageSize = []listingOrder{s3Order, versitygwOrder, seaweedOrder}[seed%3], 1+int(seed%5)*2
			if seed%18 >= 12 {
				// The dates follow the clients' writes, as after changes of the locks.
				run.order, run.pageSize, run.walksDirectories = seaweedOrder, 2+int(seed%5), true
				run.now = time.Now().Add(10 * time.Minute)
			}
			run.requireSuccess()
			run.intercept = run.injectFault
			for pass := range uint64(3) {
				run.random = rand.New(rand.NewPCG(seed, pass))
				for range 15 {
					run.changeSource()
				}
				if key := run.selectKey(); pass > 0 && run.random.IntN(2) == 0 {
					run.putClientVersion(key)
					history := run.fetchTarget()[key]
					run.clientVersions[key] = history[len(history)-1]
				}
				run.runPass()
			}
			require.NotEmpty(t, run.histories)
			run.removeDifferences()
			if run.walksDirectories {
				// A single page omits no key.
				run.pageSize = 1000
			}
			run.requireSuccess("--restore-deleted")
			run.requireExactCopy()
		})
	}
}
