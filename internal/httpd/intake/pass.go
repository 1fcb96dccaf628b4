package intake

import (
	"io"
	"net/http"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
)

// A client has stepTime for each stepBytes of its body, not counting the time for which the box
// doesn't read. That is 35 kbit/s, which a rider's worst link has, and a minute outlasts a tunnel.
const (
	stepTime  = time.Minute
	stepBytes = 256 << 10
)

// A Pass is an upload that has been let in. A nil Pass bounds nothing.
type Pass struct {
	door   *Door
	upload Upload
	entry
	control *http.ResponseController

	mu    sync.Mutex
	watch *time.Timer
	// readingSince is set while a read waits for the client.
	readingSince time.Time
	// waited is how long the client has had for the present step.
	waited    time.Duration
	readBytes int64
	// stopped is why the body may be read no further.
	stopped error
}

// Body is the request's body, held to the Pass. Call it once at most.
func (p *Pass) Body(from io.Reader) io.Reader {
	if p == nil {
		return from
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watch = time.AfterFunc(recheckEvery, p.check)
	return body{pass: p, from: from}
}

// Shrink gives back the memory for sending the body on. It is for an upload that is saved, and must
// now wait for other writes of its name. Otherwise one long line would keep its token's other names
// at the gate.
func (p *Pass) Shrink() {
	if p == nil {
		return
	}
	g := p.door.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if !p.hasLeft {
		g.books.shrink(p.claim, savedBytes+p.upload.Size+p.upload.DecodedBytes)
	}
}

// Leave gives up all that the upload holds. Call it before the handler returns.
func (p *Pass) Leave() {
	if p == nil {
		return
	}
	p.mu.Lock()
	if p.watch != nil {
		p.watch.Stop()
		p.watch = nil
	}
	p.mu.Unlock()
	p.leaveGate()
}

// check stops an upload that is revoked or too slow, though its client sends nothing more.
func (p *Pass) check() {
	revoked := p.upload.Recheck()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.watch == nil {
		return
	}
	reading := !p.readingSince.IsZero()
	if revoked != nil {
		p.stopped = revoked
	} else if reading && p.waited+time.Since(p.readingSince) >= stepTime {
		p.stopped = object.Refuse(object.NotNow, "the upload brought under %d bytes in %v, so nothing was published; send it again", stepBytes, stepTime)
	}
	if p.stopped != nil && reading {
		_ = p.control.SetReadDeadline(time.Now()) // if that fails, the read's own deadline ends it
	}
	p.watch.Reset(recheckEvery)
}

type body struct {
	pass *Pass
	from io.Reader
}

func (b body) Read(to []byte) (int, error) {
	if err := b.pass.beginRead(); err != nil {
		return 0, err
	}
	n, err := b.from.Read(to)
	readBytes, stopped := b.pass.endRead(n)
	if stopped == nil {
		stopped = b.pass.grow(readBytes)
	}
	if stopped != nil {
		return 0, stopped
	}
	return n, err
}

func (p *Pass) beginRead() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped == nil {
		p.readingSince = time.Now()
	}
	return p.stopped
}

func (p *Pass) endRead(n int) (readBytes int64, stopped error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waited += time.Since(p.readingSince)
	p.readingSince = time.Time{}
	step := p.readBytes / stepBytes
	p.readBytes += int64(n)
	if p.readBytes/stepBytes > step {
		p.waited = 0
	}
	return p.readBytes, p.stopped
}

// grow takes disk for a body of unknown length as it comes, a smallBytes at a time. It never
// waits: two that each held half of a quota would wait for each other.
func (p *Pass) grow(readBytes int64) error {
	if p.upload.Size >= 0 || p.upload.Bucket == "" || readBytes <= p.claim.diskBytes+smallBytes {
		return nil
	}
	g := p.door.gate
	if isLarge(readBytes) {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.books.grow(p.claim, unrecordedBytes(readBytes))
		return nil
	}
	left, err := g.quotaFor(p.upload, readBytes)
	if err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	p.claim.quotaBytes = left
	if !g.books.grow(p.claim, readBytes) {
		return errBusy("has more uploads open than fit the bucket's quota")
	}
	return nil
}
