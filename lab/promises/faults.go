//go:build linux

package main

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// An episode does harm, and holds it for a while. Whatever it leaves down or cut is mended after it.
type episode struct {
	name string
	play func(*trial, dice)
}

var episodes = []episode{
	{"kill", func(t *trial, d dice) { t.bringDown(d, t.net.kill, 13, 16) }},
	{"pause", func(t *trial, d dice) { t.bringDown(d, t.net.pause, 12, 16) }},
	{"stop", func(t *trial, d dice) { t.bringDown(d, t.net.stop, 13, 16) }},
	{"roll", (*trial).roll},
	{"slow", (*trial).slowBoxes},
	{"cut", (*trial).cutAndHealInParts},
	{"wipe", func(t *trial, d dice) { t.loseDisks(d, false) }},
	{"old", func(t *trial, d dice) { t.loseDisks(d, true) }},
	{"rot", (*trial).rot},
	{"blackout", (*trial).blackout},
	{"clock", (*trial).wrongClocks},
	{"repaired", (*trial).repairBehindCut},
	{"forgotten", (*trial).leaveFarBehind},
	{"surplus", (*trial).surplus},
	{"voters", (*trial).stopVoters},
	{"shifting", (*trial).shifting},
	{"churn", (*trial).churn},
	{"receipts", (*trial).loseReceipts},
	{"hang", (*trial).hangDisk},
	{"two-old", (*trial).twoOldDisks},
	{"recovery", (*trial).forceRecovery},
	{"lopsided", (*trial).lopsidedCuts},
	{"rebind", (*trial).forgetConnections},
	{"move", (*trial).moveBoxes},
	{"metered", (*trial).meterSites},
	{"full", (*trial).fillDisks},
	{"theft", (*trial).steal},
	{"drain", (*trial).drainOrdinary},
	{"retire", (*trial).retireVoters},
	{openingName, (*trial).open},
	{sequelName, (*trial).giveUp},
}

// lastEpisodes take boxes away for good, so each is played once, after the others.
var lastEpisodes = []string{"theft", "drain", "retire"}

func sleep(d dice, least, most float64) { time.Sleep(d.seconds(least, most)) }

// playEpisodes plays the chosen episodes in a shuffled order, over and over, until the time is up.
func (t *trial) playEpisodes(d dice) {
	for _, b := range slices.Concat(t.net.voters()[:2], sample(d, t.net.Boxes, 2)) {
		t.keepOldDisk(b)
	}
	repeated := slices.DeleteFunc(slices.Clone(t.episodes), func(e episode) bool {
		return slices.Contains(lastEpisodes, e.name) || e.name == openingName || e.name == sequelName
	})
	for ends := time.Now().Add(t.duration); len(repeated) > 0 && time.Now().Before(ends); {
		for _, e := range sample(d, repeated, len(repeated)) {
			if time.Now().Before(ends) && !t.play(e, d) {
				return
			}
		}
	}
	for _, name := range lastEpisodes {
		if e, ok := t.chosen(name); ok && !t.play(e, d) {
			return
		}
	}
}

// chosen gives an episode, if it is to be played.
func (t *trial) chosen(name string) (episode, bool) {
	if i := slices.IndexFunc(t.episodes, func(e episode) bool { return e.name == name }); i >= 0 {
		return t.episodes[i], true
	}
	return episode{}, false
}

// play reports whether the network was whole again after an episode.
func (t *trial) play(e episode, d dice) bool {
	fmt.Printf("%6.1f s  %s\n", t.rec.now(), e.name)
	t.net.fault(Fault{Kind: "episode", Note: e.name})
	t.leader = t.net.voters()[0]
	if d.chance(0.3) {
		t.crowd(d, d.seconds(8, 20))
	}
	e.play(t, d)
	if !t.mend() {
		return false
	}
	sleep(d, 2, 14)
	t.focus.Store(nil)
	return true
}

// mend heals and restarts everything, and waits until each box is ready and a publish is taken.
// So no more than one voter's disk is ever lost at a time.
func (t *trial) mend() bool {
	t.net.cut()
	each(t.net.Boxes, len(t.net.Boxes), t.net.revive)
	d := t.dice()
	waiting := t.net.where(func(*box) bool { return true })
	var publisher *box
	if !until(90*time.Second, func() bool {
		publisher = t.writerBox(d)
		waiting = slices.DeleteFunc(waiting, t.net.ready)
		return len(waiting) == 0 && t.do(t.put(hotNames[0], d), publisher, extras{}).acked()
	}) {
		t.net.fault(Fault{Kind: "stuck", Note: fmt.Sprint("90 s after all was mended, no publish was taken, or these were not ready: ", namesOf(waiting))})
		return false
	}
	t.recordVoters(publisher)
	return true
}

func namesOf(boxes []*box) (names []string) {
	for _, b := range boxes {
		names = append(names, b.Name)
	}
	return names
}

func (t *trial) watchClosely(boxes []*box) { t.focus.Store(&boxes) }

func (t *trial) all(boxes []*box, do func(*box)) { each(boxes, len(boxes), do) }

// someSites is one site, a few, or about half. It often has the leader's.
func (t *trial) someSites(d dice) []string {
	count := pick(d, []int{1, 2, max(2, len(t.net.sites)/5), len(t.net.sites) / 2})
	sites := sample(d, t.net.sites, min(count, len(t.net.sites)-1))
	if leader := t.leader; d.chance(0.3) && !slices.Contains(sites, leader.Site) {
		sites[0] = leader.Site
	}
	return sites
}

func (t *trial) cutOff(sites []string) {
	t.net.cut(sites...)
	t.watchClosely(t.net.in(sites...))
}

func (t *trial) bringDown(d dice, how func(*box), least, most float64) {
	victims := pick(d, [][]*box{t.net.voters()[:2], t.net.in(pick(d, t.net.sites)), sample(d, t.net.Boxes, 2+len(t.net.Boxes)/6)})
	t.all(victims, how)
	sleep(d, least, most)
	t.watchClosely(victims)
}

func (t *trial) cutAndHealInParts(d dice) {
	sites := t.someSites(d)
	t.cutOff(sites)
	sleep(d, 15, 25)
	if len(sites) > 1 {
		t.net.cut(sites[:len(sites)/2]...)
	} else {
		t.cutOff(t.someSites(d))
	}
	sleep(d, 14, 20)
}

func (t *trial) oldDiskOf(b *box) string { return filepath.Join(t.scratch, "old-"+b.Name) }

// keepOldDisk copies a box's disk while the box is paused, so that the copy is what a crash would have left.
func (t *trial) keepOldDisk(b *box) {
	if slices.Contains(t.withOldDisks, b) {
		return
	}
	t.net.pause(b)
	defer t.net.revive(b)
	time.Sleep(100 * time.Millisecond)
	if out, err := exec.Command("cp", "-a", b.DataDir, t.oldDiskOf(b)).CombinedOutput(); err != nil {
		os.RemoveAll(t.oldDiskOf(b))
		fmt.Printf("could not copy a disk aside: %s", out)
		return
	}
	t.withOldDisks = append(t.withOldDisks, b)
}

// loseDisk kills a box and gives it an empty or old disk, unless that would take a saved version's last copy.
func (t *trial) loseDisk(b *box, old bool) {
	t.net.kill(b)
	for id, holders := range t.disks.holders() {
		if len(holders) == 1 && holders[0] == b && t.library.get(id).kept.Load() {
			return
		}
	}
	f := Fault{Kind: "wipe", Box: b.Name, T0: t.rec.now()}
	from := ""
	if i := slices.Index(t.withOldDisks, b); old && i >= 0 {
		f.Kind = "old"
		from = t.oldDiskOf(b)
		t.withOldDisks = slices.Delete(t.withOldDisks, i, i+1)
	}
	t.disks.replace(b, from)
	t.net.fault(f)
}

// loseDisks takes one disk, often a voter's, and perhaps an ordinary box's too. More often than not it does so behind a cut.
func (t *trial) loseDisks(d dice, old bool) {
	victim := pick(d, []*box{t.leader, pick(d, t.net.voters()), pick(d, t.net.Boxes)})
	if old && len(t.withOldDisks) > 0 {
		victim = pick(d, t.withOldDisks)
	}
	victims := []*box{victim}
	if others := t.net.where(func(b *box) bool { return b.Ordinary && b != victim }); len(others) > 0 && d.chance(0.5) {
		victims = append(victims, pick(d, others))
	}
	t.keepOldDisk(pick(d, t.net.voters()))
	switch d.IntN(3) {
	case 0: // with nobody to catch up from
		t.net.cut(victim.Site)
		t.all(t.net.in(victim.Site), t.net.pause)
	case 1:
		sites := t.someSites(d)
		if !slices.Contains(sites, victim.Site) {
			sites[0] = victim.Site
		}
		t.net.cut(sites...)
		sleep(d, 0, 4)
	}
	for _, b := range victims {
		t.loseDisk(b, old)
	}
	t.all(victims, t.net.revive)
	t.watchClosely(victims)
	sleep(d, 15, 20)
}

// rot spoils floor copies and all else that one box keeps of objects, and sometimes its ledger.
func (t *trial) rot(d dice) {
	b := pick(d, t.net.Boxes)
	holders := t.disks.holders()
	rotted := t.disks.rot(b, d, func(id int) bool {
		return len(holders[id]) >= 3 && d.chance(0.4) && !isTile(t.library.get(id).name) // tiles are too many to read back
	})
	t.net.fault(Fault{Kind: "rot", Box: b.Name, Note: fmt.Sprint(len(rotted), " floor copies")})
	ledgerToo := d.chance(0.5)
	if ledgerToo {
		t.net.fault(Fault{Kind: "rot-ledger", Box: b.Name})
	}
	filepath.WalkDir(b.DataDir, func(path string, entry fs.DirEntry, err error) error {
		folder, _, nested := strings.Cut(strings.TrimPrefix(path, b.DataDir+"/"), "/")
		if err == nil && !entry.IsDir() && nested && folder != "floor" && folder != "staging" && (folder != "ledger" || ledgerToo) && d.chance(0.5) {
			flipBit(path, d)
		}
		return nil
	})
	t.watchClosely([]*box{b})
	readRotted := func() {
		t.mu.Lock()
		spoilt := slices.DeleteFunc(slices.Clone(t.saved), func(o *Op) bool {
			return !slices.ContainsFunc(t.library.filesOf(o.Sent), func(id int) bool { return slices.Contains(rotted, id) })
		})
		t.mu.Unlock()
		each(spoilt, 8, func(saved *Op) { t.readBack(saved.Name, saved.Version, b, false) })
	}
	readRotted()
	sleep(d, 3, 8)
	t.net.kill(b) // so that it has only its disk to read from, and these reads must meet the rot
	t.net.revive(b)
	until(20*time.Second, func() bool { return t.net.ready(b) })
	readRotted()
}

// blackout kills every box and starts them all. A cut follows within seconds. Some come back with wrong clocks, and one may have lost its disk.
func (t *trial) blackout(d dice) {
	sites := t.someSites(d)
	voter := pick(d, t.net.voters())
	t.all(t.net.Boxes, t.net.kill)
	if d.chance(0.5) {
		t.loseDisk(voter, true)
	}
	skewed := t.skew(d, t.net.in(sites...))
	sleep(d, 0, 2)
	started := make(chan struct{})
	go func() {
		t.all(t.net.Boxes, t.net.revive)
		close(started)
	}()
	sleep(d, 0, 6)
	t.cutOff(sites)
	<-started
	sleep(d, 22, 30)
	t.rightClocks(d, skewed)
}

// skew gives one or two boxes a wrong clock for their next start, if there is a binary that can have one.
func (t *trial) skew(d dice, among []*box) []*box {
	if t.skewedBinary == "" {
		return nil
	}
	const (
		hour = 3600
		day  = 24 * hour
	)
	victims := sample(d, among, 1+d.IntN(2))
	for _, b := range victims {
		b.mu.Lock()
		b.skew = pick(d, []int64{5 * hour, -5 * hour, 400 * day, 40, day - time.Now().Unix()})
		b.mu.Unlock()
	}
	return victims
}

// rightClocks heals, lets the boxes run on with their wrong clocks for a while, and then restarts them with right ones.
func (t *trial) rightClocks(d dice, boxes []*box) {
	if len(boxes) == 0 {
		return
	}
	t.net.cut()
	sleep(d, 12, 16)
	for _, b := range boxes {
		t.net.kill(b)
		b.mu.Lock()
		b.skew = 0
		b.mu.Unlock()
	}
}

func (t *trial) wrongClocks(d dice) {
	among := t.net.voters()
	if d.chance(0.7) {
		sites := t.someSites(d)
		t.net.cut(sites...)
		among = t.net.in(sites...)
	}
	skewed := t.skew(d, among)
	t.all(skewed, t.net.kill)
	t.all(skewed, t.net.revive)
	t.watchClosely(skewed)
	sleep(d, 16, 20)
	t.rightClocks(d, skewed)
}

// repairBehindCut holds a cut until copies have been repaired behind it, and then kills the holders that were there first.
// The others there may restart too. The cut then heals in two steps, with the first holders still dead.
func (t *trial) repairBehindCut(d dice) {
	sites := sample(d, t.net.sites, max(2, len(t.net.sites)*(2+d.IntN(3))/10))
	side := t.net.in(sites...)
	before := t.disks.holders()
	t.cutOff(sites)
	// sources counts, for each box behind the cut, the names' contents of which it was the only holder there, and now is not.
	sources := func() (count map[*box]int, total int) {
		count = map[*box]int{}
		for id, now := range t.disks.holders() {
			outside := func(b *box) bool { return !slices.Contains(side, b) }
			first := slices.DeleteFunc(slices.Clone(before[id]), outside)
			since := slices.DeleteFunc(now, outside)
			if len(first) == 1 && len(since) > 1 {
				count[first[0]]++
				total++
			}
		}
		return count, total
	}
	time.Sleep(36 * time.Second)
	until(70*time.Second, func() bool {
		_, total := sources()
		return total >= 30
	})
	sleep(d, 0, 12)
	count, total := sources()
	first := slices.DeleteFunc(slices.Clone(side), func(b *box) bool { return count[b] == 0 })
	first = sample(d, first, max(1, len(side)/3))
	t.net.fault(Fault{Kind: "episode", Note: fmt.Sprintf("%d contents were repaired behind the cut; %d of their first holders go down", total, len(first))})
	t.all(first, pick(d, []func(*box){t.net.kill, t.net.kill, t.net.pause}))
	sleep(d, 16, 20)
	rest := slices.DeleteFunc(slices.Clone(side), func(b *box) bool { return slices.Contains(first, b) })
	if d.chance(0.6) {
		t.all(rest, t.net.kill) // so that nobody there remembers where the new copies are
		t.all(rest, t.net.revive)
		sleep(d, 18, 22)
	}
	t.net.cut(sites[:len(sites)/2]...)
	sleep(d, 16, 20)
	t.net.cut()
	sleep(d, 14, 16)
}

// leaveFarBehind writes more to the ledger than its log keeps, while some boxes are cut off and others dead.
// They must all take snapshots, as must every box that later loses its disk. The cut heals in two steps.
func (t *trial) leaveFarBehind(d dice) {
	sites := slices.DeleteFunc(t.someSites(d), func(site string) bool { return site == t.leader.Site })
	dead := sample(d, t.net.where(func(b *box) bool { return b.Ordinary }), 3)
	t.all(dead, t.net.kill)
	t.cutOff(sites)
	var failures atomic.Int32
	each(series("%d", 2800), 32, func(i string) { // 7 KB each
		hosts := series(strings.Repeat(strings.Repeat("x", 54)+".", 4)+"%d-"+i, 32)
		if failures.Load() < 64 && t.net.ask(t.leader, "PATCH", "/v1/buckets/ballast", map[string]any{"hosts": hosts}, nil) != 200 {
			failures.Add(1)
		}
	})
	t.net.fault(Fault{Kind: "episode", Note: fmt.Sprint("the ballast is written, with ", failures.Load(), " failures")})
	sleep(d, 12, 15)
	t.all(dead, t.net.revive)
	t.watchClosely(append(dead, t.net.in(sites...)...))
	sleep(d, 0, 3)
	t.net.cut(sites[:len(sites)/2]...)
	sleep(d, 16, 20)
	if t.mend() {
		t.loseSnapshotMaker(d, append(dead, t.net.in(sites...)...))
	}
}

// surplus keeps boxes away until they have been replaced. Then it harasses the network while the extra copies are let go.
func (t *trial) surplus(d dice) {
	victims := sample(d, t.net.Boxes, 2+len(t.net.Boxes)/8)
	t.all(victims, pick(d, []func(*box){t.net.kill, t.net.pause}))
	sleep(d, 42, 48)
	t.all(victims, t.net.revive)
	t.churn(d)
}

func (t *trial) stopVoters(d dice) {
	voters := t.net.voters()
	t.all(voters[:max(3, d.IntN(len(voters)+2)-1)], pick(d, []func(*box){t.net.kill, t.net.pause}))
	sleep(d, 16, 22)
}

// shifting goes from one bad state straight to another, and holds each until reads are owed their versions.
// Ordinary boxes lose their disks on the way, and at most one trusted box does.
func (t *trial) shifting(d dice) {
	mayLose := pick(d, t.trustedBoxes)
	for range 6 {
		var sites []string
		if d.chance(0.85) {
			sites = t.someSites(d)
		}
		side := t.net.in(sites...)
		down := sample(d, t.net.Boxes, d.IntN(1+len(t.net.Boxes)/3))
		down = append(down, sample(d, side, d.IntN(1+len(side)/2))...)
		t.cutOff(sites)
		t.all(down, pick(d, []func(*box){t.net.kill, t.net.pause}))
		for _, b := range sample(d, t.net.Boxes, d.IntN(3)) {
			if b.Ordinary || b == mayLose {
				t.loseDisk(b, true)
			}
		}
		t.all(t.net.where(func(b *box) bool { return !slices.Contains(down, b) }), t.net.revive)
		sleep(d, 14, 18)
		if d.chance(0.25) {
			sleep(d, 22, 26) // past repair's grace
		}
	}
}

// churn is many short faults that overlap.
func (t *trial) churn(d dice) {
	for range 16 {
		b := pick(d, t.net.Boxes)
		switch d.IntN(6) {
		case 0:
			t.net.kill(b)
		case 1:
			t.net.pause(b)
		case 2:
			t.cutOff(t.someSites(d))
		case 3:
			t.net.cut()
		default:
			t.all(t.net.Boxes, t.net.revive)
		}
		sleep(d, 0.2, 2.5)
	}
}
