package web_test

import (
	"errors"
	"net/http"
	"testing"

	"harborline.example/tidewater/internal/sys/knownbug"
)

// notNow gives an error for a 503, and fails the test for any other status but 200.
func notNow(t *testing.T, status int) error {
	t.Helper()
	if status == http.StatusServiceUnavailable {
		return errors.New("it gets 503, with no fault")
	}
	if status != http.StatusOK {
		t.Fatalf("it gets %d", status)
	}
	return nil
}

func TestAClientThatSendsOnlyAGivenUpFallbacksNumberIsServedOnceThatIsPublishedAgain(t *testing.T) {
	status := afterAGivenUpFallback(t, map[string]string{"Tidewater-Min-Version": "Tidewater-Version"})
	knownbug.Expect(t, "bare-least-version-is-refused-for-good", notNow(t, status))
}
