//go:build faults

package faults

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// awaitServed waits until a box serves all of a write, as the name's newest version.
func (tr *trial) awaitServed(b *harness.Box, w saved) {
	tr.t.Helper()
	harness.Within(tr.t, judge.VisibleIn, "serving "+w.Name, func() error { return is(tr.newClient(judge.Nothing).get(b, w.Name), w) })
}

func is(r judge.Read, w saved) error {
	if r.Version != w.Version || r.Status != http.StatusNotModified && (r.Content != w.id || r.Broken) {
		return fmt.Errorf("%v is not %v", &r, &w.Write)
	}
	return nil
}

func TestPausedForAMinuteAcrossAPublishAndAskedAtOnce(t *testing.T) {
	t.Parallel()
	for name, choose := range map[string]func(*trial) []*harness.Box{
		"box":    func(tr *trial) []*harness.Box { return without(tr.Boxes, tr.voters()...)[:1] },
		"leader": func(tr *trial) []*harness.Box { return tr.voters()[:1] },
		"site":   func(tr *trial) []*harness.Box { return tr.Site("s4") },
	} {
		t.Run(name, func(t *testing.T) {
			tr := begin(t, 5, 2)
			tr.load()
			sleepers := choose(tr)
			publisher := without(tr.Boxes, sleepers...)[0]
			old := tr.publish(publisher, "menus/today", 100_000)
			for _, b := range sleepers {
				tr.awaitServed(b, old)
			}
			tr.pause(sleepers...)
			time.Sleep(20 * time.Second)
			news := []saved{tr.publish(publisher, old.Name, 100_000), tr.publish(publisher, "menus/new", 1000)}
			time.Sleep(40 * time.Second)

			// The requests are waiting in the sockets when the boxes wake.
			var reads sync.WaitGroup
			for _, b := range sleepers {
				for _, w := range news {
					reads.Go(func() {
						if err := is(tr.newClient(judge.Nothing).get(b, w.Name), w); err != nil {
							t.Error("on waking, ", err)
						}
					})
				}
			}
			time.Sleep(100 * time.Millisecond)
			tr.revive(sleepers...)
			reads.Wait()
			tr.finish()
		})
	}
}

func TestASiteCutOffWithPartOfANewVersionGoesOnServingTheOld(t *testing.T) {
	const oldBytes = 1_000_000
	// The new version is too large to have come whole before the cut, and small enough to be read back within readPatience.
	newBytes := 40_000_000
	if harness.LinksAreSlow() {
		newBytes = 10_000_000
	}
	tr := begin(t, 6, 2)
	tr.load()
	far := tr.Site("s5")
	token := tr.observersToken()
	publisher := tr.Box("s0-0")
	// Floor copies go where they will, and new bytes come quickly. So it may take a few names to set the scene.
	var old, current saved
	var cutAt time.Duration
	for try := 0; ; try++ {
		if try == 8 {
			t.Fatal("the site never ended up with only a part")
		}
		old = tr.publish(publisher, fmt.Sprint("clips/", try), oldBytes)
		for range 10 {
			tr.awaitServed(far[0], old)
			tr.awaitServed(far[1], old)
		}
		current = tr.publish(publisher, old.Name, newBytes)
		c := tr.newClient(judge.Header)
		c.seen[old.Name] = current.Version
		begun := c.read(far[0], ask{name: old.Name, length: 200_000})
		tr.cut("s5")
		cutAt = tr.now()
		time.Sleep(time.Second)
		var held int64
		for _, b := range far {
			observed := *b
			observed.Token = token
			copies, err := observed.Copies(old.Name)
			harness.Must(t, err)
			for _, copy := range copies {
				if copy.Version == current.Version {
					held += copy.Bytes
				}
			}
		}
		if begun.Content == current.id && held > 0 && held < int64(newBytes) {
			break
		}
		tr.heal()
		time.Sleep(3 * time.Second)
	}
	// Where packets are lost, a second's silence need not be a cut. So a box may begin the new version and have to
	// break it off, but only in its first answer, and only if that does not show that it knew.
	asked := map[string]bool{}
	hadYetToNotice := func(r judge.Read) bool {
		brokenOff := r.Status == http.StatusOK && r.Version == current.Version && r.Broken
		return harness.LinksAreSlow() && brokenOff && !r.Stale && !asked[r.Box] && r.From < cutAt+judge.VisibleIn
	}
	// Longer than --idle-after, and than any lease.
	for end := time.Now().Add(40 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		r := tr.newClient(judge.Nothing).get(pick(tr.random, far), old.Name)
		if hadYetToNotice(r) {
			t.Logf("before the cut was noticed: %v", &r)
		} else if err := is(r, old); err != nil || !r.Stale {
			t.Fatalf("want the old version, marked stale: %v", &r)
		}
		asked[r.Box] = true
	}
	tr.finish()
}

func TestAClientRoamsIntoACutOffSite(t *testing.T) { roamIntoACutOffSite(begin(t, 5, 2)) }

func roamIntoACutOffSite(tr *trial) {
	t := tr.t
	near := tr.Box("s0-0")
	far := tr.Site("s4")
	objects := tr.stock("maps", 40, always(70_000))
	for _, w := range objects {
		tr.awaitServed(far[0], w)
	}
	// Steady demand keeps them in the site.
	regulars := tr.newWorkers()
	c := tr.newClient(judge.Nothing)
	next := 0
	regulars.every(10*time.Millisecond, func() {
		next++
		c.get(pick(c.random, far), objects[next%len(objects)].Name)
	})
	tr.load()
	time.Sleep(5 * time.Second)

	tr.cut("s4")
	changed := objects[:4]
	unchanged := objects[4:]
	tr.publish(near, changed[0].Name, 70_000)
	tr.publish(near, changed[1].Name, 100)
	for _, w := range []judge.Write{{Kind: judge.Delete, Name: changed[2].Name}, {Kind: judge.Release, Name: changed[3].Name, Target: changed[3].Version}} {
		if done := tr.write(near, w, 0, ""); !done.Acknowledged() {
			t.Fatalf("%v: %s", &done.Write, done.Note)
		}
	}
	for _, memory := range []judge.Memory{judge.Header, judge.ETag, judge.Cookies} {
		rider := tr.newClient(memory)
		for _, w := range objects {
			rider.get(near, w.Name)
		}
		for _, w := range changed {
			if r := rider.get(pick(tr.random, far), w.Name); r.Status != http.StatusServiceUnavailable {
				t.Errorf("want a 503: %v", &r)
			}
		}
		for _, w := range unchanged {
			if err := is(rider.get(pick(tr.random, far), w.Name), w); err != nil {
				t.Error(err)
			}
		}
	}
	tr.finish()
}

// Each answer of a page's load is made in ignorance of the others, and they come in any order.
func TestBrowsersWithManyRequestsInFlightRoamIntoACutOffSite(t *testing.T) {
	const (
		browsers = 4
		rounds   = 3
	)
	tr := begin(t, 5, 2)
	far := tr.Site("s4")
	near := without(tr.Boxes, far...)
	page := tr.stock("page", 24, always(2000))
	for _, w := range page {
		tr.awaitServed(far[0], w)
	}
	// Steady demand keeps the old versions in the site, so that a browser which forgets is given one.
	regular := tr.newClient(judge.Nothing)
	tr.newWorkers().every(10*time.Millisecond, func() { regular.get(pick(regular.random, far), pick(regular.random, page).Name) })
	tr.load()
	time.Sleep(5 * time.Second)

	loadPage := func(browser *client, boxes []*harness.Box) {
		var requests sync.WaitGroup
		for _, w := range page {
			b := pick(browser.random, boxes)
			requests.Go(func() { browser.tab().get(b, w.Name) })
		}
		requests.Wait()
	}
	tr.cut("s4")
	for range rounds {
		for _, w := range page {
			tr.publish(near[0], w.Name, 2000)
		}
		var riders sync.WaitGroup
		for range browsers {
			browser := tr.newClient(judge.Cookies)
			riders.Go(func() {
				for _, boxes := range [][]*harness.Box{near, far, tr.Boxes, far} {
					loadPage(browser, boxes)
				}
			})
		}
		riders.Wait()
	}
	tr.finish()
}

// The holders hear of a release before a far box does. That box must not take their silence for a cut, and fall back.
func TestAReleaseNeverBringsBackTheVersionBefore(t *testing.T) {
	tr := begin(t, 6, 2)
	var rounds [][2]saved
	for i := range 30 {
		name := fmt.Sprint("withdrawn/", i)
		rounds = append(rounds, [2]saved{tr.publish(tr.Boxes[0], name, 1000), tr.publish(tr.Boxes[0], name, 1000)})
	}
	time.Sleep(judge.VisibleIn)
	for i, versions := range rounds {
		var reads sync.WaitGroup
		for _, b := range tr.Boxes {
			reads.Go(func() {
				time.Sleep(time.Duration(i) * 4 * time.Millisecond)
				tr.newClient(judge.Nothing).get(b, versions[1].Name)
			})
		}
		tr.write(tr.Boxes[0], judge.Write{Kind: judge.Release, Name: versions[1].Name, Target: versions[1].Version}, 0, "")
		reads.Wait()
	}
	tr.finish()
}

// The disks fill up, with demand copies in the way. Every refusal is a 507 that leaves nothing behind, and releases make room.
func TestFullDisks(t *testing.T) {
	const (
		diskBytes = 10_000_000
		size      = 900_000
	)
	tr := begin(t, 3, 2, "--disk-mb", "10")
	tr.publish(tr.Boxes[0], "fill/first", size)
	tr.readers()
	fill := func() (count int) {
		for refusals := 0; refusals < 6; {
			switch w := tr.write(pick(tr.random, tr.Boxes), judge.Write{Kind: judge.Put, Name: pick(tr.random, republished)}, size, ""); w.Status {
			case http.StatusCreated:
				count++
			case http.StatusInsufficientStorage:
				refusals++
			default:
				t.Fatalf("%v: %s", &w.Write, w.Note)
			}
		}
		return count
	}
	if count, room := 1+fill(), len(tr.Boxes)*(diskBytes/size)/judge.FloorBoxes; count < room*4/5 || count > room {
		t.Errorf("%d versions were taken, and there is room for %d", count, room)
	}
	b := tr.Boxes[2]
	tr.kill(b)
	tr.wipe(b)
	tr.revive(b)
	tr.awaitFloor(judge.RepairedIn, "repair with no room to spare")
	for _, w := range tr.live()[:9] {
		tr.write(b, judge.Write{Kind: judge.Release, Name: w.Name, Target: w.Version}, 0, "")
	}
	tr.publish(b, "fill/again", size)
	tr.finish()
}

// readEverything has each box read each object, with every other read a HEAD. The judge knows what was in reach.
func (tr *trial) readEverything(boxes []*harness.Box, objects []saved) {
	var reads sync.WaitGroup
	for i, b := range boxes {
		for first := range 4 {
			reads.Go(func() {
				for k := first; k < len(objects); k += 4 {
					tr.newClient(judge.Nothing).read(b, ask{name: objects[(k+5*i)%len(objects)].Name, head: (i+k)%2 == 0})
				}
			})
		}
	}
	reads.Wait()
}

// A cut may hide every box that ever held a version, but for the one that it has moved to.
func TestCopiesThatHaveMovedAreFoundOnTheSmallSideOfACut(t *testing.T) {
	tr := begin(t, 8, 2)
	objects := tr.stock("moved", 40, mixed)
	sites := tr.sites()
	small := [][]string{sites[6:], {sites[0], sites[7]}, sites[7:]}
	workers := tr.newWorkers()
	for i, w := range objects {
		c := tr.newClient(judge.Nothing)
		workers.every(2*readPause, func() { c.get(tr.Site(sites[7])[i%2], w.Name) })
	}
	harness.Within(t, judge.RepairedIn, "floor copies follow demand", func() error {
		for _, w := range objects {
			if holders := tr.holdersOf(w); len(without(holders, tr.Site(sites[7])...)) == len(holders) {
				return fmt.Errorf("%s is on %v", w.Name, holders)
			}
		}
		return nil
	})
	workers.stop()
	for i, sites := range small {
		time.Sleep(15 * time.Second) // the demand copies go
		tr.cut(sites...)
		var boxes []*harness.Box
		for _, site := range sites {
			boxes = append(boxes, tr.Site(site)...)
		}
		if i > 0 { // and forget all that they knew, but for what is on their disks
			tr.kill(boxes...)
			tr.revive(boxes...)
			time.Sleep(judge.VisibleIn)
		}
		tr.readEverything(boxes, objects)
		tr.heal()
	}
	tr.finish()
}

// The two ends of the line are cut off together. More than 64 boxes are nearer to the one than the other is.
func TestCopiesThatHaveMovedAreFoundInALargeNetwork(t *testing.T) {
	tr := begin(t, 18, 4)
	objects := tr.stock("moved", 24, always(20_000))
	near := tr.Site("s0")
	far := tr.Site("s17")
	workers := tr.newWorkers()
	for i, w := range objects {
		c := tr.newClient(judge.Nothing)
		workers.every(2*readPause, func() { c.get(far[i%len(far)], w.Name) })
	}
	harness.Within(t, judge.RepairedIn, "floor copies follow demand", func() error {
		for _, w := range objects {
			if holders := tr.holdersOf(w); len(without(holders, far...)) == len(holders) {
				return fmt.Errorf("%s is on %v", w.Name, holders)
			}
		}
		return nil
	})
	workers.stop()
	time.Sleep(15 * time.Second) // the demand copies go
	tr.cut("s0", "s17")
	tr.readEverything(near, objects)
	tr.finish()
}

// A box misses some publishes. Then it can reach their publisher, but neither of them can reach the leader.
func TestNewsCrossesTheSmallSideOfACut(t *testing.T) {
	tr := begin(t, 10, 2)
	for round := range 6 {
		voters := tr.voters()
		elsewhere := tr.Where(func(b *harness.Box) bool { return b.Site != voters[0].Site })
		publisher := pick(tr.random, trustedAmong(elsewhere))
		late := tr.Site(pick(tr.random, without(elsewhere, tr.Site(publisher.Site)...)).Site)
		switch round % 3 {
		case 0:
			tr.cut(late[0].Site)
		case 1:
			tr.pause(late...)
		case 2:
			tr.kill(late...)
		}
		time.Sleep(5 * time.Second)
		var news []saved
		for _, name := range republished {
			news = append(news, tr.publish(publisher, name, 1000))
		}
		side := []string{publisher.Site, late[0].Site, tr.holdersOf(news[0])[0].Site}
		tr.cut(side...)
		tr.revive(late...)
		time.Sleep(judge.VisibleIn)
		tr.readEverything(late, news)
		tr.heal()
	}
	tr.finish()
}

// Ten seconds after a heal is when a box that has given up on the others must have taken them back.
func TestReadsAtTheDeadlineAfterALongCut(t *testing.T) {
	tr := begin(t, 6, 3)
	tr.load()
	for _, sites := range [][]string{{"s5"}, {"s0", "s2", "s4"}} {
		tr.cut(sites...)
		time.Sleep(75 * time.Second)
		live := tr.live()
		tr.heal()
		time.Sleep(judge.VisibleIn)
		tr.readEverything(tr.Boxes, live[len(live)-24:])
	}
	tr.finish()
}
