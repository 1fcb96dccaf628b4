package origin

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"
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
		_, _, err = r.admit(t.Context(), "old/huge", announcing(object.MaxVersionBytes+1), quotaBytes)
		if err == nil || object.AsRefusal(err).Reason != object.ServiceFailed || time.Since(began) > 0 {
			t.Errorf("after %v it got %v, and not the origin's failure at once", time.Since(began), err)
		}
	})
}

// unmeasured is an answer that has so many bytes, and doesn't say so.
func unmeasured(size int) *response {
	conn, _ := net.Pipe()
	body := io.NopCloser(bytes.NewReader(make([]byte, size)))
	return &response{
		Response: &http.Response{ContentLength: -1, Body: body},
		conn:     conn,
		stream:   bufio.NewReader(strings.NewReader("")),
	}
}

func TestALongAnswerOfUnknownLengthTakesRoomOnlyAsItComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quotaBytes = 16 << 20
		r := newRoom()
		admit := func(from *response) (io.Reader, func()) {
			t.Helper()
			body, leave, err := r.admit(t.Context(), "old/key", from, quotaBytes)
			if err != nil {
				t.Fatal(err)
			}
			return body, leave
		}
		half := &response{Response: &http.Response{ContentLength: quotaBytes / 2}}

		fits, leaveFits := admit(unmeasured(quotaBytes / 4))
		_, leaveHalf := admit(half)
		n, err := io.Copy(io.Discard, fits)
		if err != nil || n != quotaBytes/4 {
			t.Errorf("an answer for which there is room ended after %d bytes: %v", n, err)
		}
		outgrows, leaveOutgrows := admit(unmeasured(quotaBytes / 2))
		n, err = io.Copy(io.Discard, outgrows)
		if err == nil || object.AsRefusal(err).Reason != object.NotNow || n > quotaBytes/4 {
			t.Errorf("an answer that outgrew the room ended after %d bytes: %v", n, err)
		}

		leaveFits()
		leaveHalf()
		leaveOutgrows()
		io.Copy(io.Discard, outgrows) // as a publisher's goroutine may, after the publish has failed
		admit(&response{Response: &http.Response{ContentLength: quotaBytes}})
	})
}

func TestAShortAnswerDoesNotWaitForALongOneThatHasAllTheRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quotaBytes = 2 << 20
		r := newRoom()
		for _, from := range []*response{unmeasured(quotaBytes), unmeasured(1000)} {
			body, leave, err := r.admit(t.Context(), "old/key", from, quotaBytes)
			if err != nil {
				t.Fatal(err)
			}
			defer leave()
			io.Copy(io.Discard, body)
		}
	})
}
