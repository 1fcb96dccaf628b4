package origin

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
)

// Room is given in turn, so an answer that waited for all of it would hold up every fetch behind it.
func TestAnAnswerTooLargeToBeAnObjectIsRefusedWithoutWaitingForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quotaBytes = 1 << 20
		announcing := func(size int64) *response { return &response{Response: &http.Response{ContentLength: size}} }
		r := newRoom()
		_, leave, err := r.admit(t.Context(), "old/stalled", announcing(100), quotaBytes)
		if err != nil {
			t.Fatal(err)
		}
		defer leave()

		began := time.Now()
		_, _, err = r.admit(t.Context(), "old/huge", announcing(object.MaxBytes+1), quotaBytes)
		if err == nil || object.AsRefusal(err).Reason != object.ServiceFailed || time.Since(began) > 0 {
			t.Errorf("after %v it got %v, and not the origin's failure at once", time.Since(began), err)
		}
	})
}
