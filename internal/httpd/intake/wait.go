package intake

import (
	"net/http"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// An entry is what an upload holds and knows on its way in.
type entry struct {
	// placeBytes is its share of the port's memory.
	placeBytes int64
	// claim is set once it stands at the gate.
	claim *uploadNeed
	// stood is how long it took to be let in.
	stood time.Duration
	// wasLetIn is set when Admit succeeds.
	wasLetIn bool

	// Under the gate's lock.
	hasLeft bool
}

// enter returns when the upload has been let in or refused.
func (p *Pass) enter(client api.Client, r *http.Request) error {
	if !p.takePlace(placeFor(r)) {
		return errBusy("has too many uploads open")
	}
	client.Hold(-spareBytes)
	client.Vouch()
	q, err := p.goToGate(api.TryOf(r.Context()) > 1)
	if err != nil {
		return err
	}
	arrived := time.Now()
	v, err := p.awaitVerdict(client, q)
	switch {
	case err != nil:
		return err
	case !v.isAdmitted:
		client.Unvouch()
		time.Sleep(v.pause)
		return p.errOverloaded()
	}
	p.stood = time.Since(arrived)
	p.wasLetIn = true
	return nil
}

// awaitVerdict waits in a queue, and takes the gate's lock only if the client has left. That alone
// doesn't end the wait, since an encoder sends a whole request and leaves. In an overload it does.
func (p *Pass) awaitVerdict(client api.Client, q *queue) (verdict, error) {
	select {
	case v := <-p.claim.verdict:
		return v, nil
	default:
	}
	looks := time.NewTicker(recheckEvery)
	defer looks.Stop()
	turns := q.turns.Load()
	moved := time.Now()
	wasWaiting := false
	for {
		select {
		case v := <-p.claim.verdict:
			if v.isAdmitted && wasWaiting && client.HasLeft() && p.noteLeaving(true) {
				return verdict{}, nil
			}
			return v, nil
		case <-looks.C:
		}
		err := p.upload.Recheck()
		if err != nil {
			return verdict{}, err
		}
		hasLeft := client.HasLeft()
		if hasLeft && p.noteLeaving(wasWaiting) {
			return verdict{}, nil
		}
		wasWaiting = !hasLeft
		if now := q.turns.Load(); now != turns {
			turns = now
			moved = time.Now()
		}
		if time.Since(moved) >= maxWait {
			return verdict{}, errBusy("has too many uploads ahead of this one")
		}
	}
}

// noteLeaving hears of a client that has left, and reports whether its upload must be dropped.
// hasGivenUp says that it was waiting at the last look.
func (p *Pass) noteLeaving(hasGivenUp bool) (mustDrop bool) {
	g := p.door.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	l := g.books.lineOf(p.claim)
	if hasGivenUp {
		l.quitters++
	}
	g.books.review(l, time.Now())
	return l.isOverloaded
}

// errOverloaded tells a client that has been refused before to wait, and not to try the next box.
func (p *Pass) errOverloaded() error {
	const why = "is sent publishes faster than it can save them"
	if p.claim.isRetry {
		return object.RefuseUntilLater("this box %s, so nothing was published; try again later", why)
	}
	return errBusy(why)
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

func (p *Pass) goToGate(isRetry bool) (_ *queue, err error) {
	u := p.upload
	c := &uploadNeed{
		token:       u.Token,
		bucket:      u.Bucket,
		memoryBytes: memoryFor(u.Size) + u.DecodedBytes,
		isRetry:     isRetry,
		verdict:     make(chan verdict, 1),
	}
	if u.Bucket != "" && u.Size >= 0 && u.Size+u.PartsBytes > smallBytes {
		c.diskBytes = unrecordedBytes(u.Size)
		c.quotaBytes, err = p.door.gate.quotaFor(u, u.Size)
		if err != nil {
			return nil, err
		}
	}
	d := p.door
	d.gate.mu.Lock()
	defer d.gate.mu.Unlock()
	p.claim = c
	return d.gate.books.join(c, time.Now()), nil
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
		g.books.leave(p.claim, p.wasLetIn, time.Now())
	}
}
