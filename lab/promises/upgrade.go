//go:build linux

package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// upgradeOverIn is how long the ledger is given to take up its new rules, once every box runs the new build.
const upgradeOverIn = 2 * time.Minute

// program is the build whose commands are run: with -from, the former one until the upgrade is over.
func (t *trial) program() string {
	if t.former != "" && !t.isUpgraded.Load() {
		return t.former
	}
	return t.binary
}

// upgrade runs under the whole load. All boxes but one get the new build, go back, and then all get it.
// The former build makes a backup before that, and adds to it after going back.
func (t *trial) upgrade(d dice) {
	t.backUp()
	boxes := sample(d, t.net.Boxes, len(t.net.Boxes))
	t.replaceBuilds("upgrade all but one", boxes[1:], t.binary, t.net.stop)
	sleep(d, 10, 15)
	half := len(boxes) / 2
	t.replaceBuilds("go back", boxes[1:half], t.former, t.net.stop)
	t.replaceBuilds("go back after a crash", boxes[half:], t.former, t.net.kill)
	time.Sleep((visibleIn + 1) * time.Second)
	each(t.savedSoFar(), 16, func(saved *Op) { t.readBack(saved.Name, saved.Version, pick(t.dice(), t.net.Boxes), true) })
	t.backUp()
	t.replaceBuilds("upgrade all", sample(d, boxes, len(boxes)), t.binary, t.net.stop)
	if !until(upgradeOverIn, func() bool {
		var status struct{ Upgrading bool }
		return t.net.ask(t.writerBox(d), "GET", "/v1/status", nil, &status) == 200 && !status.Upgrading
	}) {
		t.net.fault(Fault{Kind: "stuck", Note: "the upgrade did not end by itself"})
	}
	t.isUpgraded.Store(true)
}

func (t *trial) savedSoFar() []*Op {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.saved)
}

// replaceBuilds restarts boxes one at a time, as the guide says. Where none is killed, the judge holds it to the rule for a rolling restart.
func (t *trial) replaceBuilds(what string, boxes []*box, program string, end func(*box)) {
	fmt.Printf("%6.1f s  %s\n", t.rec.now(), what)
	t.net.fault(Fault{Kind: "episode", Note: what})
	began := t.rec.now()
	for _, b := range boxes {
		t.watchClosely([]*box{b})
		end(b)
		b.mu.Lock()
		b.Argv[0] = program
		b.mu.Unlock()
		t.net.revive(b)
		if !until(2*patience, func() bool { return t.net.ready(b) }) {
			t.net.fault(Fault{Kind: "stuck", Box: b.Name, Note: "did not get ready, in the step: " + what})
		}
		time.Sleep(2 * time.Second)
	}
	t.focus.Store(nil)
	if !strings.HasSuffix(what, "crash") {
		t.net.fault(Fault{Kind: "roll", T0: began})
	}
}

func (t *trial) backupStore() string { return filepath.Join(t.scratch, "backup") }

func (t *trial) backUp() {
	fmt.Printf("%6.1f s  backup\n", t.rec.now())
	t.operate(&Op{Kind: "backup"}, t.trustedBoxes[0], "backup", t.backupStore())
}

// operate runs and records an operator's command, and reports whether it exited with 0.
func (t *trial) operate(op *Op, b *box, args ...string) bool {
	cmd := exec.Command(t.program(), args...)
	cmd.Env = t.environmentFor(b)
	t.begin(op, b)
	if said, err := cmd.CombinedOutput(); err != nil {
		op.Err = fmt.Sprintf("%v: %s", err, said[max(0, len(said)-600):])
	} else {
		op.Status = 200
	}
	op.T1 = t.rec.now()
	t.rec.write(line{Op: op})
	return op.acked()
}

// restore empties every disk, and has the new build restore the former's backup, as the guide says. Its record is a sequel.
func (t *trial) restore(d dice) {
	fmt.Printf("%6.1f s  restore\n", t.rec.now())
	t.rec.write(line{Sequel: true})
	t.all(t.net.Boxes, t.net.kill)
	for _, b := range t.net.Boxes {
		t.disks.replace(b, "")
	}
	b := pick(d, t.trustedBoxes)
	step := func(args ...string) bool { return t.operate(&Op{Kind: "restore", Name: args[len(args)-1]}, b, args...) }
	if !step("restore", t.backupStore(), "--check") || !step("restore", t.backupStore(), "--credentials", b.flag("--credentials"), "--data", b.DataDir, "--force") {
		return
	}
	t.net.revive(b)
	if !t.mend() || !step("restore", t.backupStore()) || !step("confirm-recovery") {
		return
	}
	each(t.saved, 16, func(saved *Op) { t.readBack(saved.Name, saved.Version, pick(t.dice(), t.net.Boxes), true) })
	each(allNames, 16, func(name string) { t.readBack(name, 0, pick(t.dice(), t.net.Boxes), true) })
	for _, tried := range t.trespasses {
		t.do(&Op{Kind: "get", Name: tried.op.Name, Link: tried.op.Link, Revoker: tried.op.Revoker}, pick(d, t.net.Boxes), extras{link: tried.link})
	}
}
