package peers

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/lab/bench/content"
)

const (
	// warmHold keeps a warming request open until the others have been sent, so that each needs its own connection.
	warmHold = 200 * time.Millisecond
	// A paced answer goes out a millisecond's worth at a time, within these bounds.
	leastBurstBytes = 16 << 10
	bufferBytes     = 128 << 10
)

// The origin has every version, on a disk without limit or delay: it makes the bytes as it sends them.
// It runs inside the lab, so its processor time isn't charged to the caches.
type origin struct {
	addr    string
	server  *http.Server
	buffers sync.Pool
	// open counts its connections, and turnedAway those over originConnections.
	open, turnedAway atomic.Int64

	mu       sync.RWMutex
	versions map[uint64]content.Content
}

func startOrigin(listener net.Listener) *origin {
	o := &origin{addr: listener.Addr().String(), versions: map[uint64]content.Content{}}
	o.buffers.New = func() any { return new([bufferBytes]byte) }
	routes := http.NewServeMux()
	routes.HandleFunc("GET /small/{version}", o.get)
	routes.HandleFunc("GET /large/{version}", o.get)
	routes.HandleFunc("GET /large/tiled/{version}", o.get)
	routes.HandleFunc("PUT /publish/{version}", o.put)
	routes.HandleFunc("GET /warm/{any...}", func(http.ResponseWriter, *http.Request) { time.Sleep(warmHold) })
	o.server = &http.Server{Handler: routes, ConnState: o.ration}
	go o.server.Serve(listener)
	return o
}

func (o *origin) add(c content.Content) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.versions[c.Number] = c
}

func (o *origin) lookup(version uint64) (content.Content, bool) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	c, ok := o.versions[version]
	return c, ok
}

// put takes an upload's bytes, so that they cross the links, and keeps only what it needs to make them again.
func (o *origin) put(w http.ResponseWriter, r *http.Request) {
	version, _ := strconv.ParseUint(r.PathValue("version"), 10, 64)
	size, err := io.Copy(io.Discard, r.Body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	o.add(content.Content{Name: r.URL.Query().Get("name"), Number: version, Size: size})
	w.WriteHeader(http.StatusCreated)
}

func (o *origin) get(w http.ResponseWriter, r *http.Request) {
	version, _ := strconv.ParseUint(r.PathValue("version"), 10, 64)
	c, ok := o.lookup(version)
	if !ok {
		http.NotFound(w, r)
		return
	}
	// Every header crosses the links and is counted, so there are few.
	header := w.Header()
	header["Date"] = nil
	header["Content-Type"] = nil
	header.Set("Accept-Ranges", "bytes")
	header.Set("ETag", fmt.Sprintf(`"%d"`, version))
	var first int64
	last := c.Size - 1
	status := http.StatusOK
	ask := "Range"
	tell := "Content-Range"
	partial := http.StatusPartialContent
	if r.Header.Get("Part") != "" { // a range in the form that Varnish can cache: see its template
		ask = "Part"
		tell = "Part-Range"
		partial = http.StatusOK
	}
	if spec, ranged := strings.CutPrefix(r.Header.Get(ask), "bytes="); ranged {
		fmt.Sscanf(spec, "%d-%d", &first, &last) // "N-" leaves last as it is
		if first >= c.Size {
			header.Set(tell, fmt.Sprintf("bytes */%d", c.Size))
			w.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
			return
		}
		last = min(last, c.Size-1)
		status = partial
		header.Set(tell, fmt.Sprintf("bytes %d-%d/%d", first, last, c.Size))
	}
	header.Set("Content-Length", strconv.FormatInt(last-first+1, 10))
	w.WriteHeader(status)
	mbit, _ := strconv.ParseFloat(r.Header.Get("Pace"), 64)
	o.send(w, io.LimitReader(c.From(first), last-first+1), mbit)
}

// send copies the body at no more than mbit, unless that is zero. A real origin's kernel does this when
// it is told each site's speed. It keeps one large answer from filling the queue in front of small ones.
func (o *origin) send(w io.Writer, body io.Reader, mbit float64) {
	whole := o.buffers.Get().(*[bufferBytes]byte)
	defer o.buffers.Put(whole)
	burst := whole[:]
	nanosPerByte := 0.0
	if mbit > 0 {
		nanosPerByte = 8000 / mbit
		burst = whole[:min(bufferBytes, max(leastBurstBytes, int(float64(time.Millisecond)/nanosPerByte)))]
	}
	for start, sent := time.Now(), 0; ; {
		n, err := body.Read(burst)
		if err != nil {
			return
		}
		time.Sleep(time.Duration(float64(sent)*nanosPerByte) - time.Since(start))
		if _, err := w.Write(burst[:n]); err != nil {
			return
		}
		sent += n
	}
}
