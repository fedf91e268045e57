// Package knownbug marks the checks of tests that show an open bug. The README's known issues list those bugs.
package knownbug

import "testing"

// ExpectFailure takes the result of a deterministic check that the open bug bugID breaks. It fails the test if
// violation is nil, so that a fix turns the check into an ordinary assertion. The test's set-up uses ordinary
// assertions.
func ExpectFailure(t testing.TB, bugID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("the check of open bug %s has passed: assert it, and remove the bug from the README's known issues",
			bugID)
		return
	}
	t.Logf("expected failure of open bug %s: %v", bugID, violation)
}
