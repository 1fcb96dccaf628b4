package live

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// The times are only reported. Each part's reads are held, so they end just when it can be served.
func TestAWatchedStreamsPartsComeByOrderAndAreNotFetched(t *testing.T) {
	harness.NeedFastLinks(t)
	const (
		parts     = 50
		unordered = 10
	)
	n := harness.Start(t, 4, 2, "--trusted", "1")
	encoder := n.Boxes[0]
	began := time.Now()
	var mu sync.Mutex
	var times []time.Duration
	for number := range parts {
		listing := encoder.Publish("live/match/index.m3u8", playlist(began, number))
		name := fmt.Sprintf("live/match/part%d.ts", number)
		answers := make([]harness.Answer, len(n.Boxes))
		start := time.Now().Add(100 * time.Millisecond)
		var players sync.WaitGroup
		for i, box := range n.Boxes {
			players.Go(func() {
				box.Get(listing.Name, "Tidewater-Min-Version", fmt.Sprint(listing.Version))
				answers[i] = box.Get(name)
				mu.Lock()
				defer mu.Unlock()
				times = append(times, time.Since(start))
			})
		}
		time.Sleep(time.Until(start))
		part := encoder.Publish(name, harness.Noise(name, 100_000))
		players.Wait()
		for _, answer := range answers {
			harness.Must(t, answer.Is(part))
		}
	}
	times = slices.Sorted(slices.Values(times[unordered*len(n.Boxes):]))
	t.Logf("from the start of a publish until a box has served it: median %v, p99 %v", times[len(times)/2], times[len(times)*99/100])

	for _, box := range n.Boxes[1:] {
		page := harness.Do(http.MethodGet, box.AdminURL+"/metrics", nil)
		_, rest, _ := strings.Cut(string(page.Body), "\ntidewater_orders_received_bytes_total ")
		var bytes float64
		if _, err := fmt.Sscan(rest, &bytes); err != nil || bytes < parts/2*100_000 {
			t.Errorf("%s got %v bytes by order (%v)", box, bytes, err)
		}
	}
}
