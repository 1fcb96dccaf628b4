package repair

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// A slow refill may be held up by this box's link, and then a successor would be quicker. Or it may be by the sources',
// which a successor would only load more. So the box tries its link: it asks boxes in other sites for filler bytes.

const (
	// A link is not the thin one if, within trialTime, it brings trialFactor times what the refill would have.
	trialTime   = 3 * time.Second
	trialFactor = 3
	// trialCalls are under way at once, to boxes in up to trialSites. Each is for a trialCallsPerS part of a second's bytes,
	// so they cover a round trip of half a second, and leave little on a thin link when the trial ends.
	trialCalls     = 8
	trialSites     = 3
	trialCallsPerS = 16
	maxFillerBytes = shortSlowestBytesPerS / trialCallsPerS
)

// A slowRefill is what the slow holdings have in common.
type slowRefill struct {
	sources   []roster.Site
	bytesPerS int64
}

// tryOwnLink finds out whether this box's link is thin, at most once in stalledFor, while any refill is slow.
func (rp *Repairer) tryOwnLink(ctx context.Context) {
	for sleep.OrWake(ctx, idleWait, rp.trialWake) {
		rp.mu.Lock()
		refill := rp.slowRefill
		rp.mu.Unlock()
		if len(refill.sources) == 0 {
			continue
		}
		isThin, isKnown := rp.isOwnLinkThin(ctx, refill)
		if !isKnown { // there is nothing to compare with, but the links of many sites are seldom all thin at once
			isThin = len(refill.sources) >= custody.FloorBoxes
		}
		if isThin {
			rp.mu.Lock()
			rp.foundThin = time.Now()
			rp.mu.Unlock()
		}
		rest := trialTime
		if isKnown {
			rest = stalledFor - trialTime
		}
		sleep.For(ctx, rest)
	}
}

// isOwnLinkThin runs one trial. Nothing is known if no box could be asked, or all that were have failed or refused.
func (rp *Repairer) isOwnLinkThin(ctx context.Context, refill slowRefill) (isThin, isKnown bool) {
	senders := rp.fillerSenders(refill.sources)
	if len(senders) == 0 {
		return false, false
	}
	wantedPerS := min(shortSlowestBytesPerS, trialFactor*max(refill.bytesPerS, slowestBytesPerS))
	enough := rp.arrived.bytes.Load() + wantedPerS*int64(trialTime/time.Second)
	ctx, end := context.WithTimeout(ctx, trialTime)
	defer end()
	var filled, failures atomic.Int64
	hasBroughtEnough := func() bool { return filled.Load()+rp.arrived.bytes.Load() >= enough }
	var calls sync.WaitGroup
	for i := range trialCalls {
		calls.Go(func() {
			for ctx.Err() == nil && !hasBroughtEnough() {
				filler, err := call[[]byte](ctx, rp, senders[i%len(senders)], peer.KindFiller, wantedPerS/trialCallsPerS, askTimeout)
				if len(filler) == 0 && ctx.Err() == nil {
					rp.cfg.Log.Debug("a box sent no filler", "box", senders[i%len(senders)], "err", err)
					failures.Add(1)
					return
				}
				filled.Add(int64(len(filler)))
			}
		})
	}
	calls.Wait()
	return !hasBroughtEnough(), failures.Load() < trialCalls
}

// fillerSenders chooses one box in each of a few sites that are not this box's or a source's. Trusted boxes come first: they don't lie, and seldom have thin links.
func (rp *Repairer) fillerSenders(sources []roster.Site) (senders []roster.Box) {
	members := slices.Clone(rp.cfg.Ledger.Roster().Members())
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	rank := func(m roster.Member) int {
		if m.Trusted {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(members, func(a, b roster.Member) int { return cmp.Compare(rank(a), rank(b)) })
	taken := append(slices.Clone(sources), rp.self.Site)
	for _, m := range members {
		if len(senders) < trialSites && !m.Metered && !slices.Contains(taken, m.Site) && !rp.cfg.Net.Link(m.Box).Unfit() {
			senders = append(senders, m.Box)
			taken = append(taken, m.Site)
		}
	}
	return senders
}

func (rp *Repairer) answerFiller(_ context.Context, _ roster.Box, bytes int64) ([]byte, error) {
	if bytes <= 0 || bytes > maxFillerBytes {
		return nil, object.Refuse(object.Malformed, "filler is 1 to %d bytes, and not %d", maxFillerBytes, bytes)
	}
	return make([]byte, bytes), nil
}
