package fetch

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A site-mate asks for a whole range at once. Sent so, it would lie in the queues of both boxes' links for many round trips,
// and every small read that either makes of a third box would wait behind it. So all but a read's start goes at about the link's speed.

const (
	// siteBytesPerSecond is gigabit Ethernet. On a faster link, that is still more than one reader can take.
	siteBytesPerSecond = 125e6
	// mostAhead is how far a request's answers may run ahead of that speed. A timer can't be much finer.
	mostAhead = time.Millisecond
)

// An askedChunk is one chunk of another box's request.
type askedChunk struct {
	machine.Want
	role machine.Role
}

// A sitePace is when the link should have carried all that one request has been sent.
type sitePace struct{ free time.Time }

func newSitePace() sitePace { return sitePace{free: time.Now()} }

func (p *sitePace) sent(bytes int) {
	p.free = p.free.Add(time.Duration(float64(bytes) / siteBytesPerSecond * float64(time.Second)))
}

// wait reports false if ctx ends before more may be sent.
func (p *sitePace) wait(ctx context.Context) bool {
	ahead := time.Until(p.free)
	return ahead < mostAhead || sleep.For(ctx, ahead)
}

// serveBulk sends a site-mate the chunks that it is not yet waiting on.
func (f *Fetcher) serveBulk(ctx context.Context, chunks []askedChunk, pace sitePace) {
	for _, c := range chunks {
		if !pace.wait(ctx) {
			return
		}
		if !f.serveChunk(c.Want, c.role, true) {
			f.relay([]machine.Want{c.Want}) // it has dissolved meanwhile
		}
		pace.sent(machine.Bytes(c.Record, c.Chunk))
	}
}
