//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// The buckets. None of their rules may release anything within a run, whatever a clock says.
const (
	plainBucket    = "main"
	retainedBucket = "kept"     // keeps versions for 30 days
	expiringBucket = "expiring" // expires after two hours
	paidBucket     = "paid"     // private from the start
	appBucket      = "app"      // written only by deploys and rollbacks
	appIndex       = appBucket + "/index.html"
	historyBucket  = "history" // keeps more versions than any of its names has
	shopBucket     = "shop"    // has a host name and a fallback
	shopHost       = "shop.test"
	shopIndex      = shopBucket + "/index.html"
	copiedBucket   = "copied" // by S3
	mirrorBucket   = "mirror" // has an origin
	ruledBucket    = "ruled"  // has a host name, and releases with rules
	leasedBuckets  = "leased" // and a number; these do expire
	liveBucket     = "live"   // and so does this, which has streams and feeds
	cappedBuckets  = "capped" // and a number; each has a quota
)

// attention is how long a client waits for an answer before it goes on without it.
const attention = 1500 * time.Millisecond

// longPause is one that a client cuts short when the load ends.
const longPause = 10 * time.Second

// isPassing is whether a name's versions are made or released by the network itself, or by a deploy that is not the app's,
// so that the record has no list of them.
func isPassing(name string) bool {
	return strings.HasPrefix(name, mirrorBucket) || strings.HasPrefix(name, leasedBuckets) || strings.HasPrefix(name, ruledBucket)
}

// hasJudgedFloor is false for those too whose bytes are copied to other names, since files are told apart only by their bytes.
func hasJudgedFloor(name string) bool {
	return !isPassing(name) && !strings.HasPrefix(name, copiedBucket)
}

func isPaid(name string) bool { return strings.HasPrefix(name, paidBucket+"/") }

type dice struct{ *rand.Rand }

func (d dice) chance(p float64) bool { return d.Float64() < p }

func (d dice) seconds(least, most float64) time.Duration {
	return time.Duration((least + d.Float64()*(most-least)) * float64(time.Second))
}

func pick[T any](d dice, from []T) T { return from[d.IntN(len(from))] }

func sample[T any](d dice, from []T, count int) []T {
	from = slices.Clone(from)
	d.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	return from[:min(count, len(from))]
}

func series(format string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf(format, i))
	}
	return names
}

var (
	hotNames = slices.Concat(series("main/hot/%d", 6), series("main/hot/%d.txt", 2), series("paid/open/hot%d", 2))
	// Slow names change about every half minute, so that their versions fall due, and are repaired and moved.
	slowNames = slices.Concat(series("main/slow/%d", 14), series("kept/slow/%d", 6), series("expiring/slow/%d", 6),
		series("main/slow/%d.txt", 4), series("main/mid/%d", 8), series("main/mid/%d.txt", 2), series("main/large/%d", 4), series("paid/open/%d", 6))
	hugeNames    = series("main/huge/%d", 2)
	coldNames    = slices.Concat(series("main/cold/%d", 70), series("main/mid/cold%d", 10), hugeNames, series("paid/open/cold%d", 8))
	deletedNames = slices.Concat(series("main/deleted/%d", 10), series("main/mid/deleted%d", 2))
	racedNames   = series("main/raced/%d", 3)
	offerNames   = series(shopBucket+"/offer/%d", 4)
	copiedNames  = series(copiedBucket+"/source/%d", 3)
	appNames     = []string{appIndex, "app/main.js", "app/style.css", "app/mid/logo"}
	allNames     = slices.Concat(hotNames, slowNames, coldNames, deletedNames, racedNames, offerNames, copiedNames, []string{shopIndex}, stoodNames, unpinnedNames, appNames)
)

// sizes gives the least and greatest size of a name's contents.
func sizes(name string) (least, most int) {
	switch {
	case strings.Contains(name, "/huge/"):
		return 20 << 20, 50_000_000
	case name == filmName:
		return largestPlain + 1<<20, largestPlain + 24<<20
	case isTile(name):
		return 100, 900
	case name == partsName:
		return partBytes + 100_000, partBytes + 900_000
	case strings.Contains(name, "/large/"):
		return 1 << 20, 4 << 20
	case strings.Contains(name, "/mid/"):
		return 66_000, 600_000
	}
	return 1000, 9000
}

func sizeOf(name string, d dice) int {
	least, most := sizes(name)
	return least + d.IntN(most-least)
}

func rangeOf(name string, d dice) string {
	least, _ := sizes(name)
	from := d.IntN(least)
	length := 1 + d.IntN(min(least, 400_000))
	return pick(d, []string{fmt.Sprintf("bytes=%d-%d", from, from+length), fmt.Sprintf("bytes=-%d", length),
		fmt.Sprintf("bytes=%d-%d", from&^0xffff, from|0xffff)})
}

// anyBox is nearly always a running one.
func (t *trial) anyBox(d dice, among []*box) *box {
	if len(among) == 0 { // the site's only box has been retired
		among = t.net.Boxes
	}
	b := pick(d, among)
	for tries := 0; !b.up.Load() && tries < 8 && d.chance(0.95); tries++ {
		b = pick(d, among)
	}
	return b
}

// readerBox is, half of the time, one of those that the present fault is about.
func (t *trial) readerBox(d dice) *box {
	if focus := t.focus.Load(); focus != nil && len(*focus) > 0 && d.chance(0.5) {
		return t.anyBox(d, *focus)
	}
	return t.anyBox(d, t.net.Boxes)
}

func (t *trial) writerBox(d dice) *box { return t.anyBox(d, t.trustedBoxes) }

// publisherBox is, half of the time, a trusted one of those that the present fault is about.
func (t *trial) publisherBox(d dice) *box {
	if focus := t.focus.Load(); focus != nil && d.chance(0.5) {
		if i := slices.IndexFunc(*focus, func(b *box) bool { return !b.Ordinary }); i >= 0 {
			return (*focus)[i]
		}
	}
	return t.writerBox(d)
}

// loop runs a client's step over and over until the load ends.
func (t *trial) loop(every float64, step func(dice)) {
	d := t.dice()
	t.clients.Go(func() {
		for !t.over.Load() {
			step(d)
			if pause := d.seconds(0, 2*every); pause < longPause {
				time.Sleep(pause)
			} else {
				until(pause, t.over.Load)
			}
		}
	})
}

// briefly waits a little for a request. One that takes longer is still recorded, but its client goes on without it.
func (t *trial) briefly(request func()) {
	done := make(chan struct{})
	t.clients.Go(func() {
		request()
		close(done)
	})
	select {
	case <-done:
	case <-time.After(attention):
	}
}

func (t *trial) put(name string, d dice) *Op {
	return &Op{Kind: "put", Name: name, Sent: t.library.make(name, sizeOf(name, d)).id}
}

// readOf is a read of a name, with a good link if it needs one, and perhaps a range or an encoding.
func (t *trial) readOf(name string, d dice) (*Op, extras) {
	op := &Op{Kind: "get", Name: name}
	x := extras{}
	if isPaid(name) {
		op.Link = "good"
		x.link = t.goodLink
	}
	least, _ := sizes(name)
	switch {
	case d.chance(0.05):
		op.Kind = "head"
	case d.chance(0.15) || least >= 1<<20 && d.chance(0.8) || least >= 20<<20 && d.chance(0.97) || isBulk(name):
		op.Range = rangeOf(name, d)
	}
	if isText(name) && d.chance(0.7) {
		op.Accept = pick(d, []string{"gzip", "gzip", "br"})
	}
	return op, x
}

func (t *trial) startClients() {
	const riders = 60
	for i := range riders {
		style := []string{"header", "etag", "cookie", "plain", "cookie", "browser"}[i%6]
		names := allNames
		d := t.dice()
		if i%12 < 10 && style != "plain" { // most keep to a few names, and so meet each of them often
			names = slices.Concat(sample(d, hotNames, 4), sample(d, slowNames, 12), sample(d, coldNames, 8), sample(d, deletedNames, 5), appNames)
		}
		t.loop(riders/(0.7*t.rate), t.newRider(fmt.Sprint(style, i), style, names).step)
	}
	for i := range 4 {
		names := slices.Concat(hotNames, deletedNames[:4], appNames)
		t.loop(0.5, t.newRider(fmt.Sprint("parallel", i), "parallel", names).page)
		t.loop(0.15, t.shopper(fmt.Sprint("shopper", i), []string{"etag", "cookie"}[i%2]))
	}
	for range 6 {
		t.loop(6/(0.1*t.rate), t.archivist)
		t.loop(6/(0.15*t.rate), t.commuter())
	}
	t.loop(2/(0.05*t.rate), t.intruder)
	t.loop(2/(0.05*t.rate), t.intruder)
	t.loop(0.4, func(d dice) { t.publish(pick(d, hotNames), d) })
	t.loop(0.6, func(d dice) { t.publish(pick(d, slowNames), d) })
	t.loop(1, func(d dice) { t.publish(fmt.Sprint("main/new/", t.serial.Add(1)), d) })
	t.loop(0.7, t.deleter)
	t.loop(1, t.rivals)
	t.loop(4, t.deployer())
	t.loop(8, t.locksmith)
	t.loop(2, t.partsUploader)
	t.loop(2, func(d dice) { t.publish(pick(d, copiedNames), d) })
	t.loop(2, t.copier)
	t.loop(1, t.shopkeeper)
	t.loop(8, t.historian)
	t.loop(2, t.lessee)
	t.loop(2, t.lessee)
	t.loop(2, t.stockOrigin)
	t.loop(0.2, t.puller)
	t.loop(2, t.purger)
	t.loop(3, func(dice) { t.clients.Go(func() { t.censor(t.dice()) }) })
	t.loop(3, t.impostor)
	t.loop(1, t.prowler)
	t.loop(4, t.hurry)
	t.loop(8, t.hoarder)
	t.loop(2, t.filer)
	t.loop(1, t.lister)
	t.loop(1, t.watcher)
	t.loop(20, func(d dice) { t.do(t.put(partsName, d), t.writerBox(d), extras{}) })
	for range 2 {
		t.loop(1, t.fetcher())
		t.loop(1, t.joiner)
	}
	if t.module != nil {
		t.loop(60, func(d dice) { t.do(t.nextService(), t.writerBox(d), extras{}) })
		t.loop(5, t.vandal)
		for i := range 3 {
			t.loop(0.4, t.caller(fmt.Sprint("caller", i)))
		}
	}
	t.loop(0.3, t.navigator)
	t.loop(0.1, t.balancer)
	t.loop(6, t.webmaster())
	for i := range 2 {
		t.loop(0.2, t.visitor(fmt.Sprint("visitor", i)))
		t.loop(1, t.settler)
	}
	t.loop(2, t.garbler)
	t.loop(0.1, t.mirrorer())
	t.loop(0.1, t.mirrorer())
	t.loop(0.1, t.waiter)
	t.loop(0.3, t.cataloguer)
	t.loop(3, t.straggler)
	t.loop(3, t.joiner)
	t.loop(0.7, t.quitter)
	t.loop(4, t.throng)
	t.loop(0.3, t.traveller)
	t.loop(2, t.accountant)
	t.loop(0.1, t.replacer())
	t.loop(0.1, t.ranger)
	t.loop(1.5, t.mover)
	t.loop(1, t.inquirer)
	if t.former == "" {
		t.startExpectingClients()
	}
	if t.usesHTTP3() {
		t.startHTTP3Clients()
	}
	if t.large {
		t.startLargeClients()
	}
}

// A rider reads the newest versions, one request at a time, and changes box at every read.
type rider struct {
	*trial
	id, style string
	names     []string
	atHost    bool
	last      string
	seen      map[string]uint64
	tags      map[string]heldTag
	jar       jar
}

func (t *trial) newRider(id, style string, names []string) *rider {
	return &rider{trial: t, id: id, style: style, names: names, seen: map[string]uint64{}, tags: map[string]heldTag{}, jar: newJar()}
}

type heldTag struct {
	text    string
	version uint64
}

func (r *rider) step(d dice) {
	if r.last == "" || d.chance(0.6) { // otherwise stay on one name, where going backwards would show
		r.last = pick(d, r.names)
	}
	r.readAt(r.readerBox(d), r.last, d)
}

func (r *rider) readAt(b *box, name string, d dice) {
	op, x := r.readOf(name, d)
	op.Client = r.id
	op.Style = r.style
	op.AtHost = r.atHost
	switch r.style {
	case "header":
		op.Min = r.seen[op.Name]
		op.S3 = d.chance(0.2) && !r.atHost
	case "etag", "browser":
		op.Held = r.tags[op.Name].version
		x.etag = r.tags[op.Name].text
		op.IfRange = op.Range != "" && x.etag != "" && r.style == "etag" && !strings.Contains(op.Name, "/huge/")
	case "cookie":
		x.cookie = r.jar.header(op)
	}
	if op.S3 {
		op.Accept = ""
	}
	maybeSign(op, d)
	answered := make(chan struct{})
	inTime := make(chan bool, 1)
	r.clients.Go(func() {
		r.send(op, b, x)
		close(answered)
		op.Noted = <-inTime
		r.rec.write(line{Op: op})
	})
	select {
	case <-answered:
		inTime <- r.note(op)
	case <-time.After(attention):
		inTime <- false
	}
}

// note reports whether the answer showed the rider a version.
func (r *rider) note(op *Op) bool {
	r.jar.takeFrom(op)
	if op.Version == 0 || !op.hasBytes() && op.Status != 404 {
		return false
	}
	r.seen[op.Name] = max(r.seen[op.Name], op.Version)
	if op.Status != 404 || r.style != "browser" {
		r.tags[op.Name] = heldTag{op.etag, op.Version}
	}
	return true
}

// anySaved is an acknowledged put, and often a recent one.
func (t *trial) anySaved(d dice) *Op {
	t.mu.Lock()
	defer t.mu.Unlock()
	for {
		among := t.saved
		if d.chance(0.3) {
			among = among[max(0, len(among)-30):]
		}
		if op := pick(d, among); !strings.HasPrefix(op.Name, "turned") {
			return op
		}
	}
}

// An archivist reads versions by number, the released ones too.
func (t *trial) archivist(d dice) {
	saved := t.anySaved(d)
	op, x := t.readOf(saved.Name, d)
	op.Exact = saved.Version
	if op.Accept == "" {
		op.S3 = d.chance(0.15)
	}
	maybeSign(op, d)
	b := t.readerBox(d)
	t.briefly(func() { t.do(op, b, x) })
}

// A commuter reads one small name from one site for long enough to draw its floor there, and then moves on.
func (t *trial) commuter() func(dice) {
	var name, site string
	var leaves time.Time
	return func(d dice) {
		if time.Now().After(leaves) {
			name = pick(d, coldNames[:70])
			site = pick(d, t.net.sites)
			leaves = time.Now().Add(time.Duration(3+d.IntN(6)) * t.idleAfter)
		}
		op := &Op{Kind: "get", Name: name}
		b := t.anyBox(d, t.net.in(site))
		t.briefly(func() { t.do(op, b, extras{}) })
	}
}

// crowd has every box asked for one new, large object, as fast as a hundred readers can.
func (t *trial) crowd(d dice, lasting time.Duration) {
	name := pick(d, slowNames[40:44])
	t.net.fault(Fault{Kind: "crowd", Note: name})
	t.publish(name, d)
	ends := time.Now().Add(lasting)
	for range 100 {
		d := t.dice()
		t.clients.Go(func() {
			for time.Now().Before(ends) && !t.over.Load() {
				op, x := t.readOf(name, d)
				t.do(op, t.anyBox(d, t.net.Boxes), x)
				time.Sleep(d.seconds(0, 2*100/t.rate))
			}
		})
	}
}

// publish puts a new version, and at once asks another box for the name and for the version.
func (t *trial) publish(name string, d dice) {
	if d.chance(0.04) {
		t.tear(name, t.writerBox(d), d)
		return
	}
	op := t.put(name, d)
	b := t.writerBox(d)
	other := t.readerBox(d)
	op.S3 = d.chance(0.2)
	newest, x := t.readOf(name, d)
	exact, _ := t.readOf(name, d)
	t.briefly(func() {
		if t.do(op, b, extras{}).acked() {
			exact.Exact = op.Version
			t.clients.Go(func() { t.do(exact, other, x) })
			t.clients.Go(func() { t.do(newest, other, x) })
		}
	})
}

// A deleter publishes, deletes and releases. Half of its releases are of the newest version.
func (t *trial) deleter(d dice) {
	op := &Op{Kind: "delete", Name: pick(d, deletedNames), S3: d.chance(0.2)}
	switch {
	case d.chance(0.55):
		op = t.put(op.Name, d)
		op.IfAbsent = d.chance(0.3)
	case d.chance(0.5):
		t.mu.Lock()
		kept := slices.DeleteFunc(slices.Clone(t.saved), func(o *Op) bool { return o.Name != op.Name || !t.library.get(o.Sent).kept.Load() })
		t.mu.Unlock()
		if len(kept) == 0 {
			return
		}
		victim := pick(d, kept[max(0, len(kept)-2):])
		t.library.get(victim.Sent).kept.Store(false)
		op.Kind = "release"
		op.Exact = victim.Version
		op.S3 = false
	}
	b := t.writerBox(d)
	t.briefly(func() { t.do(op, b, extras{}) })
}

// rivals read a name, and then all try to replace that version, at different boxes.
func (t *trial) rivals(d dice) {
	read := &Op{Kind: "get", Name: pick(d, racedNames)}
	b := t.readerBox(d)
	boxes := []*box{t.writerBox(d), t.writerBox(d), t.writerBox(d)}
	d = t.dice()
	t.briefly(func() {
		if t.do(read, b, extras{}).Status == 200 {
			for _, b := range boxes {
				op := t.put(read.Name, d)
				op.Held = read.Version
				t.clients.Go(func() { t.do(op, b, extras{etag: read.etag}) })
			}
		}
	})
}

// nextApp changes the index and the script, sometimes the other files, and replaces the one hashed chunk.
func (t *trial) nextApp(last map[string]int, d dice) map[string]int {
	files := map[string]int{}
	for i, name := range append(slices.Clone(appNames), fmt.Sprintf("app/chunks/%d.js", t.serial.Add(1))) {
		files[name] = last[name]
		if i < 2 || files[name] == 0 || d.chance(0.3) {
			files[name] = t.library.make(name, sizeOf(name, d)).id
		}
	}
	return files
}

func (t *trial) deployer() func(dice) {
	files := maps.Clone(t.firstApp)
	return func(d dice) {
		if d.chance(0.2) {
			t.abandonRollback(d)
		} else if d.chance(0.25) {
			files = t.nextApp(files, d)
			t.abandonDeploy(files, d)
		}
		if d.chance(0.05) {
			t.rollBackOddly(t.writerBox(d))
		} else if d.chance(0.3) {
			t.release(nil, t.writerBox(d))
		} else {
			files = t.nextApp(files, d)
			t.release(files, t.writerBox(d))
		}
	}
}

// A trespass is a read that must not be served.
type trespass struct {
	op   Op
	link string
}

func (t *trial) sign(b *box, token, prefix, lasting string) string {
	var answer struct{ Query string }
	signer := network{Token: token}
	signer.ask(b, "POST", "/-/sign/"+prefix+"?for="+lasting, nil, &answer)
	return answer.Query
}

// A locksmith ends a right to read, in one of three ways, and leaves it for intruders to try.
func (t *trial) locksmith(d dice) {
	b := t.writerBox(d)
	name := pick(d, hotNames[8:])
	link := ""
	op := Op{Kind: "get", Name: name}
	switch d.IntN(3) {
	case 0:
		link = t.sign(b, t.net.Token, paidBucket+"/open/", "3s")
		if link == "" {
			return
		}
		op.Link = "brief"
		op.LinkEnds = t.rec.now() + 3
	case 1:
		var token token
		t.net.ask(b, "POST", "/v1/tokens", map[string]any{"role": "signer", "buckets": []string{paidBucket}}, &token)
		link = t.sign(b, token.Token, paidBucket+"/open/", "2h")
		if link == "" {
			return
		}
		time.Sleep(d.seconds(0, 6))
		revocation := t.order(&Op{Kind: "revoke", Name: paidBucket}, t.writerBox(d), "DELETE", "/v1/tokens/"+token.ID, nil)
		if !revocation.acked() {
			return
		}
		op.Link = "revoked"
		op.Revoker = revocation.ID
	case 2:
		bucket := fmt.Sprint("turned", t.serial.Add(1))
		op.Name = bucket + "/secret"
		op.Link = "none"
		t.do(t.put(op.Name, d), b, extras{})
		time.Sleep(d.seconds(0, 6))
		for _, reader := range slices.Repeat(sample(d, t.net.Boxes, 3), 3) { // so that these have an answer ready
			read := op
			t.briefly(func() { t.do(&read, reader, extras{}) })
		}
		if !t.makePrivate(bucket, t.writerBox(d)) {
			return
		}
		t.do(t.put(op.Name, d), t.writerBox(d), extras{})
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.trespasses = append(t.trespasses, trespass{op, link})
}

func (t *trial) makePrivate(bucket string, b *box) bool {
	return t.order(&Op{Kind: "private", Name: bucket}, b, "PATCH", "/v1/buckets/"+bucket, map[string]any{"private": true}).acked()
}

func (t *trial) intruder(d dice) {
	t.mu.Lock()
	tried := pick(d, t.trespasses)
	t.mu.Unlock()
	op := &tried.op
	b := t.readerBox(d)
	op.S3 = d.chance(0.2)
	t.briefly(func() { t.do(op, b, extras{link: tried.link}) })
}
