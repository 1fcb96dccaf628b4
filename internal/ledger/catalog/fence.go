package catalog

import (
	"slices"
	"strconv"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A request with a Fence is turned back if what it would replace is newer than that. It then has no effect and no Result,
// so its box can propose it again with a later Fence, if its client is still waiting.

// orderSlots bounds the rows that say when a setting was last changed. An order that shares one with another costs a second proposal at worst.
const orderSlots = 4096

// A Target is what a request replaces: one Part of a Scope, or any if Part is empty.
type Target struct{ Scope, Part string }

// Overlaps reports whether either request could turn the other back.
func (t Target) Overlaps(other Target) bool {
	return t.Scope == other.Scope && (t.Part == other.Part || t.Part == "" || other.Part == "")
}

// Target is a name, a release's bucket, or an order's slot.
func (c Command) Target() Target {
	switch {
	case c.Op == OpPublish:
		return Target{Scope: c.Record.Name.Bucket(), Part: c.Record.Name.Key()}
	case c.isRelease():
		return Target{Scope: c.Key}
	}
	return Target{Scope: c.orderKey()}
}

// orderKey is the setting that has the position of the last fenced order about the same setting, bucket or box.
func (c Command) orderKey() string {
	return "ordered/" + strconv.FormatUint(roster.Score(c.Key+string(c.Member.Box), 0)%orderSlots, 10)
}

// WouldTurnBack reports whether a request that has no Result would be turned back now.
func (c *Catalog) WouldTurnBack(request Command) (isTurnedBack bool) {
	c.store.View(func(v *tables.View) {
		isTurnedBack = v.Get(results, resultKey(request.Until, request.Request())) == nil && !fenceAdmits(v, c.Bucket(request.Key), request, replacedBy(v, &request))
	})
	return isTurnedBack
}

// replacedBy finds the newest record of a publish's name. That is the dearest search of all, so its fence and its condition share it.
func replacedBy(v *tables.View, c *Command) (newest object.Record) {
	if c.Op == OpPublish {
		newest, _ = before(v, c.Record.Name, anyVersion)
	}
	return newest
}

// fenceAdmits tests a request's Fence. bucket is the one that its Key names.
func fenceAdmits(v *tables.View, bucket object.Bucket, c Command, replaced object.Record) bool {
	if c.Fence == nil {
		return true
	}
	isOvertaken := func(r object.Record) bool {
		newest, _ := before(v, r.Name, anyVersion)
		return !c.Fence.Admits(newest)
	}
	switch {
	case c.Op == OpPublish:
		return c.Fence.Admits(replaced)
	case c.isRelease():
		return bucket.Release <= c.Fence.Position && !slices.ContainsFunc(filesOf(v, c.Key, c.Files), isOvertaken)
	}
	changed, _ := get[object.Version](v, settings, c.orderKey())
	return changed <= c.Fence.Position
}

// passFence reports whether a request may be carried out. If it may, it leaves the mark by which later ones are tested.
func (s *step) passFence(c *Command, replaced object.Record) bool {
	if s.Format < Format4 || c.Fence == nil {
		return true
	}
	if !fenceAdmits(&s.View, s.buckets.byName[c.Key], *c, replaced) {
		return false
	}
	if c.Op != OpPublish && !c.isRelease() {
		s.Put(settings, c.orderKey(), encodeRow(s.Mark.Position))
	}
	return true
}
