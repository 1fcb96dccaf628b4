package intake

import (
	"net/http"
	"time"

	"harborline.example/tidewater/internal/api"
)

// An entry is what an upload holds and knows on its way in.
type entry struct {
	// waiting is its place in the port, and reading is what it needs there instead once it is let in. Those are
	// shared out apart, or a token's long line would leave it no room to be read. One that can't be parked has only the first.
	waiting, reading place
	// connection is set in HTTP/2, where a body of bodyBytes lies in that connection's window while it waits.
	connection string
	bodyBytes  int64
	// claim is set once it is near enough to its turn to stand at the gate.
	claim *claim
	// moved is when it came to the gate, or last saw its line there move.
	moved time.Time
	// refusal is why it will not be let in.
	refusal error

	// Under the gate's lock.
	unreadBytes int64 // of its connection's window
	hasLeft     bool
}

func (d *Door) newPass(r *http.Request, u Upload) *Pass {
	p := &Pass{door: d, upload: u}
	p.waiting = place{pool: &d.places, share: u.Token, bytes: placeFor(r)}
	if parked := api.ClientOf(r.Context()).ParkedBytes(); parked > 0 {
		p.reading = place{pool: &d.places, share: u.Token + " reading", bytes: p.waiting.bytes}
		p.waiting.bytes = int64(parked)
	}
	if r.ProtoMajor > 1 && r.ContentLength != 0 {
		p.connection = r.RemoteAddr
		p.bodyBytes = r.ContentLength
	}
	return p
}

// enter returns when the upload has been let in or refused, unless it parks the request meanwhile.
func (p *Pass) enter(client api.Client) {
	if !p.takePlace() {
		p.refusal = errBusy("has too many uploads open")
		return
	}
	keep := []api.Belonging{p}
	if turn := p.upload.Turn; turn != nil {
		turn.WaitUnread(p.upload.Token)
		keep = append(keep, turn)
	}
	switch {
	case p.step() == nil:
	case p.reading.bytes > 0:
		client.Park(p.await, keep...)
	default:
		client.Vouch()
		p.await()
	}
}

func (p *Pass) takePlace() bool {
	p.door.gate.mu.Lock()
	defer p.door.gate.mu.Unlock()
	if !p.waiting.isFree() {
		p.waiting = place{}
		return false
	}
	p.waiting.take()
	return true
}

// await doesn't end with the request's context: a client may send a whole request, and leave.
func (p *Pass) await() {
	recheck := time.NewTicker(recheckEvery)
	defer recheck.Stop()
	for change := p.step(); change != nil; change = p.step() {
		select {
		case <-change:
		case <-recheck.C:
			p.refusal = p.upload.Recheck()
		}
	}
}

// step takes the upload as far as it can go now. It gives something to wait for, or nil once it has been let in or refused.
func (p *Pass) step() (change <-chan struct{}) {
	if p.refusal == nil && p.claim == nil {
		// An HTTP/2 stream that waited here would keep its connection's window from those ahead of it.
		if turn := p.upload.Turn; turn != nil && p.connection == "" {
			if change := turn.Behind(); change != nil {
				return change
			}
		}
		p.refusal = p.goToGate()
		if turn := p.upload.Turn; turn != nil && p.refusal == nil {
			turn.AtGate()
		}
	}
	if p.refusal != nil {
		return nil
	}
	return p.lookAtGate()
}

func (p *Pass) goToGate() (err error) {
	u := p.upload
	c := &claim{token: u.Token, bucket: u.Bucket, place: p.reading, memoryBytes: memoryFor(u.Size) + u.DecodedBytes, admitted: make(chan struct{})}
	if u.Bucket != "" && u.Size >= 0 && u.Size+u.PartsBytes > smallBytes {
		c.diskBytes = u.Size
		c.quotaBytes, err = p.door.gate.quotaFor(u, u.Size)
		if err != nil {
			return err
		}
	}
	d := p.door
	d.gate.mu.Lock()
	defer d.gate.mu.Unlock()
	p.claim = c
	p.moved = time.Now()
	d.gate.books.join(c)
	if c.isAdmitted() || p.connection == "" {
		return nil
	}
	if p.bodyBytes < 0 || p.bodyBytes > unreadBytes-d.unread[p.connection] {
		return errBusy("has too many uploads open on this connection")
	}
	p.unreadBytes = p.bodyBytes
	addTo(d.unread, p.connection, p.unreadBytes)
	return nil
}

func (p *Pass) lookAtGate() (change <-chan struct{}) {
	isAwaited := !p.claim.isAdmitted() && p.upload.Turn != nil && p.upload.Turn.IsAwaited()
	p.door.gate.mu.Lock()
	defer p.door.gate.mu.Unlock()
	if isAwaited {
		p.door.gate.books.overdraw(p.claim)
	}
	switch {
	case p.claim.isAdmitted():
		p.stopWaitingLocked()
		return nil
	case p.claim.hasMovedUp:
		p.claim.hasMovedUp = false
		p.moved = time.Now()
	case time.Since(p.moved) >= maxWait:
		p.refusal = errBusy("has too many uploads ahead of this one")
		return nil
	}
	return p.claim.admitted
}

func (p *Pass) stopWaitingLocked() {
	addTo(p.door.unread, p.connection, -p.unreadBytes)
	p.unreadBytes = 0
	if p.reading.bytes > 0 {
		p.waiting.give()
		p.waiting = place{}
	}
}

// leaveGate may be called again.
func (p *Pass) leaveGate() {
	g := p.door.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if p.hasLeft {
		return
	}
	p.hasLeft = true
	p.stopWaitingLocked()
	p.waiting.give()
	if p.claim != nil {
		g.books.leave(p.claim)
	}
	g.books.advance()
}

// Stow implements api.Belonging. The handler has yet to be given the Pass, so it can't give that up.
func (*Pass) Stow() {}

// Abandon implements api.Belonging.
func (p *Pass) Abandon() { p.leaveGate() }
