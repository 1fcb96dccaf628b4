package keep

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A publish waits for one trusted holder, and any will do. One that is short of CPU answers its
// pings, and can't say that it is late until it has read the request. So the next is asked beside it.

const (
	// A trusted holder is late after raceTrips round trips, which cover a handshake, and raceGrace,
	// which covers a sync. Its bytes are allowed raceBytesPerS.
	raceTrips     = 4
	raceGrace     = 250 * time.Millisecond
	raceBytesPerS = 2_000_000
	// maxHedges requests of one box may be beside late ones. If all are late, the delay is its own.
	maxHedges = 32
	// overtakenFor is how long a trusted holder that has lost a race is asked last.
	overtakenFor = 20 * time.Second
)

// promptFirst puts last the trusted holders that are slow, say that they are late, or have lately lost a race.
func (k *TrustedHolder) promptFirst(ranked []roster.Member) (boxes []roster.Box) {
	var overtaken []roster.Box
	for _, m := range peer.LateLast(k.cfg.Net, ranked) {
		if time.Since(k.peers.get(m.Box).overtaken) < overtakenFor {
			overtaken = append(overtaken, m.Box)
		} else {
			boxes = append(boxes, m.Box)
		}
	}
	return slices.Concat(boxes, overtaken)
}

// race asks boxes in turn, the next as soon as one has declined or is late, and gives the first that
// has kept the bytes, or room for them. It asks no more once one finds them unfetched. The calls
// that have lost are cancelled, and their boxes returned.
func (k *TrustedHolder) race(ctx context.Context, boxes []roster.Box, bytes int64,
	ask func(context.Context, roster.Box) outcome) (winner roster.Box, result outcome, losers []roster.Box) {
	type reply struct {
		box roster.Box
		outcome
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan reply, len(boxes))
	var open []roster.Box // in the order in which they were asked
	var late <-chan time.Time
	hedges := 0
	defer func() { k.hedges.Add(int32(-hedges)) }()
	askNext := func() {
		late = nil
		if len(boxes) == 0 || result == unfetched {
			return
		}
		box := boxes[0]
		boxes = boxes[1:]
		open = append(open, box)
		late = time.After(k.raceTime(box, bytes))
		go func() { replies <- reply{box: box, outcome: ask(ctx, box)} }()
	}
	for askNext(); len(open) > 0; {
		select {
		case <-late:
			late = time.After(raceGrace)
			if k.hedges.Load() < maxHedges {
				k.hedges.Add(1)
				hedges++
				askNext()
			}
		case r := <-replies:
			place := slices.Index(open, r.box)
			open = slices.Delete(open, place, place+1)
			switch r.outcome {
			case kept:
				for _, box := range open[:place] {
					k.peers.edit(box, func(s *peerState) { s.overtaken = time.Now() })
				}
				return r.box, kept, open
			case unfetched:
				result = unfetched
			}
			askNext()
		}
	}
	return "", result, nil
}

// raceTime is how long a trusted holder has before it is late.
func (k *TrustedHolder) raceTime(box roster.Box, bytes int64) time.Duration {
	m, _ := k.cfg.Ledger.Roster().Lookup(box)
	roundTrip, _ := k.cfg.Net.RTT(m.Site)
	return raceTrips*roundTrip + raceGrace + time.Duration(float64(bytes)/raceBytesPerS*float64(time.Second))
}
