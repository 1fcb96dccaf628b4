package report

import (
	"time"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

const (
	// A flash crowd is looked for on objects of at least flashBytes that were published during the run.
	flashBytes = 10_000_000
	// calmSpan before the publish shows what the links and waits are like without the crowd.
	calmSpan = 10 * time.Second
)

// A flash is how a run bore a crowd on one new, large object.
type flash struct {
	object string
	// sites read all of it. slowestFirst is the longest that the first such read of any site took.
	sites        int
	slowestFirst time.Duration
	// everywhere is from the acknowledgement until the last of those reads ended.
	everywhere time.Duration
	// oneCopy is the time that the object takes on the slowest of those sites' uplinks.
	oneCopy time.Duration
	// copies estimates, for each site, how many times over its uplink brought the object in. The links
	// can't tell objects apart, so it is the bytes beyond the calm rate, and other traffic blurs it.
	copies []float64
	// The p99 wait of reads of all other objects.
	calmP99, crowdP99 float64
}

// findFlash looks at the new large object that most sites read whole. It returns nil if under half did.
func findFlash(rows []history.Row, timeline history.Timeline) *flash {
	puts := map[string]history.Row{}
	firsts := map[string]map[string]history.Row{} // by object and site: the whole read that ended first
	var clip string
	for _, row := range rows {
		if _, again := puts[row.Object]; row.Op == workload.Put && row.Outcome == history.OK && row.Bytes >= flashBytes && !again {
			puts[row.Object] = row
			firsts[row.Object] = map[string]history.Row{}
		}
		if put, ok := puts[row.Object]; ok && row.Op == workload.Get && row.Outcome == history.OK && row.Version == put.Version && row.Bytes == put.Bytes {
			site := workload.SiteOf(row.Box)
			if first, ok := firsts[row.Object][site]; !ok || row.End() < first.End() {
				firsts[row.Object][site] = row
			}
			if len(firsts[row.Object]) > len(firsts[clip]) {
				clip = row.Object
			}
		}
	}
	if clip == "" || 2*len(firsts[clip]) < len(timeline.UplinkMbit) {
		return nil
	}
	put := puts[clip]
	f := &flash{object: clip, sites: len(firsts[clip])}
	for _, first := range firsts[clip] {
		f.slowestFirst = max(f.slowestFirst, first.Finish)
		f.everywhere = max(f.everywhere, first.End()-put.End())
	}
	calm := max(0, put.Due-calmSpan)
	end := put.End() + f.everywhere
	for site, first := range firsts[clip] {
		f.oneCopy = max(f.oneCopy, time.Duration(float64(put.Bytes)*8000/timeline.UplinkMbit[site]))
		until := first.End() + 2*time.Second // so that a second copy that was on its way is counted
		usual := bytesIn(timeline.Samples, site, calm, put.Due) * float64(until-put.Due) / float64(max(1, put.Due-calm))
		f.copies = append(f.copies, (bytesIn(timeline.Samples, site, put.Due, until)-usual)/float64(put.Bytes))
	}
	var before, during waits
	for _, row := range rows {
		if !liveRead(row) || row.Object == clip || row.Due < calm || row.Due > end {
			continue
		} else if row.Due < put.Due {
			before.add(row)
		} else {
			during.add(row)
		}
	}
	f.calmP99 = before.quantile(0.99)
	f.crowdP99 = during.quantile(0.99)
	return f
}

// bytesIn is what a site's uplink brought in between two times, taking each sample as evenly spread.
func bytesIn(samples []history.Sample, site string, from, to time.Duration) (bytes float64) {
	for _, s := range samples {
		if overlap := min(s.ToMs, history.Ms(to)) - max(s.FromMs, history.Ms(from)); overlap > 0 {
			bytes += float64(s.In[site]) * overlap / (s.ToMs - s.FromMs)
		}
	}
	return bytes
}
