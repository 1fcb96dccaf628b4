package tools

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
	"harborline.example/tidewater/lab/harness"
)

func TestTheGuidesEncoderKeepsItsOrderAndItsEndThroughAnOutage(t *testing.T) {
	t.Parallel()
	const segments = 5
	authority := certificatetest.NewAuthority(t)
	n := harness.Start(t, 3, 1)
	b := n.Boxes[0]
	giveCertificate(t, b, authority)
	b.Stop()
	b.Start()
	reader := n.Boxes[1]
	harness.Within(t, time.Minute, "the network takes a publish", func() error { return reader.Put("live/mark", nil).Has(http.StatusCreated) })
	link := newUplink(t, strings.TrimPrefix(b.URL, "http://"))
	ended := startEncoder(t, "https://"+link.Addr().String(), authority, n.Token, segments*2*time.Second)
	harness.Within(t, time.Minute, "the stream begins", func() error { return reader.Get("live/final/index.m3u8").Has(http.StatusOK) })
	link.failUntil(ended)
	harness.Within(t, time.Minute, "the newest playlist is the last", func() error {
		playlist := string(reader.Get("live/final/index.m3u8").Body)
		if !strings.Contains(playlist, "#EXT-X-ENDLIST") {
			return fmt.Errorf("it is %q", playlist)
		}
		for _, line := range strings.Fields(playlist) {
			if !strings.HasSuffix(line, ".ts") {
				continue
			}
			if err := reader.Get("live/final/" + line).Has(http.StatusOK); err != nil {
				return err
			}
		}
		return nil
	})
}

// An uplink passes TCP on to one address, and can fail for a while.
type uplink struct {
	net.Listener
	to string
	// passing is held for writing while no byte passes.
	passing sync.RWMutex

	mu       sync.Mutex
	isDown   bool
	dialling []net.Conn
}

func newUplink(t *testing.T, to string) *uplink {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	u := &uplink{Listener: listener, to: to}
	go func() {
		for conn, err := u.Accept(); err == nil; conn, err = u.Accept() {
			u.mu.Lock()
			if u.isDown {
				u.dialling = append(u.dialling, conn)
			} else {
				u.connect(conn)
			}
			u.mu.Unlock()
		}
	}()
	return u
}

// failUntil then opens the connections that were dialled meanwhile. The oldest has backed off furthest, and opens last.
func (u *uplink) failUntil(end <-chan struct{}) {
	u.mu.Lock()
	u.isDown = true
	u.mu.Unlock()
	u.passing.Lock()
	<-end
	u.passing.Unlock()
	u.mu.Lock()
	defer u.mu.Unlock()
	u.isDown = false
	for _, conn := range slices.Backward(u.dialling) {
		u.connect(conn)
		time.Sleep(200 * time.Millisecond)
	}
}

func (u *uplink) connect(client net.Conn) {
	server, err := net.Dial("tcp", u.to)
	if err != nil {
		client.Close()
		return
	}
	go func() {
		var ways sync.WaitGroup
		ways.Go(func() { u.pass(client, server) })
		ways.Go(func() { u.pass(server, client) })
		ways.Wait()
		client.Close()
		server.Close()
	}()
}

func (u *uplink) pass(from, to net.Conn) {
	_, _ = io.Copy(gated{Writer: to, gate: &u.passing}, from)
	_ = to.(*net.TCPConn).CloseWrite()
}

// A gated writer waits while its gate is held.
type gated struct {
	io.Writer
	gate *sync.RWMutex
}

func (g gated) Write(p []byte) (int, error) {
	g.gate.RLock()
	defer g.gate.RUnlock()
	return g.Writer.Write(p)
}
