package trash

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"harborline.example/tidewater/internal/custody/rules"
)

// queueFiles is how many of the oldest files are remembered, in 3 MB. Half of them are half a
// minute of the fastest expiry, after which the folder is read again.
const queueFiles = 1 << 16

// A queue has the files that may be the next to go.
type queue struct {
	// oldest are in order, and no other file is older. isWhole says that there is no other.
	oldest  []queued
	isWhole bool
	// latest are the others that have come since the last call of Versions.
	latest []queued
	// isStale says that the folder has been changed from outside.
	isStale bool
}

type queued struct {
	File
	whole wholeID
}

func bySince(a, b queued) int { return cmp.Compare(a.SinceMs, b.SinceMs) }

func (q *queue) needsRefill() bool { return q.isStale || !q.isWhole && len(q.oldest) < queueFiles/2 }

func (q *queue) add(f queued) {
	place := sort.Search(len(q.oldest), func(i int) bool { return q.oldest[i].SinceMs > f.SinceMs })
	if q.isWhole || place < len(q.oldest) {
		q.oldest = slices.Insert(q.oldest, place, f)
	} else {
		q.latest = append(q.latest, f)
	}
	if len(q.oldest) > queueFiles {
		q.latest = append(q.latest, q.oldest[queueFiles])
		q.oldest = q.oldest[:queueFiles]
		q.isWhole = false
	}
	q.latest = q.latest[max(0, len(q.latest)-queueFiles):]
}

func (q *queue) remove(gone map[File]bool) {
	isGone := func(e queued) bool { return gone[e.File] }
	q.oldest = slices.DeleteFunc(q.oldest, isGone)
	q.latest = slices.DeleteFunc(q.latest, isGone)
}

// Recount adds the folder up afresh, and so gives back the room of files that have been taken away.
func (b *Bin) Recount() error {
	defer b.changing.Take()()
	return b.recount()
}

func (b *Bin) recount() error {
	var size rules.Space
	var count int
	var oldest []queued
	keepOldest := func() {
		slices.SortStableFunc(oldest, bySince)
		oldest = oldest[:min(len(oldest), queueFiles)]
	}
	isCut := false
	err := b.walkNames(func(f File, isNote bool) bool {
		if isNote {
			size = size.Plus(noteSpace)
			return true
		}
		size = size.Plus(b.spaceOf(f))
		count++
		if !isCut || f.SinceMs < oldest[queueFiles-1].SinceMs {
			oldest = append(oldest, queued{File: f})
		}
		if len(oldest) == 2*queueFiles {
			keepOldest()
			isCut = true
		}
		return true
	})
	if err != nil {
		return err
	}
	if size == b.Size() && count == b.Count() && !b.queue.needsRefill() {
		return nil // the queue knows the order of files that share a date
	}
	keepOldest()
	b.charge(size.Less(b.Size()), count-b.Count())
	isWhole := count == len(oldest)
	isAmongOldest := func(e queued) bool { return isWhole || e.SinceMs <= oldest[len(oldest)-1].SinceMs }
	b.queue = queue{oldest: slices.Clone(oldest), isWhole: isWhole, latest: slices.DeleteFunc(b.queue.latest, isAmongOldest)}
	return nil
}

// A Version is all the files that a Bin has of one.
type Version struct {
	Files []File
	// IsOutOfTurn says that there are older ones, which have not been listed.
	IsOutOfTurn bool
}

// Refresh counts the folder if it must, so that Size and Versions are right.
func (b *Bin) Refresh() error {
	defer b.changing.Take()()
	if b.queue.needsRefill() {
		return b.recount()
	}
	return nil
}

// Versions yields the oldest, in order, and then any others that have come since it was last
// called. It reads the notes as it goes. The Bin can't be changed meanwhile.
func (b *Bin) Versions(yield func(Version) bool) {
	defer b.changing.Take()()
	latest := b.queue.latest
	b.queue.latest = nil
	for files := range b.versionsIn(b.queue.oldest) {
		if !yield(Version{Files: files}) {
			return
		}
	}
	slices.SortStableFunc(latest, bySince)
	for files := range b.versionsIn(latest) {
		if !yield(Version{Files: files, IsOutOfTurn: true}) {
			return
		}
	}
}

// versionsIn puts each version's files together, given files that are in order.
func (b *Bin) versionsIn(files []queued) iter.Seq[[]File] {
	return func(yield func([]File) bool) {
		var parts map[wholeID][]File // of the versions that were erased at one time
		for i := range files {
			if i > 0 && files[i].SinceMs != files[i-1].SinceMs {
				parts = nil
			}
			version := []File{files[i].File}
			if whole := b.wholeOf(&files[i]); whole != alone {
				if parts == nil {
					parts = b.partsAtStartOf(files[i:])
				}
				version = parts[whole]
				delete(parts, whole)
			}
			if len(version) > 0 && !yield(version) {
				return
			}
		}
	}
}

// partsAtStartOf finds the parts that were erased with the first of some files, by their versions.
func (b *Bin) partsAtStartOf(files []queued) map[wholeID][]File {
	parts := map[wholeID][]File{}
	for i := 0; i < len(files) && files[i].SinceMs == files[0].SinceMs; i++ {
		if whole := b.wholeOf(&files[i]); whole != alone {
			parts[whole] = append(parts[whole], files[i].File)
		}
	}
	return parts
}

func (b *Bin) wholeOf(e *queued) wholeID {
	if e.whole == unread {
		e.whole = b.Note(e.File).whole()
	}
	return e.whole
}
