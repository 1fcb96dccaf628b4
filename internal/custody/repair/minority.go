package repair

import (
	"context"
	"slices"
	"sync"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// A box whose co-holders are mostly silent asks maxThirdParties other boxes every thirdPartyTicks of
	// the watch, which is several times within the shortest grace.
	maxThirdParties = 8
	thirdPartyTicks = 5
)

// inMinorityLocked reports whether most of the other sites that this box has lately tried are wholly
// silent. It counts sites because cuts take whole sites: scattered dead boxes, however many, are no cut.
func (rp *Repairer) inMinorityLocked(members *roster.Roster) bool {
	answers := rp.coHolderSitesLocked(members)
	for site, answered := range rp.thirdParties {
		answers[site] = answers[site] || answered
	}
	return mostlySilent(answers)
}

// coHolderSitesLocked says, of each other site that has a co-holder, whether any there answers.
// One that shares nothing any more is no longer asked, so what it last did is no evidence.
func (rp *Repairer) coHolderSitesLocked(members *roster.Roster) map[roster.Site]bool {
	answers := map[roster.Site]bool{}
	for box, f := range rp.coHolders {
		if m, enrolled := members.Lookup(box); enrolled && f.shared > 0 && m.Site != rp.self.Site {
			answers[m.Site] = answers[m.Site] || !f.silent()
		}
	}
	return answers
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

// askThirdParties gets a second opinion for a box that seems to be in the minority. One that holds few copies has
// few co-holders, and would take the death of two for a cut, just when its own copy is the last.
func (rp *Repairer) askThirdParties(ctx context.Context) {
	answers := rp.poll(ctx, rp.chooseThirdParties())
	rp.mu.Lock()
	defer rp.mu.Unlock()
	rp.thirdParties = answers
}

// poll says, of each of the boxes' sites, whether any of them there answers now.
func (rp *Repairer) poll(ctx context.Context, boxes []roster.Member) map[roster.Site]bool {
	answers := map[roster.Site]bool{}
	var asks sync.WaitGroup
	var mu sync.Mutex
	for _, m := range boxes {
		asks.Go(func() {
			_, err := call[bool](ctx, rp, m.Box, peer.KindCompare, custody.Digest(0), maxSilenceStep-retryInterval)
			mu.Lock()
			defer mu.Unlock()
			answers[m.Site] = answers[m.Site] || err == nil
		})
	}
	asks.Wait()
	return answers
}

// chooseThirdParties picks the same ones each time: a fresh draw would sooner or later favour the small side of a cut.
func (rp *Repairer) chooseThirdParties() []roster.Member {
	members := rp.cfg.Ledger.Roster()
	rp.mu.Lock()
	defer rp.mu.Unlock()
	answers := rp.coHolderSitesLocked(members)
	if !mostlySilent(answers) {
		return nil
	}
	untried := slices.DeleteFunc(slices.Clone(members.Members()), func(m roster.Member) bool {
		f := rp.coHolders[m.Box]
		return m.Site == rp.self.Site || answers[m.Site] || f != nil && f.shared > 0
	})
	return roster.Pick(untried, roster.Score(rp.self.Box, 0), maxThirdParties)
}
