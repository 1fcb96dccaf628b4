package origin

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
)

// rawOrigin sends what answer gives, and hangs up.
func rawOrigin(t *testing.T, answer func(*http.Request) string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		io.WriteString(conn, answer(r))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAnAnswerThatEndsOnlyWithItsConnectionIsNoObject(t *testing.T) {
	dying := rawOrigin(t, func(*http.Request) string { return "HTTP/1.0 200 OK\r\n\r\nthe first third" })
	_, err := getTarget(t.Context(), dying, "map", http.Header{}, time.Now)
	if err == nil || object.AsRefusal(err).Reason != object.ServiceFailed {
		t.Errorf("got %v", err)
	}
}

func TestAnOriginThatSendsChunksOnlyOnAnOpenConnectionIsAskedForThem(t *testing.T) {
	frugal := rawOrigin(t, func(r *http.Request) string {
		if r.Close {
			return "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nwho"
		}
		return "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nwhole\r\n0\r\n\r\n"
	})
	answer, err := getTarget(t.Context(), frugal, "map", http.Header{}, time.Now)
	if err != nil {
		t.Fatal(err)
	}
	if body, err := io.ReadAll(answer); err != nil || string(body) != "whole" {
		t.Errorf("got %q and %v", body, err)
	}
}

func TestAnOriginNeedsNoLengthToSayThatAnAnswerIsPrivate(t *testing.T) {
	login := rawOrigin(t, func(*http.Request) string { return "HTTP/1.0 200 OK\r\nCache-Control: private\r\n\r\nlog in" })
	answer, err := getTarget(t.Context(), login, "map", http.Header{}, time.Now)
	if err != nil || whyNotShared(answer.StatusCode, answer.Header) == "" {
		t.Errorf("got %v, so what was fetched before would not be withdrawn", err)
	}
}

func TestAnAnswerThatCallsItselfAPartIsNoObject(t *testing.T) {
	for span, whole := range map[string]bool{"bytes 0-2/9": false, "bytes 6-8/9": false, "bytes 0-2/3": true} {
		muddled := rawOrigin(t, func(*http.Request) string {
			return "HTTP/1.1 200 OK\r\nContent-Length: 3\r\nContent-Range: " + span + "\r\n\r\nabc"
		})
		if _, err := getTarget(t.Context(), muddled, "map", http.Header{}, time.Now); (err == nil) != whole {
			t.Errorf("%s: got %v", span, err)
		}
	}
}

func TestOnlyTheWaitForAnOriginCountsAsItsSlowness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		box, origin := net.Pipe()
		defer box.Close()
		go func() {
			io.WriteString(origin, "ab")
			for err := error(nil); err == nil; _, err = io.WriteString(origin, "c") {
				time.Sleep(stepTime / 3)
			}
		}()
		answer := &response{Response: &http.Response{Body: box}, conn: box, stream: bufio.NewReader(box)}
		one := make([]byte, 1)
		answer.Read(one)
		time.Sleep(2 * stepTime) // as for memory, or for a holder
		if _, err := answer.Read(one); err != nil {
			t.Errorf("after the box's own pause: %v", err)
		}
		if _, err := io.ReadAll(answer); object.AsRefusal(err).Reason != object.ServiceTimedOut {
			t.Errorf("a trickle got %v", err)
		}
		box.Close()
		time.Sleep(stepTime)
	})
}
