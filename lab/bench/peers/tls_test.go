package peers

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/system"
)

func TestACacheServesHTTP2AndResumesAtAnyBox(t *testing.T) {
	for c, processesPerBox := range map[cache]int{nginx{}: 1, varnish{}: 2} {
		t.Run(c.program(), func(t *testing.T) {
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			for _, program := range []string{c.program(), "nginx"} {
				if _, err := find(program); err != nil && os.Getenv("CI") != "true" {
					t.Skip(err)
				}
			}
			certificate, err := system.NewCertificate(t.TempDir())
			must(err)
			s, err := starter(c, Options{})(t.Context(), system.Config{Workload: line(), Dir: t.TempDir(), Certificate: certificate})
			must(err)
			defer s.Close()
			n := s.(*network)
			clip := content.Content{Name: "clips/a", Number: 1, Size: 3_100_000}
			n.Preload(t.Context(), "near-0", clip)
			must(n.Settle(t.Context()))

			config := certificate.Client()
			config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
			read := func(box string, patience time.Duration) (resumed bool, err error) {
				rider := &http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: true, DisableKeepAlives: true}}
				answer, err := rider.Get("https://" + n.byName[box].TLSAddr + n.Target(clip.Name, clip.Number))
				if err != nil {
					return false, err
				}
				defer answer.Body.Close()
				got, err := io.ReadAll(answer.Body)
				if want, _ := io.ReadAll(clip.From(0)); answer.ProtoMajor != 2 || !bytes.Equal(got, want) {
					t.Errorf("%s gave %s and %d bytes by %s", box, answer.Status, len(got), answer.Proto)
				}
				return answer.TLS.DidResume, err
			}
			for i, b := range n.boxes {
				resumed, err := read(b.Name, time.Minute)
				if err != nil || resumed != (i > 0) {
					t.Errorf("at %s, resumed: %v, error: %v", b.Name, resumed, err)
				}
			}
			if got := len(n.PIDs()); got != processesPerBox*len(n.boxes) {
				t.Errorf("the CPU of %d processes is counted, for %d boxes", got, len(n.boxes))
			}

			must(n.Pause("far-0"))
			if _, err := read("far-0", 200*time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a paused box gave %v", err)
			}
			must(n.Kill("far-0"))
			if _, err := read("far-0", time.Minute); !errors.Is(err, syscall.ECONNREFUSED) {
				t.Errorf("a killed box gave %v", err)
			}
			_, err = read("far-1", time.Minute) // the handshake that failed has used the ticket up
			must(err)
			must(n.Start("far-0"))
			must(n.awaitStart(t.Context(), n.byName["far-0"]))
			if resumed, err := read("far-0", time.Minute); err != nil || !resumed {
				t.Errorf("after a restart, resumed: %v, error: %v", resumed, err)
			}
		})
	}
}
