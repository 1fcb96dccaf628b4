package snapshot

import (
	"math"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	// maxWindow pages in flight keep a far link busy: 4 MB a round trip is 400 Mbit/s at 80 ms.
	maxWindow   = 32
	firstWindow = 4
	// A page that took maxQueueing longer than the quickest halves the window, so that a thin link's queue stays short.
	maxQueueing = 2 * time.Second
	// slowBytesPerS is 4 Mbit/s, which takes three minutes over the target's catalogue. Below it, another source is tried.
	slowBytesPerS = 512 << 10
	// A source is judged over judgeTime. Each trial doubles the time until the next, up to maxTrialGap.
	judgeTime   = 5 * time.Second
	firstGap    = 30 * time.Second
	maxTrialGap = time.Hour
	// A trial must be trialGain times as fast. On a thin uplink none is, and the box goes back to the source that its site shares.
	trialGain = 4
	// rateMemory is how much of a source's best rate still counts after each judging, so that a dip is not taken for its worth.
	rateMemory = 0.9
)

// A pace decides how many pages a box asks for at once, and when it tries another source. It is pure.
//
// A thin link and a stolen source look alike, and differ only in whether another source does better. So a box whose
// source is slow tries a spare for a while, and stays there only if that is much faster. If it is slow too, the box tries its home again.
type pace struct {
	window   int
	quickest time.Duration
	// prefer is the source to be asked first, if any. home is the one that the box first left for a spare.
	prefer, anchor roster.Box

	// bytes have come since the stretch began, of pages that were asked for after the last change of source.
	changed, began time.Time
	bytes          int
	windowThen     int

	// usualRate is the best that the usual source has lately given, and left is that source, during a trial of another.
	usualRate  float64
	left       roster.Box
	leftWindow int
	gap        time.Duration
	nextTrial  time.Time // zero until a source has been slow
	// turn, from 0 to 1, is this box's place among its site-mates' trials.
	turn float64
}

func newPace(turn float64) pace {
	return pace{window: firstWindow, windowThen: firstWindow, quickest: math.MaxInt64, gap: firstGap, turn: turn}
}

// An arrival is a page that came from another box.
type arrival struct {
	source      roster.Box
	bytes       int
	asked, came time.Time
	// mates is how many boxes this one's site has, if the source is among them, and otherwise zero.
	mates int
	// spare is another box that could be tried, if there is one.
	spare roster.Box
}

// note takes each arrival as the page is used.
func (p *pace) note(a arrival, now time.Time) {
	if !a.asked.After(p.changed) {
		p.began = now // the wait for it says nothing of the present source
		return
	}
	took := a.came.Sub(a.asked)
	p.quickest = min(p.quickest, took)
	if took-p.quickest > maxQueueing {
		p.window = max(1, p.window/2)
	} else {
		p.window = min(maxWindow, p.window+1)
	}
	if p.began.IsZero() {
		p.began = a.asked
	}
	p.bytes += a.bytes
	if lasted := now.Sub(p.began); lasted >= judgeTime {
		p.judge(a, float64(p.bytes)/lasted.Seconds(), now)
		p.began = now
		p.bytes = 0
		p.windowThen = p.window
	}
}

func (p *pace) judge(a arrival, bytesPerS float64, now time.Time) {
	if p.left != "" {
		p.endTrial(bytesPerS, now)
		return
	}
	p.usualRate = max(bytesPerS, rateMemory*p.usualRate)
	// A far link is slow until the window has opened, but no round trip takes seconds.
	stillWidening := p.window > p.windowThen && p.quickest < maxQueueing
	if bytesPerS >= slowBytesPerS || stillWidening {
		return
	}
	if p.nextTrial.IsZero() {
		// To go round a site-mate has pages cross the uplink again. So a site makes as many trials as one box would.
		round := time.Duration(a.mates) * firstGap
		p.gap = max(p.gap, round)
		p.nextTrial = now.Add(time.Duration(p.turn * float64(round)))
	}
	if now.Before(p.nextTrial) || a.spare == "" {
		return
	}
	if p.anchor == "" || p.prefer == p.anchor {
		p.anchor = a.source
		p.prefer = a.spare
	} else {
		p.prefer = p.anchor
	}
	p.left = a.source
	p.changed = now
	p.leftWindow = p.window
	p.window = 1 // a good source soon widens it, and on a thin uplink the trial costs a few pages
}

func (p *pace) endTrial(bytesPerS float64, now time.Time) {
	enough := min(trialGain*p.usualRate, slowBytesPerS)
	if p.prefer == p.anchor {
		enough = p.usualRate / 2
	}
	if bytesPerS >= enough {
		p.usualRate = bytesPerS
	} else {
		p.prefer = p.left
		p.window = p.leftWindow
		p.changed = now
	}
	p.left = ""
	p.nextTrial = now.Add(p.gap)
	p.gap = min(2*p.gap, maxTrialGap)
}
