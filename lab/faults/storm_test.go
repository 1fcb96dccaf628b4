package faults

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

func TestAShortStorm(t *testing.T) {
	tr := begin(t, 3, 2)
	tr.load()
	tr.storm(15 * time.Second)
	tr.finish()
}

// storm piles up random faults for a while, and then ends them all. It damages two disks at most, since
// three could hold all of a version. The floor must be whole before it, and is whole after it.
func (tr *trial) storm(length time.Duration) {
	random := tr.random
	end := time.Now().Add(length)
	defer tr.jumpClocks()()
	var damaged []*harness.Box
	mayDamage := func(b *harness.Box) bool {
		if !slices.Contains(damaged, b) && len(damaged) < judge.FloorBoxes-1 {
			damaged = append(damaged, b)
		}
		return slices.Contains(damaged, b)
	}
	for time.Now().Before(end) {
		running := tr.running()
		if len(running) <= len(tr.Boxes)/2 {
			tr.revive(shuffled(random, without(tr.Boxes, running...))[:(len(tr.Boxes)-len(running)+1)/2]...)
			time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
			continue
		}
		b := pick(random, running)
		if random.IntN(3) == 0 {
			b = tr.voters()[0]
		}
		switch n := random.IntN(24); {
		case n < 3:
			tr.kill(b)
			tr.backUp(b)
		case n < 5:
			tr.pause(b)
		case n < 6:
			tr.kill(tr.Site(b.Site)...)
		case n < 7:
			tr.pause(tr.Site(b.Site)...)
		case n < 8:
			tr.kill(tr.Boxes...)
			tr.revive(tr.Boxes...)
		case n < 11:
			sites := shuffled(random, tr.sites())
			tr.cut(sites[:1+random.IntN(len(sites)/2)]...)
		case n < 13:
			tr.heal()
		case n < 15 && mayDamage(b):
			tr.kill(b)
			tr.wipe(b)
			tr.revive(b)
		case n < 17 && tr.backups[b] != "" && mayDamage(b):
			tr.kill(b)
			tr.restore(b)
			tr.revive(b)
		case n < 18 && tr.state(b) == "" && mayDamage(b):
			holders := tr.audit.holders()
			held := slices.DeleteFunc(shuffled(random, tr.liveFiles()), func(w saved) bool { return !slices.Contains(holders[w.id], b.Name) })
			tr.corrupt(b, held[:min(len(held), 3)]...)
		case n < 21:
			tr.revive(tr.Boxes...)
		default:
			tr.revive(pick(random, tr.Boxes))
		}
		// Mostly in quick succession, but some last beyond a lease, and a few beyond a holder's grace.
		time.Sleep(min(time.Until(end), pick(random, []time.Duration{0, 300, 1000, 1000, 2000, 2000, 4000, 4000, 8000, 13_000, 13_000, 35_000})*time.Millisecond))
	}
	tr.mend()
	tr.awaitFloor(judge.RepairedIn, "the floor after a storm")
	// The disks can't show that the record of each version is safe again, but a publish shows that there is a leader.
	tr.publish(pick(random, tr.Boxes), "after/storm", 100)
	for _, b := range tr.Boxes {
		b.AwaitReady()
	}
}
