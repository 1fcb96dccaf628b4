package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const interimPause = 10 * time.Millisecond

// holdingBox sends interim answers for so long, and then its name.
func holdingBox(t *testing.T, conn net.Conn, name string, hold time.Duration) {
	defer conn.Close()
	r, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil || !strings.HasPrefix(r.Header.Get("Prefer"), "wait=") || !strings.HasSuffix(r.Header.Get("Prefer"), ", processing") {
		t.Error("the client did not ask the box to wait, and to say so meanwhile")
	}
	for until := time.Now().Add(hold); time.Now().Before(until); time.Sleep(interimPause) {
		if _, err := io.WriteString(conn, "HTTP/1.1 102 Processing\r\n\r\n"); err != nil {
			return
		}
	}
	fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\n%s: 1\r\nContent-Length: %d\r\n\r\n%s", headerVersion, len(name), name)
}

// It is in simulated time, since a machine that stalled for a second would pass for a silent box.
func TestAHeldReadStaysAtItsBoxForAsLongAsItWasAskedToWait(t *testing.T) {
	for scenario, c := range map[string]struct {
		hold, wait time.Duration
		want       string
	}{
		"the box answers in time": {hold: 2 * time.Second, wait: time.Minute, want: "first"},
		"the box never answers":   {hold: time.Hour, wait: time.Second, want: "second"},
	} {
		synctest.Test(t, func(t *testing.T) {
			holds := map[string]time.Duration{"first": c.hold}
			pipes := &http.Transport{DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
				name, _, err := net.SplitHostPort(address)
				near, far := net.Pipe()
				go holdingBox(t, far, name, holds[name])
				return near, err
			}}
			rider, err := New(Config{Boxes: []string{"http://first", "http://second"}, HTTP: &http.Client{Transport: pipes}, NoDiscovery: true})
			if err != nil {
				t.Fatal(err)
			}
			body, _, err := rider.Get(t.Context(), "maps/north", ReadOptions{Wait: c.wait})
			if err != nil || string(body) != c.want {
				t.Errorf("%s: got %q and %v, want %q", scenario, body, err, c.want)
			}
			time.Sleep(2 * interimPause) // for a box that was left to see it
		})
	}
}

func TestADownloadGoesThroughALinkAndKeepsPermissions(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	link := filepath.Join(t.TempDir(), "link")
	if err := errors.Join(os.WriteFile(file, []byte("old"), 0o600), os.Symlink(file, link)); err != nil {
		t.Fatal(err)
	}
	rider := patientClientOf(t, serving(t, holding(map[string]uint64{"/b/k": 6})))
	if _, err := rider.Download(t.Context(), "b/k", link, ReadOptions{}); err != nil {
		t.Fatal(err)
	}
	if target, _ := os.Readlink(link); target != file {
		t.Error("the link was replaced")
	}
	if body, _ := os.ReadFile(file); string(body) != "/b/k" {
		t.Errorf("the file has %q", body)
	}
	if info, err := os.Stat(file); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the file's permissions were not kept: %v", err)
	}
}
