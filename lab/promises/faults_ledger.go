//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

// resumedIn is how long publishing may stop for, when the voters that are left are enough.
const resumedIn = 45 * time.Second

// awaitPublish records that the network is stuck, unless one of these boxes takes a publish in time.
func (t *trial) awaitPublish(boxes []*box, after string) {
	d := t.dice()
	if !until(resumedIn, func() bool { return t.do(t.put(hotNames[0], d), pick(d, boxes), extras{}).acked() }) {
		t.net.fault(Fault{Kind: "stuck", Note: fmt.Sprintf("no publish was taken for %v after %s", resumedIn, after)})
	}
}

// runningTrusted are the trusted boxes that are up, but for some.
func (t *trial) runningTrusted(but ...*box) []*box {
	return t.net.where(func(b *box) bool { return !b.Ordinary && b.up.Load() && !slices.Contains(but, b) })
}

// loseReceipts cuts a box off just as its writes commit, so that their clients repeat them through the cut and its heal.
// The leader is paused only to hold the proposals in its socket until the cut.
func (t *trial) loseReceipts(d dice) {
	for range 2 {
		leader := t.net.voters()[0]
		b := pick(d, t.net.where(func(b *box) bool { return !b.Ordinary && b.Site != leader.Site }))
		var completions []func()
		for _, name := range hotNames[:6] {
			op := t.put(name, d)
			if u := t.sendInParts(op, b); u != nil {
				completions = append(completions, func() { t.complete(op, u) })
			}
		}
		t.net.pause(leader)
		for _, complete := range completions {
			t.clients.Go(complete)
		}
		sleep(d, 0.5, 0.7)
		t.cutOff([]string{b.Site})
		t.net.revive(leader)
		sleep(d, 12, 16)
		t.net.cut()
		sleep(d, 5, 8)
	}
}

// The system calls that a hung disk holds.
const (
	syncCalls = "fsync,fdatasync"
	allCalls  = syncCalls + ",pread64,pwrite64"
)

// keepStacks saves what a box's goroutines are waiting for, beside its log. Only a trusted box will say.
func (t *trial) keepStacks(b *box) {
	var stacks string
	if t.net.ask(b, "GET", "/debug/pprof/goroutine?debug=1", nil, &stacks) == 200 {
		os.WriteFile(filepath.Join(t.out, "logs", fmt.Sprintf("%s-at-%.0f.stacks", b.Name, t.rec.now())), []byte(stacks), 0o644)
	}
}

// isReplaced is whether all that a box has saved is on three others.
func (t *trial) isReplaced(b *box) bool {
	for id, holders := range t.disks.holders() {
		if slices.Contains(holders, b) && len(holders) < 4 && t.library.get(id).kept.Load() {
			return false
		}
	}
	return true
}

// hangDisk has strace hold a box's syncs, and perhaps its reads and writes too. They give no error. It is often the leader's.
func (t *trial) hangDisk(d dice) {
	victim := pick(d, []*box{t.leader, t.leader, pick(d, t.net.Boxes)})
	calls := pick(d, []string{syncCalls, allCalls})
	tracer := exec.Command("strace", "-f", "-o", os.DevNull, "-p", fmt.Sprint(victim.pid()), "-e", "trace="+calls, "-e", "inject="+calls+":delay_enter=600s")
	began := t.rec.now()
	if err := tracer.Start(); err != nil {
		fmt.Println("NOT CHECKED: a hung disk.", err)
		return
	}
	ended := make(chan error, 1)
	go func() { ended <- tracer.Wait() }()
	t.watchClosely([]*box{victim})
	select {
	case err := <-ended:
		fmt.Println("NOT CHECKED: a hung disk. strace could not attach:", err)
		return
	case <-time.After(5 * time.Second):
	}
	t.awaitPublish(t.runningTrusted(victim), victim.Name+"'s disk hung")
	sleep(d, 32, 36) // so that a read which hangs there runs out of patience
	if calls == allCalls {
		until(time.Duration((began+replacedIn+1-t.rec.now())*float64(time.Second)), func() bool { return t.isReplaced(victim) })
	}
	t.keepStacks(victim)
	tracer.Process.Kill()
	<-ended
	t.net.fault(Fault{Kind: "hang", Box: victim.Name, T0: began, Note: calls})
}

// loseSnapshotMaker wipes the box that made a snapshot which another has just taken. It needs one itself, and may be offered its own.
func (t *trial) loseSnapshotMaker(d dice, takers []*box) {
	taken := regexp.MustCompile(`took a snapshot.* made_by=(\S+)`)
	for _, taker := range takers {
		log, _ := os.ReadFile(taker.Log)
		all := taken.FindAllSubmatch(log, -1)
		if len(all) == 0 {
			continue
		}
		makers := t.net.where(func(b *box) bool { return b.Name == string(all[len(all)-1][1]) })
		for _, maker := range makers {
			t.loseDisk(maker, false)
			t.net.revive(maker)
		}
		t.watchClosely(makers)
		sleep(d, 14, 18)
		return
	}
}

// twoOldDisks has three voters acknowledge writes behind a cut. Two come back on older disks, and meet the two that missed those
// writes, while the third is down. Their credentials tell them that their disks are old, so they must wait for it.
func (t *trial) twoOldDisks(d dice) {
	voters := t.net.voters()
	if len(voters) < 5 {
		return
	}
	majority := voters[2:]
	for _, b := range majority[:2] {
		t.keepOldDisk(b)
	}
	sleep(d, 3, 4)
	t.net.cut(voters[0].Site, voters[1].Site)
	for range 60 { // the old leader's log grows longer than the new one's, with entries that it can't commit
		t.clients.Go(func() { t.net.ask(voters[0], "PATCH", "/v1/buckets/ballast", map[string]any{"no_cookie": true}, nil) })
	}
	sleep(d, 5, 7)
	t.all(majority, t.net.kill)
	for _, b := range majority[:2] {
		t.loseDisk(b, true)
	}
	t.all(majority[:2], t.net.revive)
	t.net.cut()
	t.watchClosely(voters)
	sleep(d, 18, 22)
}

// forceRecovery kills four voters, and makes the last leader the only voter of a new epoch, as the recovery guide says.
// Its log has all that was acknowledged, so nothing may be given up. The others turn up again afterwards.
func (t *trial) forceRecovery(d dice) {
	voters := t.net.voters()
	if len(voters) < 5 {
		return
	}
	chosen := voters[0]
	t.all(voters[:4], t.net.kill)
	sleep(d, 3, 12)
	if !t.recordRecovery(chosen) {
		return
	}
	t.net.revive(chosen)
	if len(t.runningTrusted()) < 3 { // a new epoch takes no write with fewer
		t.all(voters[1:3], t.net.revive)
	}
	t.awaitPublish([]*box{chosen}, "a forced recovery")
	t.confirmRecovery(chosen)
	sleep(d, 12, 16)
}

// confirmRecovery lets releases go on.
func (t *trial) confirmRecovery(b *box) {
	if !until(resumedIn, func() bool { return t.net.ask(b, "POST", "/v1/recovery/confirm", nil, nil)/100 == 2 }) {
		t.net.fault(Fault{Kind: "stuck", Box: b.Name, Note: "the recovery could not be confirmed"})
	}
}

// recordRecovery reports whether a recovery could be forced on a box.
func (t *trial) recordRecovery(b *box) bool {
	began := t.rec.now()
	if out, err := t.recoverOn(b); err != nil {
		t.net.fault(Fault{Kind: "stuck", Box: b.Name, Note: "recover failed: " + out})
		return false
	}
	t.net.fault(Fault{Kind: "recovery", Box: b.Name, T0: began})
	return true
}

// retireVoters drains or revokes up to three voters, one straight after another, and switches each off when its order returns.
// Another may be dead meanwhile. An order may be refused, but publishing must go on. Three trusted boxes are always left.
func (t *trial) retireVoters(d dice) {
	voters := sample(d, t.net.voters(), 5)
	leaving := voters[:max(0, min(3, len(t.runningTrusted())-3, len(voters)-2))]
	gone := slices.Clone(leaving)
	if d.chance(0.5) {
		dead := voters[len(voters)-1]
		gone = append(gone, dead)
		t.net.kill(dead)
		sleep(d, 0, 3)
	}
	revoke := d.chance(0.5)
	for _, b := range leaving {
		if revoke && t.holdsLastCopy(b, leaving) {
			continue
		}
		began := t.rec.now()
		if t.orderOut(b, pick(d, t.runningTrusted(gone...)), revoke) {
			t.switchOff(b, began, revoke)
		} else {
			t.net.fault(Fault{Kind: "stayed", Box: b.Name, T0: began})
		}
	}
	t.awaitPublish(t.runningTrusted(), "voters were retired")
	sleep(d, 12, 16)
}

// orderOut revokes or drains a box at another, and reports whether that was done. A drain that isn't is called off.
func (t *trial) orderOut(b, other *box, revoke bool) bool {
	status := 0
	until(time.Minute, func() bool {
		if revoke {
			status = t.net.ask(other, "DELETE", "/v1/boxes/"+b.Name, nil, nil)
		} else {
			status = t.net.ask(other, "POST", "/v1/drain/"+b.Name, nil, nil)
		}
		return status != 0 && status < 500
	})
	if status/100 != 2 && !revoke {
		t.net.ask(other, "DELETE", "/v1/drain/"+b.Name, nil, nil)
	}
	return status/100 == 2
}

// holdsLastCopy is whether a box has a saved content that only these boxes have.
func (t *trial) holdsLastCopy(b *box, among []*box) bool {
	for id, holders := range t.disks.holders() {
		elsewhere := slices.ContainsFunc(holders, func(holder *box) bool { return !slices.Contains(among, holder) })
		if slices.Contains(holders, b) && !elsewhere && t.library.get(id).kept.Load() {
			return true
		}
	}
	return false
}

// revokedNote marks a box that was retired with no drain.
const revokedNote = "revoked"

// switchOff ends a box for good. It has been owed nothing since it was told to leave. A revoked box's copies are lost.
func (t *trial) switchOff(b *box, since float64, isRevoked bool) {
	b.retired.Store(true)
	t.net.kill(b)
	fault := Fault{Kind: "retired", Box: b.Name, T0: since}
	if isRevoked {
		t.disks.replace(b, "")
		fault.Note = revokedNote
	} else {
		t.disks.retire(b)
	}
	t.net.fault(fault)
}
