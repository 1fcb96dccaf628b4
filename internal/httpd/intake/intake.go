// Package intake is the one gate that an upload passes before its body is read. A write with no
// body, such as a deletion, is an upload of no bytes: it too outlives its client, and holds its
// connection while it waits.
//
// The ledger judges a write at its commit, and the client chooses when that is. Until then the
// upload holds a connection that is never evicted, memory here, and its declared length on three
// disks. So each of those is shared out by token, and a bucket's open uploads must fit its quota
// (rules.go). Whoever is over waits with the body in its socket (queues.go, wait.go), or gets 503
// if the line is full or overloaded (line.go). An upload that has been let in must keep moving, and
// ends with its token (pass.go).
package intake

import (
	"context"
	"math"
	"net/http"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/object"
)

const (
	// maxWait is the longest at the gate while none of a token's earlier uploads is let in.
	maxWait = 2 * time.Minute
	// recheckEvery is how soon an open upload feels a revocation.
	recheckEvery = time.Second
	// confirmTime is allowed for hearing the latest of a quota. It outlasts an election.
	confirmTime = 4 * time.Second

	// Open uploads may take three quarters of their port, and declare a quarter of a disk.
	portQuarters = 3
	diskQuarters = 1
	// These are roughly what a port reckons for a request, for TLS under it, and for a header
	// beside its text.
	requestBytes = 48 << 10
	tlsBytes     = 8 << 10
	headerBytes  = 128
	// spareBytes of that are for work that an upload does only once it has been let in, and then
	// its claim covers it. One that waits has been measured at 20 KB.
	spareBytes = 24 << 10
)

// A Ledger is what a Gate needs of *ledger.Ledger.
type Ledger interface {
	Bucket(name string) object.Bucket
	Usage(bucket string) (usedBytes, quotaBytes int64)
	Confirm(ctx context.Context, enough func() bool) error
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
}

// Door makes one for a port whose connections may hold so much memory.
func (g *Gate) Door(portBytes int64) *Door {
	return &Door{gate: g, places: newPool(portBytes / 4 * portQuarters)}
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
}

// Admit returns when an upload's body may be read. From when it has a place in line, its connection
// is not evicted.
func (d *Door) Admit(w http.ResponseWriter, r *http.Request, u Upload) (*Pass, error) {
	client := api.ClientOf(r.Context())
	if d == nil {
		client.Vouch()
		return nil, nil
	}
	p := &Pass{door: d, upload: u}
	err := p.enter(client, r)
	if err != nil {
		p.Leave()
		return nil, err
	}
	p.control = http.NewResponseController(w)
	return p, nil
}

func placeFor(r *http.Request) int64 {
	bytes := requestBytes - spareBytes + len(r.RequestURI)
	if r.ProtoMajor > 1 { // where the start of a body that waits lies in memory
		bytes += int(min(uint64(r.ContentLength), exchange.UnaskedBytes)) // an unknown length counts as the longest
	}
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
