package catalog

import (
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// An S3 undo gives a file a second number. From Format6, erasing the file's latest number erases
// them all. Erasing an earlier one is refused: it would leave the bytes served, or else a tidying
// of old numbers would delete the live file.

// repeats has a row for each repeat: its original's key in names, its version → its version.
const repeats tables.Table = 'r'

// erase carries out an OpErase.
func (s *step) erase(which object.Record) object.Reason {
	s.settleName(which.Name)
	r, ok := at(&s.View, which.Name, which.Version)
	mayBeStaged := !ok || r.Deleted && s.Format >= Format5 // a deletion that made way for it has the same number
	if mayBeStaged && s.discard(which.Name, which.Version) {
		return 0
	} else if !ok {
		return object.NotFound
	}
	if s.Format >= Format6 {
		numbers := numbersOf(&s.View, &r)
		if len(numbers) > 0 && numbers[len(numbers)-1] > r.Version {
			return object.Conflict
		}
		for _, number := range numbers {
			if number < r.Version {
				earlier, _ := at(&s.View, r.Name, number)
				s.eraseRecord(earlier)
			}
		}
		r, _ = at(&s.View, r.Name, r.Version) // its Stub may have changed
	}
	if newest, _ := before(&s.View, r.Name, anyVersion); newest.Version == r.Version {
		// Otherwise an older version would resurface.
		s.publish(object.Record{Name: r.Name, Deleted: true, PublishedUnixMs: which.PublishedUnixMs, Origin: which.Origin}, r)
		s.uncoverTakedown(&r)
	}
	s.eraseRecord(r)
	s.reviewDeletion(r.Name)
	return 0
}

func (s *step) eraseRecord(r object.Record) {
	s.leaveStub(r)
	s.noteReplaced(&r)
	s.remove(r)
	s.takeFromDeploys(&r)
}

// numbersOf lists the numbers under which a record's file is kept, oldest first.
func numbersOf(v *tables.View, r *object.Record) (numbers []object.Version) {
	original := r.Original()
	prefix := nameKey(r.Name, original)
	if v.Get(names, prefix) != nil {
		numbers = append(numbers, original)
	}
	v.AscendPrefix(repeats, prefix, prefix, func(_ string, row []byte) bool {
		numbers = append(numbers, decode[object.Version](row))
		return true
	})
	return numbers
}

// firstNumberFrom is the earliest number of the files that a name has from a version on.
func firstNumberFrom(v *tables.View, name object.Name, from object.Version) object.Version {
	prefix := string(name) + "\x00"
	v.AscendPrefix(repeats, prefix, prefix, func(key string, row []byte) bool {
		of, original := splitNameKey(key[:len(key)-numberKeyBytes])
		if of == name && decode[object.Version](row) >= from {
			from = min(from, original)
		}
		return of == name
	})
	return from
}

// LatestNumber is the number by which a version is erased: its own, or that of its latest repeat.
func (c *Catalog) LatestNumber(name object.Name, version object.Version) object.Version {
	c.store.View(func(v *tables.View) {
		r, _ := at(v, name, version)
		for _, number := range numbersOf(v, &r) {
			version = max(version, number)
		}
	})
	return version
}

// repeatsErasedFile reports whether a publish would bring back a file that has been erased meanwhile.
func (s *step) repeatsErasedFile(r *object.Record) bool {
	return s.Format >= Format6 && object.ParseRepeatMark(r.Multipart) != 0 && len(numbersOf(&s.View, r)) == 0
}

// indexRepeat follows the publish of a record, or its removal.
func (s *step) indexRepeat(r *object.Record, exists bool) {
	original := object.ParseRepeatMark(r.Multipart)
	if s.Format >= Format6 && original != 0 {
		s.setRow(repeats, nameKey(r.Name, original)+numberKey(r.Version), encodeRow(r.Version), exists)
	}
}
