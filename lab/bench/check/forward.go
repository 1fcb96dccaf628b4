package check

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// memories has, for each client and republished name, the versions that it saw and when.
// It is rebuilt from the history, so it also checks the memory that the clients kept while they ran.
type memories map[viewer][]view

type viewer struct {
	client int64
	// name is the name's first publish, which is smaller than the name.
	name *publish
}

type view struct {
	at      time.Duration
	version uint64
}

// wentBack reports whether the answer was older than the version that the request itself demanded.
func wentBack(row history.Row) bool {
	return row.MinVersion > 0 && row.Outcome == history.Wrong &&
		(row.Status == http.StatusNotFound || row.Version != 0 && row.Version < row.MinVersion)
}

// checkForward is the third promise. Rows must come in order of Due.
func (c *checker) checkForward(seen memories, row history.Row) {
	if wentBack(row) {
		c.violate(Forward, "%s went backwards at %s: %s", describe(row), row.AnsweredBy, row.Note)
	}
	puts := c.puts[row.Object]
	if row.Outcome != history.OK || len(puts) < 2 {
		return
	}
	key := viewer{row.Client, puts[0]}
	// Views that ended before this row was due have also ended for every later row, so their newest stands for all.
	var newest view
	views := slices.DeleteFunc(seen[key], func(v view) bool {
		if v.at < row.Due && v.version > newest.version {
			newest = v
		}
		return v.at < row.Due
	})
	if row.Op == workload.Get && row.Version < newest.version {
		c.violate(Forward, "%s got version %d, but had seen %d at %s", describe(row), row.Version, newest.version, seconds(newest.at))
	}
	if newest.version > 0 {
		views = append(views, newest)
	}
	if row.Version > newest.version {
		views = append(views, view{row.End(), row.Version})
	}
	seen[key] = views
}

// checkVersionOrder makes sure that "backwards" means something: of two publishes of a name,
// one acknowledged before the other began, the later has the larger version, and no two share one.
func (c *checker) checkVersionOrder() {
	for _, first := range c.inOrder {
		puts := c.puts[first.object]
		if puts[0] != first || len(puts) < 2 {
			continue
		}
		acked := slices.DeleteFunc(slices.Clone(puts), func(p *publish) bool { return !p.acked })
		slices.SortFunc(acked, func(a, b *publish) int { return cmp.Compare(a.version, b.version) })
		var lastBegun *publish // among the lower versions
		for i, p := range acked {
			if i > 0 && acked[i-1].version == p.version {
				c.violate(Exact, "two different publishes are both %s", p)
			} else if i > 0 && p.span.To < lastBegun.span.From {
				c.violate(Forward, "%s was acknowledged before the publish of version %d began", p, lastBegun.version)
			}
			if i == 0 || p.span.From > lastBegun.span.From {
				lastBegun = p
			}
		}
	}
}
