//go:build measure && linux

package links

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// These measure the relay against the clock, so they want a quiet machine:
//
//	go test -tags measure -run Measure -v ./internal/devnet/links

const (
	measuredSites = 30
	boxesPerSite  = 5
	measureFor    = 10 * time.Second
	// Sites from firstBusySite on carry the bulk of the load. The rest are for probes.
	firstBusySite      = 8
	slowSite           = 4
	loadBytesPerSecond = 500e6
	messageBytes       = 60_000
)

func TestMeasureGoTimers(t *testing.T) {
	var late []time.Duration
	for range 1000 {
		want := time.Duration(500+rand.IntN(2000)) * time.Microsecond
		began := time.Now()
		time.Sleep(want)
		late = append(late, time.Since(began)-want)
	}
	t.Log("time.Sleep was late by", spread(late))
}

func measuredBox(site, box int) string { return fmt.Sprintf("%d-%d", site, box) }

func measuredRTT(a, b string) time.Duration {
	i, _ := strconv.Atoi(a)
	j, _ := strconv.Atoi(b)
	if i == j {
		return 2 * time.Millisecond
	}
	return []time.Duration{10, 5, 20, 80, 40}[max(i-j, j-i)%5] * time.Millisecond
}

func TestMeasure150Boxes(t *testing.T) {
	topology := Topology{RTT: measuredRTT}
	for i := range measuredSites {
		site := Site{Name: strconv.Itoa(i), UplinkMbit: []float64{500, 1000, 5000}[i%3], BoxMbit: 1000}
		if i == slowSite {
			site.UplinkMbit = 100
		}
		for j := range boxesPerSite {
			site.Boxes = append(site.Boxes, measuredBox(i, j))
		}
		topology.Sites = append(topology.Sites, site)
	}
	f, err := Start(t.Context(), topology)
	must(t, err)
	defer f.Close()
	discard := func(c *net.TCPConn) { io.Copy(io.Discard, c) }
	var boxes, sinks []string
	for _, site := range topology.Sites {
		for _, box := range site.Boxes {
			boxes = append(boxes, box)
			sinks = append(sinks, serve(t, f, box, discard))
		}
	}
	holdMesh(t, f, boxes, sinks)
	cpu := cpuOf(f)
	time.Sleep(2 * time.Second)
	t.Logf("idle: %d connections on %d shards, %.1f%% of a core, %d MB", f.Connections(), len(f.PIDs()), 100*(cpuOf(f)-cpu).Seconds()/2, memoryOf(f))
	idle, stop := context.WithTimeout(t.Context(), 2*time.Second)
	defer stop()
	t.Log("idle: a round trip of 2 ms took", spread(ping(idle, dial(t, f, "0-0", serve(t, f, "0-1", echo)))))

	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	var loaded atomic.Int64
	const senders = 500
	for range senders {
		pick := func() int { return firstBusySite*boxesPerSite + rand.IntN(len(boxes)-firstBusySite*boxesPerSite) }
		c := dial(t, f, boxes[pick()], sinks[pick()])
		running.Go(func() {
			message := make([]byte, messageBytes)
			next := time.Now()
			for ctx.Err() == nil {
				next = next.Add(time.Duration(rand.ExpFloat64() * senders * messageBytes / loadBytesPerSecond * 1e9))
				time.Sleep(time.Until(next))
				n, _ := c.Write(message)
				loaded.Add(int64(n))
			}
		})
	}
	flood := func(from, to string) *atomic.Int64 {
		received := new(atomic.Int64)
		c := dial(t, f, from, serve(t, f, to, func(c *net.TCPConn) { io.Copy(counter{received}, c) }))
		go func() {
			for block := make([]byte, 1<<20); ctx.Err() == nil; {
				c.Write(block)
			}
		}()
		return received
	}
	floods := []*atomic.Int64{flood("5-0", "4-0"), flood("5-1", "4-1"), flood("6-2", "4-2"), flood("7-3", "4-3"), flood("7-0", "7-1"), flood("6-0", "5-4")}
	time.Sleep(time.Second)

	for _, pair := range [][2]string{{"0-0", "0-1"}, {"0-2", "1-0"}, {"0-3", "2-0"}, {"0-4", "3-0"}, {"3-1", "4-4"}} {
		c := dial(t, f, pair[0], serve(t, f, pair[1], echo))
		running.Go(func() {
			want := measuredRTT(pair[0][:1], pair[1][:1])
			took := ping(ctx, c)
			if pair[1] == "4-4" {
				want += uplinkDepth
			}
			t.Logf("%s to %s, asked %v, took %s", pair[0], pair[1], want, spread(took))
			if median := took[len(took)/2]; (median - want).Abs() > max(time.Millisecond, want/10) {
				t.Error("that is too far off")
			}
		})
	}
	for _, count := range append(floods, &loaded) {
		count.Store(0)
	}
	late := f.Lateness()
	cpu = cpuOf(f)
	began := time.Now()
	time.Sleep(measureFor)
	took := time.Since(began).Seconds()
	total := loaded.Load()
	for i, want := range []float64{25, 25, 25, 25, 1000, 500 - 25} {
		got := float64(floods[i].Load()) * 8 / 1e6 / took
		total += floods[i].Load()
		t.Logf("flood %d: %.1f Mbit/s of %.0f", i, got, want)
		near(t, "Mbit/s", got, want, want/10)
	}
	late = f.Lateness().Since(late)
	t.Logf("%.0f MB/s in %.0f packets/s: %.2f cores, %d MB; late p50 %v, p99 %v, p99.9 %v, max %v", float64(total)/1e6/took,
		float64(late.Packets)/took, (cpuOf(f)-cpu).Seconds()/took, memoryOf(f), late.P50, late.P99, late.P999, late.Max)
	cancel()
	running.Wait()
	must(t, f.Err())
}

// holdMesh connects every box to every other, from a second process: this one has only
// enough files for the accepting ends.
func holdMesh(t *testing.T, f *Fabric, boxes, addrs []string) {
	helper := exec.CommandContext(t.Context(), os.Args[0], "-test.run=TestMeshHolder")
	helper.Env = append(os.Environ(), "MESH_HOLDER=1")
	helper.Stderr = os.Stderr
	dials, err := helper.StdinPipe()
	must(t, err)
	must(t, helper.Start())
	for i, box := range boxes {
		for _, addr := range addrs[:i] {
			fmt.Fprintln(dials, f.Proxy(box), addr)
		}
	}
	for giveUp := time.Now().Add(time.Minute); f.Connections() < len(boxes)*(len(boxes)-1)/2; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("only", f.Connections(), "connections were made:", f.Err())
		}
	}
	time.Sleep(time.Second)
}

func TestMeshHolder(t *testing.T) {
	if os.Getenv("MESH_HOLDER") == "" {
		t.Skip("a helper of TestMeasure150Boxes")
	}
	slots := make(chan struct{}, 500)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		socks, addr, _ := strings.Cut(lines.Text(), " ")
		slots <- struct{}{}
		go func() {
			c, err := dialThrough(context.Background(), socks, addr)
			<-slots
			if err == nil {
				c.SetKeepAlive(false)
				c.Read(make([]byte, 1))
			}
		}()
	}
}

type counter struct{ bytes *atomic.Int64 }

func (c counter) Write(b []byte) (int, error) {
	c.bytes.Add(int64(len(b)))
	return len(b), nil
}

func ping(ctx context.Context, c net.Conn) (took []time.Duration) {
	for message := make([]byte, 64); ctx.Err() == nil; {
		began := time.Now()
		c.Write(message)
		io.ReadFull(c, message)
		took = append(took, time.Since(began))
	}
	return took
}

func spread(d []time.Duration) string {
	slices.Sort(d)
	return fmt.Sprintf("min %.2f, p50 %.2f, p99 %.2f ms", ms(d[0]), ms(d[len(d)/2]), ms(d[len(d)*99/100]))
}

func procField(pid int, file string, index int) int {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	fields := strings.Fields(strings.ReplaceAll(string(text), "\n", " "))
	n, _ := strconv.Atoi(fields[index])
	return n
}

func cpuOf(f *Fabric) (total time.Duration) {
	const (
		userTicks   = 13
		systemTicks = 14
		tickLength  = 10 * time.Millisecond
	)
	for _, pid := range f.PIDs() {
		total += time.Duration(procField(pid, "stat", userTicks)+procField(pid, "stat", systemTicks)) * tickLength
	}
	return total
}

func memoryOf(f *Fabric) (mb int) {
	const residentPages = 1
	for _, pid := range f.PIDs() {
		mb += procField(pid, "statm", residentPages) * os.Getpagesize() / 1e6
	}
	return mb
}

// Control messages follow one another closely, and must not take turns with the bulk.
func TestMeasureChatterBehindManyFloods(t *testing.T) {
	f := startFabric(t, 100)
	sink := serve(t, f, "b0", func(c *net.TCPConn) { io.Copy(io.Discard, c) })
	var floods []net.Conn
	for i := range 200 {
		floods = append(floods, dial(t, f, []string{"a0", "a1", "c1", "c2"}[i%4], sink))
	}
	c := dial(t, f, "d0", serve(t, f, "b1", echo))
	began := time.Now()
	for _, flood := range floods {
		go flood.Write(make([]byte, 2e6))
	}
	time.Sleep(3 * time.Second)
	go func() {
		for range 500 {
			fmt.Fprintln(c, int64(time.Since(began)))
			time.Sleep(5 * time.Millisecond)
		}
		c.CloseWrite()
	}()
	var took []time.Duration
	for lines := bufio.NewScanner(c); lines.Scan(); {
		sent, _ := strconv.ParseInt(lines.Text(), 10, 64)
		took = append(took, time.Since(began)-time.Duration(sent))
	}
	t.Logf("asked %v, took %s", testRTT+uplinkDepth, spread(took))
	near(t, "median ms", ms(took[len(took)/2]), ms(testRTT+uplinkDepth), ms(testRTT+uplinkDepth)/10)
}
