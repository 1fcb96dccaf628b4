package tools

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/lab/harness"
)

func TestTheGuidesEncoderGivesItsTokenOnlyToTheRightServer(t *testing.T) {
	t.Parallel()
	authority := certificatetest.NewAuthority(t)
	for name, pair := range map[string]certificatetest.Pair{
		"another name's certificate":      authority.Issue(time.Hour, "riders.example"),
		"another authority's certificate": certificatetest.NewAuthority(t).Issue(time.Hour, "localhost"),
	} {
		t.Run(name+" gets nothing", func(t *testing.T) {
			var ended, requests atomic.Int32
			impostor := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requests.Add(1) }))
			impostor.Config.ConnState = func(_ net.Conn, state http.ConnState) {
				if state == http.StateClosed {
					ended.Add(1)
				}
			}
			shown, err := tls.X509KeyPair(pair.Chain, pair.Key)
			harness.Must(t, err)
			impostor.TLS = &tls.Config{Certificates: []tls.Certificate{shown}}
			impostor.StartTLS()
			t.Cleanup(impostor.Close)
			startEncoder(t, impostor.URL, authority, "secret", time.Hour)
			harness.Within(t, time.Minute, "the encoder tries twice", func() error {
				if ended.Load() < 2 {
					return errors.New("it has not")
				}
				return nil
			})
			if requests.Load() > 0 {
				t.Errorf("it was sent %d requests", requests.Load())
			}
		})
	}
	t.Run("the box gets the stream, through a restart", func(t *testing.T) {
		n := harness.Start(t, 3, 1)
		b := n.Boxes[0]
		giveCertificate(t, b, authority)
		startEncoder(t, b.URL, authority, n.Token, time.Hour)
		for range 2 {
			b.Stop()
			time.Sleep(3 * time.Second) // longer than a segment
			last := n.Boxes[1].Get("live/final/index.m3u8").Version()
			b.Start()
			harness.Within(t, time.Minute, "a new segment plays", func() error {
				playlist := n.Boxes[1].Get("live/final/index.m3u8")
				if playlist.Version() <= last {
					return fmt.Errorf("the playlist is at version %d", playlist.Version())
				}
				lines := strings.Fields(string(playlist.Body))
				return n.Boxes[1].Get("live/final/" + lines[len(lines)-1]).Has(http.StatusOK)
			})
		}
	})
}

// giveCertificate has a box serve HTTPS at localhost, from its next start.
func giveCertificate(t *testing.T, b *harness.Box, authority *certificatetest.Authority) {
	pair := authority.Issue(time.Hour, "localhost")
	files := tree{"chain.pem": pair.Chain, "key.pem": pair.Key}.write(t)
	b.Argv = append(b.Argv, "--tls-cert", files+"/chain.pem", "--tls-key", files+"/key.pem")
}

// startEncoder runs the guide's socat until the test ends, and its ffmpeg on a stream of some length. They dial a server's port at localhost.
// The channel is closed when ffmpeg has ended.
func startEncoder(t *testing.T, serverURL string, trusted *certificatetest.Authority, token string, length time.Duration) <-chan struct{} {
	need(t, "socat")
	env := need(t, "ffmpeg", "TIDEWATER_TOKEN="+token).env
	guide, err := os.ReadFile("../../../docs/guides/live-video.md")
	harness.Must(t, err)
	lease, err := ports.Reserve(t.TempDir(), []string{"tunnel"})
	harness.Must(t, err)
	t.Cleanup(lease.Close)
	_, port, _ := net.SplitHostPort(lease.Addr("tunnel"))
	server := "localhost" + serverURL[strings.LastIndex(serverURL, ":"):]
	script := strings.NewReplacer(
		"8000", port,
		"publish.example.com:443", server+",cafile="+tree{"ours.pem": trusted.PEM}.write(t)+"/ours.pem",
		"-i SOURCE", fmt.Sprintf("-f lavfi -i testsrc=size=160x90:rate=25:duration=%.0f -tune zerolatency", length.Seconds()),
	).Replace(regexp.MustCompile(`(?sm)^socat .*?m3u8"$`).FindString(string(guide)))
	encoder := exec.Command("bash", "-c", script)
	encoder.Env = env
	encoder.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	harness.Must(t, encoder.Start())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = encoder.Wait()
	}()
	t.Cleanup(func() {
		_ = syscall.Kill(-encoder.Process.Pid, syscall.SIGKILL)
		<-ended
	})
	return ended
}
