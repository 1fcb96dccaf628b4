package tools

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// balancerOf sends a download's start to one box, and its later ranges to another, once something has happened meanwhile.
func balancerOf(t *testing.T, first, later *harness.Box, meanwhile func()) (endpoint string, saw412 *atomic.Bool) {
	var once sync.Once
	saw412 = new(atomic.Bool)
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		box := first
		if span := r.In.Header.Get("Range"); span != "" && !strings.HasPrefix(span, "bytes=0-") {
			once.Do(meanwhile)
			box = later
		}
		target, _ := url.Parse(box.S3URL)
		r.SetURL(target)
		r.Out.Host = r.In.Host // which is signed
	}}
	proxy.ModifyResponse = func(answer *http.Response) error {
		if answer.StatusCode == http.StatusPreconditionFailed {
			saw412.Store(true)
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL, saw412
}

// Debian 12's aws sends no If-Match with its ranges. Later ones do, and put a 412 in their own words.
func TestAnOverwriteEndsTheAWSCLIsDownloadAtAnyBoxAndSplicesNothing(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	cli := awsCLI(t, n)
	const size = 20 << 20
	newest := harness.Noise("new", size)
	n.Boxes[0].Publish("maps/city", harness.Noise("old", size))
	time.Sleep(time.Minute + time.Second) // for which a version must have stood

	file := filepath.Join(t.TempDir(), "city")
	endpoint, saw412 := balancerOf(t, n.Boxes[1], n.Boxes[2], func() {
		if err := n.Boxes[0].Put("maps/city", newest).Has(http.StatusCreated); err != nil {
			t.Error(err)
		}
	})
	download := func() (string, error) { return cli.try("--endpoint-url", endpoint, "s3", "cp", "s3://maps/city", file) }
	if out, err := download(); err == nil || !saw412.Load() {
		t.Fatalf("the download that was overtaken ended with %v:\n%s", err, out)
	}
	harness.Within(t, harness.VisibleIn, "a new download succeeds", func() error {
		_, err := download()
		return err
	})
	if got, _ := os.ReadFile(file); !bytes.Equal(got, newest) {
		t.Error("the new download is not the newest version")
	}
}
