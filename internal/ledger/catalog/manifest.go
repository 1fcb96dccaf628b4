package catalog

import (
	"maps"
	"slices"
	"strconv"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// From Format6, a bucket's present release is its manifest: a row for each file. Every other release
// is written as its differences from that, in the rows of a staging: a key → its file, or zero for none.
// The next release is an open staging. The earlier one has such rows too, which refer to nothing.

// manifests has these kinds of row.
const manifests tables.Table = 'M'

const (
	filePrefix        = "f" // name → its staged version in the present release
	overwrittenPrefix = "w" // name → present, if that file may no longer be the name's newest version
	spoiltPrefix      = "s" // bucket → where a file of the manifest was last erased, or the writable prefixes changed

	// unknownKey stands for the files that had been erased before Format6. No name has it.
	unknownKey = "\x01"
)

func filesPrefix(bucket string) string { return filePrefix + bucket + "/" }

// undoID stands for the differences from a release of the one that it replaced. No open staging can have it.
func undoID(release object.Version) object.StagingID {
	return object.StagingID("-" + strconv.FormatUint(uint64(release), 10))
}

func undoKey(bucket string, release object.Version) stagingKey {
	return keyOfStaging(bucket, undoID(release))
}

// A layer is the rows under a prefix, by key.
type layer struct {
	table  tables.Table
	prefix string
}

func (k stagingKey) layer() layer { return layer{table: stagings, prefix: k.members()} }

// layersOf gives those of a bucket's present release, the lowest first.
func layersOf(v *tables.View, bucket string) []layer {
	layers := []layer{{table: manifests, prefix: filesPrefix(bucket)}}
	if sw := switchOf(v, bucket); sw != nil {
		layers = append(layers, sw.staging().layer())
	}
	return layers
}

// fileIn is the file that some layers give a key, or zero.
func fileIn(v *tables.View, layers []layer, key string) object.Version {
	for _, l := range slices.Backward(layers) {
		if file, isListed := get[object.Version](v, l.table, l.prefix+key); isListed {
			return file
		}
	}
	return 0
}

// mergeRows gives the first rows of some layers from a key on, up to limit. The highest layer's row stands for a key.
func mergeRows(v *tables.View, layers []layer, from string, limit int) []keyedRow {
	values := map[string][]byte{}
	for _, l := range layers {
		for _, row := range firstRows(v, l.table, l.prefix, from, limit) {
			values[row.key] = row.value
		}
	}
	keys := slices.Sorted(maps.Keys(values))
	rows := make([]keyedRow, min(len(keys), limit))
	for i := range rows {
		rows[i] = keyedRow{key: keys[i], value: values[keys[i]]}
	}
	return rows
}

// Manifest lists, in order, up to limit files in a range of keys of the release that an open staging would make.
// Given no ID, that is the present release. It is of one position only if no release or amendment comes meanwhile.
func (c *Catalog) Manifest(bucket string, id object.StagingID, keys object.KeyRange, limit int) (files []object.ReleaseFile) {
	for from, more := keys.After+"\x00", true; more; {
		c.store.View(func(v *tables.View) {
			rows := mergeRows(v, append(layersOf(v, bucket), keyOfStaging(bucket, id).layer()), from, rowsPerView)
			more = len(rows) == rowsPerView
			for _, row := range rows {
				if !keys.Has(row.key) || len(files) == limit {
					more = false
					return
				}
				if file := decode[object.Version](row.value); file != 0 {
					files = append(files, object.ReleaseFile{Key: row.key, Stored: file})
				}
				from = row.key + "\x00"
			}
		})
	}
	return files
}

// IsInRelease reports whether a staged version is a name's file in its bucket's present release.
func (c *Catalog) IsInRelease(name object.Name, stored object.Version) (is bool) {
	c.store.View(func(v *tables.View) { is = isInRelease(v, name, stored) })
	return is
}

func isInRelease(v *tables.View, name object.Name, stored object.Version) bool {
	m := mirrorOf(v)
	if m.summary.Format >= Format6 {
		return stored != 0 && fileIn(v, layersOf(v, name.Bucket()), name.Key()) == stored
	}
	files, isKnown := m.buckets.listedFiles.Load(name.Bucket())
	if !isKnown {
		h, _ := get[history](v, releases, name.Bucket())
		files = h.Files.versions()
		m.buckets.listedFiles.Store(name.Bucket(), files)
	}
	_, is := slices.BinarySearch(files.([]object.Version), stored)
	return is
}

// noteOverwritten comes with a name's new record, unless that is a release's link.
func (s *step) noteOverwritten(name object.Name) {
	if s.Format >= Format6 && s.buckets.byName.get(name.Bucket()).Release != 0 && s.Get(manifests, filePrefix+string(name)) != nil {
		s.Put(manifests, overwrittenPrefix+string(name), []byte(present))
	}
}

// noteDiscarded comes with the erasure of a staged version.
func (s *step) noteDiscarded(name object.Name, v object.Version) {
	if file, _ := get[object.Version](&s.View, manifests, filePrefix+string(name)); file == v {
		s.spoil(name.Bucket())
	}
}

// spoil refuses every release of a bucket that was checked before the entry at hand.
func (s *step) spoil(bucket string) {
	if s.Format >= Format6 {
		s.Put(manifests, spoiltPrefix+bucket, encodeRow(s.Mark.Position))
	}
}

// beginManifests turns each bucket's lists of files into rows, as Format6 begins.
func (s *step) beginManifests() {
	for _, bucket := range s.buckets.byName.sortedKeys() {
		was, isDeployed := get[history](&s.View, releases, bucket)
		if !isDeployed {
			continue
		}
		files := byKey(&s.View, bucket, was.Files)
		for _, key := range slices.Sorted(maps.Keys(files)) {
			file := files[key]
			name := object.Name(bucket + "/" + key)
			s.Put(manifests, filePrefix+string(name), encodeRow(file))
			if newest, _ := before(&s.View, name, anyVersion); newest.Stored != file {
				s.Put(manifests, overwrittenPrefix+string(name), []byte(present))
			}
		}
		now := history{Orders: was.Orders, CarriedMs: was.CarriedMs, RulesBefore: was.earlier().Rules}
		if len(was.earlier().Files) > 0 {
			now.Undoes = s.buckets.byName.get(bucket).Release
			undo := differences(files, byKey(&s.View, bucket, was.earlier().Files))
			for _, key := range slices.Sorted(maps.Keys(undo)) {
				s.Put(stagings, undoKey(bucket, now.Undoes).members()+key, encodeRow(undo[key]))
			}
		}
		now.LeftOut = boundedKeys(leftOut(&s.View, bucket, was))
		s.Put(releases, bucket, encodeRow(now))
	}
}

// byKey finds the keys of some files. If any has been erased, unknownKey has a version that no record has.
func byKey(v *tables.View, bucket string, steps Files) map[string]object.Version {
	files := map[string]object.Version{}
	for _, file := range filesOf(v, bucket, steps) {
		files[file.Name.Key()] = file.Version
	}
	if len(files) < len(steps) {
		files[unknownKey] = anyVersion
	}
	return files
}

// differences gives the rows that turn one release into another.
func differences(from, to map[string]object.Version) map[string]object.Version {
	rows := maps.Clone(to)
	for key, file := range from {
		if to[key] == file {
			delete(rows, key)
		} else {
			rows[key] = to[key]
		}
	}
	return rows
}
