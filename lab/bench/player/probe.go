package player

import (
	"context"
	"math"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/lab/bench/check"
	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// A probe republishes one tiny object, and asks every reachable box for it until it has the new bytes.
const probeOp workload.Op = "probe"

const (
	probeBytes = 64
	// probeAfterPhase gives even a short phase a probe, clear of the faults that often open one.
	probeAfterPhase = 250 * time.Millisecond
	// probeEveryPerBox holds the probes to 50 boxes a second, whatever the size of the network.
	probeEveryPerBox = 20 * time.Millisecond
	// A box is asked again after leastPollGap, or a quarter of the time so far: at most
	// 25 times in 10 s, and visible_ms is too long by at most that gap.
	leastPollGap = 20 * time.Millisecond
)

func probeEvery(w *workload.Workload) time.Duration {
	boxes := 0
	for _, site := range w.Sites {
		boxes += site.Boxes
	}
	return min(max(time.Second, time.Duration(boxes)*probeEveryPerBox), check.VisibleWithin)
}

// WaitForProbes returns when every probe has ended. Call it after Play.
func (p *Player) WaitForProbes() { p.probes.Wait() }

func (p *Player) probe(ctx context.Context, c cue, phase string) {
	publisher := p.livePublisher(c.publish.Number)
	row := history.Row{Due: c.At, Op: workload.Put, Client: int64(c.publish.Number), Box: publisher, Object: c.Object, Phase: phase}
	if publisher == "" {
		row.Outcome = history.Skipped
		p.RecordProbe(row)
		return
	}
	p.probes.Go(func() {
		// Another machine's acknowledgement can't be waited for, so there the asking starts with the publish.
		since := c.At
		version := uint64(math.MaxUint64)
		if p.mine[publisher] {
			put := p.Clients.PutProbe(ctx, row, c.publish)
			p.RecordProbe(put)
			if put.Outcome != history.OK {
				return
			}
			since = put.End()
			version = put.Version
		}
		for _, box := range p.Boxes {
			row := row
			row.Op = workload.Get
			row.Box = box
			p.probes.Go(func() { p.poll(ctx, row, c.publish, version, since) })
		}
	})
}

// livePublisher picks a live, trusted box by a number, or "" if there is none.
func (p *Player) livePublisher(number uint64) string {
	trusted := p.Workload.Trusted
	turn := int(number * 2654435761 % (1 << 31)) // scatters consecutive numbers
	for i := range trusted {
		if box := trusted[(turn+i)%len(trusted)]; p.State.Live(box) {
			return box
		}
	}
	return ""
}

// poll records the first read that gets the publish or a later one, or else one that began past the deadline.
// Probes that wait out an election together can commit in any order, so an earlier one may have the later version.
func (p *Player) poll(ctx context.Context, ask history.Row, publish content.Content, version uint64, since time.Duration) {
	for p.State.Live(ask.Box) {
		ask.Due = p.Clock()
		row := p.Clients.Probe(ctx, ask)
		switch {
		case ctx.Err() != nil, row.Outcome == history.Refused && row.Status == 0: // a box that is still starting is not reachable
			return
		case row.Outcome == history.OK && (row.Publish >= publish.Number || row.Version > version),
			row.Outcome == history.Wrong,
			row.Due >= since+check.VisibleWithin:
			p.RecordProbe(row)
			return
		}
		waited := p.Clock() - since
		sleep.For(ctx, min(max(leastPollGap, waited/4), check.VisibleWithin-waited))
	}
}
