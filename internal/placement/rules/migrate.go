package rules

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// A box claims a floor copy only for demand that is steady: this often, and not a single read.
	steadyReadsPerSecond = 0.2
	// claimsPerSteady is how many times a box repeats its claim in Scales.Steady. A claim stands until two have been missed.
	claimsPerSteady = 4
	// clearMajority of the claims must come from one site.
	clearMajority = 2.0 / 3
	// incumbentBonus multiplies the claims of the site that has the copy.
	incumbentBonus = 2
	// maxClaims bounds what one floor copy remembers. With more claimants than this, no site has a majority.
	maxClaims = 256
	// diskShare is the most of a disk that one floor copy may move in to. Any more would cost that site's other readers more than it saves.
	diskShare = 1.0 / 16
)

// Claim counts a client's read of an object's start. Now and then, if such reads are steady, it returns how many come
// a second, which the box should tell its nearest floor copy: once a site has a clone, the floor hears none of its reads.
func (t *Table) Claim(v object.Version, now time.Duration) (readsPerSecond float64) {
	e := t.find(object.Piece{Version: v})
	if e == nil {
		return 0
	}
	reads := e.unclaimed
	took := now - e.claimedAt
	e.unclaimed++
	if reads > 0 && (reads < 2 || took < t.scales.Steady()/claimsPerSteady) {
		return 0
	}
	e.unclaimed = 1
	e.claimedAt = now
	if reads == 0 || float64(reads) < steadyReadsPerSecond*took.Seconds() {
		return 0
	}
	return float64(reads) / took.Seconds()
}

// A Claim is one box's steady demand for a version.
type Claim struct {
	From           roster.Member
	ReadsPerSecond float64
	// Delay is the round trip between the claimant and the floor copy.
	Delay time.Duration
	At    time.Duration
}

// A ClaimSet is the claims on one floor copy. The zero ClaimSet has none.
type ClaimSet struct {
	claims map[roster.Box]Claim
	leader roster.Site
	since  time.Duration
}

// Enter takes a claim in place of the same box's last, and applies the migrate rule to a floor copy of this size in
// the site home. It moves to the busiest box of a site that has had a clear majority for the whole of Scales.Steady,
// and whose reads in that time would have paid for the move. Demand that swings any faster moves nothing.
func (c *ClaimSet) Enter(claim Claim, home roster.Site, bytes int64, s Scales) (to roster.Box, reason string) {
	maps.DeleteFunc(c.claims, func(_ roster.Box, old Claim) bool { return claim.At-old.At > 2*s.Steady()/claimsPerSteady })
	if len(c.claims) == 0 {
		*c = ClaimSet{claims: map[roster.Box]Claim{}}
	}
	if _, known := c.claims[claim.From.Box]; known || len(c.claims) < maxClaims {
		c.claims[claim.From.Box] = claim
	}
	bySite := map[roster.Site]float64{}
	total := 0.0
	boxes := slices.Sorted(maps.Keys(c.claims))
	for _, box := range boxes {
		site := c.claims[box].From.Site
		rate := c.claims[box].ReadsPerSecond
		if site == home {
			rate *= incumbentBonus
		}
		bySite[site] += rate
		total += rate
	}
	var best Claim
	for _, box := range boxes {
		if other := c.claims[box]; other.From.Site != home && bySite[other.From.Site] >= clearMajority*total && other.ReadsPerSecond > best.ReadsPerSecond {
			best = other
		}
	}
	if best.From.Site != c.leader {
		c.leader = best.From.Site
		c.since = claim.At
	}
	led := claim.At - c.since
	// A holder doesn't know the claimant's link, and takes it for a middling one.
	const usualBytesPerSecond = 45e6
	trip := Trip{Delay: best.Delay, Uplink: true, UplinkBytesPerSecond: usualBytesPerSecond}
	pays := Cost(bySite[c.leader]*led.Seconds())*trip.saved(min(bytes, object.PieceBytes), 1) >= trip.saved(bytes, 0)
	fits := best.From.DiskBytes == 0 || float64(bytes) <= diskShare*float64(best.From.DiskBytes)
	if c.leader != claim.From.Site || led < s.Steady() || !pays || !fits {
		return "", ""
	}
	return best.From.Box, fmt.Sprintf("%s has made %.0f%% of this floor copy's demand, %.1f reads a second, for %s",
		c.leader, 100*bySite[c.leader]/total, bySite[c.leader], led.Round(time.Second))
}
