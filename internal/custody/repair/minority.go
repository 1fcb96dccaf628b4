package repair

import (
	"context"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// A box whose co-holders are mostly silent has the transport probe up to maxThirdParties other boxes, and a site-mate of each.
	maxThirdParties = 8
	// If both of those are silent, it probes up to maxOfOneSite there.
	maxOfOneSite = 8
	// probeTime is how long those probes are given before their verdict is read.
	probeTime = 2 * time.Second
)

// inMinorityLocked reports whether most of the other sites that this box has tried are wholly silent.
// It counts sites because cuts take whole sites: scattered dead boxes, however many, are no cut.
//
// A box that holds few copies has few co-holders, and would take the death of two for a cut, just when its own copy
// is the last. So it goes by some third parties too.
func (rp *Repairer) inMinorityLocked(members *roster.Roster) bool {
	answers := rp.coHolderSitesLocked(members)
	if !mostlySilent(answers) {
		return false
	}
	rp.addVerdicts(answers, rp.thirdParties(members))
	return mostlySilent(answers)
}

// coHolderSitesLocked says, of each other site that has a co-holder, whether any there answers.
// One that shares nothing any more is no longer asked, so what it last did is no evidence. Nor is one that has yet to be
// asked: a stand-in behind a cut gains such co-holders with every copy, and would take them for the end of the cut.
func (rp *Repairer) coHolderSitesLocked(members *roster.Roster) map[roster.Site]bool {
	answers := map[roster.Site]bool{}
	for box, co := range rp.coHolders {
		m, enrolled := members.Lookup(box)
		isEvidence := co.shared > 0 && (time.Since(co.heard) < 2*probeInterval || co.silent())
		if enrolled && isEvidence && m.Site != rp.self.Site {
			answers[m.Site] = answers[m.Site] || !co.silent()
		}
	}
	return answers
}

// addVerdicts counts as answering the site of each of some boxes that the transport has nothing against.
func (rp *Repairer) addVerdicts(answers map[roster.Site]bool, boxes []roster.Member) {
	for _, m := range boxes {
		answers[m.Site] = answers[m.Site] || !rp.cfg.Net.Link(m.Box).Suspect
	}
}

func mostlySilent(answers map[roster.Site]bool) bool {
	silent := 0
	for _, answering := range answers {
		if !answering {
			silent++
		}
	}
	return 2*silent > len(answers)
}

// thirdParties are the same each time: a fresh draw would sooner or later favour the small side of a cut.
// Each comes with a site-mate, and with more if those are silent, since a few dead boxes say nothing of their site.
func (rp *Repairer) thirdParties(members *roster.Roster) (parties []roster.Member) {
	for _, m := range custody.Sample(members, roster.Score(rp.self.Box, 0), maxThirdParties) {
		if m.Site == rp.self.Site {
			continue
		}
		site := members.In(m.Site)
		place := slices.IndexFunc(site, func(mate roster.Member) bool { return mate.Box == m.Box })
		mates := slices.Concat(site[place:], site[:place])
		pair := mates[:min(len(mates), 2)]
		if slices.ContainsFunc(pair, func(mate roster.Member) bool { return !rp.cfg.Net.Link(mate.Box).Suspect }) {
			parties = append(parties, pair...)
		} else {
			parties = append(parties, mates[:min(len(mates), maxOfOneSite)]...)
		}
	}
	return parties
}

// probeThirdParties keeps the transport's verdicts on them fresh, for as long as they matter. A box that is suspect already costs nothing.
func (rp *Repairer) probeThirdParties() {
	members := rp.cfg.Ledger.Roster()
	rp.mu.Lock()
	needed := mostlySilent(rp.coHolderSitesLocked(members))
	rp.mu.Unlock()
	if needed {
		rp.probe(rp.thirdParties(members))
	}
}

func (rp *Repairer) probe(boxes []roster.Member) {
	for _, m := range boxes {
		if m.Box != rp.self.Box && !rp.cfg.Net.Link(m.Box).Suspect {
			rp.cfg.Net.Probe(m.Box)
		}
	}
}

// cutOff reports whether any silence among the reports may be this box's own isolation. Its co-holders
// can't always say, since a box that has only demand copies has none.
func (rp *Repairer) cutOff(ctx context.Context, reports []custody.Report) bool {
	silent := slices.DeleteFunc(slices.Clone(reports), func(r custody.Report) bool { return r.CopyState != custody.Silent })
	if len(silent) == 0 {
		return false
	}
	others := slices.DeleteFunc(rp.thirdParties(rp.cfg.Ledger.Roster()), func(m roster.Member) bool {
		return slices.ContainsFunc(silent, func(r custody.Report) bool { return r.Box == m.Box })
	})
	rp.probe(others)
	if len(others) == 0 || !sleep.For(ctx, probeTime) {
		return true
	}
	answers := map[roster.Site]bool{}
	rp.addVerdicts(answers, others)
	return mostlySilent(answers)
}
