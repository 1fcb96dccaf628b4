// Package mux carries many calls at once, in both directions, between two boxes: over one TCP
// connection, and any lanes that are added to it (lanes.go, spread.go).
//
// An idle Conn is one goroutine, blocked in a read. There is no standing writer: whoever finds the
// queue unattended drains it. The reader never waits for a handler or for a write, so two boxes
// cannot deadlock, and whatever the other box sends, the memory that it can claim is bounded.
package mux

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"harborline.example/tidewater/internal/sys/serial"
	"harborline.example/tidewater/internal/transport/peer"
)

var (
	// ErrRetired means that nothing was sent, because the connection is ending. Another may be tried.
	ErrRetired = errors.New("the connection is ending")
	// ErrGoodbye is why a connection ended when both boxes had finished with it.
	ErrGoodbye = errors.New("the connection was closed by agreement")
)

// An Owner is told what happens on a Conn. But for Go, it is called with no lock held. Only Serve may block,
// and Take where it has said that it may.
type Owner interface {
	// Go runs a job on another goroutine.
	Go(job func())
	// Serve answers a request, or takes a notice that Take has left.
	Serve(ctx context.Context, m peer.Message, route []byte) ([]byte, error)
	// Take is offered each notice, and reports whether it has dealt with it.
	Take(m peer.Message, route []byte) bool
	// TakeMayWait reports whether that may wait for a lock. Such notices are offered in turn, and not on the reader's goroutine.
	TakeMayWait(kind peer.Kind, route []byte) bool
	// Heard is called for each frame that arrives.
	Heard(now time.Time)
	// Measured is called with the round trip of each ping.
	Measured(rtt time.Duration)
	// Sending is called for each request, notice and answer that is queued.
	Sending(kind peer.Kind, bytes int)
	// Narrow is called when frames that someone waits for have found no room in any lane's window.
	Narrow(lossy bool)
	// Leaving is called when the other box says goodbye. crowded is set if it has too many connections.
	Leaving(crowded bool)
}

// A Conn is one end of a connection.
type Conn struct {
	wire   *Wire
	stream io.ReadWriter // TLS, over wire
	owner  Owner
	loads  Loads
	inTurn serial.Queue // the notices whose Take may wait
	// Notices are handled under boxLife, so that they outlast an orderly goodbye. Requests are handled under life.
	boxLife, life context.Context
	end           context.CancelCauseFunc

	mu       sync.Mutex
	queue    queue
	writing  bool      // some goroutine is draining the queue
	lanes    []*lane   // that this end writes; replaced, never modified
	reading  []*Wire   // the lanes that are being read
	moved    time.Time // when a piece was last taken from the queue
	retry    *time.Timer
	pushed   pushWindow
	lastID   uint64
	calls    map[uint64]*call    // ours, awaiting an answer
	requests map[uint64]*request // theirs, until the answer starts to leave
	pingedAt time.Time           // zero unless a ping is unanswered
	noticed  bool                // a notice has been sent since the last Pulse

	unfinished      map[uint64]*incoming // by serial number
	unfinishedBytes int

	// A goodbye goes through these in order, except that theirs may come at any point.
	goodbyeType                        frameType // which goodbye to say; zero until retired
	saidGoodbye, wroteGoodbye, theyBid bool
}

type call struct {
	request outgoing
	done    chan answer
}

type answer struct {
	body     []byte
	err      error
	handling time.Duration
	at       time.Time
}

// New makes a Conn, which ends when ctx does. Call Run to make it go.
func New(ctx context.Context, wire *Wire, stream io.ReadWriter, owner Owner, loads Loads) *Conn {
	c := &Conn{wire: wire, stream: stream, owner: owner, loads: loads, boxLife: ctx, calls: map[uint64]*call{}, requests: map[uint64]*request{}}
	c.lanes = []*lane{{wire: wire, stream: stream}}
	c.unfinished = map[uint64]*incoming{}
	wire.tune()
	c.life, c.end = context.WithCancelCause(ctx)
	return c
}

// Run reads until the connection ends, and returns why it did.
func (c *Conn) Run() error {
	defer context.AfterFunc(c.life, func() { c.wire.Close() })()
	c.Close(c.read(c.wire, c.stream))
	c.wire.Close()
	return context.Cause(c.life)
}

// Close ends the connection at once. Calls in flight fail with peer.ErrUnreachable.
func (c *Conn) Close(why error) { c.end(why) }

// Call sends a request and waits for the answer. If ctx ends first, the request
// is withdrawn, or, if it has already left, the other box's handler is cancelled.
func (c *Conn) Call(ctx context.Context, m peer.Message) (peer.Reply, error) {
	start := time.Now()
	pending := &call{request: outgoing{header: header{typ: typeRequest, class: m.Class, kind: m.Kind}, body: m.Body}, done: make(chan answer, 1)}
	pending.request.rank = rankOf(m.Kind, m.Body)
	if err := c.begin(pending); err != nil {
		return peer.Reply{}, err
	}
	c.owner.Sending(m.Kind, len(m.Body))
	var a answer
	select {
	case a = <-pending.done:
	case <-ctx.Done():
		c.abandon(pending)
		return peer.Reply{}, ctx.Err()
	case <-c.life.Done():
		select {
		case a = <-pending.done: // the answer came just before the end
		default:
			return peer.Reply{}, fmt.Errorf("%w: %v", peer.ErrUnreachable, context.Cause(c.life))
		}
	}
	return peer.Reply{Body: a.body, Transit: max(a.at.Sub(start)-a.handling, time.Microsecond)}, a.err
}

func (c *Conn) begin(pending *call) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.goodbyeType != 0 || c.life.Err() != nil {
		return ErrRetired
	}
	c.lastID++
	pending.request.id = c.lastID
	if !c.queue.push(&pending.request, maxQueuedBytes) {
		return peer.ErrQueueFull
	}
	c.calls[c.lastID] = pending
	c.wakeWriterLocked()
	return nil
}

func (c *Conn) abandon(pending *call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	request := &pending.request
	if c.calls[request.id] == nil {
		return
	}
	if !c.queue.withdraw(request) {
		// A cancel must not overtake the rest of its own request.
		class := peer.Urgent
		if request.queued {
			class = request.class
		}
		c.controlLocked(header{typ: typeCancel, class: class, id: request.id})
	}
	c.forgetLocked(request.id)
}

func (c *Conn) forgetLocked(id uint64) {
	delete(c.calls, id)
	c.sayGoodbyeLocked()
}

// Send queues a notice, or drops it if there is a long backlog. It reports false if the connection is ending.
// route is for the other end's Owner.
func (c *Conn) Send(m peer.Message, route []byte) bool {
	h := header{typ: typeNotice, class: m.Class, kind: m.Kind, tag: m.Tag, route: route}
	if m.Tag != [16]byte{} || route != nil {
		h.typ = typeTagged
	}
	c.mu.Lock()
	open := c.goodbyeType == 0 && c.life.Err() == nil
	limit := MaxNoticeBacklogBytes
	rank := rankOf(m.Kind, m.Body)
	if m.Ahead {
		limit = maxQueuedBytes
		rank = foremost
	}
	queued := open && c.queue.push(&outgoing{header: h, body: m.Body, ref: m.Ref, rank: rank}, limit)
	if queued {
		c.noticed = true
		if m.Ahead && !c.writing { // with no wait for the goroutines that are ready
			c.writing = true
			c.owner.Go(c.drain)
		}
		c.wakeWriterLocked()
	}
	c.mu.Unlock()
	if queued {
		c.owner.Sending(m.Kind, len(m.Body))
	}
	return open
}

// Withdraw takes back the notices of a kind and a route whose tags are unwanted, unless they have started to leave, and returns those tags.
func (c *Conn) Withdraw(kind peer.Kind, route []byte, isUnwanted func(tag [16]byte) bool) (tags [][16]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for f := range c.queue.all {
		isNamed := f.typ == typeTagged && f.kind == kind && bytes.Equal(f.route, route)
		if isNamed && isUnwanted(f.tag) && c.queue.withdraw(f) {
			f.ref.Release()
			tags = append(tags, f.tag)
		}
	}
	return tags
}

// Ping asks the other box for a sign of life, unless it has already been asked.
func (c *Conn) Ping() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pingedAt.IsZero() {
		c.pingedAt = time.Now()
		c.controlLocked(header{typ: typePing})
	}
}

// An Activity is what an owner needs to judge whether a connection is alive.
type Activity struct {
	Heard   bool // bytes have arrived since the last Pulse
	Noticed bool // a notice has been sent since the last Pulse
	Calling bool // a call is unanswered
	Pinged  bool // a ping is unanswered
}

// Activity reports on the connection's traffic.
func (c *Conn) Activity() Activity {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := Activity{Heard: c.wire.activeLately(), Noticed: c.noticed, Calling: len(c.calls) > 0, Pinged: !c.pingedAt.IsZero()}
	c.noticed = false
	return p
}

// Retire ends the connection without losing a call. This end starts no more, and says goodbye once
// its last is answered. The other end then does the same, and each closes when it has said and heard one.
func (c *Conn) Retire(crowded bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retireLocked(crowded)
}

func (c *Conn) retireLocked(crowded bool) {
	if c.goodbyeType == 0 {
		c.goodbyeType = typeGoodbye
		if crowded {
			c.goodbyeType = typeCrowded
		}
	}
	c.sayGoodbyeLocked()
}

func (c *Conn) sayGoodbyeLocked() {
	if c.goodbyeType != 0 && !c.saidGoodbye && len(c.calls) == 0 {
		c.saidGoodbye = true
		// In the last class, it follows every notice that is already queued.
		c.controlLocked(header{typ: c.goodbyeType, class: peer.Background})
	}
}

func (c *Conn) closeIfAgreedLocked() {
	if c.wroteGoodbye && c.theyBid {
		c.Close(ErrGoodbye)
	}
}
