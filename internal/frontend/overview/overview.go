// Package overview keeps a live picture of the whole network, for as long as someone is looking at it.
//
// Looking is what drives it: each look starts at most one round of questions, and returns what
// earlier rounds found. A round asks one box in each of a few sites, and that box asks its
// site-mates. So the cost is the same for one viewer or fifty, and nothing at all for none.
package overview

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/frontend/survey"
	"harborline.example/tidewater/internal/frontend/tally"
	"harborline.example/tidewater/internal/object"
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
	siteTimeout, mateTimeout = 2 * time.Second, 700 * time.Millisecond
	// maxWatched is how many names the viewers of one box may watch between them.
	maxWatched = 4
	// forgetAfter is when an unrefreshed report, or a name that nobody watches any more, is dropped.
	forgetAfter = time.Minute
	// shownDecisions is how many of the whole network's latest a Picture has.
	shownDecisions = 40
)

// Config is what one box knows for itself.
type Config struct {
	Net    peer.Network
	Roster func() *roster.Roster
	Tally  *tally.Tally
	Health func() survey.Health
	// Calls is how many its clients have made to services, and UplinkBytes how much it has sent to other sites.
	Calls       func() uint64
	UplinkBytes func() int64
	// Copies lists this box's copies of a name, and Decisions all that it lately decided.
	Copies    func(object.Name) []survey.Copy
	Decisions func() []placement.Decision
}

// An Overview describes its box to others, and gathers their descriptions.
type Overview struct {
	cfg Config

	mu        sync.Mutex
	samples   []sample
	lastRound time.Time
	watched   map[object.Name]time.Time
	sites     map[roster.Site]*site
}

type site struct {
	report       Report
	asked, heard time.Time
	asking       bool
	// failures counts the unanswered questions in a row. turn picks the box to ask.
	failures, turn int
}

// New makes an Overview, and registers its handlers.
func New(cfg Config) *Overview {
	o := &Overview{cfg: cfg, watched: map[object.Name]time.Time{}, sites: map[roster.Site]*site{}}
	for kind, answer := range map[peer.Kind]func(context.Context, []object.Name) Report{
		peer.KindBoxOverview:  func(_ context.Context, watched []object.Name) Report { return o.describe(watched) },
		peer.KindSiteOverview: o.describeSite,
	} {
		cfg.Net.Handle(kind, func(ctx context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
			var watched []object.Name
			if cbor.Unmarshal(m.Body, &watched) != nil || len(watched) > maxWatched {
				return nil, object.Refuse(object.Malformed, "the question must be a list of at most %d names", maxWatched)
			}
			return cbor.Marshal(answer(ctx, watched))
		})
	}
	return o
}

func (o *Overview) ask(ctx context.Context, box roster.Box, kind peer.Kind, watched []object.Name) (r Report, err error) {
	question, err := cbor.Marshal(watched)
	if err != nil {
		return r, err
	}
	reply, err := o.cfg.Net.Call(ctx, box, peer.Message{Kind: kind, Class: peer.Bulk, Body: question})
	if err != nil {
		return r, err
	}
	// JSON has no NaN, so one from a hostile box would otherwise blank the whole picture.
	finite, err := cbor.DecOptions{NaN: cbor.NaNDecodeForbidden, Inf: cbor.InfDecodeForbidden}.DecMode()
	if err == nil {
		err = finite.Unmarshal(reply.Body, &r)
	}
	return r, err
}

func (o *Overview) describeSite(ctx context.Context, watched []object.Name) Report {
	ctx, cancel := context.WithTimeout(ctx, mateTimeout)
	defer cancel()
	self, total := o.cfg.Net.Self(), o.describe(watched)
	var adding sync.Mutex
	var asking sync.WaitGroup
	slots := make(chan struct{}, matesAtOnce)
	for _, mate := range o.cfg.Roster().In(self.Site) {
		if mate.Box == self.Box || o.cfg.Net.Link(mate.Box).Suspect {
			continue
		}
		slots <- struct{}{}
		asking.Go(func() {
			defer func() { <-slots }()
			if r, err := o.ask(ctx, mate.Box, peer.KindBoxOverview, watched); err == nil {
				adding.Lock()
				defer adding.Unlock()
				total.add(r)
			}
		})
	}
	asking.Wait()
	total.Decisions = latest(total.Decisions, maxDecisions, watched)
	total.RTTMs = map[roster.Site]float64{}
	neighbours := o.cfg.Net.Neighbours()
	for _, n := range neighbours[:min(len(neighbours), maxNeighbours)] {
		total.RTTMs[n.Site] = milliseconds(n.RTT)
	}
	return total
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// startRoundLocked asks the sites that have waited longest, and first the one that the viewer has chosen.
func (o *Overview) startRoundLocked(now time.Time, members *roster.Roster, chosen roster.Site) {
	o.lastRound = now
	maps.DeleteFunc(o.watched, func(_ object.Name, at time.Time) bool { return now.Sub(at) > forgetAfter })
	maps.DeleteFunc(o.sites, func(name roster.Site, _ *site) bool { return len(members.In(name)) == 0 })
	watched := slices.Sorted(maps.Keys(o.watched))
	due := slices.DeleteFunc(slices.Clone(members.Sites()), func(name roster.Site) bool {
		if o.sites[name] == nil {
			o.sites[name] = &site{}
		}
		return o.sites[name].asking
	})
	askedAt := func(name roster.Site) time.Time {
		if name == chosen {
			return time.Time{}
		}
		return o.sites[name].asked
	}
	slices.SortStableFunc(due, func(a, b roster.Site) int { return askedAt(a).Compare(askedAt(b)) })
	for _, name := range due[:min(len(due), sitesPerRound)] {
		s := o.sites[name]
		s.asking, s.asked = true, now
		go o.refresh(s, o.delegate(members.In(name), s.turn), watched)
	}
}

// delegate picks the box that answers for a site: if possible, one that is already connected.
func (o *Overview) delegate(boxes []roster.Member, turn int) roster.Box {
	rank := func(m roster.Member) int {
		switch link := o.cfg.Net.Link(m.Box); {
		case m.Box == o.cfg.Net.Self().Box:
			return 0
		case link.Suspect:
			return 3
		case link.Warm:
			return 1
		}
		return 2
	}
	turn %= len(boxes)
	return slices.MinFunc(slices.Concat(boxes[turn:], boxes[:turn]), func(a, b roster.Member) int { return cmp.Compare(rank(a), rank(b)) }).Box
}

func (o *Overview) refresh(s *site, delegate roster.Box, watched []object.Name) {
	ctx, cancel := context.WithTimeout(context.Background(), siteTimeout)
	defer cancel()
	report, err := o.ask(ctx, delegate, peer.KindSiteOverview, watched)
	o.mu.Lock()
	defer o.mu.Unlock()
	if s.asking = false; err != nil {
		s.failures, s.turn = s.failures+1, s.turn+1
		return
	}
	s.report, s.heard, s.failures = report, time.Now(), 0
}
