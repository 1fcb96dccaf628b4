// Package player fires a workload's events on time, whether or not earlier ones have finished.
package player

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/lab/bench/catalogue"
	"harborline.example/tidewater/lab/bench/client"
	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/outage"
	"harborline.example/tidewater/lab/bench/workload"
)

// mostUnrecorded requests may wait for an earlier one to end, so that the history is in the workload's
// order. It is three minutes at 6,000 a second. Beyond it the player waits, and reports that it was late.
const mostUnrecorded = 1 << 20

// Config is what a Player needs.
type Config struct {
	Workload  *workload.Workload
	Clients   *client.Clients
	Catalogue *catalogue.Catalogue
	State     *outage.State
	Clock     history.Clock
	// Boxes are those on this machine. Requests at other boxes are left to their machines.
	Boxes []string
	// Inject starts a fault, and EnterPhase notes a phase. Neither may block.
	Inject     func(workload.Event)
	EnterPhase func(name string)
	// Record takes the workload's requests in order. RecordProbe takes the lab's own, from many goroutines.
	Record, RecordProbe func(history.Row)
	// RecordPut, unless nil, also takes each of the workload's puts as it begins, and at once when it ends.
	RecordPut func(history.Row)
}

// A Player plays one workload, once.
type Player struct {
	Config
	mine   map[string]bool
	probes sync.WaitGroup
	// Fired, Ended and Failed count the workload's requests so far.
	Fired, Ended, Failed atomic.Int64
	// LiveReads have ended, after LiveTries in all, at boxes that are not slowed.
	// LivePublishes have begun, and Acknowledged succeeded.
	LiveReads, LiveTries, LivePublishes, Acknowledged atomic.Int64
	// MissedUntil may be set before Play, which then skips the requests and probes that were due
	// earlier. Missed counts those requests, and may be read after Play.
	MissedUntil time.Duration
	Missed      int
	isStopped   atomic.Bool
	// LastDue is the time of the workload's last event, on any machine. It may be read after Play.
	LastDue time.Duration
}

// New makes a Player.
func New(config Config) *Player {
	p := &Player{Config: config, mine: map[string]bool{}}
	for _, box := range config.Boxes {
		p.mine[box] = true
	}
	return p
}

// A request is a get or put that has been fired. done is held until its row is complete.
type request struct {
	row  history.Row
	done sync.Mutex
}

// Play returns when every event has fired and every request has ended, or soon after ctx does.
func (p *Player) Play(ctx context.Context) error {
	alarm, err := newAlarm()
	if err != nil {
		return err
	}
	defer alarm.Close()
	unrecorded := make(chan *request, mostUnrecorded)
	var recorder sync.WaitGroup
	recorder.Go(func() {
		for r := range unrecorded {
			r.done.Lock()
			p.Record(r.row)
		}
	})
	defer recorder.Wait()
	defer close(unrecorded)

	workers := newWorkers()
	defer workers.dismiss()
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	cues, failure := p.readAhead(reading)
	phase := p.Workload.FirstPhase()
	for c := range cues {
		p.sleepUntil(ctx, alarm, c.At)
		if ctx.Err() != nil || p.isStopped.Load() {
			return ctx.Err()
		}
		switch {
		case c.At < p.MissedUntil && c.Op == probeOp:
		case c.At < p.MissedUntil && c.Op.ByClient():
			if p.mine[c.Box] {
				p.Missed++
			}
		case c.Op == workload.Phase:
			phase = c.Arg
			p.EnterPhase(phase)
		case c.Op == probeOp:
			p.probe(ctx, c, phase)
		case !c.Op.ByClient():
			p.State.Apply(c.Event)
			p.Inject(c.Event)
		case p.mine[c.Box]:
			r := &request{row: history.Row{Due: c.At, Op: c.Op, Client: c.Client, Box: c.Box, Object: c.Object, Phase: phase, Live: p.State.Live(c.Box)}}
			r.done.Lock()
			workers.do(func() { p.perform(ctx, r, c) })
			p.Fired.Add(1)
			unrecorded <- r
		}
	}
	p.Stop()
	return failure()
}

// Stop makes Play fire nothing more, and return when the requests under way have ended.
// It reports whether any event was left to fire.
func (p *Player) Stop() bool { return !p.isStopped.Swap(true) }

// IsStopped reports whether Play has fired its last event.
func (p *Player) IsStopped() bool { return p.isStopped.Load() }

func (p *Player) perform(ctx context.Context, r *request, c cue) {
	defer r.done.Unlock()
	isSlowed := p.State.Slowed(c.Box)
	if c.Op == workload.Get {
		r.row.Range = c.Arg
	}
	if c.Op.Reads() {
		r.row = p.Clients.Get(ctx, r.row)
	} else {
		if r.row.Live {
			p.LivePublishes.Add(1)
		}
		r.row = p.put(ctx, r.row, c.publish)
	}
	if c.Op.Reads() && r.row.Live && !isSlowed {
		p.LiveReads.Add(1)
		p.LiveTries.Add(int64(r.row.Tries))
	} else if !c.Op.Reads() && r.row.Outcome == history.OK {
		p.Acknowledged.Add(1)
	}
	p.Ended.Add(1)
	if r.row.Outcome != history.OK && r.row.Outcome != history.Unscored {
		p.Failed.Add(1)
	}
}

// put first records that the publish may have happened, in case this machine is stopped before it knows.
func (p *Player) put(ctx context.Context, row history.Row, publish content.Content) history.Row {
	if p.RecordPut == nil {
		return p.Clients.Put(ctx, row, publish)
	}
	begun := row
	begun.Outcome = history.Broken
	begun.Publish = publish.Number
	begun.Bytes = publish.Size
	p.RecordPut(begun)
	row = p.Clients.Put(ctx, row, publish)
	p.RecordPut(row)
	return row
}

// longestNap is how long the player may take to notice that it was interrupted.
const longestNap = 50 * time.Millisecond

func (p *Player) sleepUntil(ctx context.Context, by alarm, at time.Duration) {
	for left := at - p.Clock(); left > 0 && ctx.Err() == nil && !p.isStopped.Load(); left = at - p.Clock() {
		by.nap(min(left, longestNap))
	}
}
