package admission

import (
	"math"
	"time"
)

// A kind is a sort of work. Each has its own turns and its own line, so a flood of one shuts out no other.
type kind int

const (
	request kind = iota // any, before it is known what it will cost
	smallHit
	hit
	longHit
	smallMiss
	miss
	longMiss
	reserved // a miss of any size that is to have a place in the reserve
	kinds
)

// leastTurns are each kind's in a round, however long rounds take. Each comes to about a millisecond of a core.
var leastTurns = [kinds]int{request: 32, smallHit: 16, hit: 4, longHit: 1, smallMiss: 2, miss: 1, longMiss: 1, reserved: 1}

const (
	// While rounds are quick they have mostScale times as many turns. That spares a busy box most of its rounds.
	mostScale = 64
	// The reads' scale is cut in proportion by a round that is longer than quickRound. It doubles in each
	// doublingTime of quick ones, of which one counts for a tenth at most: a miss's cost comes rounds later.
	quickRound   = 25 * time.Millisecond
	doublingTime = 100 * time.Millisecond
	// The requests' scale keeps rounds at about longRound. Long ones would answer in gusts, between
	// which clients open connections that they then close.
	longRound = 60 * time.Millisecond

	// The different starts that may be awaited are the scale times leastPlaces, or in an overload of the CPU times leastPlacesInOverload. A miss
	// costs a site-mate too, whose rounds this box can't see, and which may be as short of CPU.
	leastPlaces           = 128
	leastPlacesInOverload = 32

	// While requests are left waiting, misses have their turns only in one round of mostYields. But each
	// refusalsPerTurn refusals earn all reads their least turns, up to mostOwed times in a round. So a flood
	// that is mostly refused leaves them a share.
	mostYields      = 8
	refusalsPerTurn = 32
	mostOwed        = 8
)

// A pace is how much a round may begin. The zero value allows the most.
type pace struct {
	reads, requests scale
	// round is how long rounds have lately taken, and endedAt is when the last did.
	round   time.Duration
	endedAt time.Time
	// yields counts the rounds in a row that have had no turns for misses, before which shedBefore reads had been refused.
	yields     int
	shedBefore int64
	// owed is the least scale for reads in this round, which the refusals since then have earned.
	owed float64
}

// A scale is from 1 to mostScale. It is kept as what it lacks of the most.
type scale float64

func (s scale) times() float64 { return mostScale - float64(s) }

func (s *scale) multiply(by float64) { *s = scale(mostScale - min(max(s.times()*by, 1), mostScale)) }

func (p *pace) turns(k kind) int {
	switch {
	case k == request:
		return int(float64(leastTurns[k]) * p.requests.times())
	case k >= smallMiss && p.yields > 0:
		return 0
	}
	return int(float64(leastTurns[k]) * max(p.reads.times(), p.owed))
}

func (p *pace) places(isShortOfCPU bool) int {
	if isShortOfCPU {
		return int(leastPlacesInOverload * p.reads.times())
	}
	return min(int(leastPlaces*p.reads.times()), maxPlaces)
}

// noteRound takes the length of one that has just ended.
func (p *pace) noteRound(round time.Duration, now time.Time) {
	p.round += (min(round, time.Second) - p.round) / 8
	if round > quickRound {
		p.reads.multiply(float64(quickRound) / float64(round))
	} else if p.round < quickRound {
		credit := min(now.Sub(p.endedAt), doublingTime/10)
		p.reads.multiply(math.Exp2(float64(credit) / float64(doublingTime)))
	}
	p.requests.multiply(float64(longRound) / float64(max(round, longRound/2)))
	p.endedAt = now
}

// noteCrowd decides whether misses have turns in the round that is beginning. shed counts all refusals.
func (p *pace) noteCrowd(areRequestsWaiting bool, shed int64) {
	p.yields++
	p.owed = min(float64(shed-p.shedBefore)/refusalsPerTurn, mostOwed)
	if !areRequestsWaiting || p.yields == mostYields || p.owed >= 1 {
		p.yields = 0
		p.shedBefore = shed
	}
}
