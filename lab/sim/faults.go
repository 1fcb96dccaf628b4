package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	faultsPerStorm = 12
	// tick is how often faults that have had their time are ended.
	tick = 50 * time.Millisecond
	// longestDelay is the most that noisy weather holds a message, and longestDiskWait the most that a slow disk takes over a step.
	longestDelay    = 3 * time.Second
	longestDiskWait = 400 * time.Millisecond
	// maxDamage is how many disks lose bytes in a run. Three copies can outlive two such losses, however they are
	// timed. The ledger promises to outlive one bad disk at a time, so a storm empties or ages only one.
	maxDamage = 2
)

// sharedFaults is the faults that belong to no one box.
type sharedFaults struct {
	cutUntil   map[link]time.Time // cuts that have ended stay, for reach
	noisyUntil time.Time
	traps      []*trap
	badDisk    bool // in this storm
	healed     time.Time
}

type link struct{ from, to roster.Box }

// A trap strikes whichever box is the next but so many to take a step.
type trap struct {
	step   step
	skip   int
	strike func(*box)
}

// storm strikes a few times a second, or once in a few, while earlier faults are still going on.
func (s *sim) storm(random *rand.Rand) {
	s.wait(upTo(random, 3*time.Second))
	for _, b := range s.boxes {
		if random.IntN(3) > 0 { // the rest keep an older backup, perhaps that of their first moment
			s.backUp(b)
		}
	}
	for range faultsPerStorm {
		if random.IntN(8) == 0 {
			s.spoilDisk(s.victim(random), random)
		} else {
			s.locked(func() { s.strikeLocked(random) })
		}
		s.wait(upTo(random, pick(random, []time.Duration{50 * time.Millisecond, time.Second, 2 * time.Second, 12 * time.Second})))
	}
}

// victim is any box, but often the leader.
func (s *sim) victim(random *rand.Rand) *box {
	victim := pick(random, s.boxes)
	leader := random.IntN(3) == 0
	if at := slices.IndexFunc(s.boxes, func(b *box) bool { return b.Box == s.boxes[0].run.ledger.Status().Leader }); leader && at >= 0 {
		return s.boxes[at]
	}
	return victim
}

func (s *sim) strikeLocked(random *rand.Rand) {
	b := s.victim(random)
	// Some faults outlast an election, some a lease, and some the grace before a repair.
	length := upTo(random, pick(random, []time.Duration{time.Second, 5 * time.Second, 15 * time.Second, time.Minute}))
	until := time.Now().Add(length)
	site := slices.DeleteFunc(slices.Clone(s.boxes), func(other *box) bool { return other.Site != b.Site })
	group := pick(random, [][]*box{{b}, {b}, {b, pick(random, s.boxes)}, site})
	stop := pick(random, []func(*box, time.Duration){s.kill, s.cutPower, s.pause})

	switch random.IntN(15) {
	case 0, 1, 2:
		for _, b := range group {
			stop(b, length)
		}
	case 3:
		for _, b := range s.boxes {
			stop(b, upTo(random, 3*time.Second))
		}
	case 4, 5, 6, 7:
		kind := pick(random, []step{stepWrite, stepRemove, stepCounted, stepCustody, stepPublish, stepChunk, stepRaft})
		s.sharedFaults.traps = append(s.sharedFaults.traps, &trap{
			step:   kind,
			skip:   random.IntN(1 + random.IntN(8)),
			strike: func(b *box) { stop(b, length) },
		})
	case 8:
		s.cut("cuts of a site", site, true, true, until)
	case 9:
		out := random.IntN(2) == 0
		s.cut("one-way cuts", group, out, !out, until)
	case 10:
		s.cut("cuts of some boxes", group, true, true, until)
	case 11:
		s.fault("spells of loss and delay", "all", length)
		s.sharedFaults.noisyUntil = later(s.sharedFaults.noisyUntil, time.Now().Add(length/4))
	case 12:
		if random.IntN(2) == 0 && tame {
			s.fault("slow disks", b.Box, length)
			b.slowUntil = later(b.slowUntil, until)
		} else {
			s.fault("full disks", b.Box, length)
			b.fullUntil = later(b.fullUntil, until)
		}
	case 13:
		s.rot(b, random)
	case 14:
		s.fault("drains", b.Box, length)
		b.drainUntil = until
		s.setDraining(b, true)
	}
}

func (s *sim) fault(what string, where roster.Box, length time.Duration) {
	s.counts["faults: "+what]++
	s.tell("FAULT %s: %s for %v", what, where, length.Round(time.Millisecond))
}

// step springs any trap that is due. A box that is paused by it stops right here.
func (s *sim) step(r *run, kind step) {
	if kind == "" {
		return
	}
	s.locked(func() {
		s.sharedFaults.traps = slices.DeleteFunc(s.sharedFaults.traps, func(t *trap) bool {
			if t.step != kind || !r.running() || r.paused {
				return false
			}
			t.skip--
			if t.skip >= 0 {
				return false
			}
			s.counts["traps at "+string(kind)]++
			s.tell("%s comes to %s", r.Box, kind)
			t.strike(r.box)
			return true
		})
	})
}

func (s *sim) kill(b *box, length time.Duration) {
	if !b.dead {
		s.fault("kills", b.Box, length)
		s.killLocked(b)
		b.until = time.Now().Add(length)
	}
}

func (s *sim) cutPower(b *box, length time.Duration) {
	if !b.dead {
		s.fault("cuts of power", b.Box, length)
		b.disk.LosePower(s.random.IntN(2) == 0)
		s.killLocked(b)
		losePower(b.run.remains, s.random)
		b.boots++
		b.lostPower = time.Now()
		b.had = 0
		b.owes = 0
		b.until = time.Now().Add(length)
	}
}

// pause is SIGSTOP. To the box it is also a jump of its clock: every timer is overdue at once.
func (s *sim) pause(b *box, length time.Duration) {
	if !b.dead && !b.paused {
		s.fault("pauses", b.Box, length)
		s.world.Pause(b.Box)
		freeze(b.process, true)
		b.paused = true
		b.until = time.Now().Add(length)
	}
}

// cut loses what a side sends to the other boxes, or what it is sent, or both.
func (s *sim) cut(what string, side []*box, out, in bool, until time.Time) {
	var names []string
	for _, b := range side {
		names = append(names, string(b.Box))
		for _, other := range s.boxes {
			for i, l := range []link{{b.Box, other.Box}, {other.Box, b.Box}} {
				if !slices.Contains(side, other) && []bool{out, in}[i] {
					s.sharedFaults.cutUntil[l] = later(s.sharedFaults.cutUntil[l], until)
					s.world.CutOneWay(l.from, l.to)
				}
			}
		}
	}
	s.fault(what, roster.Box(strings.Join(names, "+")), time.Until(until))
}

// rot flips a bit in each of a box's demand copies, and perhaps in each of its floor copies.
func (s *sim) rot(b *box, random *rand.Rand) {
	offset := random.Int()
	s.fault("rot in demand copies", b.Box, 0)
	if offset%2 == 0 {
		b.disk.RotBlocks("demand/", 0, 1)
	} else { // most first chunks stay sound, so rot is also met after an answer has begun
		const blocksApart = 37
		b.disk.RotBlocks("demand/", offset%blocksApart, blocksApart)
	}
	if random.IntN(3) > 0 && s.noteDamage(b) {
		s.fault("rot in floor copies", b.Box, 0)
		b.disk.Rot("floor/", offset)
	}
}

// setDraining has a box ask, if it can, to be emptied or to stay after all.
func (s *sim) setDraining(b *box, draining bool) {
	r := b.run
	if !b.dead {
		s.work.Go(func() {
			become(b.process)
			_ = r.ledger.SetDraining(r.net.Context(), b.Box, draining) // mend looks at what came of it
		})
	}
}

func (s *sim) backUp(b *box) {
	synctest.Wait()
	s.locked(func() { b.backup = b.disk.Clone() })
	if err := s.files.replace(b.ledgerDir+".old", b.ledgerDir); err != nil {
		s.t.Fatal(err)
	}
}

// spoilDisk kills a box, which will come back with an old disk, an empty one, or rot in its ledger.
func (s *sim) spoilDisk(b *box, random *rand.Rand) {
	length := upTo(random, 5*time.Second)
	kind := random.IntN(4)
	var spoilLedger func() error
	s.locked(func() {
		if s.sharedFaults.badDisk || !s.noteDamage(b) {
			return
		}
		s.sharedFaults.badDisk = true
		s.kill(b, length)
		b.owes = b.had
		b.mayAwait = b.everHad
		switch {
		case kind == 0:
			s.fault("empty disks", b.Box, 0)
			b.disk = emptyDisk()
			spoilLedger = func() error { return s.files.replace(b.ledgerDir, "") }
		case kind == 1 && tame:
			s.fault("rot in the ledger's logs", b.Box, 0)
			spoilLedger = func() error { return rotLog(b.ledgerDir, random) }
		default:
			s.fault("old disks", b.Box, 0)
			b.disk = b.backup.Clone()
			spoilLedger = func() error { return s.files.replace(b.ledgerDir, b.ledgerDir+".old") }
		}
	})
	if spoilLedger != nil {
		s.bury(b)
		if err := spoilLedger(); err != nil {
			s.t.Fatal(err)
		}
	}
}
