package h2_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/server"
)

// patience is for what should take milliseconds, on a machine that may be starved.
const patience = 30 * time.Second

var certificates = sync.OnceValue(func() []tls.Certificate {
	donor := httptest.NewTLSServer(nil)
	defer donor.Close()
	return donor.TLS.Certificates
})

type port struct {
	*server.Server
	addr    string
	stop    func()
	stopped chan struct{}
}

func serve(t testing.TB, h http.HandlerFunc) port {
	limits := connlimit.Limits{Connections: 5000, Bytes: 1 << 30}
	s, err := server.Listen("127.0.0.1:0", limits, &tls.Config{Certificates: certificates()}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	p := port{Server: s, addr: s.Addr().String(), stop: stop, stopped: make(chan struct{})}
	go func() {
		defer close(p.stopped)
		s.Serve(ctx, h)
	}()
	t.Cleanup(func() { <-p.stopped })
	return p
}

func (p port) held() int64 {
	_, bytes, _ := p.Limiter().Stats()
	return bytes
}

// sized answers /N with N bytes.
func sized(w http.ResponseWriter, r *http.Request) {
	size, _ := strconv.Atoi(r.URL.Path[1:])
	w.Header().Set("Content-Length", strconv.Itoa(size))
	w.Write(make([]byte, size))
}

// A client speaks in frames. What it writes leaves in one piece, when it next reads or flushes.
type client struct {
	*http2.Framer
	t      testing.TB
	conn   *tls.Conn
	unsent bytes.Buffer
	lastID uint32
}

func dial(t testing.TB, addr string, settings ...http2.Setting) *client {
	return dialWith(t, addr, &tls.Config{}, settings...)
}

func dialWith(t testing.TB, addr string, config *tls.Config, settings ...http2.Setting) *client {
	config.InsecureSkipVerify = true
	config.NextProtos = []string{"h2"}
	config.DynamicRecordSizingDisabled = true
	conn, err := tls.Dial("tcp", addr, config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.NetConn().Close() })
	conn.SetDeadline(time.Now().Add(patience))
	c := &client{t: t, conn: conn}
	c.Framer = http2.NewFramer(&c.unsent, conn)
	c.AllowIllegalWrites = true
	c.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	c.unsent.WriteString(http2.ClientPreface)
	c.WriteSettings(settings...)
	return c
}

func window(bytes uint32) http2.Setting {
	return http2.Setting{ID: http2.SettingInitialWindowSize, Val: bytes}
}

// block packs names and values, which alternate.
func block(texts ...string) []byte {
	var packed bytes.Buffer
	encoder := hpack.NewEncoder(&packed)
	for i := 0; i+1 < len(texts); i += 2 {
		encoder.WriteField(hpack.HeaderField{Name: texts[i], Value: texts[i+1]})
	}
	return packed.Bytes()
}

func request(method, path string, more ...string) []byte {
	return block(append([]string{":method", method, ":scheme", "https", ":authority", "box", ":path", path}, more...)...)
}

func (c *client) open(header []byte, isWhole bool) (id uint32) {
	c.lastID = (c.lastID + 1) | 1
	c.WriteHeaders(http2.HeadersFrameParam{StreamID: c.lastID, BlockFragment: header, EndStream: isWhole, EndHeaders: true})
	return c.lastID
}

func (c *client) get(path string) (id uint32) { return c.open(request("GET", path), true) }

func (c *client) flush() error {
	_, err := io.Copy(c.conn, &c.unsent)
	return err
}

// until reads up to a frame that is wanted.
func (c *client) until(isWanted func(http2.Frame) bool) http2.Frame {
	c.t.Helper()
	c.flush()
	for {
		frame, err := c.ReadFrame()
		if err != nil {
			c.t.Fatal(err)
		}
		if isWanted(frame) {
			return frame
		}
	}
}

func next[F http2.Frame](c *client) F {
	c.t.Helper()
	return c.until(func(f http2.Frame) bool {
		_, is := f.(F)
		return is
	}).(F)
}

// awaitEnd reads up to the end of a stream's answer, and says how many bytes each stream got meanwhile.
func (c *client) awaitEnd(id uint32) map[uint32]int {
	c.t.Helper()
	got := map[uint32]int{}
	c.until(func(f http2.Frame) bool {
		if data, is := f.(*http2.DataFrame); is {
			got[data.StreamID] += len(data.Data())
		}
		ending, canEnd := f.(interface{ StreamEnded() bool })
		return canEnd && ending.StreamEnded() && f.Header().StreamID == id
	})
	return got
}

// sync returns when the server has taken in all that was written.
func (c *client) sync() {
	c.t.Helper()
	c.WritePing(false, [8]byte{})
	next[*http2.PingFrame](c)
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatalf("it never came true that %s", what)
		}
	}
}
