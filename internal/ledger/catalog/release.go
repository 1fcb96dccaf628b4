package catalog

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A release is a list of staged versions, each of which knows its name. One entry gives every name that it changes
// a link: a record whose version is the entry's position, and whose bytes are a staged version's. So a box has all
// of a release or none, a rollback moves no bytes, and a name's versions only ever go up.

// Files is a set of versions, written as the steps between them, which are small.
type Files []object.Version

// FilesOf makes Files.
func FilesOf(versions []object.Version) Files {
	steps := slices.Sorted(slices.Values(versions))
	for i := len(steps) - 1; i > 0; i-- {
		steps[i] -= steps[i-1]
	}
	return steps
}

// A history is a bucket's release, and the one before.
type history struct {
	Files  Files `cbor:"1,keyasint"`
	Before Files `cbor:"2,keyasint,omitempty"`
	// RulesBefore went with Before. The present release's are in the bucket's settings.
	RulesBefore object.SiteRules `cbor:"5,keyasint,omitzero"`
	// Orders are the latest, oldest first. They tell a client's retry, which may come through any box, from a new order.
	// A first try may also come after its retry, and after later releases, from a box that was paused with it in hand.
	Orders []order `cbor:"4,keyasint,omitempty"`
	// CarriedMs is the ledger's time at the last release that may have left unchanged files their old links. An earlier
	// build wrote none.
	CarriedMs *int64 `cbor:"6,keyasint,omitzero"`
}

// rememberedOrders is days of a busy bucket's releases, and takes at most 8 KB.
const rememberedOrders = 100

// An order is a request that had an idempotency key, and the release that it made.
type order struct {
	Request string         `cbor:"1,keyasint"`
	Release object.Version `cbor:"2,keyasint"`
}

// releaseOf finds the release that a request has made already.
func (h history) releaseOf(request string) (object.Version, bool) {
	i := slices.IndexFunc(h.Orders, func(o order) bool { return o.Request == request })
	if i < 0 {
		return 0, false
	}
	return h.Orders[i].Release, true
}

// RollbackFiles lists the files that a rollback would bring back. It lists none for
// a request that the ledger will refuse because one is released, or take for a repeat.
func (c *Catalog) RollbackFiles(bucket, request string) []object.Version {
	var h history
	c.store.View(func(v *tables.View) { h, _ = get[history](v, releases, bucket) })
	_, repeat := h.releaseOf(request)
	if repeat {
		return nil
	}
	var files []object.Version
	var v object.Version
	for _, step := range h.Before {
		v += step
		_, kept := c.Lookup(v)
		if !kept {
			return nil
		}
		files = append(files, v)
	}
	return files
}

// CarriedMs is the ledger's time until which a bucket's links count as having been published again: a deploy
// publishes all of its files, but gives the unchanged ones new links only if the bucket has an expiry by then.
func (c *Catalog) CarriedMs(bucket string) int64 {
	var h history
	c.store.View(func(v *tables.View) { h, _ = get[history](v, releases, bucket) })
	if h.CarriedMs == nil {
		return 0
	}
	return *h.CarriedMs
}

// dateRelease gives a release of an earlier build the latest time that it can have had, so that an expiry is not early.
func (s *step) dateRelease(bucket string) {
	h, deployed := get[history](&s.View, releases, bucket)
	if deployed && h.CarriedMs == nil {
		h.CarriedMs = new(s.Time.ElapsedMs)
		s.Put(releases, bucket, wire.Encode(h))
	}
}

// deploy carries out an OpDeploy or an OpRollback.
func (s *step) deploy(c Command) Result {
	bucket := c.Key
	settings := s.buckets.byName[bucket]
	was, _ := get[history](&s.View, releases, bucket)
	release, repeat := was.releaseOf(string(c.Value))
	if repeat {
		return Result{Previous: release}
	}
	if c.Op == OpRollback {
		c.Files = was.Before
		if len(c.Files) == 0 {
			return Result{Refused: object.NotFound}
		}
		c.Rules = was.RulesBefore
	}
	files := s.filesOf(bucket, c.Files)
	if len(files) != len(c.Files) {
		return Result{Refused: object.ConditionFailed}
	}

	var oldRules object.SiteRules
	if settings.Rules != nil {
		oldRules = *settings.Rules
	}
	// New rules give every name a new version. A 304 can't take a header away, so a browser would keep the old ones.
	sameRules := c.Rules.RuleFiles == oldRules.RuleFiles

	dropped := map[object.Name][]object.Record{} // by stem
	current := s.filesOf(bucket, was.Files)
	for _, file := range current {
		if _, stays := slices.BinarySearchFunc(files, file, byName); !stays {
			if newest, _ := before(&s.View, file.Name, anyVersion); newest.Stored == file.Version {
				s.Put(due, dueKey(s.Time.ElapsedMs, newest), []byte(present))
				dropped[file.Name.Stem()] = append(dropped[file.Name.Stem()], newest)
			}
		}
	}
	for _, file := range files {
		newest, _ := before(&s.View, file.Name, anyVersion)
		// A new link also calls off the end of a name that was dropped, or that would expire.
		_, stays := slices.BinarySearchFunc(current, file, byName)
		unchanged := stays && sameRules && newest.Stored == file.Version
		if unchanged && settings.ExpireAfterMs == 0 {
			continue
		}
		predecessor := newest
		if stem := file.Name.Stem(); !stays && len(dropped[stem]) > 0 {
			predecessor = dropped[stem][0]
			dropped[stem] = dropped[stem][1:]
		}
		file.Stored = s.refer(file.Name, file.Version)
		file.PublishedUnixMs = c.Record.PublishedUnixMs
		file.Staged = false
		file.Upload = object.UploadID{}
		file.Holders = nil
		file.NamedAt = 0
		s.link(file, newest, predecessor)
	}
	if len(c.Value) > 0 {
		forgotten := max(0, len(was.Orders)+1-rememberedOrders)
		was.Orders = append(was.Orders[forgotten:], order{Request: string(c.Value), Release: s.Mark.Position})
	}
	now := history{Files: c.Files, Before: was.Files, RulesBefore: oldRules, Orders: was.Orders, CarriedMs: was.CarriedMs}
	if settings.ExpireAfterMs == 0 {
		now.CarriedMs = new(s.Time.ElapsedMs)
	}
	s.Put(releases, bucket, wire.Encode(now))
	settings.Rules = succeedRules(oldRules, c.Rules, s.Mark.Position)
	settings.Release = s.Mark.Position
	s.putBucket(bucket, settings)
	return Result{Previous: settings.Release}
}

// succeedRules gives a bucket's rules after a release, or nil for none.
func succeedRules(old, next object.SiteRules, release object.Version) *object.SiteRules {
	if next.RuleFiles == (object.RuleFiles{}) && !next.HasNotFoundPage {
		return nil
	}
	next.Since = release
	if next.RuleFiles == old.RuleFiles {
		next.Since = old.Since
	}
	return &next
}

// filesOf finds those of some files that are staged in a bucket, one for each name, sorted by byName.
func (s *step) filesOf(bucket string, steps Files) (files []object.Record) {
	var v object.Version
	for _, step := range steps {
		v += step
		r, _ := get[object.Record](&s.View, records, numberKey(v))
		isFile := r.Staged && !r.Upload.IsEncoded()
		if isFile && r.Name.Bucket() == bucket {
			files = append(files, r)
		}
	}
	slices.SortFunc(files, byName)
	return slices.CompactFunc(files, func(a, b object.Record) bool { return a.Name == b.Name })
}

// link makes r its name's newest record. Its row in the names table is all of it, since its version is not its alone.
func (s *step) link(r, previous, predecessor object.Record) {
	r.Version = s.Mark.Position
	r.Previous = previous.Version
	r.ElapsedMs = s.Time.ElapsedMs
	s.Put(names, nameKey(r.Name, r.Version), wire.Encode(r))
	s.newest.forget(r.Name)
	if r.Stored != predecessor.Stored || r.Deleted {
		s.succeed(r, predecessor, object.Plain, object.Brotli, object.Gzip)
	}
}

// succeed tells of the variants of r that will be read from now on, in place of those of its predecessor.
func (s *step) succeed(r, predecessor object.Record, encodings ...object.Encoding) {
	for _, e := range encodings {
		if r.Variant(e) != 0 {
			s.changes = append(s.changes, Change{Successor: s.variant(r, e), Previous: s.variant(predecessor, e)})
		} else if predecessor.Variant(e) != 0 {
			s.changes = append(s.changes, Change{Successor: s.variant(r, object.Plain), Previous: s.variant(predecessor, e)})
		}
	}
}

// variant is the record of r's bytes in an encoding, or the zero Record.
func (s *step) variant(r object.Record, e object.Encoding) object.Record {
	if v := r.Variant(e); v != r.Version {
		r, _ = get[object.Record](&s.View, records, numberKey(v))
	}
	return r
}

func byName(a, b object.Record) int { return cmp.Compare(a.Name, b.Name) }
