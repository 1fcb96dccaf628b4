//go:build linux

package main

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A trial is one run: a network, its clients and its faults. It only records. The judging is in judge.go.
type trial struct {
	options
	scratch      string
	rec          *recorder
	net          *network
	disks        *disks
	origin       *origin
	library      *library
	trustedBoxes []*box
	hiddenSites  []string
	goodLink     string
	readersKey   s3Key
	firstApp     map[string]int
	firstFilm    *Op
	tiles        map[string]int // the contents of the large release's folder
	quic         quicConnections

	// Only the goroutine that plays the faults uses these.
	leader       *box
	withOldDisks []*box
	wires        *wires // nil until the boxes are on them

	ops, serial, streams atomic.Int64
	focus                atomic.Pointer[[]*box]
	over, isUpgraded     atomic.Bool
	clients              sync.WaitGroup

	mu         sync.Mutex
	saved      []*Op // the acknowledged puts
	trespasses []trespass
}

func (t *trial) dice() dice { return dice{rand.New(rand.NewPCG(t.seed, uint64(t.streams.Add(1))))} }

func (t *trial) run() (err error) {
	t.library = newLibrary()
	t.net, err = startNetwork(t.options, filepath.Join(t.scratch, "net"), t.rec)
	if err != nil {
		return err
	}
	cleanUpWith(t.net.close)
	everyBox := t.net.Boxes // those that will be retired too
	t.trustedBoxes = t.net.where(func(b *box) bool { return !b.Ordinary })
	if t.nat {
		t.hiddenSites = t.sitesWithNoTrustedBox()
	}
	setup := Setup{Seed: t.seed, Command: strings.Join(os.Args[1:], " "), Sites: map[string]string{}, Trusted: namesOf(t.trustedBoxes), Hidden: t.hiddenSites}
	for _, b := range t.net.Boxes {
		setup.Sites[b.Name] = b.Site
	}
	t.rec.write(line{Setup: &setup})
	t.disks, err = watchDisks(t.net.Boxes, filepath.Join(t.scratch, "marks"), filepath.Join(t.out, "logs"), t.rec, t.library)
	if err != nil {
		return err
	}
	t.origin, err = startOrigin()
	if err != nil {
		return err
	}
	t.watchMachine()
	if t.nat && !t.putOnWires() {
		t.keepLogs(everyBox)
		return errors.New("the boxes did not come back behind NAT")
	}
	if err := t.stock(); err != nil {
		return err
	}
	if err := t.retireTrusted(); err != nil {
		return err
	}
	go t.net.supervise(t.net.Boxes)
	time.Sleep(2 * time.Second) // for every box to hear of the settings
	if opening, ok := t.chosen(openingName); ok {
		fmt.Printf("%6.1f s  %s\n", t.rec.now(), openingName)
		opening.play(t, t.dice())
		t.mend()
	}
	if t.https {
		if err := t.turnOnHTTPS(); err != nil {
			return err
		}
	}
	if err := t.stockFeatures(); err != nil {
		return err
	}
	t.startClients()
	t.startChannels()
	time.Sleep(12 * time.Second)
	if t.former != "" {
		t.upgrade(t.dice())
	}
	t.playEpisodes(dice{rand.New(rand.NewPCG(t.seed, 0))})
	time.Sleep(12 * time.Second)
	t.printMechanisms()
	t.over.Store(true)
	t.clients.Wait()
	fmt.Printf("%6.1f s  reading everything back\n", t.rec.now())
	t.forgetRetired()
	t.finish()
	if t.former != "" {
		t.restore(t.dice())
	} else if sequel, ok := t.chosen(sequelName); ok {
		sequel.play(t, t.dice())
	}
	t.keepLogs(everyBox)
	return nil
}

// stock sets up the buckets, and publishes every name once.
func (t *trial) stock() error {
	d := t.dice()
	b := t.trustedBoxes[0]
	until(30*time.Second, func() bool { return len(t.net.voters()) >= min(5, len(t.trustedBoxes)) })
	t.firstApp = t.nextApp(nil, d)
	ok := t.makePrivate(paidBucket, b) &&
		t.net.ask(b, "PUT", "/v1/retention/"+retainedBucket, map[string]any{"keep_days": 30}, nil)/100 == 2 &&
		t.net.ask(b, "PATCH", "/v1/buckets/"+expiringBucket, map[string]any{"expire_after_ms": 2 * 3600 * 1000}, nil)/100 == 2 &&
		t.net.ask(b, "PUT", "/v1/retention/"+historyBucket, map[string]any{"keep_versions": keptVersions}, nil)/100 == 2 &&
		t.net.ask(b, "PATCH", "/v1/buckets/"+shopBucket, map[string]any{"hosts": []string{shopHost}, "fallback": "index.html"}, nil)/100 == 2 &&
		t.net.ask(b, "PATCH", "/v1/buckets/"+mirrorBucket, map[string]any{"origin": t.origin.url}, nil)/100 == 2 &&
		t.net.ask(b, "PATCH", "/v1/buckets/"+ruledBucket, map[string]any{"hosts": []string{ruledHost}}, nil)/100 == 2 &&
		t.net.ask(b, "PATCH", "/v1/buckets/"+unpinnedBucket, map[string]any{"pinned_ranges": false}, nil)/100 == 2 &&
		t.net.ask(b, "PATCH", "/v1/buckets/"+liveBucket, map[string]any{"expire_after_ms": liveLease * 1000}, nil)/100 == 2 &&
		t.makeReadersKey(b) &&
		t.giveRidersRanges(b) &&
		t.do(t.put(countedName, d), b, extras{}).acked() &&
		t.release(t.firstApp, b).acked() &&
		t.deployRules(d).acked() &&
		t.do(t.put(tombstoneName, d), b, extras{}).acked() &&
		t.do(&Op{Kind: "delete", Name: tombstoneName}, b, extras{}).acked()
	t.stockOrigin(d)
	t.goodLink = t.sign(b, t.net.Token, paidBucket+"/open/", "3h")
	elsewhere := t.sign(b, t.net.Token, paidBucket+"/other/", "3h")
	if !ok || t.goodLink == "" || elsewhere == "" {
		return errors.New("a calm network refused to set up the buckets")
	}
	for _, name := range []string{"paid/open/cold0", "paid/open/never-published"} {
		t.trespasses = append(t.trespasses, trespass{Op{Kind: "get", Name: name, Link: "none"}, ""}, trespass{Op{Kind: "get", Name: name, Link: "elsewhere"}, elsewhere})
	}
	var failed atomic.Bool
	if t.module != nil && !t.do(t.nextService(), b, extras{}).acked() {
		return errors.New("a calm network refused the service")
	}
	each(append([]string{partsName}, allNames[:len(allNames)-len(appNames)]...), 8, func(name string) {
		d := t.dice()
		if !until(20*time.Second, func() bool { return t.do(t.put(name, d), t.writerBox(d), extras{}).acked() }) {
			failed.Store(true)
		}
	})
	if failed.Load() {
		return errors.New("a calm network refused to publish")
	}
	return nil
}

// stockFeatures sets up what a former build lacks, and what would disturb the opening.
func (t *trial) stockFeatures() (err error) {
	if t.former == "" {
		err = t.stockExpected()
	}
	if err == nil && t.usesHTTP3() {
		err = t.offerHTTP3()
	}
	if err == nil && t.large {
		err = t.stockLarge(t.dice())
	}
	time.Sleep(visibleIn * time.Second) // for every box to hear of the settings
	return err
}

// retireTrusted leaves most sites with only ordinary boxes, which `dev` can't do by itself. The floor is audited meanwhile.
func (t *trial) retireTrusted() error {
	if t.trustedSites == 0 {
		return nil
	}
	kept := sample(t.dice(), t.net.sites, t.trustedSites)
	leaves := func(b *box) bool { return !b.Ordinary && !slices.Contains(kept, b.Site) }
	var failed atomic.Bool
	each(t.net.where(leaves), 8, func(b *box) {
		if !until(2*time.Minute, func() bool { return t.net.ask(b, "POST", "/v1/drain/"+b.Name, nil, nil)/100 == 2 }) {
			failed.Store(true)
			return
		}
		t.switchOff(b, t.rec.now(), false)
	})
	if failed.Load() {
		return errors.New("a calm network did not finish a drain in two minutes")
	}
	t.forgetRetired()
	return nil
}

// forgetRetired may be called only while no client runs.
func (t *trial) forgetRetired() {
	t.net.Boxes = t.net.where(func(*box) bool { return true })
	t.trustedBoxes = t.net.where(func(b *box) bool { return !b.Ordinary })
}

// readBack reads all of one version, or with 0 of the newest.
func (t *trial) readBack(name string, version uint64, b *box, final bool) {
	if op, x := t.finalRead(name, version); op != nil {
		op.Final = final
		t.do(op, b, x)
	}
}

// finalRead is the request for that, or nil if the check has no right to the name.
func (t *trial) finalRead(name string, version uint64) (*Op, extras) {
	if strings.HasPrefix(name, "turned") {
		return nil, extras{} // its floor and its record are checked, but there is no link to it
	}
	op := &Op{Kind: "get", Name: name, Exact: version}
	x := extras{}
	if isPaid(name) {
		op.Link = "good"
		x.link = t.goodLink
	}
	if least, _ := sizes(name); version == 0 && least >= 1<<20 {
		op.Range = "bytes=-1000"
	}
	return op, x
}

// finish lists and reads back everything, and gives the floor time to settle.
func (t *trial) finish() {
	quiet := t.rec.now()
	time.Sleep(11 * time.Second) // so that every write is due
	d := t.dice()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(t.library.byName)), func(name string) bool {
		return isPassing(name) || isLive(name) || isTile(name) && name != tilesIndex
	})
	for _, b := range sample(d, t.trustedBoxes, 3) {
		each(names, 8, func(name string) { t.listVersions(name, b) })
	}
	each(t.saved, 8, func(saved *Op) { t.readBack(saved.Name, saved.Version, pick(t.dice(), t.net.Boxes), true) })
	chunks := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "app/chunks/") })
	each(chunks, 8, func(name string) { t.readBack(name, 0, pick(t.dice(), t.net.Boxes), true) })
	each(sample(d, t.net.Boxes, 40), 8, func(b *box) {
		for _, name := range allNames {
			t.readBack(name, 0, b, true)
		}
	})
	if t.large {
		t.readTilesBack(d)
	}
	until(time.Duration((quiet+settleWithin-t.rec.now())*float64(time.Second)), func() bool { return t.isSettled() && t.isAtRest() })
	expired := slices.DeleteFunc(slices.Sorted(maps.Keys(t.library.byName)), func(name string) bool { return !isLive(name) })
	each(sample(d, expired, 500), 8, func(name string) { t.readBack(name, 0, pick(t.dice(), t.net.Boxes), true) })
	t.disks.rescan()
	for _, op := range t.lostAndFound() {
		t.rec.write(line{Op: op})
	}
	t.recordKeptCopies()
	t.net.fault(Fault{Kind: "end", T0: quiet})
	if until(moveWithin*time.Second, t.isAtRest) {
		fmt.Printf("%6.1f s  at rest\n", t.rec.now())
	} else {
		t.net.fault(Fault{Kind: "restless"})
	}
}

// isSettled is whether each version has its floor and its keepers, and nothing else is on the disks.
func (t *trial) isSettled() bool {
	adopted := map[int]bool{}
	for _, op := range t.lostAndFound() {
		adopted[op.Got] = true
	}
	kept := t.keptCopies()
	for id, holders := range t.disks.holders() {
		c := t.library.get(id)
		if !hasJudgedFloor(c.name) {
			continue
		}
		isVersion := c.listed.Load() || isTile(c.name) && c.kept.Load()
		isWanted := isVersion || adopted[id]
		mayWait := indexOf(c.name) != "" || c.inParts.Load()
		if len(holders) < 3 && isWanted || !mayWait && !isWanted || isVersion && !isKeptTwice(slices.Concat(holders, kept[id])) {
			return false
		}
	}
	return true
}

// isAtRest is whether no move is under way.
func (t *trial) isAtRest() bool {
	for upload, files := range t.disks.filesByUpload() {
		if hasJudgedFloor(t.library.get(upload.content).name) && files > 3 {
			return false
		}
	}
	return true
}

// keepLogs saves each box's, and records any crash that one shows.
func (t *trial) keepLogs(boxes []*box) {
	crash := regexp.MustCompile(`(?m)^.*(panic|fatal error:).*$`)
	for _, b := range boxes {
		log, _ := os.ReadFile(b.Log)
		if found := crash.Find(log); found != nil {
			t.net.fault(Fault{Kind: "panic", Box: b.Name, Note: string(found[:min(300, len(found))])})
		}
		os.WriteFile(filepath.Join(t.out, "logs", b.Name+".log"), log, 0o644)
	}
}

// watchMachine records the times in which a missed deadline may be the machine's fault.
func (t *trial) watchMachine() {
	probe := func(kind string, every time.Duration, tooLong float64, do func()) {
		for {
			began := t.rec.now()
			time.Sleep(every)
			do()
			if t.rec.now()-began-every.Seconds() > tooLong {
				t.rec.write(line{Stall: &Stall{Kind: kind, T0: began, T1: t.rec.now()}})
			}
		}
	}
	go probe("scheduler", 20*time.Millisecond, 0.25, func() {})
	if file, err := os.Create(filepath.Join(t.scratch, "sync-probe")); err == nil {
		go probe("sync", 200*time.Millisecond, 0.5, func() {
			file.WriteAt([]byte{1}, 0)
			file.Sync()
		})
	}
	go func() {
		for {
			began := t.rec.now()
			before := idleTicks()
			time.Sleep(time.Second)
			if idleTicks()-before < 15 { // of the 100 that one core has in a second
				t.rec.write(line{Stall: &Stall{Kind: "cpu", T0: began, T1: t.rec.now()}})
			}
		}
	}()
}

// idleTicks adds up the idle time of the cores that this process may use.
// Time at a low priority counts too: a runaway service takes only what the boxes leave.
func idleTicks() (ticks int) {
	status, _ := os.ReadFile("/proc/self/status")
	stat, _ := os.ReadFile("/proc/stat")
	allowed := regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`).FindSubmatch(status)
	for _, core := range regexp.MustCompile(`(?m)^cpu(\d+) \d+ (\d+) \d+ (\d+) (\d+)`).FindAllStringSubmatch(string(stat), -1) {
		number := func(text string) int {
			n, _ := strconv.Atoi(text)
			return n
		}
		for span := range strings.SplitSeq(string(allowed[1]), ",") {
			first, last, _ := strings.Cut(span, "-")
			if n := number(core[1]); n >= number(first) && n <= max(number(first), number(last)) {
				ticks += number(core[2]) + number(core[3]) + number(core[4])
			}
		}
	}
	return ticks
}
