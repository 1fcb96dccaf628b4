package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"harborline.example/tidewater/internal/frontend/admin"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// The sites are asked soon at first, and then less often, since each question crosses their uplinks.
	firstExpectPoll   = 100 * time.Millisecond
	longestExpectPoll = 2 * time.Second
	// noRoomFor is time for a site to settle, after a box's return or a deletion.
	noRoomFor = 5 * time.Second
)

// awaitExpected returns once every site has all that had been published under some expectations when it began.
// It waits through cuts, and through restarts of the box that it asks.
func (in *invocation) awaitExpected(ctx context.Context, chosen string) error {
	shown := in.newProgress("")
	defer shown.end()
	wait := expectWait{}
	answered := time.Now()
	asOf := "now"
	for pause := firstExpectPoll; sleep.For(ctx, pause); pause = min(pause*5/4, longestExpectPoll) {
		var found admin.Expected
		err := in.admin(ctx, http.MethodGet, chosen+"&as_of="+asOf, nil, &found)
		if isTransient(err) && time.Since(answered) < 2*adminTimeout {
			continue
		}
		if err != nil {
			return err
		}
		answered = time.Now()
		if asOf == "now" {
			asOf = fmt.Sprint(uint64(found.Position))
		}
		isOver, err := wait.note(found.Expectations, answered)
		if err != nil {
			return err
		}
		if isOver {
			shown.end()
			return in.show(found, func(w io.Writer) { printExpected(w, found) })
		}
		showExpected(shown, found.Expectations)
	}
	return ctx.Err()
}

// An expectWait has when each site last said, of each prefix, anything but that it has no room.
type expectWait map[expectedAt]time.Time

type expectedAt struct {
	prefix string
	site   roster.Site
}

// note takes one answer. It reports whether the wait is over, or that it is in vain.
func (w expectWait) note(all []admin.Progress, now time.Time) (isOver bool, _ error) {
	if len(all) == 0 {
		return false, errors.New("there is no such expectation: it may have lapsed, or been withdrawn")
	}
	isOver = true
	for _, p := range all {
		if len(p.At) == 0 {
			return false, fmt.Errorf("no site matches %q any more", p.Sites)
		}
		for site, fill := range p.At {
			key := expectedAt{prefix: p.Prefix, site: site}
			if fill.NoRoom == 0 || w[key].IsZero() {
				w[key] = now
			}
			if fill.State == placement.NoRoom && now.Sub(w[key]) >= noRoomFor {
				return false, fmt.Errorf("site %s has no room for %s of %q: what is expected may take half of its room for demand", site, size(fill.NoRoom), p.Prefix)
			}
			isOver = isOver && fill.State == placement.Whole
		}
	}
	return isOver, nil
}

func showExpected(shown *progress, all []admin.Progress) {
	var held, needed int64
	worst := map[roster.Site]placement.Fill{}
	for _, p := range all {
		for site, fill := range p.At {
			held += fill.Held
			needed += neededAt(p, fill)
			if other, isSeen := worst[site]; !isSeen || other.State == placement.Whole {
				worst[site] = fill
			}
		}
	}
	shown.label = describeFills(worst) + "; "
	shown.update(held, needed)
}
