package player

import (
	"cmp"
	"context"
	"time"

	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// A cue is an event that is ready to fire: one of the workload's, or a probe.
type cue struct {
	workload.Event
	// publish is the bytes of a put or a probe.
	publish content.Content
}

// cuesAhead keeps unzipping and parsing well clear of the moment of firing.
const cuesAhead = 8192

// ExpectAll tells the catalogue of every publish to come. A machine whose player has fallen
// behind must still know the bytes that other machines have published on time.
func (p *Player) ExpectAll(ctx context.Context) error {
	cues, failure := p.readAhead(ctx)
	for range cues {
	}
	return failure()
}

// readAhead numbers the publishes and slips the probes in. Both depend on the workload alone, so every
// machine of a run agrees on them. failure may be called once cues is closed.
func (p *Player) readAhead(ctx context.Context) (cues <-chan cue, failure func() error) {
	ahead := make(chan cue, cuesAhead)
	var failed error
	number := uint64(len(p.Workload.Objects))
	send := func(e workload.Event, size int64) bool {
		c := cue{Event: e}
		if e.Op == workload.Put || e.Op == probeOp {
			number++
			c.publish = content.Content{Name: e.Object, Number: number, Size: size}
			p.Catalogue.Expect(c.publish)
		}
		select {
		case ahead <- c:
			return true
		case <-ctx.Done():
			return false
		}
	}
	go func() {
		defer close(ahead)
		nextProbe := probeAfterPhase
		every := probeEvery(p.Workload)
		for e, err := range p.Workload.Events {
			failed = err
			if err != nil {
				return
			}
			for ; nextProbe < e.At; nextProbe += every {
				send(workload.Event{At: nextProbe, Op: probeOp, Object: history.ProbeName}, probeBytes)
			}
			p.LastDue = e.At
			var size int64
			if e.Op == workload.Phase {
				nextProbe = e.At + probeAfterPhase
			} else if e.Op == workload.Put {
				size = e.Count()
			} else if e.Op.ByClient() && !p.mine[e.Box] {
				continue
			}
			e.At = e.At.Truncate(time.Microsecond)
			if !send(e, size) {
				return
			}
		}
	}()
	return ahead, func() error { return cmp.Or(failed, ctx.Err()) }
}
