// Package overview is how one box asks the others how they are. No box knows where every copy is, and nothing here
// runs unless a person is asking.
//
// An operator's command waits for its answer, and asks the boxes directly (direct.go), up to MaxAsked of them.
//
// The console's picture is of the whole network, at any size. Each Look starts at most one round of questions, and
// returns what earlier rounds found (rounds.go). A round asks one box in each of a few sites, its delegate, which asks
// its site-mates. So the cost is the same for one viewer or fifty. Health takes this route too when the boxes are many.
package overview

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/observe/tally"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// A round asks at most sitesPerRound sites, so each of 500 is heard from about every 16 s.
	roundEvery    = 700 * time.Millisecond
	sitesPerRound = 32
	// boxesAtOnce bounds the boxes that are being asked one question, and so the connections that it opens at once.
	boxesAtOnce = 32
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
	History *tally.History
	// Ledger says whether the box has lately had news from the leader, and who votes.
	Ledger func() (fresh bool, voters []roster.Box)
	// Position is how far the box has got in the ledger.
	Position func() object.Version
	// ReadsPerMinute is how often its clients are reading each name.
	ReadsPerMinute func() map[object.Name]uint64
	// Calls is how many its clients have made to services, and UplinkBytes how much it has sent to other sites.
	Calls       func() uint64
	UplinkBytes func() int64
	// Copies lists this box's copies of a name, and Decisions all that it lately decided.
	Copies    func(object.Name) []Copy
	Decisions func() []placement.Decision
	// Running is the version of a service that this box has compiled, if it has one.
	Running func(object.Name) (object.Version, bool)
	// Holders names the boxes that should have a name's floor copies. Where always asks them.
	Holders func(context.Context, object.Name) []roster.Box
}

// An Overview describes its box to others, and gathers their descriptions.
type Overview struct {
	cfg            Config
	visitingAll    chan struct{} // held by the one VisitAll that may run at a time
	askingDirectly chan struct{} // held by the one askDirectly that may run at a time

	mu        sync.Mutex
	samples   []sample
	lastRound time.Time
	watched   map[object.Name]time.Time
	sites     map[roster.Site]*site
}

// New makes an Overview, and registers its handlers.
func New(cfg Config) *Overview {
	o := &Overview{
		cfg:            cfg,
		visitingAll:    make(chan struct{}, 1),
		askingDirectly: make(chan struct{}, 1),
		watched:        map[object.Name]time.Time{},
		sites:          map[roster.Site]*site{},
	}
	cfg.Net.Handle(peer.KindHealth, o.answerHealth)
	cfg.Net.Handle(peer.KindCopies, o.answerCopies)
	cfg.Net.Handle(peer.KindBoxOverview, o.answerReport)
	cfg.Net.Handle(peer.KindSiteOverview, o.answerReport)
	cfg.Net.Handle(peer.KindBoxHistory, o.answerHistory)
	cfg.Net.Handle(peer.KindSiteHistory, o.answerHistory)
	return o
}

// answerReport describes this box, or its whole site.
func (o *Overview) answerReport(ctx context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
	watched, err := wire.Question[[]object.Name](m)
	if err != nil {
		return nil, err
	}
	if len(watched) > maxWatched {
		return nil, object.Refuse(object.Malformed, "the question must be a list of at most %d names", maxWatched)
	}
	report := o.describe(watched)
	if m.Kind == peer.KindSiteOverview {
		o.addSiteMates(ctx, &report, watched)
	}
	report.UnixMs = time.Now().UnixMilli()
	return cbor.Marshal(report)
}

// answerHistory gives the last hour of this box, or of its whole site.
func (o *Overview) answerHistory(ctx context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
	hour := o.cfg.History.Hour()
	if m.Kind == peer.KindSiteHistory {
		for _, mates := range askMates(ctx, o, o.askBoxHistory) {
			hour.Add(mates, 0)
		}
	}
	return cbor.Marshal(hour)
}

func (o *Overview) askBoxHistory(ctx context.Context, box roster.Box) (hour tally.Hour, err error) {
	hour, _, err = call[tally.Hour](ctx, o.cfg.Net, box, peer.KindBoxHistory, nil)
	return hour, err
}

// call puts one question to one box, and decodes its answer.
func call[A any](ctx context.Context, net peer.Network, box roster.Box, kind peer.Kind, question []byte) (answer A, transit time.Duration, err error) {
	reply, err := net.Call(ctx, box, peer.Message{Kind: kind, Class: peer.Bulk, Body: question})
	if err != nil {
		return answer, 0, err
	}
	// JSON has no NaN, so one from a hostile box would otherwise blank the whole picture.
	answer, err = wire.DecodeFinite[A](reply.Body)
	return answer, reply.Transit, err
}

// askReport gets a box's or a site's Report, with its clocks restated against this box's.
func (o *Overview) askReport(ctx context.Context, box roster.Box, kind peer.Kind, watched []object.Name) (r Report, err error) {
	question, err := cbor.Marshal(watched)
	if err != nil {
		return r, err
	}
	r, transit, err := call[Report](ctx, o.cfg.Net, box, kind, question)
	aheadMs := r.UnixMs - time.Now().Add(-transit/2).UnixMilli()
	for i := range r.Lines {
		r.Lines[i].ClockAheadMs += aheadMs
	}
	r.Objects = busiest(r.Objects)
	r.Buckets = busiest(r.Buckets)
	return r, err
}

// askEach asks some boxes, boxesAtOnce at a time. The answers are in the members' order, and a silent box's is nil.
func askEach[T any](ctx context.Context, members []roster.Member, ask func(context.Context, roster.Box) (T, error)) []*T {
	answers := make([]*T, len(members))
	var asking errgroup.Group
	asking.SetLimit(boxesAtOnce)
	for i, member := range members {
		asking.Go(func() error {
			if answer, err := ask(ctx, member.Box); err == nil {
				answers[i] = &answer
			}
			return nil
		})
	}
	asking.Wait()
	return answers
}

// askMates asks the site-mates that may be alive, and returns the answers that came in time.
func askMates[T any](ctx context.Context, o *Overview, ask func(context.Context, roster.Box) (T, error)) []T {
	ctx, cancel := context.WithTimeout(ctx, mateTimeout)
	defer cancel()
	self := o.cfg.Net.Self()
	mates := slices.DeleteFunc(slices.Clone(o.cfg.Roster().In(self.Site)), func(mate roster.Member) bool {
		return mate.Box == self.Box || o.cfg.Net.Link(mate.Box).Suspect
	})
	var answers []T
	for _, answer := range askEach(ctx, mates, ask) {
		if answer != nil {
			answers = append(answers, *answer)
		}
	}
	return answers
}

// addSiteMates turns this box's Report into its site's.
func (o *Overview) addSiteMates(ctx context.Context, total *Report, watched []object.Name) {
	askMate := func(ctx context.Context, mate roster.Box) (Report, error) {
		return o.askReport(ctx, mate, peer.KindBoxOverview, watched)
	}
	for _, report := range askMates(ctx, o, askMate) {
		total.add(report)
	}
	total.Decisions = latest(total.Decisions, maxDecisions, watched)
	total.Objects = busiest(total.Objects)
	total.Buckets = busiest(total.Buckets)
	total.RTTMs = map[roster.Site]float64{}
	neighbours := o.cfg.Net.Neighbours()
	for _, n := range neighbours[:min(len(neighbours), maxNeighbours)] {
		total.RTTMs[n.Site] = milliseconds(n.RTT)
	}
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
