package ledger

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// saveTime is allowed for another box to hear of an entry and fsync it.
	saveTime = 3 * time.Second
	// saveAskers boxes are asked to save a record at once. Each that fails makes way for another, and as many again
	// are asked every saveRoundTime, up to maxSavers in all.
	saveAskers    = 8
	saveRoundTime = time.Second
	maxSavers     = 3 * saveAskers
	// saversPerSite is as many as a floor may need of one site.
	saversPerSite = 2
	// saverSites are looked at for them, which finds some in reach unless nearly all of the network is not.
	saverSites = 32
)

// saveToFloor has more boxes save a record, when the voters that did are too few or all in one site.
func (l *Ledger) saveToFloor(ctx context.Context, receipt voting.Receipt, holders []roster.Box) error {
	members := l.Roster()
	if receipt.Safe(members) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, saveTime)
	defer cancel()
	unasked := l.savers(members, holders, receipt.SavedBy)
	answers := make(chan roster.Box, len(unasked)) // empty for a failure
	unanswered := len(unasked)
	ask := func(count int) {
		count = min(count, len(unasked))
		for _, box := range unasked[:count] {
			go func() { answers <- l.askToSave(ctx, box, receipt.Position) }()
		}
		unasked = unasked[count:]
	}
	// A version's holders have just answered, so they are nearly always enough.
	ask(cmp.Or(len(holders), saveAskers))
	rounds := time.NewTicker(saveRoundTime)
	defer rounds.Stop()
	for unanswered > 0 {
		select {
		case <-rounds.C:
			ask(saveAskers)
		case box := <-answers:
			unanswered--
			if box == "" {
				ask(1)
				continue
			}
			receipt.SavedBy = append(receipt.SavedBy, box)
			if receipt.Safe(members) {
				return nil
			}
		}
	}
	return object.Refuse(object.NotNow, "the record is not yet on three boxes in two sites; it may stand all the same")
}

// savers lists the boxes to ask, best first. Any will do, so after the holders and this box they are drawn from sites at random,
// and those that are probably out of reach come last.
func (l *Ledger) savers(members *roster.Roster, holders, saved []roster.Box) []roster.Box {
	likely := append(slices.Clone(holders), l.config.Self.Box)
	var suspects []roster.Box
	for _, site := range sample(members.Sites(), saverSites) {
		taken := 0
		for _, m := range sample(members.In(site), saveAskers) {
			if l.config.Net.Link(m.Box).Suspect {
				suspects = append(suspects, m.Box)
			} else if taken < saversPerSite && !slices.Contains(saved, m.Box) {
				likely = append(likely, m.Box)
				taken++
			}
		}
	}
	var savers []roster.Box
	for _, box := range append(likely, suspects...) {
		if len(savers) < maxSavers && !slices.Contains(saved, box) && !slices.Contains(savers, box) {
			savers = append(savers, box)
		}
	}
	return savers
}

// sample draws up to so many elements, in random order.
func sample[T any](from []T, count int) []T {
	var drawn []T
	for _, i := range rand.Perm(len(from))[:min(count, len(from))] {
		drawn = append(drawn, from[i])
	}
	return drawn
}

// askToSave returns the box if it has saved an entry, and otherwise nothing.
func (l *Ledger) askToSave(ctx context.Context, box roster.Box, position object.Version) roster.Box {
	if _, err := wire.Ask[struct{}](ctx, l.config.Net, box, peer.KindLedgerSave, peer.Urgent, position); err != nil {
		return ""
	}
	return box
}

func (l *Ledger) answerSave(ctx context.Context, from roster.Member, position object.Version) (struct{}, error) {
	if !from.Trusted {
		return struct{}{}, object.Refuse(object.Forbidden, "only trusted boxes publish")
	}
	ctx, cancel := context.WithTimeout(ctx, saveTime)
	defer cancel()
	if err := l.awaitOwn(ctx, position); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, l.replica.Save(position)
}
