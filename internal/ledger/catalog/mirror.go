package catalog

import (
	"harborline.example/tidewater/internal/ledger/tables"
)

// A mirror is the part of the rows that the hot path needs, decoded. It is never modified.
//
// The store shows it together with the rows, so whatever is read after either is at least as new as
// both. Inside a view use mirrorOf, and not the Catalog's methods, which may be of a later position.
type mirror struct {
	summary Summary
	members *membership
	buckets *bucketIndex
	// touched is nil unless it is kept. The mirrors between two loads share one, which does change.
	touched *touched
}

func mirrorOf(v *tables.View) *mirror { return v.Mirror.(*mirror) }

func (c *Catalog) mirror() *mirror { return c.store.Mirror().(*mirror) }

// update changes the rows. The change must forget each cached record that it outdates, and give the
// edit a new mirror if it changes any.
func (c *Catalog) update(change func(*tables.Edit)) {
	c.caching.Lock()
	defer c.caching.Unlock()
	c.store.Update(change)
}

// remember calls put, which caches what was read from a view, unless that is or may soon be out of date. It never waits.
func (c *Catalog) remember(v *tables.View, put func()) {
	if !c.caching.TryRLock() {
		return
	}
	defer c.caching.RUnlock()
	if mirrorOf(v) == c.mirror() {
		put()
	}
}

// load makes the mirror afresh from the rows and their summary, and empties the caches.
func (c *Catalog) load(v *tables.View, s Summary) {
	c.newest.clear()
	c.versions.clear()
	c.folders.forgetUnder("")
	c.past.Store(nil)
	v.Mirror = &mirror{summary: s, members: readMembers(v), buckets: indexBuckets(v)}
	c.cutter = cutterAt(&s)
}

// reload is load for rows that are a checkpoint's or a backup's, and so have their summary among them.
func (c *Catalog) reload() {
	c.update(func(e *tables.Edit) {
		s, _ := get[Summary](&e.View, summary, "")
		c.load(&e.View, s)
	})
}

// mirrorSummary replaces the mirror's summary.
func (c *Catalog) mirrorSummary(s Summary) {
	c.update(func(e *tables.Edit) {
		m := *mirrorOf(&e.View)
		m.summary = s
		e.Mirror = &m
	})
}
