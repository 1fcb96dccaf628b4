package publish

import (
	"context"
	"errors"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// The boxes being waited for are checked once in each of their step's grace. One that was suspect
// at silentChecks checks in a row is silent. peer.WhileAlive pings it after 400 ms, so a paused box
// is found silent after about 600.
const silentChecks = 2

// recruitAgain is how often a stand-in is sought while there was none, or no retry to spare for one.
const recruitAgain = 2 * time.Second

var errNotNeeded = errors.New("other boxes were quicker")

// A gathering runs a step on boxes of custody's choosing until those on which it succeeded make a floor. Beside a box
// that is silent or straggles it asks a stand-in, and takes whichever is first. The other is lost to this upload.
type gathering struct {
	*upload
	ctx     context.Context
	cancel  context.CancelFunc
	bytes   int64
	steps   race
	have    []roster.Member
	waiting map[roster.Member]*attempt
	results chan result
	// mayRecruit, if set, is asked before any box is chosen.
	mayRecruit func() bool
}

type result struct {
	roster.Member
	err error
}

// gather begins a gathering among boxes that have room for so many bytes. Its caller must finish it.
func (u *upload) gather(ctx context.Context, bytes int64, step step) *gathering {
	g := &gathering{upload: u, bytes: bytes, steps: race{Publisher: u.Publisher, step: step}}
	g.ctx, g.cancel = context.WithCancel(ctx)
	g.waiting = map[roster.Member]*attempt{}
	g.results = make(chan result)
	return g
}

// ask enters a box for a race.
func (g *gathering) ask(m roster.Member, in *race) {
	g.waiting[m] = &attempt{race: in, began: time.Now()}
	go func() { g.results <- result{m, in.run(g.ctx, m)} }()
}

func (g *gathering) finish() ([]roster.Member, error) {
	defer func() {
		g.cancel()
		for range len(g.waiting) {
			g.recordOutcome((<-g.results).Member, errNotNeeded)
		}
	}()
	checks := time.NewTicker(g.steps.grace)
	defer checks.Stop()

	var recruited time.Time
	for changed := true; !custody.Whole(floorOf(g.have)); {
		if g.ctx.Err() != nil {
			return nil, object.Refuse(object.NotNow, "the publish was given up before it was saved")
		}
		if changed && (g.mayRecruit == nil || g.mayRecruit()) {
			recruited = time.Now()
			recruits := g.recruits(g.have, g.waiting, g.bytes)
			g.dispatch(recruits)
			for _, m := range recruits {
				g.ask(m, &g.steps)
			}
		}
		if len(g.waiting) == 0 {
			return nil, g.refusal(g.bytes)
		}
		select {
		case r := <-g.results:
			g.recordOutcome(r.Member, r.err)
			a := g.waiting[r.Member]
			if r.err == nil {
				g.have = append(g.have, r.Member)
				g.retries.earn()
				a.finished(r.Member, time.Since(a.began))
			}
			delete(g.waiting, r.Member)
			changed = true
		case <-checks.C:
			changed = g.markLate() || time.Since(recruited) >= recruitAgain
		}
	}
	return floorOf(g.have), nil
}

// isShort reports whether the boxes that have finished, or are counted on to, make no floor.
func (g *gathering) isShort() bool {
	hoped := slices.Clone(g.have)
	for m, a := range g.waiting {
		if !a.late {
			hoped = append(hoped, m)
		}
	}
	return !custody.Whole(hoped)
}

// An attempt is a step that one box has yet to finish.
type attempt struct {
	*race
	began time.Time
	// suspect is how many checks in a row have found the box so.
	suspect int
	// late is set while it is silent or straggles, and so is not counted on.
	late bool
}

// markLate reports whether any box has just become late.
func (g *gathering) markLate() (news bool) {
	for m, a := range g.waiting {
		a.suspect++
		if !g.cfg.Net.Link(m.Box).Suspect {
			a.suspect = 0
		}
		late := a.suspect >= silentChecks || a.straggles(m, time.Since(a.began))
		news = news || late && !a.late
		a.late = late
	}
	return news
}

// floorOf returns the first of these boxes that make a floor, or as much of one as they can.
// Any other that has sealed the upload has a surplus copy, which custody collects.
func floorOf(boxes []roster.Member) (floor []roster.Member) {
	for _, m := range boxes {
		more := append(floor, m)
		completes := len(more) == custody.FloorBoxes && custody.Whole(more)
		if len(more) < custody.FloorBoxes || completes {
			floor = more
		}
	}
	return floor
}
