package locate

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// searchedBoxes is all of a small network, and in a large one the neighbourhood that a cut is likely to leave.
	searchedBoxes = 64
	// searchedSites is how many more sites one search asks, through their clerks.
	searchedSites = 64
	// maxLeads is how many boxes one search asks because another pointed to them.
	maxLeads = 16
	// silenceMemory is less than the 10 s for which a box must have been in reach before anything is promised of it.
	silenceMemory = 8 * time.Second
	// maxSearches at once keeps a cut-off box's misses from becoming a flood.
	maxSearches = 16
)

// Search asks other boxes outright for a whole copy. It comes just before a refusal: a copy that has
// moved may be on this side of a cut, and its first holders and registrars on the other.
func (f *Locator) Search(ctx context.Context, rec object.Record) []roster.Box {
	if at, ok := f.searched.Get(rec.Version); ok && time.Since(at) < locateMemory {
		return nil
	}
	done := f.searches.DoChan(strconv.FormatUint(uint64(rec.Version), 10), func() (any, error) {
		select {
		case f.searching <- struct{}{}:
		case <-time.After(silenceUrgent + 2*f.allowance() + f.Choke()):
			return roster.Box(""), nil
		}
		began := time.Now()
		// It believes silence of any age, since its read holds a place at the gate. HolderAnswers has the last word.
		holder := f.canvass(rec, f.Custody.Holders(rec.Version), f.whomToAsk(rec), time.Time{}) // this box may be a clerk itself
		if at := f.lastUntried.Load(); holder == "" && at != nil && time.Since(*at) < silenceMemory {
			// It keeps its turn as long as the silence would have, or the boxes in reach would be asked a hundred times as often.
			time.AfterFunc(silenceUrgent-time.Since(began), func() { <-f.searching })
		} else {
			<-f.searching
		}
		if holder == "" {
			f.searched.Add(rec.Version, time.Now())
		}
		return holder, nil
	})
	select {
	case found := <-done:
		if holder := found.Val.(roster.Box); holder != "" {
			return []roster.Box{holder}
		}
	case <-ctx.Done():
	}
	return nil
}

// HolderAnswers reports whether a box that is known to have a whole copy, or one that such a box points to, says so now.
// It asks again any whose silence is from too long before a read began.
func (f *Locator) HolderAnswers(rec object.Record, began time.Time) bool {
	known := slices.Concat(f.Custody.Holders(rec.Version), f.Holders(rec), rec.Holders, f.Nearby(rec, 0))
	return f.canvass(rec, known, nil, began) != ""
}

// canvass asks the known holders and these boxes at once, and then any that they point to. It returns the first that has a whole copy, or "".
func (f *Locator) canvass(rec object.Record, known, boxes []roster.Box, asOf time.Time) roster.Box {
	type reply struct {
		box roster.Box
		answer
	}
	all, cancel := context.WithCancel(context.Background())
	defer cancel()
	question := wire.Encode(question{Version: rec.Version, End: rec.Chunks()})
	limit := len(known) + len(boxes) + maxLeads
	asked, answers := map[roster.Box]bool{}, make(chan reply, limit)
	ask := func(all context.Context, boxes []roster.Box) {
		for _, box := range boxes {
			if _, enrolled := f.Catalog.Roster().Lookup(box); enrolled && !asked[box] && len(asked) < limit {
				asked[box] = true
				go func() {
					ctx, cancel := f.hearOut(all, silenceUrgent)
					defer cancel()
					answers <- reply{box, f.askHave(ctx, box, question, asOf)}
				}()
			}
		}
	}
	asked[f.self.Box] = true
	ask(all, known)
	// If only some can be dialled, it must not always be the same ones.
	rand.Shuffle(len(boxes), func(i, j int) { boxes[i], boxes[j] = boxes[j], boxes[i] })
	ask(peer.Guessing(all), boxes)
	for answered := 1; answered < len(asked); answered++ {
		a := <-answers
		if a.Has {
			f.noteHolders(rec, append([]roster.Box{a.box}, f.Holders(rec)...))
			return a.box
		}
		ask(all, a.Instead[:min(len(a.Instead), maxPointers)])
	}
	return ""
}

// whomToAsk lists the nearest boxes and, if a cut may be hiding the registrars, the clerks of the sites
// beyond those. It passes over clerks that have just proved silent, so each search reaches further than the last.
func (f *Locator) whomToAsk(rec object.Record) (boxes []roster.Box) {
	members := f.Catalog.Roster()
	distance := func(site roster.Site) time.Duration {
		if site == f.self.Site {
			return 0
		} else if rtt, ok := f.Net.RTT(site); ok {
			return rtt
		}
		return time.Hour
	}
	var clerks []roster.Box
	sites, informed := 0, f.hearsRegistrars(rec)
	for _, site := range slices.SortedFunc(slices.Values(members.Sites()), func(a, b roster.Site) int { return cmp.Compare(distance(a), distance(b)) }) {
		all := slices.DeleteFunc(custody.Boxes(members.In(site)), func(box roster.Box) bool { return box == f.self.Box })
		near := all[:min(len(all), searchedBoxes-len(boxes))]
		if boxes = append(boxes, near...); len(near) == len(all) {
			continue
		} else if informed || sites == searchedSites {
			break
		}
		if awake := slices.DeleteFunc(custody.Boxes(custody.Clerks(members, site)), f.latelySilent); len(awake) > 0 {
			clerks, sites = append(clerks, awake...), sites+1
		}
	}
	return append(boxes, clerks...)
}

// hearsRegistrars reports whether two of a version's registrars have just spoken. One alone may have restarted, and forgotten.
func (f *Locator) hearsRegistrars(rec object.Record) bool {
	heard := 0
	for _, m := range custody.Registrars(f.Catalog.Roster(), rec.Version) {
		if link := f.Net.Link(m.Box); !link.Suspect && time.Since(link.Heard) < locateMemory+locateWait {
			heard++
		}
	}
	return heard >= 2
}

// latelySilent reports whether a box has let a question go unanswered within silenceMemory, or couldn't be asked one, and has not been heard since.
func (f *Locator) latelySilent(box roster.Box) bool {
	lately := func(at any, ok bool) bool {
		return ok && time.Since(at.(time.Time)) < silenceMemory && !f.Net.Link(box).Heard.After(at.(time.Time))
	}
	return lately(f.silent.Load(box)) || lately(f.untried.Load(box))
}
