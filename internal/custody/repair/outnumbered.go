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
	// A box whose fellows are mostly silent asks maxBystanders other boxes every bystanderTicks of
	// the watch, which is several times within the shortest grace.
	maxBystanders  = 8
	bystanderTicks = 5
)

// outnumberedLocked reports whether most of the other sites that this box has lately tried are wholly
// silent. It counts sites because cuts take whole sites: scattered dead boxes, however many, are no cut.
func (k *Keeper) outnumberedLocked(members *roster.Roster) bool {
	answers := k.fellowSitesLocked(members)
	for site, answered := range k.bystanders {
		answers[site] = answers[site] || answered
	}
	return mostlySilent(answers)
}

// fellowSitesLocked says, of each other site that has a fellow, whether any there answers.
// One that shares nothing any more is no longer asked, so what it last did is no evidence.
func (k *Keeper) fellowSitesLocked(members *roster.Roster) map[roster.Site]bool {
	answers := map[roster.Site]bool{}
	for box, f := range k.fellows {
		if m, enrolled := members.Lookup(box); enrolled && f.shared > 0 && m.Site != k.self.Site {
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

// askBystanders gets a second opinion for a box that seems to be outnumbered. One that holds few copies has
// few fellows, and would take the death of two for a cut, just when its own copy is the last.
func (k *Keeper) askBystanders(ctx context.Context) {
	answers := k.poll(ctx, k.chooseBystanders())
	k.mu.Lock()
	defer k.mu.Unlock()
	k.bystanders = answers
}

// poll says, of each of the boxes' sites, whether any of them there answers now.
func (k *Keeper) poll(ctx context.Context, boxes []roster.Member) map[roster.Site]bool {
	answers := map[roster.Site]bool{}
	var asks sync.WaitGroup
	var mu sync.Mutex
	for _, m := range boxes {
		asks.Go(func() {
			_, err := call[bool](ctx, k, m.Box, peer.KindCompare, custody.Digest(0), maxSilenceStep-retryInterval)
			mu.Lock()
			defer mu.Unlock()
			answers[m.Site] = answers[m.Site] || err == nil
		})
	}
	asks.Wait()
	return answers
}

// chooseBystanders picks the same ones each time: a fresh draw would sooner or later favour the small side of a cut.
func (k *Keeper) chooseBystanders() []roster.Member {
	members := k.cfg.Ledger.Roster()
	k.mu.Lock()
	defer k.mu.Unlock()
	answers := k.fellowSitesLocked(members)
	if !mostlySilent(answers) {
		return nil
	}
	untried := slices.DeleteFunc(slices.Clone(members.Members()), func(m roster.Member) bool {
		f := k.fellows[m.Box]
		return m.Site == k.self.Site || answers[m.Site] || f != nil && f.shared > 0
	})
	return roster.Pick(untried, roster.Score(k.self.Box, 0), maxBystanders)
}
