package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A pair is two boxes behind one transport.
type pair struct {
	paused  string // takes connections, and answers on none
	dead    string // takes none
	expired string // has a certificate that can't be verified
	written string // the last to be sent a write
	// meanwhile, if set, happens before the next write is confirmed.
	meanwhile func()
}

func (p *pair) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == p.dead {
		return nil, &net.OpError{Op: "dial", Err: errors.New("refused")}
	}
	if r.URL.Host == p.expired {
		return nil, &tls.CertificateVerificationError{Err: errors.New("expired")}
	}
	status := http.StatusOK
	if r.Method == http.MethodDelete {
		status = http.StatusNoContent
		p.written = r.URL.Host
	}
	if r.URL.Host == p.paused {
		return nil, errSilent
	}
	if happen := p.meanwhile; happen != nil {
		p.meanwhile = nil
		happen()
	}
	return &http.Response{StatusCode: status, Header: http.Header{headerVersion: {"7"}}, Body: http.NoBody}, nil
}

func (p *pair) publisher() *Client {
	c, _ := New(Config{Boxes: []string{"http://first", "http://second"}, HTTP: &http.Client{Transport: p}, NoDiscovery: true})
	return c
}

func (p *pair) wantWriteAt(t *testing.T, c *Client, name, box string) {
	t.Helper()
	c.Delete(t.Context(), name)
	if p.written != box {
		t.Errorf("a write of %s went to the %s box, and not the %s", name, p.written, box)
	}
}

func TestAReadDoesNotMoveTheWritesOfANameThatIsInDoubt(t *testing.T) {
	boxes := &pair{paused: "first"}
	c := boxes.publisher()
	boxes.wantWriteAt(t, c, "menus/north", "first")
	c.Head(t.Context(), "menus/south", ReadOptions{})
	boxes.wantWriteAt(t, c, "menus/north", "first")
	boxes.wantWriteAt(t, c, "menus/south", "second")

	boxes.paused = ""
	boxes.wantWriteAt(t, c, "menus/north", "first")
	boxes.wantWriteAt(t, c, "menus/north", "second") // nothing is in doubt any more
}

func TestANameThatIsInDoubtDoesNotGoBackToABoxThatHasReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		boxes := &pair{dead: "first", paused: "second"}
		c := boxes.publisher()
		boxes.wantWriteAt(t, c, "menus/north", "second")
		boxes.dead = ""
		time.Sleep(rediscoverAfter)
		boxes.wantWriteAt(t, c, "menus/north", "second")
	})
}

func TestANameThatIsInDoubtLeavesABoxThatTakesNoConnection(t *testing.T) {
	boxes := &pair{paused: "first"}
	c := boxes.publisher()
	boxes.wantWriteAt(t, c, "menus/north", "first")
	boxes.dead = "first"
	boxes.wantWriteAt(t, c, "menus/north", "second")
}

func TestAnEarlierWriteDoesNotSettleTheDoubtOfALaterOne(t *testing.T) {
	boxes := new(pair)
	c := boxes.publisher()
	boxes.meanwhile = func() {
		boxes.paused = "first"
		boxes.wantWriteAt(t, c, "menus/north", "first")
	}
	boxes.wantWriteAt(t, c, "menus/north", "first")
	c.Head(t.Context(), "menus/south", ReadOptions{})
	boxes.wantWriteAt(t, c, "menus/north", "first")
}

func TestAWriteGoesWhereAnotherOfItsNameIsUnderWay(t *testing.T) {
	boxes := new(pair)
	c := boxes.publisher()
	boxes.meanwhile = func() {
		boxes.paused = "first"
		c.Head(t.Context(), "menus/south", ReadOptions{})
		boxes.paused = ""
		boxes.wantWriteAt(t, c, "menus/south", "second")
		boxes.wantWriteAt(t, c, "menus/north", "first")
	}
	c.Delete(t.Context(), "menus/north")
	boxes.wantWriteAt(t, c, "menus/north", "second") // none is under way any more
}

func TestANameThatIsInDoubtDoesNotLeaveABoxForItsCertificate(t *testing.T) {
	boxes := &pair{paused: "first"}
	c := boxes.publisher()
	boxes.wantWriteAt(t, c, "menus/north", "first")
	boxes.expired = "first"
	boxes.wantWriteAt(t, c, "menus/south", "second")
	if _, err := c.Delete(t.Context(), "menus/north"); err == nil || errors.Is(err, ErrUnsure) {
		t.Errorf("got %v, want a refusal", err)
	}
}

// The kernel of a paused box takes connections, and nothing answers their handshakes.
func TestANameThatIsInDoubtDoesNotLeaveABoxWhoseHandshakesHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialled atomic.Value
		c := dialling(t, func(_ context.Context, _, address string) (net.Conn, error) {
			dialled.Store(address)
			near, far := net.Pipe()
			t.Cleanup(func() { far.Close() })
			return near, nil
		}, "https://first", "https://second")
		wantWriteAt := func(name, box string) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			c.Delete(ctx, name)
			if dialled.Load() != box {
				t.Errorf("a write of %s went to %s, and not %s", name, dialled.Load(), box)
			}
		}
		c.boxes.noteDoubt("menus/north", "id", c.boxes.given[0])
		wantWriteAt("menus/north", "first:443")
		wantWriteAt("menus/north", "first:443")
		wantWriteAt("menus/south", "second:443")
	})
}

// A proxy in front of a dead box takes connections, and closes them.
func TestAWriteLeavesABoxThatClosesItsHandshakes(t *testing.T) {
	var triedSecond atomic.Bool
	c := dialling(t, func(_ context.Context, _, address string) (net.Conn, error) {
		if address == "second:443" {
			triedSecond.Store(true)
		}
		near, far := net.Pipe()
		far.Close()
		return near, nil
	}, "https://first", "https://second")
	_, err := c.Delete(t.Context(), "menus/north")
	if errors.Is(err, ErrUnsure) || !triedSecond.Load() {
		t.Errorf("nothing was sent, and the write gave: %v", err)
	}
}

func TestAWriteDoesNotLeaveAFailedHandshakeWhileAnotherOfItsNameIsAtThatBox(t *testing.T) {
	c := dialling(t, func(_ context.Context, _, address string) (net.Conn, error) {
		if address == "second:443" {
			t.Error("the write went to another box")
		}
		near, far := net.Pipe()
		far.Close()
		return near, nil
	}, "https://first", "https://second")
	c.boxes.beginWrite("menus/north")
	c.boxes.noteSent("menus/north", c.boxes.given[0])
	if _, err := c.Delete(t.Context(), "menus/north"); err == nil || errors.Is(err, ErrUnsure) {
		t.Errorf("got %v, want a refusal", err)
	}
}
