//go:build linux

package main

import (
	"fmt"
	"slices"
	"time"
)

// sequelName is the episode that gives up acknowledged versions. Few rules could be stated across it, so it is played after the
// reading back, with clients and a record of its own.
const sequelName = "give-up"

// giveUp cuts one trusted box off, publishes without it, kills all the others, and forces a recovery on it.
// Riders roam throughout, and the dead come back afterwards.
func (t *trial) giveUp(d dice) {
	fmt.Printf("%6.1f s  %s\n", t.rec.now(), sequelName)
	earlier := slices.DeleteFunc(slices.Clone(t.saved), func(o *Op) bool { return !t.library.get(o.Sent).kept.Load() })
	t.rec.write(line{Sequel: true})
	t.over.Store(false)
	names := series(plainBucket+"/forked/%d", 12)
	chosen := pick(d, t.trustedBoxes)
	others := t.net.where(func(b *box) bool { return !b.Ordinary && b.Site != chosen.Site })
	write := func(names []string, at []*box) (puts []*Op) {
		for _, name := range names {
			var op *Op
			until(resumedIn, func() bool {
				op = t.put(name, d)
				return t.do(op, pick(d, at), extras{}).acked()
			})
			if !op.acked() {
				t.net.fault(Fault{Kind: "stuck", Note: fmt.Sprint("no publish was taken for ", resumedIn)})
				break
			}
			puts = append(puts, op)
		}
		return puts
	}
	write(names[:9], others)
	for i := range 12 {
		style := []string{"header", "etag", "cookie"}[i%3]
		t.loop(0.1, t.newRider(fmt.Sprint(style, i), style, names).step)
	}
	sleep(d, 2, 3)

	t.net.cut(chosen.Site)
	doomed := write(names[3:], others)
	t.do(&Op{Kind: "delete", Name: names[2]}, pick(d, others), extras{})
	sleep(d, 5, 7)
	t.all(t.trustedBoxes, t.net.kill)
	if !t.recordRecovery(chosen) {
		return
	}
	t.net.revive(chosen)
	t.net.cut()
	sleep(d, 15, 18)
	t.all(others, t.net.revive)
	sleep(d, 5, 8)
	write(names[6:10], t.trustedBoxes)
	t.mend()
	t.confirmRecovery(chosen)
	time.Sleep((visibleIn + 1) * time.Second)
	t.over.Store(true)
	t.clients.Wait()

	each(sample(d, t.net.Boxes, 40), 8, func(b *box) {
		for _, name := range names {
			t.readBack(name, 0, b, true)
		}
	})
	each(sample(d, earlier, 500), 8, func(saved *Op) {
		if op, x := t.finalRead(saved.Name, saved.Version); op != nil {
			op.Want = saved.Sent
			t.do(op, pick(t.dice(), t.net.Boxes), x)
		}
	})
	t.searchForFiles(doomed)
}

// searchForFiles records which of these puts are in lost+found, once all are or the time is up.
func (t *trial) searchForFiles(puts []*Op) {
	var found []*Op
	until(repairedIn*time.Second, func() bool {
		found = t.lostAndFound()
		return !slices.ContainsFunc(puts, func(put *Op) bool {
			return !slices.ContainsFunc(found, func(op *Op) bool { return op.Got == put.Sent })
		})
	})
	for _, op := range found {
		if op.Flaw == "" {
			t.rec.write(line{Copy: &Copy{What: "found", T: op.T1, Box: op.Box, Content: op.Got}})
		}
	}
}
