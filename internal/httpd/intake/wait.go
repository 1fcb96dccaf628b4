package intake

import (
	"net/http"
	"time"

	"harborline.example/tidewater/internal/api"
)

// An entry is what an upload holds and knows on its way in.
type entry struct {
	// placeBytes is its share of the port's memory.
	placeBytes int64
	// claim is set once it stands at the gate.
	claim *uploadNeed
	// stood is how long it took to be let in.
	stood time.Duration

	// Under the gate's lock.
	hasLeft bool
}

// enter returns when the upload has been let in or refused. It doesn't end with the request's context: a client may send a whole request, and leave.
func (p *Pass) enter(client api.Client, r *http.Request) error {
	if !p.takePlace(placeFor(r)) {
		return errBusy("has too many uploads open")
	}
	client.Hold(-spareBytes)
	client.Vouch()
	if err := p.goToGate(); err != nil {
		return err
	}
	arrived := time.Now()
	moved := arrived
	for {
		isAdmitted, hasMovedUp := p.lookAtGate()
		switch {
		case isAdmitted:
			p.stood = time.Since(arrived)
			return nil
		case hasMovedUp:
			moved = time.Now()
		case time.Since(moved) >= maxWait:
			return errBusy("has too many uploads ahead of this one")
		}
		select {
		case <-p.claim.admitted:
		case <-time.After(recheckEvery):
			if err := p.upload.Recheck(); err != nil {
				return err
			}
		}
	}
}

// Waited is how long the upload stood at the gate.
func (p *Pass) Waited() time.Duration {
	if p == nil {
		return 0
	}
	return p.stood
}

func (p *Pass) takePlace(bytes int64) bool {
	p.door.gate.mu.Lock()
	defer p.door.gate.mu.Unlock()
	if !p.door.places.allows(p.upload.Token, bytes) {
		return false
	}
	p.placeBytes = bytes
	p.door.places.add(p.upload.Token, bytes)
	return true
}

func (p *Pass) goToGate() (err error) {
	u := p.upload
	c := &uploadNeed{token: u.Token, bucket: u.Bucket, memoryBytes: memoryFor(u.Size) + u.DecodedBytes, admitted: make(chan struct{})}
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
	d.gate.books.join(c)
	return nil
}

// lookAtGate reports whether the upload has been let in, and whether its line has moved since it last looked.
func (p *Pass) lookAtGate() (isAdmitted, hasMovedUp bool) {
	p.door.gate.mu.Lock()
	defer p.door.gate.mu.Unlock()
	hasMovedUp = p.claim.hasMovedUp
	p.claim.hasMovedUp = false
	return p.claim.isAdmitted(), hasMovedUp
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
	p.door.places.add(p.upload.Token, -p.placeBytes)
	if p.claim != nil {
		g.books.leave(p.claim)
	}
	g.books.advance()
}
