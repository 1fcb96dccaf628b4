//go:build faults

package faults

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// The steps by which a floor copy arrives or leaves, as a disk shows them.
var steps = []struct {
	name, folder string
	appears      bool
}{
	{name: "staged", folder: "staging", appears: true},
	{name: "sealed", folder: "floor", appears: true},
	{name: "let go", folder: "floor", appears: false},
}

// awaitStep waits until some box takes a step, and returns that box at once. It returns nil if none does.
func (tr *trial) awaitStep(folder string, appears bool, patience time.Duration) *harness.Box {
	before := map[*harness.Box][]string{}
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(500 * time.Microsecond) {
		for _, b := range tr.running() {
			was, known := before[b]
			now := list(filepath.Join(b.DataDir, folder))
			more := now
			less := was
			if !appears {
				more = was
				less = now
			}
			if known && slices.ContainsFunc(more, func(name string) bool { return !slices.Contains(less, name) }) {
				return b
			}
			before[b] = now
		}
	}
	return nil
}

// killAt provokes a step three times. It kills the box that has just taken it, then all the others, and then everyone.
func (tr *trial) killAt(folder string, appears bool, provoke func()) {
	for round := range 3 {
		provoke()
		b := tr.awaitStep(folder, appears, 2*time.Minute)
		if b == nil {
			tr.t.Fatalf("nothing happened in any %s folder", folder)
		}
		tr.kill([][]*harness.Box{{b}, without(tr.Boxes, b), tr.Boxes}[round]...)
		time.Sleep(time.Second)
		tr.revive(tr.Boxes...)
	}
}

func TestKillsAtEachStepOfAPublish(t *testing.T) {
	tr := begin(t, 4, 2)
	tr.stock("shelf", 6, mixed)
	tr.readers()
	publishes := tr.newWorkers()
	launch := func(size int) (publisher *harness.Box, done chan struct{}) {
		publisher = pick(tr.random, tr.Boxes)
		done = make(chan struct{})
		name := pick(tr.random, republished)
		tr.publish(publisher, name, 100) // there is a leader again
		publishes.workers.Go(func() {
			defer close(done)
			time.Sleep(50 * time.Millisecond)
			tr.write(publisher, judge.Write{Kind: judge.Put, Name: name}, size, "")
		})
		return publisher, done
	}
	for _, step := range steps[:2] {
		tr.killAt(step.folder, step.appears, func() { launch(4_000_000) })
	}

	// From the first seal on, the steps are in the ledger, and can be told apart only by time.
	for i := range 24 {
		leader := tr.voters()[0]
		publisher, done := launch(100_000)
		tr.awaitStep("floor", true, time.Minute)
		if i < 21 {
			time.Sleep(time.Duration(i) * 12 * time.Millisecond)
		} else {
			<-done
		}
		tr.kill([][]*harness.Box{{publisher}, {leader}, tr.Boxes}[i%3]...)
		tr.revive(tr.Boxes...)
	}

	// These are refused only after their bytes are on three disks.
	for i := range 6 {
		publisher, _ := launch(0)
		publishes.workers.Wait()
		name := tr.publish(publisher, "taken/name", 100).Name
		publishes.workers.Go(func() {
			time.Sleep(50 * time.Millisecond)
			tr.write(publisher, judge.Write{Kind: judge.Put, Name: name, IfAbsent: true}, 100_000, "")
		})
		holder := tr.awaitStep("floor", true, time.Minute)
		time.Sleep(time.Duration(i) * 20 * time.Millisecond)
		tr.kill(holder)
		publishes.workers.Wait()
		tr.revive(holder)
	}
	tr.finish()
}

func TestKillsAtEachStepOfAMigration(t *testing.T) {
	t.Parallel()
	for _, step := range steps {
		t.Run(step.name, func(t *testing.T) {
			tr := begin(t, 5, 1)
			objects := tr.stock("moving", 12, always(300_000))
			tr.killAt(step.folder, step.appears, func() {
				// Each object is wanted only where it has no floor copy.
				tr.stopLoad()
				workers := tr.newWorkers()
				for _, w := range objects {
					c := tr.newClient(judge.Header)
					b := pick(tr.random, without(tr.Boxes, tr.holdersOf(w)...))
					workers.every(readPause, func() { c.get(b, w.Name) })
				}
			})
			tr.finish()
		})
	}
}

func TestKillsAtEachStepOfARepair(t *testing.T) {
	tr := begin(t, 4, 2)
	objects := tr.stock("kept", 24, always(1_000_000))
	tr.readers()
	for _, step := range steps[:2] {
		tr.killAt(step.folder, step.appears, func() {
			tr.awaitFloor(judge.RepairedIn, "the floor")
			b := pick(tr.random, tr.holdersOf(pick(tr.random, objects)))
			tr.kill(b)
			tr.wipe(b)
			tr.revive(b)
		})
	}
	tr.finish()
}
