package catalog

import (
	"slices"
	"strings"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A release of any size takes effect in one entry, which only notes a Switch. From then on, each
// search of the names table finds the link that the switch owes a name as if it were there. Sweeps
// settle the switch, by writing those very links. A change to a name settles that name first.

// A Switch is a release whose links have not all been written.
type Switch struct {
	Bucket string `cbor:"1,keyasint"`
	// Position, PublishedUnixMs and ElapsedMs are the links'.
	Position        object.Version `cbor:"2,keyasint"`
	PublishedUnixMs int64          `cbor:"3,keyasint,omitempty"`
	ElapsedMs       int64          `cbor:"4,keyasint,omitempty"`
	// Staging has the differences from the manifest that are yet to be settled.
	Staging object.StagingID `cbor:"5,keyasint,omitempty"`
	// RelinksAll gives unchanged files new links too.
	RelinksAll bool `cbor:"6,keyasint,omitempty"`
	// Expires makes it no release, but the deletion of the present one's files.
	Expires bool `cbor:"7,keyasint,omitempty"`
	// IsFirst is set if the bucket had no release to go back to.
	IsFirst bool `cbor:"8,keyasint,omitempty"`
	// Next is the first key that the sweeps have not settled.
	Next []byte `cbor:"9,keyasint,omitempty"`
}

func (sw *Switch) staging() stagingKey { return keyOfStaging(sw.Bucket, sw.Staging) }

func (sw *Switch) name(key string) object.Name { return object.Name(sw.Bucket + "/" + key) }

// changed gives the layers that have each key whose name lacks its file.
func (sw *Switch) changed() []layer {
	return []layer{sw.staging().layer(), {table: manifests, prefix: overwrittenPrefix + sw.Bucket + "/"}}
}

// switchOf finds a bucket's switch, or gives nil. Do not modify it.
func switchOf(v *tables.View, bucket string) *Switch {
	switches := mirrorOf(v).summary.Switches
	for i := range switches {
		if switches[i].Bucket == bucket {
			return &switches[i]
		}
	}
	return nil
}

// IsSettled reports whether a bucket has no switch, and so can take another release.
func (c *Catalog) IsSettled(bucket string) bool {
	return !slices.ContainsFunc(c.mirror().summary.Switches, func(sw Switch) bool { return sw.Bucket == bucket })
}

// A debt is what a switch has yet to do to one name.
type debt struct {
	// was and file are the name's in the manifest and in the release. Zero is none.
	was, file object.Version
	// isAmended is set if the staging has a row for it.
	isAmended bool
	// newest is the name's newest record that has been written. link, unless zero, comes after that.
	newest, link object.Record
}

func (sw *Switch) debtTo(v *tables.View, name object.Name) (d debt) {
	d.was, _ = get[object.Version](v, manifests, filePrefix+string(name))
	d.file, d.isAmended = get[object.Version](v, stagings, sw.staging().members()+name.Key())
	if !d.isAmended {
		d.file = d.was
	}
	if d.was == 0 && d.file == 0 {
		return d
	}
	descendWritten(v, name, anyVersion, func(version object.Version, row []byte) bool {
		d.newest, _ = recordOf(v, version, row)
		return false
	})
	hasFile := d.newest.Stored == d.file
	switch {
	case d.file == 0 || d.newest.Version >= sw.Position:
	case sw.Expires && hasFile:
		d.link = sw.stamp(object.Record{Name: name, Deleted: true}, d.newest)
	case !sw.Expires && (!hasFile || d.was == 0 || sw.RelinksAll): // a new link calls off the end of a name that was dropped
		if file, _ := get[object.Record](v, records, numberKey(d.file)); file.Name == name {
			d.link = sw.stamp(asLink(file), d.newest)
		}
	}
	return d
}

// stamp gives a link its place. It goes by nothing that could change before the name is settled.
func (sw *Switch) stamp(link, previous object.Record) object.Record {
	link.PublishedUnixMs = sw.PublishedUnixMs
	link.BeganUnixMs = 0
	link.Copied = nil
	return placed(link, previous, sw.Position, sw.ElapsedMs).DatedAfter(previous)
}

// owedRow is the row of the names table that a switch owes a name, or nil.
func owedRow(v *tables.View, name object.Name) (object.Version, []byte) {
	if len(mirrorOf(v).summary.Switches) == 0 {
		return 0, nil
	}
	sw := switchOf(v, name.Bucket())
	if sw == nil || name.Key() < string(sw.Next) {
		return 0, nil
	}
	if d := sw.debtTo(v, name); d.link.Version != 0 {
		return sw.Position, encodeRow(d.link)
	}
	return 0, nil
}

// seekOwed finds the first owed row at or after a key of the names table, up to those of the name
// that has the next written row. That name is "" if there is none.
func seekOwed(v *tables.View, from string, written object.Name) (name object.Name, version object.Version, row []byte) {
	consider := func(candidate object.Name) (goOn bool) {
		if written != "" && candidate > written || row != nil && candidate >= name {
			return false
		}
		position, owed := owedRow(v, candidate)
		if owed == nil || nameKey(candidate, position) < from {
			return true
		}
		name = candidate
		version = position
		row = owed
		return false
	}
	first, _, _ := strings.Cut(from, "\x00")
	for _, sw := range mirrorOf(v).summary.Switches {
		key, isInBucket := strings.CutPrefix(max(first, string(sw.name(string(sw.Next)))), sw.Bucket+"/")
		if !isInBucket {
			continue
		}
		for _, l := range sw.changed() {
			v.AscendPrefix(l.table, l.prefix, l.prefix+key, func(found string, _ []byte) bool {
				return consider(sw.name(found[len(l.prefix):]))
			})
		}
	}
	if written != "" {
		consider(written)
	}
	return name, version, row
}

// setSwitch replaces a bucket's switch, or ends it given nil. It goes behind any others.
func (s *step) setSwitch(bucket string, sw *Switch) {
	s.Switches = slices.DeleteFunc(slices.Clone(s.Switches), func(other Switch) bool { return other.Bucket == bucket })
	if sw != nil {
		s.Switches = append(s.Switches, *sw)
	}
	if len(s.Switches) == 0 {
		s.Switches = nil
	}
	m := *mirrorOf(&s.View) // so that the rest of this edit's searches see it
	m.summary.Switches = s.Switches
	s.Mirror = &m
}

// beginSwitch makes the entry at hand a switch, and settles as much as one entry may.
func (s *step) beginSwitch(sw Switch) {
	sw.Position = s.Mark.Position
	sw.ElapsedMs = s.Time.ElapsedMs
	if !s.settle(sw) {
		s.changes = append(s.changes, Change{Switched: true})
		s.newest.forgetUnder(sw.Bucket + "/")
		s.folders.forgetUnder(sw.Bucket + "/")
		s.noteChanged(&object.Record{Name: sw.name(""), Deleted: true})
	}
}

// sweepSwitches goes on with the switch that has waited longest. It erases nothing, so no freeze stops it.
func (s *step) sweepSwitches() {
	if len(s.Switches) > 0 {
		s.settle(s.Switches[0])
	}
}

// settle writes a switch's next links, and reports whether those were its last.
func (s *step) settle(sw Switch) (isSettled bool) {
	s.setSwitch(sw.Bucket, &sw)
	layers := sw.changed()
	if sw.RelinksAll || sw.Expires {
		layers = append(layers, layer{table: manifests, prefix: filesPrefix(sw.Bucket)})
	}
	rows := mergeRows(&s.View, layers, string(sw.Next), sweepSteps+1)
	var names []object.Name
	for _, row := range rows[:min(len(rows), sweepSteps)] {
		names = append(names, sw.name(row.key))
	}
	s.settleNames(&sw, names)
	if len(rows) > sweepSteps {
		sw.Next = []byte(rows[sweepSteps].key)
		s.setSwitch(sw.Bucket, &sw)
		return false
	}
	s.setSwitch(sw.Bucket, nil)
	s.sweepSoon(sw.Bucket)
	if !sw.Expires {
		s.noteSettled(&sw)
	}
	return true
}

// settleName comes before any change to a name's rows.
func (s *step) settleName(name object.Name) {
	if len(s.Switches) == 0 {
		return
	}
	if sw := switchOf(&s.View, name.Bucket()); sw != nil && name.Key() >= string(sw.Next) {
		s.settleNames(sw, []object.Name{name})
	}
}

// settleNames pays a switch's debts to some names. A new one succeeds a dropped one among them that has its stem.
func (s *step) settleNames(sw *Switch, names []object.Name) {
	debts := make([]debt, len(names))
	dropped := map[object.Name][]object.Record{} // by stem
	for i, name := range names {
		d := sw.debtTo(&s.View, name)
		debts[i] = d
		if d.file == 0 && d.was != 0 && d.newest.Stored == d.was && !s.buckets.byName.get(sw.Bucket).Powers.IsWritable(name.Key()) {
			s.Put(due, dueKey(sw.ElapsedMs, d.newest), []byte(present))
			dropped[name.Stem()] = append(dropped[name.Stem()], d.newest)
		}
	}
	var links int64
	for i, name := range names {
		d := &debts[i]
		if d.link.Version != 0 {
			predecessor := d.newest
			if stem := name.Stem(); d.was == 0 && len(dropped[stem]) > 0 {
				predecessor = dropped[stem][0]
				dropped[stem] = dropped[stem][1:]
			}
			s.putLink(d.link, d.newest, predecessor)
			d.newest = d.link
		}
		if d.link.Stored != 0 {
			s.refer(name, d.file)
			links++
		}
		s.setRow(manifests, overwrittenPrefix+string(name), []byte(present), d.file != 0 && d.newest.Stored != d.file)
		if d.isAmended {
			s.enterInManifest(sw, name, d)
		}
	}
	if links > 0 {
		s.countLinks(sw.Bucket, links)
	}
}

// enterInManifest moves a name's row from the staging to the manifest, and notes how to undo that.
func (s *step) enterInManifest(sw *Switch, name object.Name, d *debt) {
	s.Delete(stagings, sw.staging().members()+name.Key())
	s.setRow(manifests, filePrefix+string(name), encodeRow(d.file), d.file != 0)
	if !sw.IsFirst && d.was != d.file && !areSameFile(&s.View, d.was, d.file) {
		s.Put(stagings, undoKey(sw.Bucket, sw.Position).members()+name.Key(), encodeRow(d.was))
	}
	if d.file != 0 {
		s.unrefer(name, d.file)
	}
}

func areSameFile(v *tables.View, a, b object.Version) bool {
	first, hasFirst := get[object.Record](v, records, numberKey(a))
	second, hasSecond := get[object.Record](v, records, numberKey(b))
	return hasFirst && hasSecond && object.SameFile(first, second)
}
