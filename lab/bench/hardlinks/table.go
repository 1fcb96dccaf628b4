package hardlinks

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// A Table gathers runs under labels. The reads of runs with the same label are taken together.
type Table struct {
	labels []string
	rows   map[rowKey]*row
}

type rowKey struct{ link, label string }

type row struct {
	idle, busy, beside, finish times
	// pulledBytes arrived during pulling, the time for which any download was under way.
	pulledBytes int64
	pulling     time.Duration
	// warm reads were at the box already, so they say nothing of the link, and are left out of the times.
	failed, warm int
}

// Add takes one run's details, in the workload's order.
func (t *Table) Add(label string, details iter.Seq2[history.Row, error]) error {
	if t.rows == nil {
		t.rows = map[rowKey]*row{}
	}
	if !slices.Contains(t.labels, label) {
		t.labels = append(t.labels, label)
		for _, l := range links() {
			t.rows[rowKey{l.name, label}] = &row{}
		}
	}
	pulledUntil := map[*row]time.Duration{}
	return history.Each(func(read history.Row) {
		link, use, _ := strings.Cut(workload.SiteOf(read.Box), "-")
		r := t.rows[rowKey{link, label}]
		ok := read.Outcome == history.OK
		if r == nil || read.Op != workload.Get || read.Phase == workload.Warmup {
			return
		} else if !ok {
			r.failed++
		}
		switch {
		case ok && read.Source == "box" && (read.Bytes <= history.WaitBytes || read.Finish < distance):
			r.warm++
		case use == idle:
			r.idle.add(read.Wait, ok)
		case use == busy:
			r.busy.add(read.Wait, ok)
		case strings.HasSuffix(read.Object, "."+strconv.Itoa(smallBytes)):
			if read.Due < pulledUntil[r] {
				r.beside.add(read.Wait, ok)
			}
		default:
			r.finish.add(read.Finish, ok)
			r.pulledBytes += read.Bytes
			r.pulling += max(0, read.End()-max(read.Due, pulledUntil[r]))
			pulledUntil[r] = max(pulledUntil[r], read.End())
		}
	}, details)
}

// Write prints a row for each link and label, in Markdown.
func (t *Table) Write(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 1, ' ', 0)
	line := func(cells ...string) { fmt.Fprintf(w, "| %s\t|\n", strings.Join(cells, "\t| ")) }
	header := []string{"link", "run", "idle 256 KB", "busy 64 KB", "64 KB beside pulls", "finish p99", "Mbit/s", "failed", "warm"}
	line(header...)
	line(slices.Repeat([]string{"---"}, len(header))...)
	for _, l := range links() {
		for _, label := range t.labels {
			r := t.rows[rowKey{l.name, label}]
			mbit := float64(r.pulledBytes) * 8e-6 / cmp.Or(r.pulling.Seconds(), 1)
			line(l.name, label, r.idle.middleAndTail(), r.busy.middleAndTail(), r.beside.middleAndTail(), r.finish.percentile(99),
				fmt.Sprintf("%.1f", mbit), strconv.Itoa(r.failed), strconv.Itoa(r.warm))
		}
	}
	fmt.Fprintf(w, "\nWaits are p50 and p99 in ms, at a round trip of %v. A dash fell on a failure, or had nothing to time.\n", distance)
	return w.Flush()
}

type times []time.Duration

// forever is the wait of a read that failed.
const forever = time.Duration(math.MaxInt64)

func (t *times) add(d time.Duration, ok bool) {
	if !ok {
		d = forever
	}
	*t = append(*t, d)
}

func (t times) middleAndTail() string { return t.percentile(50) + ", " + t.percentile(99) }

// percentile is by nearest rank.
func (t times) percentile(p int) string {
	slices.Sort(t)
	if rank := (len(t)*p + 99) / 100; rank > 0 && t[rank-1] != forever {
		return fmt.Sprintf("%.0f", history.Ms(t[rank-1]))
	}
	return "-"
}
