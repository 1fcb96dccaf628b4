package sim

import (
	"slices"
	"time"
)

// wait lets time pass, and ends the faults that have had theirs.
func (s *sim) wait(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		time.Sleep(min(tick, time.Until(end)))
		s.mend()
	}
}

func (s *sim) mend() {
	var starting []*box
	s.locked(func() {
		now := time.Now()
		s.world.Heal()
		for l, until := range s.sharedFaults.cutUntil {
			if now.Before(until) {
				s.world.CutOneWay(l.from, l.to)
			}
		}
		for _, b := range s.boxes {
			if !b.dead {
				b.run.reached = append(b.run.reached, progress{b.run.ledger.Position(), now})
				b.run.noteOpenUploads()
			}
			if now.Before(b.fullUntil.Add(2 * tick)) {
				for _, other := range s.boxes {
					b.mayHaveMissed = max(b.mayHaveMissed, other.everHad, other.run.ledger.Position())
				}
			}
			if m, _ := b.run.ledger.Roster().Lookup(b.Box); m.Draining && now.After(b.drainUntil) {
				b.drainUntil = now.Add(time.Second)
				s.setDraining(b, false)
			}
			if b.dead || !now.Before(b.fullUntil) {
				b.disk.RefuseChanges(nil) // a box can't start on a read-only disk, so it is taken to have been mounted again
			}
			switch {
			case now.Before(b.until):
			case b.dead:
				starting = append(starting, b)
			case b.paused:
				s.tell("%s resumes", b.Box)
				b.paused = false
				b.wellSince = now
				s.world.Resume(b.Box)
				freeze(b.process, false)
				s.askAtOnce(b)
			}
		}
	})
	for _, b := range starting {
		s.start(b)
		s.locked(func() { s.askAtOnce(b) })
	}
}

// heal ends every fault.
func (s *sim) heal() {
	s.locked(func() {
		s.tell("all is healed")
		now := time.Now()
		w := &s.sharedFaults
		w.traps = nil
		w.badDisk = false
		w.noisyUntil = earlier(w.noisyUntil, now)
		w.healed = now
		for l, until := range w.cutUntil {
			w.cutUntil[l] = earlier(until, now)
		}
		for _, b := range s.boxes {
			b.until = now
			b.drainUntil = now
			b.fullUntil = earlier(b.fullUntil, now)
			b.slowUntil = earlier(b.slowUntil, now)
		}
	})
	s.mend()
}

func later(a, b time.Time) time.Time   { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }
func earlier(a, b time.Time) time.Time { return slices.MinFunc([]time.Time{a, b}, time.Time.Compare) }
