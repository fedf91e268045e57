package test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
)

// screenshotVariable names a directory in which the browser tests leave their screenshots.
const screenshotVariable = "RESTRIPE_TEST_SCREENSHOTS"

// browser is a tab of headless Chromium that can resolve no host name.
type browser struct {
	t   *testing.T
	ctx context.Context
}

// findChromium skips t without Chromium, except in CI.
func findChromium(t *testing.T) string {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("chromium is not installed")
	}
	require.NoError(t, err)
	return path
}

func startBrowser(t *testing.T, chromiumPath string) *browser {
	ctx, stopProcess := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(chromiumPath), chromedp.WSURLReadTimeout(commandTimeout),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.Flag("no-proxy-server", true))...)
	t.Cleanup(stopProcess)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	tab := &browser{t, ctx}
	tab.runActions()
	return tab
}

func (tab *browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	tab.t.Helper()
	require.NoError(tab.t, chromedp.Do(tab.ctx, actions...))
}

func evaluateScript[Result any](tab *browser, expression string) Result {
	tab.t.Helper()
	result, err := chromedp.Run(tab.ctx, chromedp.Evaluate[Result](expression))
	require.NoError(tab.t, err, expression)
	return result
}

func (tab *browser) countElements(selector string) int {
	return evaluateScript[int](tab, fmt.Sprintf("document.querySelectorAll(%q).length", selector))
}

// getText returns the visible text of the page.
func (tab *browser) getText() string { return evaluateScript[string](tab, "document.body.innerText") }

func (tab *browser) waitForText(pattern string) {
	tab.t.Helper()
	expression := regexp.MustCompile(pattern)
	for deadline := time.Now().Add(commandTimeout); !expression.MatchString(tab.getText()); time.Sleep(10 *
		pollInterval) {
		if time.Now().After(deadline) {
			require.Regexp(tab.t, expression, tab.getText())
		}
	}
}

// checkLayouts requires that the page fits a desktop and a phone, and has no undefined value.
func (tab *browser) checkLayouts(screenshotName string) {
	tab.t.Helper()
	require.NotRegexp(tab.t, `NaN|undefined|null|Infinity`, tab.getText())
	for _, width := range []int64{360, 1200} {
		tab.runActions(chromedp.EmulateViewport(width, 600))
		require.LessOrEqual(tab.t, evaluateScript[int64](tab, "document.documentElement.scrollWidth"), width)
		if directory := os.Getenv(screenshotVariable); directory != "" {
			image, err := chromedp.Run(tab.ctx, chromedp.FullScreenshot(100))
			require.NoError(tab.t, err)
			require.NoError(tab.t, os.WriteFile(filepath.Join(directory,
				fmt.Sprintf("%s-%d.png", screenshotName, width)), image, 0o600))
		}
	}
}

// dashboardProcess is a running `restripe dashboard`.
type dashboardProcess struct {
	t              *testing.T
	baseURL, token string
	stopProcess    func()
}

func (process dashboardProcess) fetchPath(path string) (status int, body string) {
	request, err := http.NewRequestWithContext(process.t.Context(), http.MethodGet, process.baseURL+path, nil)
	require.NoError(process.t, err)
	request.Header.Set("Authorization", "Bearer "+process.token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(process.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(process.t, err)
	return response.StatusCode, string(content)
}

// waitForMetrics returns the first text at path that has all of substrings.
func (process dashboardProcess) waitForMetrics(path string, substrings ...string) (text string) {
	waitUntil(process.t, fmt.Sprintf("%s has %q", path, substrings), func() bool {
		_, text = process.fetchPath(path)
		return !slices.ContainsFunc(substrings, func(substring string) bool {
			return !strings.Contains(text, substring)
		})
	})
	return text
}

func (cluster *testCluster) startDashboard() dashboardProcess {
	return startDashboardProcess(cluster.t, cluster.newAdminCommand)
}

func startDashboardProcess(t *testing.T, newAdminCommand func(...string) *exec.Cmd) dashboardProcess {
	command := newAdminCommand("dashboard", "--listen", "127.0.0.1:0", "--interval", "500ms")
	command.Stderr = t.Output()
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	stopProcess := sync.OnceFunc(func() {
		assert.NoError(t, command.Process.Signal(syscall.SIGTERM))
		assert.NoError(t, command.Wait())
	})
	t.Cleanup(stopProcess)
	link, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	baseURL, token, _ := strings.Cut(strings.TrimSpace(link), "/#token=")
	return dashboardProcess{t, baseURL, token, stopProcess}
}

// startSlowSplit starts a wave that outlasts the test, at 62.5 kB/s per node.
func startSlowSplit(t *testing.T) (*testCluster, []workload.Object) {
	cluster := startCluster(t, "--profile", "12+3", "--chunk-size", "16KiB", "--volume-size", "4MiB", "--tablets", "1",
		"--repair-delay", "1h",
		"--link-bandwidth", "5Mbit")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{mebibyte}, 160))
	cluster.runConversion("6+3")
	return cluster, objects
}
