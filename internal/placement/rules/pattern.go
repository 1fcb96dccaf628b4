package rules

import (
	"math"
	"slices"
	"time"
)

const (
	// A read is taken to be a step from each of the pattern's last recentVisits, if that was within longestPause.
	// Requests name no client, so most such pairs are of two readers. Their steps seldom repeat, and drop out.
	recentVisits = 64
	longestPause = 12 * time.Second // which outlasts a film's segment
	// A pattern counts stepSlots steps. One that finds its slot taken wears the holder's count down by slotWear.
	stepSlots = 1024
	slotWear  = 0.25
	// The counts are halved when they cover stepMemory reads, and begin as if priorVisits had led nowhere.
	stepMemory  = 2048
	priorVisits = 8
	// The usual steps are the commonest that follow at least leastStepShare of reads. More would mostly be
	// chance meetings of readers in one busy area. They are chosen again after visitsPerChoice reads.
	maxUsualSteps   = 12
	leastStepShare  = 0.02
	visitsPerChoice = 8
)

// A step turns one name's numbers into another's. Each is halved, kept or doubled, and then has an offset added.
type step struct {
	offsets [maxNumbers]int32
	shifts  [maxNumbers]int8
}

func shifted(number int64, shift int8) int64 { return number << (shift + 1) >> 1 }

func distance(a, b int64) int64 { return max(a-b, b-a) }

// stepBetween finds the step with the least offsets. It reports false if they are too large.
func stepBetween(from, to coordinates) (s step, ok bool) {
	for i := range from {
		if from[i] == to[i] { // as most are, or are missing
			continue
		}
		for _, shift := range [...]int8{-1, 1} {
			// Among small numbers, the next is also the double.
			if gap := distance(shifted(from[i], s.shifts[i]), to[i]); gap > 1 && distance(shifted(from[i], shift), to[i]) < gap {
				s.shifts[i] = shift
			}
		}
		base := shifted(from[i], s.shifts[i])
		if distance(base, to[i]) > math.MaxInt32 {
			return step{}, false
		}
		s.offsets[i] = int32(to[i] - base)
	}
	return s, true
}

func (s step) from(numbers coordinates) coordinates {
	for i, number := range numbers {
		numbers[i] = shifted(number, s.shifts[i]) + int64(s.offsets[i])
	}
	return numbers
}

func (s step) slot() int {
	const golden = 0x9e3779b97f4a7c15 // Fibonacci hashing
	var hash uint64
	for i := range s.offsets {
		hash = (hash ^ hash>>32 + uint64(s.offsets[i])<<2 + uint64(s.shifts[i]+1)) * golden
	}
	return int(hash >> 32 % stepSlots)
}

// A countedStep is a step and how often it was taken: in all, or among a pattern's usual ones for each read.
type countedStep struct {
	step
	taken float32
}

// A place is a name: a hash of its text, and its numbers.
type place struct {
	text    uint64
	numbers coordinates
}

type visit struct {
	place
	at time.Duration
}

// A pattern is what is known of the steps between names of one shape.
type pattern struct {
	widths widths
	recent [recentVisits]visit
	visits int
	// counts cover the last so many reads.
	counts [stepSlots]countedStep
	reads  float32
	// usual has the steps that are taken most. reach grows as a few of them explain more of the reads.
	usual []countedStep
	reach float32
}

func (p *pattern) hasVisited(at place, now time.Duration) bool {
	for i := range p.recent {
		if v := &p.recent[i]; v.numbers[0] == at.numbers[0] && v.place == at && now-v.at < longestPause {
			return true
		}
	}
	return false
}

// visit counts the steps that may have led to a name. It reports false, and counts none, if the name was only just read before.
func (p *pattern) visit(name *numberedName, now time.Duration) bool {
	here := place{text: name.text(0), numbers: name.numbers}
	if p.hasVisited(here, now) {
		return false
	}
	for i := range p.recent {
		v := &p.recent[i]
		if v.text != here.text || now-v.at >= longestPause {
			continue
		}
		if s, ok := stepBetween(v.numbers, here.numbers); ok {
			p.count(s)
		}
	}
	p.widths.learn(name)
	p.recent[p.visits%recentVisits] = visit{place: here, at: now}
	p.visits++
	p.reads++
	if p.visits%visitsPerChoice == 0 {
		p.choose()
	}
	return true
}

func (p *pattern) count(s step) {
	switch c := &p.counts[s.slot()]; {
	case c.step == s:
		c.taken++
	case c.taken <= 1:
		*c = countedStep{step: s, taken: 1}
	default:
		c.taken -= slotWear
	}
}

// rank puts a step among the usual ones, behind those that are taken as often. Among names that are read
// in no order hundreds are offered, and sorting them all took a fourteenth of a busy box.
func (p *pattern) rank(s *step, share float32) {
	at := len(p.usual)
	for at > 0 && p.usual[at-1].taken < share {
		at--
	}
	if at < maxUsualSteps {
		p.usual = slices.Insert(p.usual[:min(len(p.usual), maxUsualSteps-1)], at, countedStep{step: *s, taken: share})
	}
}

// choose finds the usual steps, and lets old counts fade.
func (p *pattern) choose() {
	p.usual = p.usual[:0]
	for i := range p.counts {
		// Any two reads make a step, so the first time that it is taken shows nothing.
		if share := (p.counts[i].taken - 1) / (p.reads + priorVisits); share >= leastStepShare {
			p.rank(&p.counts[i].step, share)
		}
	}
	p.reach = 0
	for _, s := range p.usual {
		p.reach += s.taken * s.taken
	}
	if p.reads >= stepMemory {
		p.reads /= 2
		for i := range p.counts {
			p.counts[i].taken /= 2
		}
	}
}
