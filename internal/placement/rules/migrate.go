package rules

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	// A box claims a floor copy only for demand that is steady: this often, and not a single read.
	steadyReadsPerSecond = 0.2
	steadyReads          = 1.5
	// clearMajority of the claims must come from one site.
	clearMajority = 2.0 / 3
	// incumbentBonus multiplies the claims of the site that has the copy.
	incumbentBonus = 2
	// maxClaims bounds what one floor copy remembers. With more claimants than this, no site has a majority.
	maxClaims = 256
)

// Steady reports whether this box's clients read a piece enough to lay claim to a floor copy.
// Once a site has a clone the floor hears none of its reads, so the site must say so.
func (d *Demand) Steady(now time.Duration, s Scales) bool {
	return d.Clients.At(now, s) >= steadyReads && d.Clients.PerSecond(now, s) >= steadyReadsPerSecond
}

// ClaimEvery is how often a box repeats a claim to its nearest floor copy.
func (s Scales) ClaimEvery() time.Duration { return s.HalfLife() }

// A Claim is one box's steady demand for a version.
type Claim struct {
	From           roster.Member
	ReadsPerSecond float64
	// Delay is the round trip between the claimant and the floor copy.
	Delay time.Duration
	At    time.Duration
}

// A Contest is the claims on one floor copy. The zero Contest has none.
type Contest struct {
	claims map[roster.Box]Claim
	leader roster.Site
	since  time.Duration
}

// Add enters a claim, in place of the same box's last.
func (c *Contest) Add(claim Claim) {
	if c.claims == nil {
		c.claims = map[roster.Box]Claim{}
	}
	if _, known := c.claims[claim.From.Box]; known || len(c.claims) < maxClaims {
		c.claims[claim.From.Box] = claim
	}
}

// Open reports whether any claim stood at the last Judge.
func (c *Contest) Open() bool { return len(c.claims) > 0 }

// Judge is the migrate rule, for a floor copy of this size in the site home. It moves to the
// busiest box of a site that has had a clear majority for a whole idle time, and whose reads
// in that time would have paid for the move. Demand that swings any faster moves nothing.
func (c *Contest) Judge(home roster.Site, bytes int64, now time.Duration, s Scales) (to roster.Box, reason string) {
	maps.DeleteFunc(c.claims, func(_ roster.Box, claim Claim) bool { return now-claim.At > 3*s.ClaimEvery() })
	bySite, total := map[roster.Site]float64{}, 0.0
	boxes := slices.Sorted(maps.Keys(c.claims))
	for _, box := range boxes {
		claim := c.claims[box]
		rate := claim.ReadsPerSecond
		if claim.From.Site == home {
			rate *= incumbentBonus
		}
		bySite[claim.From.Site] += rate
		total += rate
	}
	var best Claim
	for _, box := range boxes {
		claim := c.claims[box]
		site := claim.From.Site
		if site != home && bySite[site] >= clearMajority*total && claim.ReadsPerSecond > best.ReadsPerSecond {
			best = claim
		}
	}
	if best.From.Site != c.leader {
		c.leader, c.since = best.From.Site, now
	}
	led := now - c.since
	if c.leader == "" || led < s.Idle {
		return "", ""
	}
	reads := bySite[c.leader] * led.Seconds()
	trip := Trip{Delay: best.Delay, Uplink: true}
	if Cost(reads)*trip.Saved(min(bytes, typicalReadBytes), 1) < trip.Saved(bytes, 0) {
		return "", ""
	}
	return best.From.Box, fmt.Sprintf("%s has made %.0f%% of this floor copy's demand, %.1f reads a second, for %s",
		c.leader, 100*bySite[c.leader]/total, bySite[c.leader], led.Round(time.Second))
}

// typicalReadBytes is what a claimed read is taken to move. Claims count starts, and a reader may not go on.
const typicalReadBytes = 4 << 20
