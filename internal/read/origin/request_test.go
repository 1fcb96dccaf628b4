package origin

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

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
	_, err := getKey(t.Context(), dying, "map", http.Header{})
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
	answer, err := getKey(t.Context(), frugal, "map", http.Header{})
	if err != nil {
		t.Fatal(err)
	}
	if body, err := io.ReadAll(answer); err != nil || string(body) != "whole" {
		t.Errorf("got %q and %v", body, err)
	}
}
