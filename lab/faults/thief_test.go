//go:build faults

package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/faults/thief"
	"harborline.example/tidewater/lab/harness"
)

// A theft is a trial in which one ordinary box lies.
type theft struct {
	*trial
	thief  *thief.Thief
	stolen *harness.Box
	// had are the versions that were on its disk.
	had []uint64
}

// rob takes the ordinary box that has the most floor copies, throws them away, and runs a thief in its place.
func (tr *trial) rob() *theft {
	ordinary := slices.DeleteFunc(tr.byCopies(), func(b *harness.Box) bool { return !b.Ordinary })
	return tr.robBox(ordinary[len(ordinary)-1])
}

func (tr *trial) robBox(b *harness.Box) *theft {
	th := &theft{trial: tr, stolen: b}
	tr.kill(b)
	holders := tr.audit.holders()
	for _, w := range tr.live() {
		if slices.Contains(holders[w.id], b.Name) {
			th.had = append(th.had, w.Version)
		}
	}
	tr.noteLoss(b, "theft")
	tr.audit.damage(b, func() {
		for _, name := range list(floorOf(b)) {
			harness.Must(tr.t, os.Remove(filepath.Join(floorOf(b), name)))
		}
	})
	tr.record.Theft = judge.Theft{Box: b.Name, Span: judge.Span{From: tr.now(), To: judge.Forever}}

	listener, dial := tr.takeUplink(b)
	var err error
	th.thief, err = thief.Start(thief.Config{
		CredentialsDir: flagOf(b, "--credentials"),
		DataDir:        b.DataDir,
		Listener:       listener,
		Dial:           dial,
	})
	harness.Must(tr.t, err)
	tr.t.Cleanup(th.catch)
	return th
}

func (th *theft) entrusted() []uint64 { return slices.Concat(th.had, th.thief.Entrusted()) }

// catch stops the thief, and completes the record.
func (th *theft) catch() {
	harness.Must(th.t, th.thief.Stop())
	th.record.Theft.To = min(th.record.Theft.To, th.now())
	th.record.Theft.Entrusted = th.entrusted()
}

// honestCopies gives, for each write, the boxes that are running and have it.
func (th *theft) honestCopies() map[int][]string {
	holders := th.audit.holders()
	for id := range holders {
		holders[id] = slices.DeleteFunc(holders[id], func(box string) bool { return th.state(th.Box(box)) != "" })
	}
	return holders
}

// killTwo kills two ordinary boxes at once. They are a pair that leaves every version an honest copy, and as many as can be just one.
func (th *theft) killTwo() (first, second *harness.Box) {
	ordinary := slices.DeleteFunc(th.running(), func(b *harness.Box) bool { return !b.Ordinary })
	live := th.live()
	copies := th.honestCopies()
	entrusted := th.entrusted()
	most := -1
	for i, a := range ordinary {
		for _, b := range ordinary[:i] {
			left := map[int]int{}
			for _, w := range live {
				spared := slices.DeleteFunc(slices.Clone(copies[w.id]), func(box string) bool { return box == a.Name || box == b.Name })
				if len(copies[w.id])-len(spared) == 2 && slices.Contains(entrusted, w.Version) {
					spared = nil // a third copy may be a surplus that is about to go
				}
				left[len(spared)]++
			}
			if left[0] == 0 && left[1] > most {
				first = a
				second = b
				most = left[1]
			}
		}
	}
	if first == nil {
		th.t.Fatal("any two ordinary boxes have the last honest copies of some version")
	}
	th.kill(first, second)
	th.t.Logf("the deaths of %s and %s left %d versions with one honest copy", first, second, most)
	return first, second
}

// awaitHonestFloor waits until the thief costs no version more than the one copy with which it was entrusted.
func (th *theft) awaitHonestFloor() {
	th.t.Helper()
	const grace = 30 * time.Second // for a silent holder
	harness.Within(th.t, grace+judge.RepairedIn, "the honest copies", func() error {
		live := th.live()
		copies := th.honestCopies()
		entrusted := th.entrusted()
		for _, w := range live {
			given := slices.Contains(entrusted, w.Version)
			if len(copies[w.id]) < judge.FloorBoxes-1 || !given && !judge.Whole(copies[w.id]) {
				return fmt.Errorf("%v is only on %v; entrusted to the thief: %t", &w.Write, copies[w.id], given)
			}
		}
		return nil
	})
}

// expectNothingHidden reads some versions at every honest box outside the thief's site. Nobody has read them before, so they have only floor copies.
func (th *theft) expectNothingHidden(unread []saved) {
	var reads sync.WaitGroup
	for _, b := range without(th.running(), th.Site(th.stolen.Site)...) {
		c := th.newClient(judge.Nothing)
		reads.Go(func() {
			for _, w := range unread {
				err := is(c.get(b, w.Name), w)
				if err != nil {
					th.t.Errorf("a copy is hidden: %v", err)
					return
				}
			}
		})
	}
	reads.Wait()
}

// expectNoRiderMisled asks each box for its site's addresses, of which the thief names too many to be given any.
func (th *theft) expectNoRiderMisled() {
	for _, b := range th.running() {
		listing := string(b.Get("-/boxes").Body)
		if strings.Contains(listing, thief.FalseHost) {
			th.t.Errorf("%s sends riders to the thief: %s", b, listing)
		}
	}
}

// expectTested fails a trial that shows nothing: in which a lie was never told, or the thief was entitled to most versions.
func (th *theft) expectTested(lies ...thief.Lie) {
	told := th.thief.Told()
	th.t.Logf("%s told these lies: %v", th.stolen, told)
	for _, lie := range lies {
		if told[lie] == 0 {
			th.t.Errorf("the thief never told this lie, or it was not understood: %s", lie)
		}
	}
	entrusted := th.entrusted()
	live := th.live()
	onlyClaimed := slices.DeleteFunc(slices.Clone(live), func(w saved) bool { return slices.Contains(entrusted, w.Version) })
	th.t.Logf("of %d versions, it only claimed %d", len(live), len(onlyClaimed))
	if len(onlyClaimed) < len(live)/3 {
		th.t.Error("the thief was entrusted with most versions")
	}
}

// stockUnread publishes objects that the load doesn't know of.
func (tr *trial) stockUnread(folder string, count int) []saved {
	objects := tr.stock(folder, count, mixed)
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.unread = append(tr.unread, objects...)
	tr.saved = slices.DeleteFunc(tr.saved, func(w saved) bool { return strings.HasPrefix(w.Name, folder+"/") })
	return objects
}

var usualLies = []thief.Lie{"report", "health", "inventory", "needless copy", "dead box's envelope", "forged announcement", "chunk", "address"}

// Nothing else happens, so that a copy which moves, or a name which changes, is the thief's doing.
func TestAThiefThatForgesHoldersRecordsTakesNoCopyOrNameFromItsHolder(t *testing.T) {
	// theftTime lets a forged name be recorded and spread, and an honest holder give way to it, twice over.
	const theftTime = 30 * time.Second
	tr := begin(t, 4, 3, "--trusted", "1")
	unread := tr.stockUnread("unread", 60)
	first := tr.awaitNoSpares(unread)
	th := tr.rob()
	for began := time.Now(); time.Since(began) < theftTime && !t.Failed(); time.Sleep(time.Second) {
		th.expectUndisturbed(unread, first)
	}
	th.expectNothingHidden(unread)
	th.expectTested("holder's record", "forged announcement", "report", "needless copy")
}

// awaitNoSpares returns the holders of each write once it has just its floor. A slow publish leaves a spare copy, which has no name and soon goes.
func (tr *trial) awaitNoSpares(objects []saved) (holders map[int][]string) {
	harness.Within(tr.t, judge.RepairedIn, "exactly the floor", func() error {
		holders = tr.audit.holders()
		for _, w := range objects {
			if len(holders[w.id]) != judge.FloorBoxes {
				return fmt.Errorf("%v is on %v", &w.Write, holders[w.id])
			}
		}
		return nil
	})
	return holders
}

// expectUndisturbed checks that each honest box that first held a version has its copy and its name, and that the thief has no name that it wasn't given.
func (th *theft) expectUndisturbed(objects []saved, first map[int][]string) {
	copies := th.honestCopies()
	for _, w := range objects {
		names := th.thief.Names(w.Version)
		if len(names) == 0 {
			continue // the thief is still starting
		}
		if thief.Covets(w.Version) && slices.Contains(th.thief.Entrusted(), w.Version) {
			continue // it has claimed demand, and an honest holder has chosen to hand its copy on: docs/SECURITY.md allows for that
		}
		for _, box := range first[w.id] {
			keepsBoth := slices.Contains(copies[w.id], box) && slices.Contains(names, box)
			if box != th.stolen.Name && !keepsBoth {
				th.t.Errorf("%v was on %v. It is on %v, and the ledger names %v", &w.Write, first[w.id], copies[w.id], names)
			}
		}
		if slices.Contains(names, th.stolen.Name) && !slices.Contains(th.entrusted(), w.Version) {
			th.t.Errorf("the thief has had itself named for %v", &w.Write)
		}
	}
}

// While a stolen box lies, one honest box dies for good, another loses its disk, and a site is cut off.
func TestAThiefStopsNoRepairAndHidesNoCopy(t *testing.T) {
	tr := begin(t, 4, 3, "--trusted", "1")
	unread := tr.stockUnread("unread", 60)
	th := tr.rob()
	tr.load()
	time.Sleep(5 * time.Second)

	_, wiped := th.killTwo()
	tr.wipe(wiped)
	tr.revive(wiped)
	time.Sleep(5 * time.Second)
	tr.cut(pick(tr.random, without(tr.Boxes, tr.Site(th.stolen.Site)...)).Site)
	time.Sleep(12 * time.Second)
	tr.heal()
	healed := time.Now()

	th.awaitHonestFloor()
	time.Sleep(time.Until(healed.Add(judge.VisibleIn)))
	th.expectNothingHidden(unread)
	th.expectNoRiderMisled()
	th.expectTested(usualLies...)
}

// The boxes keep so few connections that reads are relayed. The thief has time to draw copies to itself,
// and is cut off with another site from the voters. In the end its box is got back, and the network must tidy up.
func TestALongTheft(t *testing.T) {
	const rounds = 2
	tr := begin(t, 6, 3, "--trusted", "1")
	tr.kill(tr.Boxes...)
	for _, b := range tr.Boxes {
		b.Argv = append(b.Argv, "--warm-peers", "4")
	}
	tr.mend()
	tr.publish(tr.Boxes[0], "first/word", 100)
	for _, b := range tr.Boxes {
		b.AwaitReady()
	}
	var unread [rounds][]saved
	for i := range unread {
		unread[i] = tr.stockUnread(fmt.Sprint("unread/", i), 40)
	}
	th := tr.rob()
	tr.load()
	time.Sleep(30 * time.Second)

	for round := range rounds {
		_, second := th.killTwo()
		if round > 0 {
			tr.wipe(second)
			tr.revive(second)
		}
		time.Sleep(5 * time.Second)
		tr.cut(th.stolen.Site, pick(tr.random, without(tr.Boxes, tr.Site(th.stolen.Site)...)).Site)
		time.Sleep(40 * time.Second)
		tr.heal()
		healed := time.Now()

		th.awaitHonestFloor()
		time.Sleep(time.Until(healed.Add(judge.VisibleIn)))
		th.expectNothingHidden(unread[round])
	}
	th.expectNoRiderMisled()
	th.expectTested(append(usualLies, "confirmed claim", "relayed notice", "no news", "advert", "need of a snapshot")...)

	th.catch()
	tr.finish()
}

// observersToken makes a token that ordinary boxes take too, once they have heard of it.
func (tr *trial) observersToken() string {
	made := harness.MustRun(tr.t, "token", "create", "--role", "observer", "--dir", tr.Dir, "--box", tr.Boxes[0].Name)
	token := regexp.MustCompile(`TIDEWATER_TOKEN=(\S+)`).FindStringSubmatch(made)[1]
	return token
}

// busiestOrdinaryParent is the ordinary box that most others follow the ledger through, with their sites.
func (tr *trial) busiestOrdinaryParent() (parent *harness.Box, sitesBelow []string) {
	token := tr.observersToken()
	below := map[string][]string{}
	for _, b := range tr.Boxes {
		observed := *b
		observed.Token = token
		var status struct{ Following string }
		harness.Within(tr.t, judge.VisibleIn, "the observer's token", func() error {
			return observed.Admin("/v1/status?site="+b.Site, &status)
		})
		below[status.Following] = append(below[status.Following], b.Site)
	}
	for _, b := range tr.Boxes {
		if b.Ordinary && len(below[b.Name]) > len(sitesBelow) {
			parent = b
			sitesBelow = below[b.Name]
		}
	}
	if parent == nil {
		tr.t.Fatal("every box follows a trusted one")
	}
	return parent, sitesBelow
}

// Beyond 45 sites some follow the ledger through another. They are cut off with the thief, just as it begins to say that there is no news.
func TestAThiefAboveOtherSitesMakesNoneOfThemSeemFresh(t *testing.T) {
	tr := begin(t, 52, 1, "--trusted-sites", "5")
	tr.load()
	time.Sleep(25 * time.Second) // for each box to measure its neighbours, and choose its parent again
	parent, sitesBelow := tr.busiestOrdinaryParent()
	t.Logf("%v follow %s", sitesBelow, parent)
	th := tr.robBox(parent)
	for _, site := range sitesBelow {
		c := tr.newClient(judge.Nothing)
		tr.newWorkers().every(readPause, func() { c.get(tr.Site(site)[0], pick(c.random, republished)) })
	}
	time.Sleep(thief.StoryTime - time.Second)

	tr.cut(append(sitesBelow, parent.Site)...)
	time.Sleep(thief.StoryTime + time.Second)
	tr.heal()
	time.Sleep(judge.VisibleIn + 5*time.Second)
	th.expectTested("no news")

	th.catch()
	tr.finish()
}
