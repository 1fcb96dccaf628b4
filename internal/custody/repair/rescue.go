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
	// maxSeeking is how many missing floors are looked into in one tick of the audit.
	maxSeeking = 4
	// minSeekInterval is the least time between two searches for one floor. As a silence lasts, the time
	// becomes the silence divided by seeksPerSilence, up to maxBackoff.
	minSeekInterval = 5 * time.Second
	seeksPerSilence = 4
)

// seekAll looks into the missing floors that have waited longest. On the small side of a cut that would be most of them, all in vain.
func (rp *Repairer) seekAll(ctx context.Context, audited map[object.Version]*auditedCopy) {
	var due []*auditedCopy
	for _, demand := range audited {
		if !demand.next.IsZero() && !time.Now().Before(demand.next) {
			due = append(due, demand)
		}
	}
	if len(due) == 0 {
		return
	}
	if rp.inMinority() {
		for _, demand := range due {
			demand.restartGrace() // this silence is no evidence
		}
		return
	}
	slices.SortFunc(due, func(a, b *auditedCopy) int { return a.next.Compare(b.next) })
	var seeking sync.WaitGroup
	for _, demand := range due[:min(len(due), maxSeeking)] {
		seeking.Go(func() {
			if rp.seek(ctx, demand) {
				demand.unseen = time.Time{}
				demand.next = time.Time{}
			} else {
				demand.next = time.Now().Add(min(max(minSeekInterval, time.Since(demand.unseen)/seeksPerSilence), maxBackoff))
			}
		})
	}
	seeking.Wait()
}

func (demand *auditedCopy) restartGrace() {
	demand.unseen = time.Now()
	demand.unconfirmed = demand.unseen
}

func (rp *Repairer) inMinority() bool {
	members := rp.cfg.Ledger.Roster()
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return rp.inMinorityLocked(members)
}

// seek reports whether an audited version has a floor copy, if need be by having one made.
func (rp *Repairer) seek(ctx context.Context, demand *auditedCopy) bool {
	rec, found, _ := rp.lookup(demand.rec.Version)
	if !found {
		return false
	}
	rp.askForUnnamed(ctx, rec.Copyset, rec.Holders)
	listed := rp.cfg.Ledger.FloorHolders(rec)
	reports := rp.inquire(ctx, rec, listed[:min(len(listed), maxHolders)])
	var holders []roster.Box
	for i, r := range reports {
		if r.CopyState.Has() && !slices.Contains(holders, r.Box) {
			holders = append(holders, r.Box)
			reports[i].CopyState = custody.Silent // if it comes to a rescue, its word has proved no better
		}
	}
	if demand.noteHolders(holders) {
		return true
	}
	unseen := time.Since(demand.unseen)
	if len(holders) > 0 {
		unseen = time.Since(demand.unconfirmed)
	}
	orphaned := custody.Orphaned(reports, unseen, rp.inMinority())
	if orphaned && rp.cutOff(ctx, reports) {
		orphaned = false
		demand.restartGrace()
	}
	return orphaned && rp.rescue(ctx, demand, reports)
}

// inquire asks those of some boxes that are enrolled about their copies of a version. The reports are in the same order.
func (rp *Repairer) inquire(ctx context.Context, rec object.Record, boxes []roster.Box) (reports []custody.Report) {
	members := rp.cfg.Ledger.Roster()
	for _, box := range boxes {
		m, enrolled := members.Lookup(box)
		if enrolled {
			reports = append(reports, custody.Report{Member: m, CopyState: custody.Silent})
		}
	}
	question := copyReport{Version: rec.Version, CopyState: rp.copyState(rec)}
	var asks sync.WaitGroup
	for i := range reports {
		asks.Go(func() {
			said, err := call[copyReport](ctx, rp, reports[i].Box, peer.KindAsk, question, askTimeout)
			if err == nil && said.CopyState < custody.Silent {
				reports[i].CopyState = said.CopyState
			}
		})
	}
	asks.Wait()
	return reports
}

// rescue has one box make a floor copy from this box's demand copy. The other holders then fetch theirs from it.
// Every box with a demand copy may do this at once: they ask in the same order, and so get the same copy.
// One that has said yes before is not asked again, or it could take every rescue and keep none.
func (rp *Repairer) rescue(ctx context.Context, demand *auditedCopy, reports []custody.Report) bool {
	rec := demand.rec
	request := adoption{Version: rec.Version}
	var recipients []roster.Box
	for _, r := range reports {
		if r.CopyState != custody.Silent && !slices.Contains(demand.recipients, r.Box) {
			recipients = append(recipients, r.Box)
		}
	}
	for _, recipient := range append(recipients, rp.self.Box) {
		if _, err := call[nothing](ctx, rp, recipient, peer.KindAdopt, request, adoptionTime(rec.Size)); err == nil {
			rp.cfg.Log.Warn("no floor copy could be found, so one was made from a demand copy", "name", rec.Name, "version", rec.Version, "on", recipient)
			rp.counts.rescued.Add(1)
			demand.holders = []roster.Box{recipient}
			demand.unconfirmed = time.Now()
			if !slices.Contains(demand.recipients, recipient) {
				demand.recipients = append(demand.recipients, recipient)
			}
			return true
		}
	}
	return false
}
