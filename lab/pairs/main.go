// Command pairs measures the transport alone. On packet links of several kinds, one box reads from another by the
// mesh's notices, beside a pair that does the same with plain HTTP and a pool of connections, as a cache would.
//
//	go run ./lab/pairs -tcp stock
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/lab/bench/packets"
)

const (
	rtt        = 40 * time.Millisecond
	uplinkMbit = 100
	readChunks = 4
	// A download keeps so many requests of a megabyte under way.
	pullChunks, pullsAtOnce = 16, 2
	warmup, timeout         = 4 * time.Second, 10 * time.Second
)

// A reader gets chunks, and calls first when it has the first of them. urgent says whether anyone waits for that.
type reader func(ctx context.Context, chunks int, urgent bool, first func()) error

// A cell is one system, under one load, on one kind of link.
type cell struct {
	link, load, system string

	mu              sync.Mutex
	waits, finishes []time.Duration
	failed          int
	pulled          atomic.Int64
}

func main() {
	tcp := flag.String("tcp", "tuned", "stock or tuned")
	systems := flag.String("systems", "mesh,http", "what to measure")
	kinds := flag.String("links", "clean,0.5%,2%,jitter,shared", "the kinds of link")
	loads := flag.String("loads", "idle,busy,bulk", "a read every 2 s; ten a second; or three a second beside a download")
	copies := flag.Int("pairs", 3, "pairs of boxes for each figure")
	duration := flag.Duration("for", 20*time.Second, "how long to measure")
	if flag.Parse(); !packets.Isolated() {
		status, err := packets.Isolate(context.Background(), os.Args[1:]...)
		check(err)
		os.Exit(status)
	}
	var cells []*cell
	topology := links.Topology{RTT: func(a, b string) time.Duration { return rtt }}
	for link := range strings.SplitSeq(*kinds, ",") {
		for load := range strings.SplitSeq(*loads, ",") {
			for system := range strings.SplitSeq(*systems, ",") {
				for i := range *copies {
					near, far := names(len(cells), i)
					topology.Sites = append(topology.Sites, site(near, link), site(far, "clean"))
				}
				cells = append(cells, &cell{link: link, load: load, system: system})
			}
		}
	}
	settings, err := packets.ParseTCP(*tcp)
	check(err)
	network, err := packets.Start(topology, settings)
	check(err)
	dir, err := os.MkdirTemp("", "pairs")
	check(err)
	defer os.RemoveAll(dir)
	boxes := newBoxes(network, dir)
	var playing sync.WaitGroup
	for n, c := range cells {
		for i := range *copies {
			near, far := names(n, i)
			playing.Go(func() { c.play(boxes.pair(c.system, near, far), uint64(i), *duration) })
		}
	}
	playing.Wait()
	fmt.Printf("%-7s %-5s %-6s %6s %11s %11s %7s %6s\n", "link", "load", "system", "reads", "wait 50/99", "finish", "Mbit/s", "failed")
	for _, c := range cells {
		mbit := float64(c.pulled.Load()) * 8e-6 / duration.Seconds() / float64(*copies)
		fmt.Printf("%-7s %-5s %-6s %6d %11s %11s %7.0f %6d\n", c.link, c.load, c.system, len(c.waits), spread(c.waits), spread(c.finishes), mbit, c.failed)
	}
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	fmt.Printf("CPU, the links' included: %.1f s\n", time.Duration(usage.Utime.Nano()+usage.Stime.Nano()).Seconds())
	fmt.Printf("the links were late by %v at the p99; their error: %v\n", network.Lateness().P99, network.Err())
}

func names(cell, copy int) (near, far string) {
	return fmt.Sprintf("near-%d-%d", cell, copy), fmt.Sprintf("far-%d-%d", cell, copy)
}

func site(name, link string) links.Site {
	s := links.Site{Name: name, Boxes: []string{name}, UplinkMbit: uplinkMbit}
	switch link {
	case "0.5%":
		s.Loss = 0.005
	case "2%":
		s.Loss = 0.02
	case "jitter":
		s.Jitter = 20 * time.Millisecond
	case "shared":
		s.RivalFlows = 1
	}
	return s
}

// play gives every system the same arrivals, for a seed.
func (c *cell) play(read reader, seed uint64, duration time.Duration) {
	random, scored := rand.New(rand.NewPCG(seed, 0)), time.Now().Add(warmup)
	ctx, cancel := context.WithDeadline(context.Background(), scored.Add(duration))
	defer cancel()
	var reads sync.WaitGroup
	defer reads.Wait()
	gap := map[string]float64{"busy": 0.1, "bulk": 0.33}[c.load]
	if c.load == "bulk" {
		for range pullsAtOnce {
			reads.Go(func() {
				for ctx.Err() == nil {
					if read(ctx, pullChunks, false, func() {}) == nil && time.Now().After(scored) {
						c.pulled.Add(pullChunks * object.ChunkBytes)
					}
				}
			})
		}
	}
	for pause := random.Float64(); sleep.For(ctx, time.Duration(pause*float64(time.Second))); {
		if pause = gap * random.ExpFloat64(); c.load == "idle" {
			pause = 2
		}
		reads.Go(func() { c.time(read, scored) })
	}
}

func (c *cell) time(read reader, scored time.Time) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	began, wait := time.Now(), timeout
	err := read(ctx, readChunks, true, func() { wait = time.Since(began) })
	if began.Before(scored) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waits, c.finishes = append(c.waits, wait), append(c.finishes, time.Since(began)); err != nil {
		c.failed++
	}
}

func spread(times []time.Duration) string {
	slices.Sort(times)
	return fmt.Sprint(times[len(times)/2].Milliseconds(), "/", times[len(times)*99/100].Milliseconds())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
