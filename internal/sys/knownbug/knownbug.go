// Package knownbug ends the tests of bugs that are still open.
package knownbug

import "testing"

// Expect skips the test while the named bug still shows, as symptom. Once that is nil it fails the test,
// so that whoever mended the bug makes it an ordinary test, and takes the bug off the list of known issues.
func Expect(t testing.TB, name string, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Fatalf("the known bug %s is gone: make this an ordinary test, and take it out of docs/known-issues.md", name)
	}
	t.Skipf("known bug: %s: %v", name, symptom)
}
