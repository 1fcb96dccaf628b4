//go:build faults

package faults

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

func always(size int) func(*rand.Rand) int { return func(*rand.Rand) int { return size } }

// arrivals counts the copies of some writes that have ever appeared.
func (a *audit) arrivals(writes []saved) (count int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lookLocked()
	for _, h := range a.holdings {
		if slices.ContainsFunc(writes, func(w saved) bool { return w.id == h.Write }) {
			count++
		}
	}
	return count
}

// holdersOf lists the boxes whose disks have a write's floor copy.
func (tr *trial) holdersOf(w saved) []*harness.Box {
	names := tr.audit.holders()[w.id]
	return tr.Where(func(b *harness.Box) bool { return slices.Contains(names, b.Name) })
}

// byCopies lists the boxes, from the one with the fewest floor copies to the one with the most.
func (tr *trial) byCopies() []*harness.Box {
	return slices.SortedFunc(slices.Values(tr.Boxes), func(a, b *harness.Box) int { return len(list(floorOf(a))) - len(list(floorOf(b))) })
}

func (tr *trial) busiestSite() string { return tr.byCopies()[len(tr.Boxes)-1].Site }

func (tr *trial) fileOf(b *harness.Box, w saved) string {
	tr.audit.mu.Lock()
	defer tr.audit.mu.Unlock()
	for name, id := range tr.audit.disks[b].files {
		if id == w.id {
			return name
		}
	}
	return ""
}

// Every box wakes with a floor copy of the same versions, as it might from an old disk. Of half the
// versions the first three holders have none, so that nobody has a better claim than anybody else.
func TestFiftyHoldersLetGoAtOnce(t *testing.T) {
	tr := begin(t, 11, 5)
	objects := tr.stock("crowded", 12, always(1_500_000))
	tr.kill(tr.Boxes...)
	for i, w := range objects {
		first := tr.holdersOf(w)
		name := tr.fileOf(first[0], w)
		content, err := os.ReadFile(filepath.Join(floorOf(first[0]), name))
		harness.Must(t, err)
		for _, b := range without(tr.Boxes, first...) {
			harness.Must(t, os.WriteFile(filepath.Join(floorOf(b), name), content, 0o644))
		}
		for _, b := range first[:len(first)*(i%2)] {
			harness.Must(t, os.Remove(filepath.Join(floorOf(b), tr.fileOf(b, w))))
		}
		if holders := tr.holdersOf(w); len(holders) < 50 {
			t.Fatalf("only %d holders", len(holders))
		}
	}
	tr.revive(tr.Boxes...)
	tr.readers()

	// A box that has just let one copy go is in the middle of deciding about the others.
	var frozen []*harness.Box
	had := map[*harness.Box]int{}
	for end := time.Now().Add(time.Minute); len(frozen) < 15 && time.Now().Before(end); time.Sleep(time.Millisecond) {
		for _, b := range without(tr.Boxes, frozen...) {
			if has := len(list(floorOf(b))); has < had[b] && has > 0 {
				tr.pause(b)
				frozen = append(frozen, b)
			} else {
				had[b] = has
			}
		}
	}
	if len(frozen) < 15 {
		t.Fatalf("only %d boxes were caught letting go", len(frozen))
	}
	for i := range 8 {
		tr.cut(shuffled(tr.random, tr.sites())[:1+tr.random.IntN(5)]...)
		time.Sleep(20 * time.Second)
		tr.revive(frozen[i])
	}
	tr.finish()
}

// The rot is in copies that have been served, whole, and their files' times don't show it.
func TestRotUnderARunningBox(t *testing.T) {
	tr := begin(t, 4, 2)
	tr.load()
	for _, size := range []int{1000, 200_000, 6_000_000} {
		objects := tr.stock(fmt.Sprint("rotting/", size), 2, always(size))
		for _, b := range tr.Boxes {
			for _, w := range objects {
				tr.awaitServed(b, w)
				tr.awaitServed(b, w)
			}
		}
		one := tr.holdersOf(objects[0])
		two := tr.holdersOf(objects[1])
		tr.corrupt(one[0], objects[0])
		tr.corrupt(two[0], objects[1])
		tr.corrupt(two[1], objects[1])
		for _, b := range tr.Boxes {
			if r := tr.newClient(judge.Nothing).get(b, objects[1].Name); r.Content != objects[1].id || r.Broken {
				t.Errorf("a good copy is left, and yet %v", &r)
			}
		}
		tr.awaitFloor(judge.RepairedIn, "replacing rot")
	}
	tr.finish()
}

// Two copies rot with nobody reading them, and a fourth turns up. Whoever counts the rotten ones will let a good one go.
func TestARottenCopyVouchesForNoOne(t *testing.T) {
	tr := begin(t, 5, 1)
	objects := tr.stock("kept", 30, always(200_000))
	spare := tr.byCopies()[0]
	tr.kill(spare)
	for _, w := range objects {
		if holders := tr.holdersOf(w); !slices.Contains(holders, spare) {
			name := tr.fileOf(holders[2], w)
			harness.Must(t, os.Link(filepath.Join(floorOf(holders[2]), name), filepath.Join(floorOf(spare), name)))
			tr.note("rot")
			tr.audit.rot(holders[0], []saved{w}, tr.flip)
			tr.audit.rot(holders[1], []saved{w}, tr.flip)
		}
	}
	tr.revive(spare)
	// The judge forgives a count made just before a disk was damaged. Here none was made.
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		holders := tr.audit.holders()
		for _, w := range objects {
			if len(holders[w.id]) < 2 {
				t.Fatalf("%v is only on %v", &w.Write, holders[w.id])
			}
		}
	}
	tr.readers()
	tr.finish()
}

func TestASiteGoesDarkForGood(t *testing.T) {
	// The grace for a silent holder is 30 s, and the rest is the usual time for a repair.
	const replacedIn = 30*time.Second + judge.RepairedIn
	tr := begin(t, 5, 2)
	objects := tr.stock("idle", 150, mixed)
	tr.load()
	dark := tr.Site(tr.busiestSite())
	lost := slices.DeleteFunc(slices.Clone(objects), func(w saved) bool { return len(without(tr.holdersOf(w), dark...)) == judge.FloorBoxes })
	before := tr.audit.arrivals(objects)
	tr.cut(dark[0].Site)
	tr.kill(dark...)
	tr.awaitFloor(replacedIn, "a floor without the dark site")
	if made := tr.audit.arrivals(objects) - before; made > len(lost)*5/4 {
		t.Errorf("%d copies were made to replace %d", made, len(lost))
	} else {
		t.Logf("%d copies were made to replace %d", made, len(lost))
	}
	tr.wipe(dark[0]) // for good: what comes back to be counted at the end is empty
	tr.wipe(dark[1])
	tr.finish()
}

func TestAFlappingSiteStartsNoCopying(t *testing.T) {
	tr := begin(t, 5, 2)
	objects := tr.stock("idle", 100, mixed)
	tr.load()
	before := tr.audit.arrivals(objects)
	site := tr.busiestSite()
	for i := range 10 {
		switch i % 3 {
		case 0:
			tr.cut(site)
		case 1:
			tr.pause(tr.Site(site)...)
		case 2:
			tr.kill(tr.Site(site)...)
		}
		time.Sleep(12 * time.Second)
		tr.mend()
		time.Sleep(5 * time.Second)
	}
	if made := tr.audit.arrivals(objects) - before; made > 0 {
		t.Errorf("outages of 12 s had %d copies made", made)
	}
	tr.finish()
}
