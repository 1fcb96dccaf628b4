package server

import (
	"encoding/binary"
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

// mapPlaceBytes is the least that a name takes in an http.Header.
const mapPlaceBytes = 40

// shortNames is so many different names, each followed by a separator.
func shortNames(count int, separator string) string {
	var names strings.Builder
	for i := range count {
		names.WriteString(strconv.FormatInt(int64(i), 36) + separator)
	}
	return names.String()
}

// field is an HTTP/2 header's line, whose name is short and whose value is long.
func field(name, value string) string {
	const longLength = 127
	head := append([]byte{0, byte(len(name))}, name...)
	head = binary.AppendUvarint(append(head, longLength), uint64(len(value)-longLength))
	return string(head) + value
}

func TestTheTrailersThatAStreamAnnouncesAreCharged(t *testing.T) {
	const (
		streams = 20
		names   = 4000
	)
	for what, header := range map[string]string{"with a handler": getRoot, "without one": getRoot + badHeader} {
		t.Run(what, func(t *testing.T) {
			c := hoard(t, func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "short") })
			for range streams {
				c.open(wholeRequest, header+field("trailer", shortNames(names, ",")))
				c.await(headersFrame)
			}
			c.get() // whose handler must not take their charge away
			if _, held, _ := c.port.Stats(); held < streams*names*mapPlaceBytes {
				t.Errorf("%d streams that each announce %d trailers were charged %d bytes", streams, names, held)
			}
		})
	}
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
