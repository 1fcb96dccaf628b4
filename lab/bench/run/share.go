package run

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/meeting"
	"harborline.example/tidewater/lab/bench/player"
	"harborline.example/tidewater/lab/bench/system"
)

// spans reports whether this is one of several machines.
func (s *session) spans() bool { return s.Plan != "" }

// A thread plays about 4,000 reads a second, which is five times what boxesPerThread boxes get at the target's rate.
const (
	fewestThreads  = 4 // two of which the audit may have
	boxesPerThread = 8
)

// limitThreads keeps the player from waking an idle core for every read, on a machine that is one of several.
func (s *session) limitThreads() (restore func()) {
	if !s.spans() {
		return func() {}
	}
	threads := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(min(threads, max(fewestThreads, len(s.timeline.Boxes)/boxesPerThread)))
	return func() { runtime.GOMAXPROCS(threads) }
}

// localBoxes are those that run on this machine.
func (s *session) localBoxes() (local []system.Box) {
	for _, box := range s.system.Boxes() {
		if !box.Remote {
			local = append(local, box)
		}
	}
	return local
}

// runningBoxes are the local ones that the workload has not left killed or paused.
func (s *session) runningBoxes() []system.Box {
	return slices.DeleteFunc(s.localBoxes(), func(box system.Box) bool { return !s.state.Running(box.Name) })
}

// joinMeeting has this machine report to the run's chair. The context that it returns ends if the
// run is called off.
func (s *session) joinMeeting(ctx context.Context) (_ context.Context, leave func(error), err error) {
	publishes := map[string]bool{}
	for box, place := range s.share.Places {
		publishes[place.Host] = publishes[place.Host] || slices.Contains(s.workload.Trusted, box)
	}
	s.meeting, err = meeting.Join(meeting.Config{Addr: s.Meet, Host: s.Host, Publishes: publishes})
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func() { cancel(s.meeting.Await(ctx, func(meeting.News) bool { return false })) }()
	return ctx, func(failure error) {
		s.meeting.Leave(failure)
		cancel(nil)
	}, nil
}

// reach waits for the other machines, if there are any.
func (s *session) reach(ctx context.Context, stage meeting.Stage, what string) error {
	if !s.spans() {
		return nil
	}
	s.say("waiting for the slowest %s", what)
	defer s.finished("waiting for the slowest " + what)
	return s.meeting.Reach(ctx, stage)
}

// awaitOthersStart holds the preload back until every machine's boxes are ready. A slow machine's
// would otherwise have to join while the ledger grows faster than they can follow it.
func (s *session) awaitOthersStart(ctx context.Context) error {
	return s.reach(ctx, meeting.Joined, "start")
}

// agreeStart returns when the clock starts. That may have passed, if this machine is late.
func (s *session) agreeStart(ctx context.Context) (time.Time, error) {
	if !s.spans() {
		s.timeline.Started = time.Now().Add(headStart)
		return s.timeline.Started, nil
	}
	err := s.reach(ctx, meeting.Ready, "flush")
	s.timeline.Started = s.meeting.News().Start
	return time.Now().Add(time.Until(s.timeline.Started)), err // on the monotonic clock
}

// awaitOthersReads keeps this machine's boxes up while another may still be reading from them.
// Otherwise one slow read at the end would find the network gone, and the system would be blamed.
func (s *session) awaitOthersReads(ctx context.Context, lastDue time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, lastDue+s.MeetWithin-s.clock())
	defer cancel()
	err := s.meeting.Reach(ctx, meeting.Played)
	if err != nil {
		s.say("not every machine finished in time: %v", err)
	}
}

// stopAtCollapse takes profiles and stops the player, once the chair finds that the network has
// collapsed. It returns why, or nothing if ctx ends first.
func (s *session) stopAtCollapse(ctx context.Context, p *player.Player) string {
	if !s.spans() || s.PlayOn {
		return ""
	}
	err := s.meeting.Await(ctx, func(news meeting.News) bool { return news.Collapsed != "" })
	if err != nil || p.IsStopped() { // after the last event, only the worst reads are left to end
		return ""
	}
	why := fmt.Sprintf("at %.0f s: %s", s.clock().Seconds(), s.meeting.News().Collapsed)
	s.say("the network has collapsed, %s", why)
	s.profileCollapse(ctx)
	if !p.Stop() {
		return ""
	}
	return why
}

// tellChair passes on the load of the last sample, and takes what the others leave of shared uplinks.
func (s *session) tellChair(p *player.Player, sample history.Sample) {
	seconds := (sample.ToMs - sample.FromMs) / 1000
	fabric, isRelay := s.system.Links().(*links.Fabric)
	if !s.spans() || !isRelay || seconds < sampleEvery.Seconds()/10 {
		return
	}
	uplinks := map[string]meeting.Flow{}
	for _, site := range fabric.SplitSites() {
		uplinks[site] = meeting.Flow{In: float64(sample.In[site]) / seconds, Out: float64(sample.Out[site]) / seconds}
	}
	s.meeting.Tell(meeting.Counts{
		Reads:        p.LiveReads.Load(),
		Tries:        p.LiveTries.Load(),
		Publishes:    p.LivePublishes.Load(),
		Acknowledged: p.Acknowledged.Load(),
	}, uplinks)
	for site, others := range s.meeting.News().OthersUplinks {
		_ = fabric.SetUsedElsewhere(site, others.In, others.Out) // Err reports a relay that has stopped
	}
}
