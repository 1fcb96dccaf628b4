package client

import (
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/packets"
	"harborline.example/tidewater/lab/bench/system"
)

// A crowd is a run's riders. It decides when their connections open and close.
type crowd struct {
	certificate *system.Certificate
	patience    Patience
	// room is how many connections the lab has files for.
	room int

	mu     sync.Mutex
	riders map[int64]*rider
	open   int
	// idle has the lines that no request is using, the longest idle first.
	idle   list.List
	counts history.Connections
}

// A line is one rider's connection to one box, from the start of its handshake. All of the rider's requests there share it.
type line struct {
	rider *rider
	box   string
	// dialled is closed once conn or err is set.
	dialled chan struct{}
	conn    *http.ClientConn
	err     error
	hangUp  context.CancelFunc

	// The crowd's lock guards the rest. A line that is retired takes no new request, and closes after its last.
	users   int
	retired bool
	// place, in the crowd's idle list, and expiry are set while it has no users.
	place  *list.Element
	expiry *time.Timer
}

// arrive notes that a client has come to a box, and so has left any other.
func (c *crowd) arrive(client int64, box string) *rider {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.riders[client]
	if r == nil {
		r = new(rider)
		c.riders[client] = r
	}
	if r.at != box {
		r.at = box
		for _, l := range slices.Clone(r.lines) {
			if l.box != box {
				c.retireLocked(l)
			}
		}
	}
	return r
}

// take finds or begins a rider's line to a box, and says whether its handshake was already over. The caller must give it back.
func (c *crowd) take(r *rider, box, addr string, dial packets.Dialer) (l *line, wasOpen bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(r.lines, func(l *line) bool { return l.box == box }); i >= 0 {
		l = r.lines[i]
		open, dead := l.state()
		if !dead {
			c.wakeLocked(l)
			l.users++
			return l, open, nil
		}
		if open {
			c.counts.Dropped++
		}
		c.retireLocked(l)
	}
	if c.open >= c.room {
		if c.idle.Len() == 0 {
			return nil, false, errNoConnection
		}
		c.counts.ClosedEarly++
		c.retireLocked(c.idle.Front().Value.(*line))
	}
	c.open++
	c.counts.MostOpen = max(c.counts.MostOpen, c.open)
	ctx, hangUp := context.WithCancel(context.Background())
	l = &line{rider: r, box: box, dialled: make(chan struct{}), hangUp: hangUp, users: 1}
	r.lines = append(r.lines, l)
	go func() {
		defer close(l.dialled)
		l.conn, l.err = c.dial(ctx, r, addr, dial)
		if l.err == nil {
			context.AfterFunc(ctx, func() { l.conn.Close() })
		}
	}()
	return l, false, nil
}

// state is whether the handshake has succeeded, and whether it or the connection has since failed.
func (l *line) state() (open, dead bool) {
	select {
	case <-l.dialled:
		return l.err == nil, l.err != nil || l.conn.Err() != nil
	default:
		return false, false
	}
}

// give ends one request's use of a line. lost says that the connection failed it.
func (c *crowd) give(l *line, lost bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.users--
	if open, _ := l.state(); lost && open && !l.retired {
		c.counts.Dropped++
	}
	if lost || l.retired {
		c.retireLocked(l)
	} else if l.users == 0 {
		place := c.idle.PushBack(l)
		l.place = place
		l.expiry = time.AfterFunc(c.patience.Idle, func() { c.expire(l, place) })
	}
}

func (c *crowd) expire(l *line, place *list.Element) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.place == place { // or else it was taken as the timer fired
		c.retireLocked(l)
	}
}

func (c *crowd) wakeLocked(l *line) {
	if l.place != nil {
		l.expiry.Stop()
		c.idle.Remove(l.place)
		l.place = nil
	}
}

func (c *crowd) retireLocked(l *line) {
	c.wakeLocked(l)
	l.retired = true
	l.rider.lines = slices.DeleteFunc(l.rider.lines, func(other *line) bool { return other == l })
	if l.users == 0 {
		c.open--
		l.hangUp()
	}
}

func (c *crowd) closeIdle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.idle.Len() > 0 {
		c.retireLocked(c.idle.Front().Value.(*line))
	}
}

func dialByWire(ctx context.Context, addr string) (net.Conn, error) {
	return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", addr)
}

// dial takes nothing but HTTP/2, so that no system can be measured on another protocol by mistake.
func (c *crowd) dial(ctx context.Context, r *rider, addr string, dial packets.Dialer) (*http.ClientConn, error) {
	config := c.certificate.Client()
	config.NextProtos = []string{"h2"}
	config.ClientSessionCache = r
	tcp, err := dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(tcp, config)
	err = conn.HandshakeContext(ctx)
	if err != nil {
		tcp.Close()
		return nil, err
	}
	agreed := conn.ConnectionState()
	if agreed.NegotiatedProtocol != "h2" {
		conn.Close()
		return nil, fmt.Errorf("%s does not speak HTTP/2", addr)
	}
	c.mu.Lock()
	c.counts.Opened++
	if agreed.DidResume {
		c.counts.Resumed++
	}
	c.mu.Unlock()
	transport := &http.Transport{ForceAttemptHTTP2: true, DisableCompression: true,
		DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}
	return transport.NewClientConn(ctx, "https", addr)
}
