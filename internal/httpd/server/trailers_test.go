package server

import (
	"io"
	"log/slog"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"

	"harborline.example/tidewater/internal/httpd/connlimit"
)

// shortNames is so many different names, each followed by a separator.
func shortNames(count int, separator string) string {
	var names strings.Builder
	for i := range count {
		names.WriteString(strconv.FormatInt(int64(i), 36) + separator)
	}
	return names.String()
}

func TestAWaitingRequestTakesNoMoreThanItIsChargedWhateverTrailersFollowedItsBody(t *testing.T) {
	const requests = 100
	request := "POST / HTTP/1.1\r\nHost: box\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n" + shortNames(780, ":\r\n") + "\r\n"
	s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: 2 * requests, Bytes: 1 << 30}, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	read := make(chan error, requests)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		s.Serve(t.Context(), http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			_, err := io.ReadAll(r.Body)
			read <- err
			<-t.Context().Done()
		}))
	})
	before := liveBytes()
	for range requests {
		io.WriteString(dial(t, s.Addr().String()), request)
		if err := <-read; err != nil {
			t.Fatal(err)
		}
	}
	taken := liveBytes() - before
	if _, held, _ := s.Limiter().Stats(); taken > held {
		t.Errorf("%d requests took %d bytes, and were charged %d", requests, taken, held)
	}
}

func TestEachTrailerThatIsAnnouncedCountsAsALineOfTheHeader(t *testing.T) {
	addr := start(t, 10, nil)
	many := shortNames(1000, ",")
	for header, want := range map[string]int{
		"Trailer: a,b\r\nAccept: " + many: http.StatusOK,
		"X-Trailer: " + many:              http.StatusOK,
		"tRAILER:" + many:                 http.StatusBadRequest,
		"Trailer: a,\r\n " + many:         http.StatusBadRequest,
	} {
		if got := ask(dial(t, addr), header+"\r\n"); got != want {
			t.Errorf("%.30q got %d, want %d", header, got, want)
		}
	}
}

func liveBytes() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
