package check

import (
	"harborline.example/tidewater/lab/bench/history"
)

// checkExact is the second promise. The client has compared every byte as it came, and noted
// whose they were. What is left is whether that publish had the right to be read under that version.
func (c *checker) checkExact(row history.Row) {
	if row.Outcome == history.Wrong && !wentBack(row) {
		c.violate(Exact, "%s got a wrong answer from %s: %s", describe(row), row.AnsweredBy, row.Note)
	}
	if row.Outcome == history.Unscored && row.Publish != 0 && !c.publishes[row.Publish].begunBy(row) {
		c.violate(Exact, "%s got a 416 that fits only a publish that had not begun", describe(row))
	}
	if !row.Op.Reads() || row.Outcome == history.Wrong || row.Publish == 0 || row.Version == 0 {
		return
	}
	p := c.publishes[row.Publish]
	switch {
	case !p.begunBy(row):
		c.violate(Exact, "%s got bytes that nobody had published", describe(row))
	case p.status >= 400 && p.status < 500:
		c.violate(Exact, "%s got the bytes of a publish that was refused with %d", describe(row), p.status)
	case p.version == 0:
		p.version = row.Version
		c.checkUnique(p)
	case p.version != row.Version:
		c.violate(Exact, "%s got the bytes of version %d as version %d", describe(row), p.version, row.Version)
	}
}

// begunBy reports whether p, which may be nil, is a publish of the read's name that began before the read ended.
func (p *publish) begunBy(read history.Row) bool {
	return p != nil && p.object == read.Object && p.span.From <= read.End()
}

// checkUnique makes sure that an unacknowledged publish was not read under another's version.
func (c *checker) checkUnique(p *publish) {
	for _, other := range c.puts[p.object] {
		if other != p && other.version == p.version {
			c.violate(Exact, "two different publishes are both %s", p)
		}
	}
}
