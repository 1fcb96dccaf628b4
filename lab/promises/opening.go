//go:build linux

package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// openingName is the episode for the promises that need a quiet network, where a copy that appears has only one possible reason.
// It is played once, before the load begins.
const openingName = "opening"

// readPause is between the reads of steady demand.
const readPause = 50 * time.Millisecond

func (t *trial) open(d dice) {
	t.traceSyncs(d)
	t.floodWithStrangers(d)
	t.goSilent(d)
	t.drawCopies(d)
	t.spoilEveryFloorCopy(d)
	t.lieAboutFreshness(d)
}

// newest is the content of a name's last acknowledged put.
func (t *trial) newest(name string) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, op := range slices.Backward(t.saved) {
		if op.Name == name {
			return op.Sent
		}
	}
	return 0
}

// sitesWithout are those that have no floor copy of any of these contents.
func (t *trial) sitesWithout(contents ...int) []string {
	holders := t.disks.holders()
	sites := slices.Clone(t.net.sites)
	for _, content := range contents {
		for _, b := range holders[content] {
			sites = slices.DeleteFunc(sites, func(site string) bool { return site == b.Site })
		}
	}
	return sites
}

// goSilent takes one holder away for less than repair's grace, and then one until it has been replaced.
// Neither has a huge object, which repair's bounded rate may take a minute over.
func (t *trial) goSilent(d dice) {
	holders := t.disks.holders()
	var small []*box
	for _, name := range coldNames[:70] {
		small = append(small, holders[t.newest(name)]...)
	}
	for _, name := range hugeNames {
		small = slices.DeleteFunc(small, func(b *box) bool { return slices.Contains(holders[t.newest(name)], b) })
	}
	if len(small) == 0 {
		return
	}
	ways := []func(*box){t.net.kill, t.net.pause}

	b := pick(d, small)
	began := t.rec.now()
	pick(d, ways)(b)
	sleep(d, 15, 17)
	t.net.revive(b)
	sleep(d, 15, 17) // to past the end of the grace
	t.net.fault(Fault{Kind: "outage", Box: b.Name, T0: began})

	b = pick(d, small)
	began = t.rec.now()
	pick(d, ways)(b)
	until(silentFor*time.Second, func() bool { return t.isReplaced(b) })
	t.net.fault(Fault{Kind: "silence", Box: b.Name, T0: began})
	t.net.revive(b)
}

// drawCopies reads a name, and calls the service, from a site that has neither, until they have come there.
func (t *trial) drawCopies(d dice) {
	const slowestIdleAfter = 10 * time.Second // for which the deadlines are promised
	name := pick(d, coldNames[:35])
	sites := t.sitesWithout(t.newest(name), t.newest(serviceName))
	if len(sites) == 0 {
		sites = t.sitesWithout(t.newest(name))
	}
	if len(sites) == 0 || t.idleAfter > slowestIdleAfter {
		return
	}
	site := pick(d, sites)
	boxes := t.net.in(site)
	began := t.rec.now()
	demands := func(name string, isMet func(dice) bool) func() {
		d := t.dice()
		return func() {
			for t.rec.now() < began+floorDrawnIn && !isMet(d) {
				time.Sleep(readPause)
			}
			t.net.fault(Fault{Kind: "demand", Sites: []string{site}, Note: name, T0: began})
		}
	}
	var all sync.WaitGroup
	all.Go(demands(name, func(d dice) bool {
		read := t.do(&Op{Kind: "get", Name: name}, pick(d, boxes), extras{})
		return read.isNear() && !slices.Contains(t.sitesWithout(t.newest(name)), site)
	}))
	if t.module != nil {
		all.Go(demands(serviceName, func(d dice) bool {
			op := &Op{Kind: "summon", Name: serviceName}
			t.call(op, pick(d, boxes), "/read?cold/69", newJar())
			t.rec.write(line{Op: op})
			return op.isNear()
		}))
	}
	all.Wait()
}

// spoilEveryFloorCopy does so to a version that is being read from a demand copy. The holders restart, and so meet the rot.
func (t *trial) spoilEveryFloorCopy(d dice) {
	name := pick(d, coldNames[35:69])
	content := t.newest(name)
	sites := t.sitesWithout(content)
	if len(sites) == 0 {
		return
	}
	reader := pick(d, t.net.in(pick(d, sites)))
	read := func() *Op { return t.do(&Op{Kind: "get", Name: name}, reader, extras{}) }
	if !until(cloneDrawnIn*time.Second, func() bool { return read().isNear() }) {
		return
	}
	var over atomic.Bool
	defer over.Store(true)
	t.clients.Go(func() {
		for !over.Load() {
			read()
			time.Sleep(readPause)
		}
	})
	holders := t.disks.holders()[content]
	if slices.ContainsFunc(holders, func(b *box) bool { return b.Site == reader.Site }) {
		return // a floor copy has been drawn there already
	}
	for _, b := range holders {
		t.disks.rot(b, d, func(id int) bool { return id == content })
	}
	t.all(holders, t.net.kill)
	t.all(holders, t.net.revive)
	began := t.rec.now()
	until(rescuedIn*time.Second, func() bool { return len(t.disks.holders()[content]) >= 3 })
	t.net.fault(Fault{Kind: "rescue", Box: reader.Name, Note: name, T0: began})
}

// floodWithStrangers sends one box headers that never end, four times as many bytes of them as its port may hold.
// A rider there downloads at a steady pace meanwhile.
func (t *trial) floodWithStrangers(d dice) {
	const (
		strangers   = 11_000
		headerBytes = 30_000
	)
	b := pick(d, t.net.Boxes)
	// Its machine seems to have 288 MiB, of which the riders' port gets 80. GOMEMLIMIT would also make its collector work harder.
	const onSmallMachine = `echo "MemTotal: 294912 kB" >"$0" && mount --bind "$0" /proc/meminfo && exec "$@"`
	t.restartUnder(b, "unshare", "--map-root-user", "--mount", "sh", "-c", onSmallMachine, b.Log+".meminfo")
	defer t.restartUnder(b)
	flood := Fault{Kind: "flood", Box: b.Name, T0: t.rec.now()}
	var over atomic.Bool
	var watchers sync.WaitGroup
	watchers.Go(func() {
		for !over.Load() {
			t.ride(hugeNames[0], b)
		}
	})
	watchers.Go(func() {
		for !over.Load() {
			flood.Used = max(flood.Used, privateBytes(b.pid()))
			time.Sleep(readPause)
		}
	})
	header := []byte("GET /" + hotNames[0] + " HTTP/1.1\r\nHost: 127.0.0.1\r\nX-Padding: " + strings.Repeat("x", headerBytes))
	conns := make([]net.Conn, strangers)
	var next atomic.Int32
	each(make([]struct{}, strangers), 16, func(struct{}) {
		if conn, err := b.dial(); err == nil {
			conn.SetDeadline(time.Now().Add(time.Second))
			conn.Write(header)
			conns[next.Add(1)-1] = conn
		}
	})
	sleep(d, 3, 4)
	over.Store(true)
	watchers.Wait()
	for _, conn := range conns[:next.Load()] {
		conn.Close()
	}
	flood.Note = fmt.Sprint(next.Load(), " strangers")
	t.net.fault(flood)
}

func (t *trial) restartUnder(b *box, prefix ...string) {
	t.net.stop(b)
	b.prefix = prefix
	t.net.revive(b)
	until(patience, func() bool { return t.net.ready(b) })
}

// ride downloads a name at about 50 Mbit/s, which is slow enough for the box to wait for it.
func (t *trial) ride(name string, b *box) {
	const (
		pieceBytes = 64 << 10
		piecePause = 10 * time.Millisecond
	)
	op := &Op{Kind: "ride", Name: name}
	t.begin(op, b)
	defer func() {
		op.T1 = t.rec.now()
		t.rec.write(line{Op: op})
	}()
	response, err := (&http.Client{Transport: writers, Timeout: 4 * patience}).Get(b.URL + "/" + name)
	if err != nil {
		op.Err = err.Error()
		return
	}
	defer response.Body.Close()
	var body strings.Builder
	for err == nil {
		_, err = io.CopyN(&body, response.Body, pieceBytes)
		time.Sleep(piecePause)
	}
	if err != io.EOF {
		op.Err = err.Error()
	}
	t.examine(op, response, []byte(body.String()))
}

// privateBytes is the memory of a process that the kernel can't reclaim.
func privateBytes(pid int) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	found := regexp.MustCompile(`RssAnon:\s*(\d+) kB`).FindSubmatch(status)
	if found == nil {
		return 0
	}
	kibibytes, _ := strconv.Atoi(string(found[1]))
	return kibibytes << 10
}
