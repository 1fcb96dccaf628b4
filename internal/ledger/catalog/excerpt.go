package catalog

import (
	"slices"
	"strings"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

const (
	// maxTraced bounds the older records that one excerpt looks at. It is a day of a name that is
	// published every five minutes.
	maxTraced = 288
	// maxSpans bounds the elections that an excerpt reaches back across, at 20 bytes each.
	maxSpans = 128
)

// Excerpt gives all that the catalogue has about a topic. One view covers it, so it is all of one
// position. Its Spans lead back to the history span that has an ID, if they can.
func (c *Catalog) Excerpt(topic object.Topic, historyID uint64) *object.Excerpt {
	x := &object.Excerpt{Topic: topic}
	var changes *touched
	c.store.View(func(v *tables.View) {
		changes = mirrorOf(v).knownChanges()
		x.AsOf = mirrorOf(v).summary.Mark.Position
		x.Spans = spansBackTo(v, historyID)
		if topic.PartsPage != 0 {
			x.Numbered, _ = at(v, topic.Name, topic.Version)
			x.Staged = appendRecords(nil, v, x.Numbered.Manifest.Page(topic.PartsPage))
			return
		}
		x.Terms = termsOf(v, topic)
		release := x.Bucket(topic.Name.Bucket()).Settings.Release
		steps := maxTraced
		for _, name := range topic.Names() {
			entry := excerptEntry(v, name, &steps)
			if stored := entry.Newest.Stored; stored != 0 {
				entry.IsInRelease = entry.Newest.Version >= release || isInRelease(v, name, stored)
			}
			x.Entries = append(x.Entries, entry)
			x.Staged = appendStaged(x.Staged, v, &entry.Newest)
		}
		if topic.Version != 0 {
			x.Numbered, _ = at(v, topic.Name, topic.Version)
			x.Staged = appendStaged(x.Staged, v, &x.Numbered)
		}
	})
	if topic.ChangedAfter != 0 {
		x.Changed = changes.after(topic.ChangedAfter)
	}
	return x
}

// Terms is the part of Excerpt that has the settings.
func (c *Catalog) Terms(topic object.Topic) (terms object.Terms) {
	c.store.View(func(v *tables.View) { terms = termsOf(v, topic) })
	return terms
}

func termsOf(v *tables.View, topic object.Topic) (terms object.Terms) {
	m := mirrorOf(v)
	terms.Owner = m.buckets.byHost.get(topic.Host)
	if terms.Owner == "" {
		terms.HostFreed = m.hostFreed(topic.Host)
	}
	needsTokens := topic.Name != "" && topic.Name.Key() == "" // a listing always does
	for _, name := range slices.Compact([]string{terms.Owner, topic.Name.Bucket()}) {
		if name == "" {
			continue
		}
		settings := m.bucket(name)
		needsTokens = needsTokens || settings.HasPrivate()
		terms.Buckets = append(terms.Buckets, object.BucketTerms{Name: name, Settings: settings, RulesSince: rulesSince(v, name, &settings)})
	}
	if needsTokens {
		terms.Revoked = revokedTokens(v)
	}
	return terms
}

func revokedTokens(v *tables.View) (ids []string) {
	for _, row := range firstRows(v, settings, object.TokenPrefix, "", anyCount) {
		if isRevoked(v, row.key) {
			ids = append(ids, strings.Clone(row.key))
		}
	}
	return ids
}

// excerptEntry follows a name back until it meets a deletion or an erasure, or steps run out.
func excerptEntry(v *tables.View, name object.Name, steps *int) (entry object.ExcerptEntry) {
	rec, found := before(v, name, anyVersion)
	if !found {
		entry.Forgotten, _ = get[object.Version](v, horizons, name.Bucket())
		return entry
	}
	entry.Newest = rec
	for found && !rec.Deleted {
		entry.Oldest = rec.Version
		if rec.Previous == 0 || *steps == 0 {
			break
		}
		*steps--
		rec, found = at(v, name, rec.Previous)
	}
	return entry
}

func appendStaged(staged []object.Record, v *tables.View, rec *object.Record) []object.Record {
	versions := []object.Version{rec.Stored, rec.Encoded.Brotli, rec.Encoded.Gzip}
	if rec.IsLarge() {
		versions = versions[1:]
	}
	return appendRecords(staged, v, versions)
}

func appendRecords(staged []object.Record, v *tables.View, versions []object.Version) []object.Record {
	for _, version := range versions {
		variant, found := get[object.Record](v, records, numberKey(version))
		if found {
			staged = append(staged, withHolders(v, variant))
		}
	}
	return staged
}

// spansBackTo lists history spans, the latest first. It stops at a recovery.
func spansBackTo(v *tables.View, id uint64) (spans []object.HistorySpan) {
	s := &mirrorOf(v).summary
	for through := s.Mark.Position; through > 0 && len(spans) < maxSpans && !s.hasGivenUp(through); {
		span := historyAt(v, through)
		if span.ID == 0 {
			break
		}
		spans = append(spans, object.HistorySpan{ID: span.ID, From: span.From, Through: through})
		if span.ID == id {
			break
		}
		through = span.From - 1
	}
	return spans
}
