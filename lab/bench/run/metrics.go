package run

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	scrapeTimeout = 3 * time.Second
	// gentleScrape is the time over which the boxes are asked during the timed run. Each answer takes
	// milliseconds of CPU, so asking all at once would fill every core, and hold up the reads of that moment.
	gentleScrape = 1500 * time.Millisecond
)

// metrics are each box's Prometheus values, by series.
type metrics map[string]map[string]float64

// scrape reads the running boxes' metrics, evenly over some time, and saves them in a folder of the run's unless that is "".
func (s *session) scrape(ctx context.Context, folder string, over time.Duration) metrics {
	client := &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true,
		TLSClientConfig: s.certificate.Client()}}
	all := metrics{}
	var mu sync.Mutex
	var scrapes sync.WaitGroup
	boxes := s.runningBoxes()
	for i, box := range boxes {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, box.MetricsURL, nil)
		if err != nil || box.MetricsURL == "" {
			continue
		}
		scrapes.Go(func() {
			sleep.For(ctx, over*time.Duration(i)/time.Duration(len(boxes)))
			answer, err := client.Do(request)
			if err != nil {
				return // metrics are a convenience, and decide nothing
			}
			defer answer.Body.Close()
			text, err := io.ReadAll(answer.Body)
			if err != nil {
				return
			}
			if folder != "" {
				s.save(folder, box.Name+".txt", text)
			}
			mu.Lock()
			defer mu.Unlock()
			all[box.Name] = parseMetrics(string(text))
		})
	}
	scrapes.Wait()
	return all
}

func parseMetrics(text string) map[string]float64 {
	series := map[string]float64{}
	for line := range strings.SplitSeq(text, "\n") {
		space := strings.LastIndexByte(line, ' ')
		value, err := strconv.ParseFloat(line[space+1:], 64)
		if err == nil && space > 0 && line[0] != '#' {
			series[line[:space]] = value
		}
	}
	return series
}

// saveCounters sums how much the counters have grown since before.
func (s *session) saveCounters(ctx context.Context, before metrics) {
	s.timeline.Counters = map[string]float64{}
	for box, series := range s.scrape(ctx, "metrics", 0) {
		for name, value := range series {
			family, _, _ := strings.Cut(name, "{")
			if !strings.HasSuffix(family, "_total") {
				continue
			}
			if was := before[box][name]; was <= value { // or else the box has restarted
				value -= was
			}
			s.timeline.Counters[name] += value
		}
	}
}
