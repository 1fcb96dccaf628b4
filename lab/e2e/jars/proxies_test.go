package jars

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/lab/harness"
)

// A read is a box's answer to a client.
type read struct {
	status  int
	version uint64
	request http.Header
}

// isServed allows for ffmpeg, which asks for everything as a range.
func (r read) isServed() bool {
	return r.status == http.StatusOK || r.status == http.StatusPartialContent
}

// A front is one address for two boxes. It records their answers by path and query, and tells clients what to read.
type front struct {
	*httptest.Server
	mu    sync.Mutex
	reads map[string]read
}

// A patient transport asks again when the box that is in touch says "not now", as it may on a busy machine. A lock-out outlasts that.
type patient struct{ http.RoundTripper }

func (p patient) RoundTrip(r *http.Request) (*http.Response, error) {
	const tries = 10
	for try := 1; ; try++ {
		answer, err := p.RoundTripper.RoundTrip(r)
		mayBeRefused := strings.HasSuffix(r.URL.RequestURI(), atFar)
		if err != nil || answer.StatusCode != http.StatusServiceUnavailable || mayBeRefused || try == tries {
			return answer, err
		}
		answer.Body.Close()
		time.Sleep(time.Second)
	}
}

func startFront(t *testing.T, near, far *harness.Box, isSecure bool) *front {
	f := &front{reads: map[string]read{}}
	transport := &http.Transport{MaxIdleConnsPerHost: 32, MaxConnsPerHost: 32}
	t.Cleanup(transport.CloseIdleConnections)
	mux := http.NewServeMux()
	mux.Handle("/app/", &httputil.ReverseProxy{Transport: patient{RoundTripper: transport}, ModifyResponse: f.record, Rewrite: func(r *httputil.ProxyRequest) {
		box := near
		if strings.HasSuffix(r.In.RequestURI, atFar) {
			box = far
		}
		target, _ := url.Parse(box.URL)
		r.SetURL(target)
	}})
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, page) })
	mux.HandleFunc("/paths", func(w http.ResponseWriter, _ *http.Request) {
		for _, leg := range journey() {
			fmt.Fprintln(w, strings.Join(leg, " "))
		}
	})
	mux.HandleFunc("/paths.m3u8", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, "#EXTM3U\n#EXT-X-TARGETDURATION:1")
		for _, path := range slices.Concat(journey()...) {
			fmt.Fprintln(w, "#EXTINF:1,\n"+path)
		}
		fmt.Fprintln(w, "#EXT-X-ENDLIST")
	})
	f.Server = httptest.NewUnstartedServer(mux)
	f.EnableHTTP2 = isSecure
	if isSecure {
		f.StartTLS()
	} else {
		f.Start()
	}
	t.Cleanup(f.Close)
	return f
}

func (f *front) record(answer *http.Response) error {
	version, _ := strconv.ParseUint(answer.Header.Get("Tidewater-Version"), 10, 64)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.reads[answer.Request.URL.RequestURI()] = read{status: answer.StatusCode, version: version, request: answer.Request.Header}
	return nil
}

// answerTo has no status if the request never reached a box.
func (f *front) answerTo(path string) read {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.reads[path]
}

// nginxConf leaves every buffer at its default.
const nginxConf = `daemon off; master_process off; pid nginx.pid; error_log error.log; events {}
http {
  access_log off;
  client_body_temp_path t1; proxy_temp_path t2; fastcgi_temp_path t3; uwsgi_temp_path t4; scgi_temp_path t5;
  server {
    listen %s %s;
    location / { proxy_pass %s; }
  }
}`

// startNginx gives its URL. The test fails if it logs an error, as it does for an answer whose head is too long.
func startNginx(t *testing.T, f *front) string {
	program := tool(t, "nginx")
	lease, err := ports.Reserve(t.TempDir(), []string{"nginx"})
	harness.Must(t, err)
	t.Cleanup(lease.Close)
	addr := lease.Addr("nginx")

	files := map[string][]byte{}
	scheme := "http://"
	options := ""
	if f.TLS != nil {
		scheme = "https://"
		options = "ssl http2; ssl_certificate cert.pem; ssl_certificate_key key.pem"
		key, err := x509.MarshalPKCS8PrivateKey(f.TLS.Certificates[0].PrivateKey)
		harness.Must(t, err)
		files["key.pem"] = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
		files["cert.pem"] = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: f.Certificate().Raw})
	}
	files["nginx.conf"] = fmt.Appendf(nil, nginxConf, addr, options, f.URL)
	dir := harness.WriteFolder(t, files)
	nginx := exec.CommandContext(t.Context(), program, "-p", dir, "-c", "nginx.conf", "-e", "error.log")
	harness.Must(t, nginx.Start())
	t.Cleanup(func() {
		nginx.Wait()
		if logged, err := os.ReadFile(filepath.Join(dir, "error.log")); err != nil || len(logged) > 0 {
			t.Errorf("nginx logged (%v):\n%.2000s", err, logged)
		}
	})
	harness.Within(t, patience, "nginx's start", func() error {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return scheme + addr
}
