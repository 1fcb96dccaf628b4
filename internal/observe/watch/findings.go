package watch

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A scrape never waits for the findings. One steward surveys the network for all the trusted boxes that are being scraped.

const (
	// A survey is good for surveyEvery, or in a large network for so long that it asks 133 boxes a second: 30 s among 4,000.
	surveyEvery     = 10 * time.Second
	surveyEachEvery = 7500 * time.Microsecond
	surveyTimeout   = 40 * time.Second
	// boxesAtOnce is enough for a stadium that has just fallen silent to cost one boxTimeout.
	boxesAtOnce = 192
	// boxesPerMessage is the rate at which a survey is charged to its own box. Each box that it asks pays for its answer.
	boxesPerMessage = 64
	// followEvery is how often a box that is being scraped asks for the latest survey.
	followEvery = 4 * time.Second
	// Findings older than forgetAfter are not shown. longestGap is that between two scrapes that count as watching.
	forgetAfter = 2 * time.Minute
	longestGap  = 5 * time.Minute
	// A forecast reads the whole catalogue, so the next waits forecastRest times as long as it took, and at least forecastEvery.
	forecastRest  = 100
	forecastEvery = time.Minute
)

// A Finding is one kind of diagnosis.Finding at one site. Site is empty if it is about the whole network.
type Finding struct {
	Kind     string             `cbor:"1,keyasint"`
	Severity diagnosis.Severity `cbor:"2,keyasint"`
	Site     roster.Site        `cbor:"3,keyasint,omitempty"`
}

type findings struct {
	list []Finding // never modified
	at   time.Time
}

// Findings gives what was lately found wrong, if that is known, and sees that it is known next time.
// One call causes one survey. Calls that recur keep it up to date, until two of them have failed to come.
func (w *Watcher) Findings() (list []Finding, isKnown bool) {
	if !w.cfg.Net.Self().Trusted {
		return nil, false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	gap := now.Sub(w.lastWanted)
	if gap <= longestGap && now.Add(2*gap).After(w.wantedUntil) {
		w.wantedUntil = now.Add(2 * gap)
	}
	w.lastWanted = now
	wake(w.wanted)
	if now.Sub(w.shown.at) > forgetAfter {
		return nil, false
	}
	return w.shown.list, true
}

// Run keeps the findings up to date while they are wanted, until ctx ends.
func (w *Watcher) Run(ctx context.Context) error {
	for {
		w.mu.Lock()
		isWanted := time.Now().Before(w.wantedUntil)
		w.mu.Unlock()
		if !isWanted {
			select {
			case <-w.wanted:
			case <-ctx.Done():
				return nil
			}
		}
		list, err := w.follow(ctx)
		if err == nil {
			w.mu.Lock()
			w.shown = findings{list: list, at: time.Now()}
			w.mu.Unlock()
		}
		if !sleep.For(ctx, followEvery) {
			return nil
		}
	}
}

// follow gets the survey of the first steward that answers, or else makes one.
func (w *Watcher) follow(ctx context.Context) ([]Finding, error) {
	ctx, cancel := context.WithTimeout(ctx, forgetAfter)
	defer cancel()
	for _, steward := range w.cfg.Standing().Stewards {
		if steward == w.cfg.Net.Self().Box {
			break
		}
		if w.cfg.Net.Link(steward).Suspect {
			continue
		}
		list, err := askTrusted[[]Finding](ctx, w.cfg.Net, steward, peer.KindFindings, struct{}{})
		if err == nil {
			return list, nil
		}
	}
	return w.latestSurvey(ctx)
}

func (w *Watcher) surveyForTrusted(ctx context.Context, from roster.Member, _ struct{}) ([]Finding, error) {
	if err := w.mayWorkFor(from); err != nil {
		return nil, err
	}
	return w.latestSurvey(ctx)
}

// latestSurvey waits for a new one if the last is too old.
func (w *Watcher) latestSurvey(ctx context.Context) ([]Finding, error) {
	done := w.surveying.DoChan("", func() (any, error) {
		members := w.cfg.Roster()
		w.mu.Lock()
		last := w.surveyed
		w.mu.Unlock()
		began := time.Now()
		if began.Sub(last.at) < max(surveyEvery, surveyEachEvery*time.Duration(len(members.Members()))) {
			return last.list, nil
		}
		list, err := w.survey(members)
		if err == nil {
			w.mu.Lock()
			w.surveyed = findings{list: list, at: began}
			w.mu.Unlock()
		}
		return list, err
	})
	select {
	case result := <-done:
		return result.Val.([]Finding), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// survey asks every box how it is.
func (w *Watcher) survey(members *roster.Roster) ([]Finding, error) {
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	all := members.Members()
	err := w.cfg.Net.Budget().Wait(ctx, budget.Upkeep, budget.Cost{Messages: float64(1 + len(all)/boxesPerMessage)})
	if err != nil {
		return nil, err
	}
	wake(w.forecastWanted)
	boxes := w.Health(ctx, all)
	standing := w.cfg.Standing()
	view := diagnosis.View{From: w.cfg.Net.Self().Box, Fresh: standing.Fresh, Voters: standing.Voters, Boxes: boxes}
	w.mu.Lock()
	view.DiskDaysLeft = w.daysLeft
	w.mu.Unlock()
	return bySite(diagnosis.Diagnose(view).Findings, members), nil
}

// Health asks some boxes how they are. It asks the silent twice, since a box may have been asked by way of one that had just died.
func (w *Watcher) Health(ctx context.Context, all []roster.Member) []diagnosis.Box {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	boxes := make([]diagnosis.Box, len(all))
	var asking errgroup.Group
	asking.SetLimit(boxesAtOnce)
	for i, member := range all {
		asking.Go(func() error {
			got := w.ask(ctx, member, ofHealth)
			if got.IsSilent {
				got = w.ask(ctx, member, ofHealth)
			}
			boxes[i] = boxOf(member, got)
			return nil
		})
	}
	asking.Wait()
	return boxes
}

func boxOf(member roster.Member, got outcome) diagnosis.Box {
	box := diagnosis.BoxOf(member, nil)
	box.Unasked = len(got.Body) == 0 && !got.IsSilent
	health, err := wire.DecodeFinite[diagnosis.Health](got.Body)
	if err == nil {
		box.Health = &health
	}
	return box
}

// Forecast works out how long the disks will last while surveys are being made, until ctx ends. No survey waits for it.
func (w *Watcher) Forecast(ctx context.Context) error {
	for {
		select {
		case <-w.forecastWanted:
		case <-ctx.Done():
			return nil
		}
		began := time.Now()
		daysLeft := w.cfg.DiskDaysLeft(ctx)
		w.mu.Lock()
		w.daysLeft = daysLeft
		w.mu.Unlock()
		sleep.For(ctx, max(forecastEvery, forecastRest*time.Since(began)))
	}
}

func wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// bySite gives a Finding for each site that is to blame, or whose boxes are.
func bySite(found []diagnosis.Finding, members *roster.Roster) []Finding {
	set := map[Finding]bool{}
	for _, f := range found {
		sites := slices.Clone(f.Sites)
		for _, box := range f.Boxes {
			member, _ := members.Lookup(box)
			sites = append(sites, member.Site)
		}
		if len(sites) == 0 {
			sites = []roster.Site{""}
		}
		for _, site := range sites {
			set[Finding{Kind: f.Kind, Severity: f.Severity, Site: site}] = true
		}
	}
	return slices.SortedFunc(maps.Keys(set), func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Site, b.Site))
	})
}
