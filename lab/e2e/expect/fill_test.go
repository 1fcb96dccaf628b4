package expect

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// BenchmarkReadersDuringAFill reports how fast a venue fills, and its readers' p99 then and when calm.
// Run it with -packets=tuned -uplink-mbit=100.
func BenchmarkReadersDuringAFill(b *testing.B) {
	const (
		files    = 50
		calmTime = 10 * time.Second
		// coldPages last for the calm, and a fill at a sixth of the uplink's speed.
		coldPages = 1000
	)
	n := harness.Start(b, 4, 3, "--trusted-sites", "3", "--trusted", "1", "--disk-mb", "4000")
	publisher := n.Boxes[0]
	command := func(args ...string) {
		_, err := harness.Run(b, append(args, "--admin-url", publisher.AdminURL, "--url", publisher.URL, "--token", n.Token)...)
		if err != nil {
			b.Error(err)
		}
	}
	command("site", venue, "--metered")
	publish := func(folder string, count, bytes int) []harness.Object {
		objects := make([]harness.Object, count)
		var work sync.WaitGroup
		const publishers = 10
		for first := range publishers {
			work.Go(func() {
				for i := first; i < count; i += publishers {
					name := fmt.Sprintf("%s/%d", folder, i)
					objects[i] = publisher.Publish(name, harness.Noise(name, bytes))
				}
			})
		}
		work.Wait()
		return objects
	}
	publish("match", files, mb)
	riders := riders{b: b, boxes: n.Site(venue), cold: publish("pages", coldPages, 50_000)}
	riders.hot = publisher.Publish("pages/hot", harness.Noise("hot", 50_000))
	harness.AwaitVisible(b, riders.boxes, riders.hot, time.Now())

	riders.p99During(func() { time.Sleep(calmTime / 5) }) // which opens the connections
	calm := riders.p99During(func() { time.Sleep(calmTime) })
	began := time.Now()
	filling := riders.p99During(func() { command("expect", "match/", "--sites", venue, "--wait") })
	b.ReportMetric(files*mb*8/1e6/time.Since(began).Seconds(), "Mbit/s")
	b.ReportMetric(calm.Seconds()*1e3, "calm-p99-ms")
	b.ReportMetric(filling.Seconds()*1e3, "filling-p99-ms")
}

// riders make 200 reads a second, of which one in eight misses while there are cold pages left.
type riders struct {
	b     *testing.B
	boxes []*harness.Box
	hot   harness.Object
	cold  []harness.Object
}

func (r *riders) p99During(do func()) time.Duration {
	done := make(chan struct{})
	go func() {
		defer close(done)
		do()
	}()
	var mu sync.Mutex
	var waits []time.Duration
	var reads sync.WaitGroup
	ticker := time.NewTicker(5 * time.Millisecond)
	defer ticker.Stop()
	for i := 0; ; i++ {
		select {
		case <-ticker.C:
		case <-done:
			reads.Wait()
			slices.Sort(waits)
			return waits[len(waits)*99/100]
		}
		page := r.hot
		if i%8 == 0 && len(r.cold) > 0 {
			page = r.cold[0]
			r.cold = r.cold[1:]
		}
		reads.Go(func() {
			began := time.Now()
			answer := r.boxes[i%len(r.boxes)].Get(page.Name)
			took := time.Since(began)
			if err := answer.Is(page); err != nil {
				r.b.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, took)
		})
	}
}
