package locate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// nearestSlack is how long the nearest holder has to answer, beyond two round trips, before the others are asked.
const nearestSlack = 20 * time.Millisecond

// IsCutOff reports whether no copy of a want is in reach, for a read that expects that one is.
// It asks the nearest holder alone, and makes a Find only if that is late or lacks the bytes.
func (l *Locator) IsCutOff(ctx context.Context, w Want) bool {
	ask := func() (any, error) { return l.nearestHolderHas(w), nil }
	select {
	case result := <-l.searches.DoChan(fmt.Sprint("nearest", w.chunks()), ask):
		if result.Val.(bool) {
			return false
		}
	case <-ctx.Done():
		return false
	}
	_, err := l.Find(ctx, w)
	return errors.Is(err, ErrUnreachable)
}

func (l *Locator) nearestHolderHas(w Want) bool {
	var nearest roster.Member
	var least time.Duration
	for _, box := range l.Holders(w.Record) {
		m, _ := l.Catalog.Roster().Lookup(box)
		rtt, isMeasured := l.Net.RTT(m.Site)
		link := l.Net.Link(box)
		rtt += link.Detour
		if isMeasured && box != l.self.Box && !link.Unfit() && l.isConnected(box) && (nearest.Box == "" || rtt < least) {
			nearest = m
			least = rtt
		}
	}
	if nearest.Box == "" {
		return false
	}
	s := l.newSearch(context.Background(), []Want{w}, Connected, time.Now())
	defer s.cancel()
	s.inquire(reply{from: nearest, hops: maxHops, isLongShot: true}, []int{0})
	s.wait(2*least + nearestSlack)
	return s.found(0)
}
