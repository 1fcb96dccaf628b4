// Package metrics shows a box's counts to Prometheus. The parts of a box keep plain
// counts and know nothing of it. No label names an object or a box, only a trusted box's findings name
// a site, and only so many name a bucket. So an ordinary box's series have the same bound in a network of any size.
package metrics

import (
	"io"
	"net/http"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/common/expfmt"

	"harborline.example/tidewater/internal/observe/tally"
)

// ContentType is that of what Write writes.
const ContentType = "text/plain; version=0.0.4; charset=utf-8"

// A Source is a box's metrics. It answers /metrics.
type Source struct {
	http.Handler
	registry *prometheus.Registry
}

// New makes a Source that calls fill for each scrape, so a box that nobody watches does no work.
func New(fill func(*Page)) Source {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector(fill), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	// A gzip writer would add a megabyte to the box's memory, to save a few kilobytes.
	return Source{Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: 4}), registry: registry}
}

// Write writes one scrape as text.
func (s Source) Write(w io.Writer) error {
	families, err := s.registry.Gather()
	for _, family := range families {
		if err == nil {
			_, err = expfmt.MetricFamilyToText(w, family)
		}
	}
	return err
}

type collector func(*Page)

func (collector) Describe(chan<- *prometheus.Desc)         {}
func (fill collector) Collect(to chan<- prometheus.Metric) { fill(&Page{to}) }

// A Page is one scrape. Names get the prefix "tidewater_". Each label is a name and then a value.
type Page struct{ to chan<- prometheus.Metric }

// Gauge adds a value that may go down.
func (p *Page) Gauge(name, help string, value float64, label ...string) {
	p.to <- prometheus.MustNewConstMetric(describe(name, help, label), prometheus.GaugeValue, value)
}

// Flag adds a gauge that is 1 or 0.
func (p *Page) Flag(name, help string, set bool) {
	value := 0.0
	if set {
		value = 1
	}
	p.Gauge(name, help, value)
}

// Counter adds a count since the box started.
func (p *Page) Counter(name, help string, count uint64, label ...string) {
	p.to <- prometheus.MustNewConstMetric(describe(name, help, label), prometheus.CounterValue, float64(count))
}

// Frontends adds what clients have asked and got.
func (p *Page) Frontends(s tally.Stats) {
	for source, waits := range s.Waits {
		p.histogram("read_wait_seconds", "Time to a read's first verified bytes, by where they were.", waits, "source", string(source))
	}
	p.Counter("reads_stale_total", "Reads answered with a version marked stale.", s.Stale)
	p.Counter("reads_missing_total", "Reads of a name or version that does not exist.", s.ReadsMissing)
	p.Counter("reads_refused_total", "Reads that the box could not answer.", s.ReadsRefused)
	p.Counter("served_bytes_total", "Bytes of objects that the box began to send to clients.", s.ServedBytes)
	p.histogram("write_seconds", "Time to acknowledge a publish or deletion.", s.Writes)
	p.Counter("writes_rejected_total", "Writes refused for the client's own fault.", s.WritesRejected)
	p.Counter("writes_failed_total", "Writes that the network could not save.", s.WritesFailed)
}

// Requests adds one frontend's answers.
func (p *Page) Requests(frontend string, buckets []tally.BucketCounts) {
	for _, b := range buckets {
		for status, count := range b.Answers {
			p.Counter("requests_total", "Requests that have been answered.", count, "frontend", frontend, "bucket", b.Name, "status", strconv.Itoa(status))
		}
		p.Counter("response_bytes_total", "Bytes of answers' bodies that have been sent.", b.BodyBytes, "frontend", frontend, "bucket", b.Name)
	}
}

func (p *Page) histogram(name, help string, h tally.Histogram, label ...string) {
	buckets := map[float64]uint64{}
	var atMost uint64
	for i, count := range h.Counts[:len(h.Counts)-1] {
		atMost += count
		buckets[tally.Bound(i).Seconds()] = atMost
	}
	p.to <- prometheus.MustNewConstHistogram(describe(name, help, label), h.Count(), h.Sum.Seconds(), buckets)
}

func describe(name, help string, label []string) *prometheus.Desc {
	labels := prometheus.Labels{}
	for pair := range slices.Chunk(label, 2) {
		labels[pair[0]] = pair[1]
	}
	return prometheus.NewDesc("tidewater_"+name, help, nil, labels)
}
