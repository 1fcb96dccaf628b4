package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// maxSeeking is how many wards are looked into in one tick of the patrol.
	maxSeeking = 4
	// seekAgain is the time until the next look. It lengthens, up to maxBackoff, as a silence lasts.
	seekAgain = 5 * time.Second
)

// seekAll looks into the wards that have waited longest. On the small side of a cut that would be most of them, all in vain.
func (k *Keeper) seekAll(ctx context.Context, wards map[object.Version]*ward) {
	var due []*ward
	for _, w := range wards {
		if !w.next.IsZero() && !time.Now().Before(w.next) {
			due = append(due, w)
		}
	}
	if len(due) == 0 {
		return
	}
	if k.outnumbered() {
		for _, w := range due {
			w.unseen = time.Now() // this silence is no evidence
		}
		return
	}
	slices.SortFunc(due, func(a, b *ward) int { return a.next.Compare(b.next) })
	var seeking sync.WaitGroup
	for _, w := range due[:min(len(due), maxSeeking)] {
		seeking.Go(func() {
			if holder := k.seek(ctx, w); holder != "" {
				w.voucher, w.unseen, w.next = holder, time.Time{}, time.Time{}
			} else {
				w.next = time.Now().Add(min(max(seekAgain, time.Since(w.unseen)/4), maxBackoff))
			}
		})
	}
	seeking.Wait()
}

func (k *Keeper) outnumbered() bool {
	members := k.cfg.Ledger.Roster()
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.outnumberedLocked(members)
}

// seek returns a box that has a floor copy of a ward, if need be by having one made, or "".
func (k *Keeper) seek(ctx context.Context, w *ward) roster.Box {
	if _, found, _ := k.lookup(w.rec.Version); !found {
		return ""
	}
	reports := k.inquire(ctx, w)
	if i := slices.IndexFunc(reports, func(r custody.Report) bool { return r.Stance.Has() }); i >= 0 {
		return reports[i].Box
	}
	orphaned, fillPercent := custody.Orphaned(reports, time.Since(w.unseen), k.outnumbered())
	if orphaned && k.cutOff(ctx, reports) {
		orphaned, w.unseen = false, time.Now()
	}
	k.mu.Lock()
	orphaned = orphaned && k.pace.Allow(time.Since(k.started), w.rec.Size, 0)
	k.mu.Unlock()
	if !orphaned {
		return ""
	}
	return k.rescue(ctx, w.rec, reports, fillPercent)
}

// cutOff reports whether any silence among the reports may be this box's own isolation. Its fellows
// can't always say, since a box that has only demand copies has none. So it tries some boxes in other sites.
func (k *Keeper) cutOff(ctx context.Context, reports []custody.Report) bool {
	silent := slices.DeleteFunc(slices.Clone(reports), func(r custody.Report) bool { return r.Stance != custody.Silent })
	if len(silent) == 0 {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(k.cfg.Ledger.Roster().Members()), func(m roster.Member) bool {
		return m.Site == k.self.Site || slices.ContainsFunc(silent, func(r custody.Report) bool { return r.Box == m.Box })
	})
	return len(others) == 0 || mostlySilent(k.poll(ctx, roster.Pick(others, roster.Score(k.self.Box, 0), maxBystanders)))
}

// inquire asks a version's first holders and registrars, and any that they name. The reports are in that order.
func (k *Keeper) inquire(ctx context.Context, w *ward) (reports []custody.Report) {
	members := k.cfg.Ledger.Roster()
	next := slices.Concat(w.rec.Holders, custody.Boxes(custody.Registrars(members, w.rec.Version)), []roster.Box{w.voucher})
	for range censusRounds {
		from := len(reports)
		for _, box := range next {
			m, enrolled := members.Lookup(box)
			if enrolled && len(reports) < maxHolders && !slices.ContainsFunc(reports, func(r custody.Report) bool { return r.Box == box }) {
				reports = append(reports, custody.Report{Member: m, Stance: custody.Silent})
			}
		}
		named := make([][]roster.Box, len(reports))
		var asks sync.WaitGroup
		for i := from; i < len(reports); i++ {
			asks.Go(func() {
				said, err := call[word](ctx, k, reports[i].Box, peer.KindAsk, word{Version: w.rec.Version, Stance: k.stance(w.rec)}, askTimeout)
				if err == nil && said.Stance < custody.Silent {
					reports[i].Stance, named[i] = said.Stance, said.Others[:min(len(said.Others), maxHolders)]
				}
			})
		}
		asks.Wait()
		if next = slices.Concat(named...); slices.ContainsFunc(reports, func(r custody.Report) bool { return r.Stance.Has() }) {
			break
		}
	}
	return reports
}

// rescue has one box make a floor copy from this box's demand copy. That one then repairs the floor like any last holder.
// Every box with a demand copy may do this at once: they ask in the same order, and so get the same copy.
func (k *Keeper) rescue(ctx context.Context, rec object.Record, reports []custody.Report, fillPercent int) roster.Box {
	// The heir takes these for holders. So it goes on asking after the silent, and the two floors meet if they come back.
	request := adoption{Version: rec.Version, From: []roster.Box{k.self.Box}, FillPercent: fillPercent}
	var heirs []roster.Box
	for _, r := range reports {
		if r.Stance == custody.Silent {
			request.From = append(request.From, r.Box)
		} else if len(heirs) < maxRecruits {
			heirs = append(heirs, r.Box)
		}
	}
	for _, heir := range append(heirs, k.self.Box) {
		if _, err := call[nothing](ctx, k, heir, peer.KindAdopt, request, adoptionTime(rec.Size)); err == nil {
			k.cfg.Log.Warn("no floor copy could be found, so one was made from a demand copy", "name", rec.Name, "version", rec.Version, "on", heir)
			k.counts.rescued.Add(1)
			if heir != k.self.Box {
				k.tell(word{Version: rec.Version, Stance: k.stance(rec), Others: []roster.Box{heir}}) // it need not count on this box
			}
			return heir
		}
	}
	return ""
}
