// Package knownbug marks the tests of open bugs as expected to fail.
package knownbug

import "strings"

// Reporter is the part of testing.T that ExpectFailure uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// ExpectFailure takes the result of checking the promise that an open bug breaks. The test passes only
// if violation is an error whose message contains expectedMessage, so it fails once the bug is fixed, and
// if the check fails for another reason. The README's known issues name each test that calls it.
func ExpectFailure(t Reporter, bugID, expectedMessage string, violation error) {
	t.Helper()
	switch {
	case violation == nil:
		t.Errorf("bug=%s no longer shows: require the promise in this test, and delete the README's known issue", bugID)
	case expectedMessage == "" || !strings.Contains(violation.Error(), expectedMessage):
		t.Errorf("bug=%s: the check failed without expected_message=%q: %v", bugID, expectedMessage, violation)
	default:
		t.Logf("expected failure for bug=%s: %v", bugID, violation)
	}
}
