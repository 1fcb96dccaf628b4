// Package overview keeps a live picture of the whole network, for as long as someone is looking at it.
//
// Looking is what drives it: each look starts at most one round of questions, and returns what
// earlier rounds found. A round asks one box in each of a few sites, and that box asks its
// site-mates. So the cost is the same for one viewer or fifty, and nothing at all for none.
package overview

import (
	"context"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/observe/history"
	"harborline.example/tidewater/internal/observe/survey"
	"harborline.example/tidewater/internal/observe/tally"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// A round asks at most sitesPerRound sites, so each of 500 is heard from about every 16 s.
	roundEvery    = 700 * time.Millisecond
	sitesPerRound = 32
	// matesAtOnce bounds the questions that a box has out within its site.
	matesAtOnce = 32
	// siteTimeout allows for a cold connection over the longest link, and then for mateTimeout.
	siteTimeout = 2 * time.Second
	mateTimeout = 700 * time.Millisecond
	// maxWatched is how many names the viewers of one box may watch between them.
	maxWatched = 4
	// forgetAfter is when an unrefreshed report, or a name that nobody watches any more, is dropped.
	forgetAfter = time.Minute
	// shownDecisions is how many of the whole network's latest a Picture has.
	shownDecisions = 40
)

// Config is what one box knows for itself.
type Config struct {
	Net     peer.Network
	Roster  func() *roster.Roster
	Tally   *tally.Tally
	Health  func() diagnosis.Health
	History *history.Recorder
	// Ledger says whether the box has lately had news from the leader, and who votes.
	Ledger func() (fresh bool, voters []roster.Box)
	// ReadsPerMinute is how often its clients are reading each name.
	ReadsPerMinute func() map[object.Name]uint64
	// Calls is how many its clients have made to services, and UplinkBytes how much it has sent to other sites.
	Calls       func() uint64
	UplinkBytes func() int64
	// Copies lists this box's copies of a name, and Decisions all that it lately decided.
	Copies    func(object.Name) []survey.Copy
	Decisions func() []placement.Decision
}

// An Overview describes its box to others, and gathers their descriptions.
type Overview struct {
	cfg      Config
	sweeping chan struct{} // held by the one Sweep that may run at a time

	mu        sync.Mutex
	samples   []sample
	lastRound time.Time
	watched   map[object.Name]time.Time
	sites     map[roster.Site]*site
}

// New makes an Overview, and registers its handlers.
func New(cfg Config) *Overview {
	o := &Overview{cfg: cfg, watched: map[object.Name]time.Time{}, sites: map[roster.Site]*site{}, sweeping: make(chan struct{}, 1)}
	for kind, answer := range map[peer.Kind]func(context.Context, []object.Name) Report{
		peer.KindBoxOverview:  func(_ context.Context, watched []object.Name) Report { return o.describe(watched) },
		peer.KindSiteOverview: o.describeSite,
	} {
		cfg.Net.Handle(kind, func(ctx context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
			var watched []object.Name
			if cbor.Unmarshal(m.Body, &watched) != nil || len(watched) > maxWatched {
				return nil, object.Refuse(object.Malformed, "the question must be a list of at most %d names", maxWatched)
			}
			r := answer(ctx, watched)
			r.UnixMs = time.Now().UnixMilli()
			return cbor.Marshal(r)
		})
	}
	cfg.Net.Handle(peer.KindBoxHistory, func(context.Context, roster.Member, peer.Message) ([]byte, error) {
		return cbor.Marshal(cfg.History.Hour())
	})
	cfg.Net.Handle(peer.KindSiteHistory, func(ctx context.Context, _ roster.Member, _ peer.Message) ([]byte, error) {
		hour := cfg.History.Hour()
		askMates(ctx, o, func(ctx context.Context, mate roster.Box) (h history.Hour, err error) {
			_, err = o.call(ctx, mate, peer.KindBoxHistory, nil, &h)
			return h, err
		}, func(h history.Hour) { hour.Add(h, 0) })
		return cbor.Marshal(hour)
	})
	return o
}

func (o *Overview) call(ctx context.Context, box roster.Box, kind peer.Kind, question []byte, answer any) (transit time.Duration, err error) {
	reply, err := o.cfg.Net.Call(ctx, box, peer.Message{Kind: kind, Class: peer.Bulk, Body: question})
	if err != nil {
		return 0, err
	}
	// JSON has no NaN, so one from a hostile box would otherwise blank the whole picture.
	finite, err := cbor.DecOptions{NaN: cbor.NaNDecodeForbidden, Inf: cbor.InfDecodeForbidden}.DecMode()
	if err != nil {
		return 0, err
	}
	return reply.Transit, finite.Unmarshal(reply.Body, answer)
}

func (o *Overview) ask(ctx context.Context, box roster.Box, kind peer.Kind, watched []object.Name) (r Report, err error) {
	question, err := cbor.Marshal(watched)
	if err != nil {
		return r, err
	}
	transit, err := o.call(ctx, box, kind, question, &r)
	aheadMs := r.UnixMs - time.Now().Add(-transit/2).UnixMilli()
	for i := range r.Lines {
		r.Lines[i].ClockAheadMs += aheadMs
	}
	r.Objects = busiest(r.Objects)
	r.Buckets = busiest(r.Buckets)
	return r, err
}

// askMates asks the site-mates that may be alive, and adds up their answers one at a time.
func askMates[T any](ctx context.Context, o *Overview, ask func(context.Context, roster.Box) (T, error), add func(T)) {
	ctx, cancel := context.WithTimeout(ctx, mateTimeout)
	defer cancel()
	var adding sync.Mutex
	var asking sync.WaitGroup
	self := o.cfg.Net.Self()
	slots := make(chan struct{}, matesAtOnce)
	for _, mate := range o.cfg.Roster().In(self.Site) {
		if mate.Box == self.Box || o.cfg.Net.Link(mate.Box).Suspect {
			continue
		}
		slots <- struct{}{}
		asking.Go(func() {
			defer func() { <-slots }()
			if answer, err := ask(ctx, mate.Box); err == nil {
				adding.Lock()
				defer adding.Unlock()
				add(answer)
			}
		})
	}
	asking.Wait()
}

func (o *Overview) describeSite(ctx context.Context, watched []object.Name) Report {
	total := o.describe(watched)
	askMates(ctx, o, func(ctx context.Context, mate roster.Box) (Report, error) {
		return o.ask(ctx, mate, peer.KindBoxOverview, watched)
	}, total.add)
	total.Decisions = latest(total.Decisions, maxDecisions, watched)
	total.Objects = busiest(total.Objects)
	total.Buckets = busiest(total.Buckets)
	total.RTTMs = map[roster.Site]float64{}
	neighbours := o.cfg.Net.Neighbours()
	for _, n := range neighbours[:min(len(neighbours), maxNeighbours)] {
		total.RTTMs[n.Site] = milliseconds(n.RTT)
	}
	return total
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
