// Package hardlinks is the yardstick for moving bytes between boxes: a short workload in which nothing is
// ever read twice, on links that are clean, lossy, jittery or shared, and a table of how each fared.
//
// Every pairing of a link and a use is a site of one box, so they all run side by side. Everything is held
// the same distance from all of them, by two sites with fast links, one of which has the caches' origin.
package hardlinks

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/lab/bench/packets"
	"harborline.example/tidewater/lab/bench/workload"
)

const (
	// OriginMbit is the speed of the holders' links, and so of the origin's.
	OriginMbit = 10_000
	// distance is the round trip from a reader to the holders. Another reader is twice as far.
	distance   = 40 * time.Millisecond
	readerMbit = 100
	portMbit   = 1000
	// A reader has room for all that it reads, and a holder a hundred times that.
	readerDiskMB = 1000
	holderDiskMB = 100_000

	// The warmup begins with 1/warmingShare of a download at every reader, so that TCP knows
	// the link's speed, as it would on a connection that had been in use for a while.
	warmup       = 5 * time.Second
	warmingShare = 10
	// idleGap is far longer than TCP remembers its window by default.
	idleGap     = 2300 * time.Millisecond
	idleBytes   = 256_000
	smallBytes  = 64_000
	busyPerS    = 10
	besidePerS  = 4
	pullEvery   = 8 * time.Second
	besideUntil = 4 * time.Second
)

// The uses of a link.
const (
	idle  = "idle"  // a page's worth, now and then
	busy  = "busy"  // small reads at random times
	pulls = "pulls" // large downloads, with small reads beside them
)

// A link is a reader's uplink.
type link struct {
	name      string
	hardships workload.Site
	// pullBytes is what one TCP connection moves in three to six seconds, so that a slow system's run still ends soon.
	pullBytes map[packets.TCP]int64
}

func links() []link {
	mb := func(stock, tuned float64) map[packets.TCP]int64 {
		return map[packets.TCP]int64{packets.Stock: int64(stock * 1e6), packets.Tuned: int64(tuned * 1e6)}
	}
	return []link{
		{name: "clean", hardships: workload.Site{}, pullBytes: mb(50, 50)},
		{name: "loss0.5", hardships: workload.Site{LossPct: 0.5}, pullBytes: mb(5, 50)},
		{name: "loss2", hardships: workload.Site{LossPct: 2}, pullBytes: mb(1.5, 25)},
		{name: "jitter20", hardships: workload.Site{Jitter: 20 * time.Millisecond}, pullBytes: mb(50, 50)},
		{name: "shared", hardships: workload.Site{RivalFlows: 1}, pullBytes: mb(15, 15)},
	}
}

func (l link) site(use string) string { return l.name + "-" + use }

// Workload has reads for so long after its warmup. The size of its downloads depends on tcp.
func Workload(tcp packets.TCP, length time.Duration, seed uint64) *workload.Workload {
	b := builder{random: rand.New(rand.NewPCG(seed, 0)), end: warmup + length,
		events: []workload.Event{{Op: workload.Phase, Arg: workload.Warmup}, {At: warmup, Op: workload.Phase, Arg: "cold"}}}
	b.Sites = []workload.Site{
		{Name: "holders-a", Boxes: 2, UplinkMbit: OriginMbit, BoxMbit: OriginMbit, DiskMB: holderDiskMB},
		{Name: "holders-b", Boxes: 1, UplinkMbit: OriginMbit, BoxMbit: OriginMbit, DiskMB: holderDiskMB},
	}
	holders := len(b.Sites)
	for _, l := range links() {
		for at := warmup; at < b.end; at += idleGap {
			b.read(l.site(idle), at, idleBytes)
		}
		b.readAtRandom(l.site(busy), 0, b.end, busyPerS)
		b.readAtRandom(l.site(pulls), 0, warmup, besidePerS)
		for at := warmup; at < b.end; at += pullEvery {
			b.read(l.site(pulls), at, l.pullBytes[tcp])
			b.readAtRandom(l.site(pulls), at, at+besideUntil, besidePerS)
		}
		for _, use := range []string{idle, busy, pulls} {
			b.read(l.site(use), 0, l.pullBytes[tcp]/warmingShare)
			site := l.hardships
			site.Name = l.site(use)
			site.Boxes = 1
			site.UplinkMbit = readerMbit
			site.BoxMbit = portMbit
			site.DiskMB = readerDiskMB
			b.Sites = append(b.Sites, site)
		}
	}
	for i, from := range b.Sites {
		for j := i; j < len(b.Sites); j++ {
			rtt := 2 * distance
			if i == j || j < holders {
				rtt = 2 * time.Millisecond
			} else if i < holders {
				rtt = distance
			}
			b.RTTs = append(b.RTTs, workload.RTT{A: from.Name, B: b.Sites[j].Name, Time: rtt})
		}
	}
	slices.SortStableFunc(b.events, func(x, y workload.Event) int { return cmp.Compare(x.At, y.At) })
	b.Events = workload.List(b.events)
	return &b.Workload
}

type builder struct {
	workload.Workload
	events []workload.Event
	random *rand.Rand
	end    time.Duration
}

// read adds an object and its only read. Its name says its size, for the table, and nothing that would foretell it.
func (b *builder) read(site string, at time.Duration, bytes int64) {
	name := fmt.Sprintf("hard/%016x.%d", b.random.Uint64(), bytes)
	b.Objects = append(b.Objects, workload.Object{Name: name, Bytes: bytes, Site: b.Sites[0].Name})
	b.events = append(b.events, workload.Event{At: at, Op: workload.Get, Client: int64(len(b.Objects)), Box: site + "-0", Object: name})
}

func (b *builder) readAtRandom(site string, from, to time.Duration, perSecond float64) {
	for at := from; ; {
		at += time.Duration(b.random.ExpFloat64() / perSecond * float64(time.Second))
		if at >= to {
			return
		}
		b.read(site, at, smallBytes)
	}
}
