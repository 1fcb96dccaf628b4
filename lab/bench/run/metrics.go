package run

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

const scrapeTimeout = 3 * time.Second

// counters are each box's Prometheus counters, by series.
type counters map[string]map[string]float64

// scrape reads the running boxes' metrics, and saves them in a folder of the run's unless that is "".
func (s *session) scrape(ctx context.Context, folder string) counters {
	client := &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	all := counters{}
	var mu sync.Mutex
	var scrapes sync.WaitGroup
	for _, box := range s.runningBoxes() {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, box.MetricsURL, nil)
		if err != nil || box.MetricsURL == "" {
			continue
		}
		scrapes.Go(func() {
			answer, err := client.Do(request)
			if err != nil {
				return // metrics are a convenience, and decide nothing
			}
			defer answer.Body.Close()
			text, _ := io.ReadAll(answer.Body)
			if folder != "" {
				s.save(folder, box.Name+".txt", text)
			}
			mu.Lock()
			defer mu.Unlock()
			all[box.Name] = parseCounters(string(text))
		})
	}
	scrapes.Wait()
	return all
}

func parseCounters(text string) map[string]float64 {
	series := map[string]float64{}
	for line := range strings.SplitSeq(text, "\n") {
		space := strings.LastIndexByte(line, ' ')
		name, _, _ := strings.Cut(line[:max(0, space)], "{")
		if value, err := strconv.ParseFloat(line[space+1:], 64); err == nil && strings.HasSuffix(name, "_total") && line[0] != '#' {
			series[line[:space]] = value
		}
	}
	return series
}

// saveCounters sums how much the counters have grown since before.
func (s *session) saveCounters(ctx context.Context, before counters) {
	s.timeline.Counters = map[string]float64{}
	for box, series := range s.scrape(ctx, "metrics") {
		for name, value := range series {
			if was := before[box][name]; was <= value { // or else the box has restarted
				value -= was
			}
			s.timeline.Counters[name] += value
		}
	}
}
