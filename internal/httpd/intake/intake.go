// Package intake is the one gate that an upload passes before its body is read.
//
// The ledger judges a write at its commit, and the client chooses when that is. Until then the upload holds a connection that
// is never evicted, memory here, and its declared length on three disks. So each of those is shared out by token, and a bucket's
// open uploads must fit its quota (rules.go). Whoever is over waits with the body in its socket, or gets 503 if the line is full.
// An upload that has been let in must keep moving, and ends with its token (pass.go).
package intake

import (
	"context"
	"math"
	"net/http"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

const (
	// maxWait is the longest in line. A write should not take effect long after its client has given up.
	maxWait = 2 * time.Minute
	// recheckEvery is how soon an open upload feels a revocation.
	recheckEvery = time.Second
	// confirmTime is allowed for hearing the latest of a quota. It outlasts an election.
	confirmTime = 4 * time.Second

	// mostMakingWay is how many writes may be dropped for one. The place of the first may go to another that has just come.
	mostMakingWay = 4

	// Open uploads may take three quarters of their port, and declare a quarter of a disk.
	portQuarters = 3
	diskQuarters = 1
	// These are roughly what a port reckons for a request, for TLS under it, and for a header beside its text.
	requestBytes = 48 << 10
	tlsBytes     = 24 << 10
	headerBytes  = 128
	// unreadBytes is half of an HTTP/2 connection's window. Its streams share that, so if those
	// that wait could fill it with their bodies, the ones that they wait for could not finish.
	unreadBytes = 512 << 10
)

// A Ledger is what a Gate needs of *ledger.Ledger.
type Ledger interface {
	Bucket(name string) object.Bucket
	Usage(bucket string) (usedBytes, quotaBytes int64)
	Confirm(ctx context.Context, enough func() bool) error
}

// A Turn is an upload's place among the writes of its name: a *writes.Turn.
type Turn interface {
	MakeWay(token string) bool
	Approach(token string, crowded func() bool) error
	WaitAtGate() (over func())
}

// A Gate admits one box's uploads.
type Gate struct {
	ledger Ledger

	mu    sync.Mutex
	books books
}

// New makes a Gate. The box's own disk stands for those of the holders.
func New(ledger Ledger, diskBytes int64) *Gate {
	return &Gate{ledger: ledger, books: newBooks(diskBytes / 4 * diskQuarters)}
}

// A Door is one port's way to the Gate. A nil Door bounds nothing.
type Door struct {
	gate *Gate
	// Under the gate's lock.
	places pool
	unread map[string]int64 // by HTTP/2 connection
}

// Door makes one for a port whose connections may hold so much memory.
func (g *Gate) Door(portBytes int64) *Door {
	return &Door{gate: g, places: newPool(portBytes / 4 * portQuarters), unread: map[string]int64{}}
}

// An Upload is a request that has shown a right to write, and whose body is unread.
type Upload struct {
	Token string
	// Recheck refuses once the token is revoked.
	Recheck func() error
	// Bucket is set if the body is to be kept there. Otherwise it takes only memory.
	Bucket string
	// Size is the body's length, or -1.
	Size int64
	// PartsBytes is what the bucket already has on this box, unknown to the ledger.
	PartsBytes int64
	// DecodedBytes is the memory that the body takes if it is a document, to be held whole.
	DecodedBytes int64
	// Turn is set if the upload must keep its order among others.
	Turn Turn
}

// Admit returns when an upload's body may be read. From when it has a place in line, its connection is not evicted.
func (d *Door) Admit(w http.ResponseWriter, r *http.Request, u Upload) (*Pass, error) {
	if d == nil {
		api.ClientOf(r.Context()).Vouch()
		return nil, nil
	}
	p := &Pass{door: d, upload: u, control: http.NewResponseController(w), placeBytes: placeFor(r)}
	if !d.findPlace(p) {
		return nil, errBusy("has too many uploads open")
	}
	api.ClientOf(r.Context()).Vouch()
	if err := p.awaitTurn(r); err != nil {
		d.leave(p)
		return nil, err
	}
	return p, nil
}

func placeFor(r *http.Request) int64 {
	bytes := requestBytes + len(r.RequestURI)
	if r.TLS != nil {
		bytes += tlsBytes
	}
	for name, values := range r.Header {
		for _, value := range values {
			bytes += headerBytes + len(name) + len(value)
		}
	}
	return int64(bytes)
}

// findPlace takes a free place, or else that of an older write of the same token, which the upload is to replace.
func (d *Door) findPlace(p *Pass) bool {
	turn := p.upload.Turn
	for dropped := 0; !d.takePlace(p); dropped++ {
		if turn == nil || dropped == mostMakingWay || !turn.MakeWay(p.upload.Token) {
			return false
		}
	}
	return true
}

func (d *Door) takePlace(p *Pass) bool {
	d.gate.mu.Lock()
	defer d.gate.mu.Unlock()
	if !d.places.allows(p.upload.Token, p.placeBytes) {
		return false
	}
	d.places.add(p.upload.Token, p.placeBytes)
	return true
}

func (d *Door) leave(p *Pass) {
	d.gate.mu.Lock()
	defer d.gate.mu.Unlock()
	d.places.add(p.upload.Token, -p.placeBytes)
	if p.claim != nil {
		d.gate.books.leave(p.claim)
	}
}

// awaitTurn doesn't end with the request's context: a client may send a whole request, and leave.
func (p *Pass) awaitTurn(r *http.Request) error {
	u := p.upload
	if u.Turn != nil && r.ProtoMajor == 1 { // an HTTP/2 stream would keep its connection's window from those ahead of it
		if err := u.Turn.Approach(u.Token, p.Crowded); err != nil {
			return err
		}
	}
	c := &claim{token: u.Token, bucket: u.Bucket, memoryBytes: memoryFor(u.Size) + u.DecodedBytes, admitted: make(chan struct{})}
	if u.Bucket != "" && u.Size >= 0 && u.Size+u.PartsBytes > smallBytes {
		var err error
		c.diskBytes = u.Size
		c.quotaBytes, err = p.door.gate.quotaFor(u, u.Size)
		if err != nil {
			return err
		}
	}
	p.claim = c
	unread, mayWait := p.door.join(c, r)
	if !mayWait {
		return errBusy("has too many uploads open on this connection")
	}
	defer p.door.stopWaiting(r, unread)
	if c.isAdmitted() {
		return nil
	}
	if u.Turn != nil {
		over := u.Turn.WaitAtGate()
		defer over()
	}
	recheck := time.NewTicker(recheckEvery)
	defer recheck.Stop()
	expiry := time.After(maxWait)
	for {
		select {
		case <-c.admitted:
			return nil
		case <-expiry:
			return errBusy("has too many uploads ahead of this one")
		case <-recheck.C:
			if err := u.Recheck(); err != nil {
				return err
			}
		}
	}
}

// join puts a claim in line. unread is what it may then keep of its connection's window.
func (d *Door) join(c *claim, r *http.Request) (unread int64, mayWait bool) {
	d.gate.mu.Lock()
	defer d.gate.mu.Unlock()
	d.gate.books.join(c)
	if c.isAdmitted() || r.ProtoMajor == 1 {
		return 0, true
	}
	if r.ContentLength < 0 || r.ContentLength > unreadBytes-d.unread[r.RemoteAddr] {
		return 0, false
	}
	addTo(d.unread, r.RemoteAddr, r.ContentLength)
	return r.ContentLength, true
}

func (d *Door) stopWaiting(r *http.Request, unread int64) {
	d.gate.mu.Lock()
	defer d.gate.mu.Unlock()
	addTo(d.unread, r.RemoteAddr, -unread)
}

// quotaFor returns what is left of the bucket's quota, or refuses if that is less than size.
// Room may have been made a moment ago at another box, so it refuses only on the latest word.
func (g *Gate) quotaFor(u Upload, size int64) (leftBytes int64, err error) {
	fits := func() bool {
		leftBytes = g.quotaLeft(u)
		return size <= leftBytes
	}
	if fits() {
		return leftBytes, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), confirmTime)
	defer cancel()
	err = g.ledger.Confirm(ctx, func() bool { return false })
	switch {
	case fits():
		return leftBytes, nil
	case err != nil:
		return 0, errBusy("can't reach the ledger's leader")
	}
	return 0, object.Refuse(object.NoRoom, "%d bytes would take bucket %s past its quota; release some versions, abort unfinished "+
		"multipart uploads, or see and raise it with: tidewater bucket %s [--quota SIZE]", size, u.Bucket, u.Bucket)
}

func (g *Gate) quotaLeft(u Upload) int64 {
	used, quota := g.ledger.Usage(u.Bucket)
	if quota == 0 {
		return math.MaxInt64
	}
	if g.ledger.Bucket(u.Bucket).Origin != "" {
		used = 0 // it may all make way
	}
	return quota - used - u.PartsBytes
}

func errBusy(why string) error {
	return object.Refuse(object.NotNow, "this box %s, so nothing was published; try again, or try another box", why)
}
