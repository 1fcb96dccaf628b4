package faults

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

const (
	readersOfEachKind = 6
	readPause         = 100 * time.Millisecond
	writers           = 5
	writePause        = 700 * time.Millisecond
	// crowdStay is long enough for floor copies to start after a crowd.
	crowdStay = 45 * time.Second
)

// The names that are written again and again: more than a cookie can list.
var (
	republished = numbered("live/plain", 6)
	contested   = numbered("live/contested", 4) // only by conditional writes
	fickle      = numbered("live/fickle", 6)    // deleted and erased too
)

func numbered(folder string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(folder, "/", i))
	}
	return names
}

// stock publishes objects that nobody writes again, a few at a time.
func (tr *trial) stock(folder string, count int, size func(*rand.Rand) int) []saved {
	const atOnce = 6
	objects := make([]saved, count)
	var publishes sync.WaitGroup
	for i, name := range numbered(folder, count) {
		b := pick(tr.random, tr.running())
		bytes := size(tr.random)
		publishes.Go(func() { objects[i] = tr.write(b, judge.Write{Kind: judge.Put, Name: name}, bytes, "") })
		if i%atOnce == atOnce-1 {
			publishes.Wait()
		}
	}
	publishes.Wait()
	for _, w := range objects {
		if !w.Acknowledged() {
			tr.t.Fatalf("with nothing broken, %v: %s", &w.Write, w.Note)
		}
	}
	return objects
}

// mixed sizes are mostly of one chunk, and now and then of many.
func mixed(random *rand.Rand) int {
	switch n := random.IntN(100); {
	case n < 1:
		return 1_000_000 + random.IntN(3_000_000)
	case n < 20:
		return 60_000 + random.IntN(300_000)
	}
	return random.IntN(20_000)
}

// load starts the usual readers and writers, and a crowd that moves from site to site.
func (tr *trial) load() {
	shelf := tr.stock("shelf", 24, mixed)
	tr.readers()
	tr.writers()
	tr.crowd(shelf[:8])
}

// somewhere is any box, but seldom one that is down, since a client waits long on a paused one.
func (tr *trial) somewhere(random *rand.Rand) *harness.Box {
	if running := tr.running(); len(running) > 0 && random.IntN(50) > 0 {
		return pick(random, running)
	}
	return pick(random, tr.Boxes)
}

// anySaved is a version that was acknowledged, most often lately.
func (tr *trial) anySaved(random *rand.Rand) saved {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return tr.saved[len(tr.saved)-1-random.IntN(1+random.IntN(len(tr.saved)))]
}

// readers go to another box for every read.
func (tr *trial) readers() {
	workers := tr.newWorkers()
	for _, memory := range []judge.Memory{judge.Nothing, judge.Header, judge.ETag, judge.Cookies} {
		for range readersOfEachKind {
			c := tr.newClient(memory)
			workers.every(readPause, func() {
				w := tr.anySaved(c.random)
				a := ask{name: pick(c.random, pick(c.random, [][]string{republished, contested, fickle, {w.Name}}))}
				if c.random.IntN(8) == 0 {
					a.name = w.Name
					a.pinned = w.Version
				}
				switch c.random.IntN(8) {
				case 0:
					a.head = true
				case 1:
					a.offset = c.random.IntN(w.size)
					a.length = leastBytes + c.random.IntN(150_000)
				}
				c.read(tr.somewhere(c.random), a)
			})
		}
	}
}

// crowd reads some objects steadily in one site at a time.
func (tr *trial) crowd(objects []saved) {
	workers := tr.newWorkers()
	sites := shuffled(tr.random, tr.sites())
	for _, w := range objects {
		c := tr.newClient(judge.Nothing)
		workers.every(readPause, func() { c.get(pick(c.random, tr.Site(sites[int(tr.now()/crowdStay)%len(sites)])), w.Name) })
	}
}

func (tr *trial) sites() (sites []string) {
	for _, b := range tr.Boxes {
		if len(sites) == 0 || sites[len(sites)-1] != b.Site {
			sites = append(sites, b.Site)
		}
	}
	return sites
}

func (tr *trial) writers() *workers {
	workers := tr.newWorkers()
	for range writers {
		c := tr.newClient(judge.ETag)
		workers.every(writePause, c.writeSomething)
	}
	return workers
}

func (c *client) writeSomething() {
	tr := c.tr
	random := c.random
	w := judge.Write{Kind: judge.Put}
	b := tr.somewhere(random)
	switch n := random.IntN(20); {
	case n < 2:
		w.Name = fmt.Sprint("new/", random.Uint64())
	case n < 7:
		w.Name = pick(random, republished)
	case n < 13:
		// Half the time it acts on what it read long ago.
		w.Name = pick(random, contested)
		if random.IntN(2) == 0 {
			c.get(tr.somewhere(random), w.Name)
		}
		w.IfMatch = c.seen[w.Name]
		w.IfAbsent = c.seen[w.Name] == 0
	case n < 17:
		w.Name = pick(random, fickle)
		w.IfAbsent = random.IntN(3) == 0
	case n < 18:
		w.Name = pick(random, fickle)
		w.Kind = judge.Delete
	default:
		// The newest version of a name, or one that was.
		w.Name = pick(random, fickle)
		if c.seen[w.Name] == 0 || random.IntN(2) == 0 {
			c.get(tr.somewhere(random), w.Name)
		}
		w.Kind = judge.Release
		w.Target = c.seen[w.Name]
		if w.Target == 0 {
			return
		}
	}
	tr.write(b, w, mixed(random), c.tags[w.Name])
}
