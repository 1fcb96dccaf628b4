package catalog

import (
	"math"

	"harborline.example/tidewater/internal/object"
)

// keysPerStep is how many keys can be passed in the time that an erasure takes.
const keysPerStep = 32

// versionsBefore lists up to limit of a name's versions below one, newest first. It reads no record.
func (w *sweep) versionsBefore(name object.Name, below object.Version, limit int) (versions []object.Version) {
	descend(&w.View, name, below, func(version object.Version, _ []byte) bool {
		versions = append(versions, version)
		return len(versions) < limit
	})
	return versions
}

// newestOf finds the newest record of a record's name, and reports whether that is its only one.
func (w *sweep) newestOf(r *object.Record) (_ *object.Record, isAlone bool) {
	versions := w.versionsBefore(r.Name, anyVersion, 2)
	if len(versions) == 0 || versions[0] == r.Version {
		return r, len(versions) < 2
	}
	newest, _ := at(&w.View, r.Name, versions[0])
	return &newest, false
}

// nthWithBytes finds a name's nth newest version, not counting deletions. From Format7 it counts a repeat and its original as one.
func (w *sweep) nthWithBytes(name object.Name, n int) (found object.Record, exists bool) {
	isCounted := map[object.Version]bool{}
	descend(&w.View, name, anyVersion, func(version object.Version, row []byte) bool {
		w.stepsLeft--
		if r, _ := recordOf(&w.View, version, row); !r.Deleted && !isCounted[r.Original()] {
			found = r
			n--
			if w.Format >= Format7 && r.Original() != r.Version {
				isCounted[r.Original()] = true
			}
		}
		return n > 0
	})
	return found, n == 0
}

func (w *sweep) drop(r *object.Record) {
	w.remove(*r)
	if w.Format >= Format7 { // so that the file ends by this rule, and reaches the trash
		w.takeFromDeploys(r)
	}
	w.stepsLeft -= erasureSteps(r)
}

// eraseBefore erases a name's records below a version, and reports whether it got to the end of them.
// It erases some even with no steps left, since finding the version may take them all each time.
func (w *sweep) eraseBefore(name object.Name, below object.Version) (isDone bool) {
	limit := max(w.stepsLeft, sweepSteps/2)
	versions := w.versionsBefore(name, below, limit+1)
	isDone = len(versions) <= limit
	if !isDone {
		versions = versions[1:] // the newest goes last, since it shows that a deletion after it is a publisher's
	}
	for _, version := range versions {
		r, _ := at(&w.View, name, version)
		w.drop(&r)
	}
	return isDone
}

// eraseOlder is eraseBefore for a name that keeps some versions. From Format7 those keep all their numbers.
func (w *sweep) eraseOlder(name object.Name, below object.Version) (isDone bool) {
	if w.Format >= Format7 {
		below = firstNumberFrom(&w.View, name, below)
	}
	return w.eraseBefore(name, below)
}

// age follows a publish or a deletion by the days for which the rule keeps what it replaced.
func (w *sweep) age(r *object.Record) bool {
	if w.hasPassed(r.ElapsedMs, w.Policy.KeepMs) {
		w.Aged = max(w.Aged, r.Version)
	}
	return w.prune(r)
}

// prune erases those of a name's records that neither part of the rule keeps.
func (w *sweep) prune(r *object.Record) bool {
	newest, _ := w.newestOf(r)
	if w.Policy.hasRule() {
		if below := w.oldestKept(newest); below != 0 && !w.eraseOlder(r.Name, below) {
			return false
		}
	}
	if newest.Deleted && len(w.versionsBefore(r.Name, newest.Version, 1)) == 0 {
		w.forgetIfSpent(newest)
	}
	return true
}

// oldestKept is the version below which the rule keeps none of a name's, or zero if it keeps them all.
func (w *sweep) oldestKept(newest *object.Record) object.Version {
	oldest := newest.Version
	if w.Policy.KeepMs > 0 {
		aged := w.versionsBefore(newest.Name, w.Aged+1, 1)
		if len(aged) == 0 {
			return 0
		}
		oldest = aged[0]
		if _, hasPassed := w.replacementOf(newest.Name, oldest, w.Policy.KeepMs); hasPassed {
			oldest = min(oldest+1, newest.Version)
		}
	}
	count := min(w.Policy.KeepVersions, math.MaxInt32-1)
	if count == 0 || w.hasCountEnded(newest) {
		return oldest
	}
	// Keys are far cheaper than records, and of the many publishes of a name in one tick, only the first finds too many.
	keys := len(w.versionsBefore(newest.Name, anyVersion, count+1))
	w.stepsLeft -= keys / keysPerStep
	if keys <= count || len(w.versionsBefore(newest.Name, oldest, 1)) == 0 {
		return 0
	}
	last, exists := w.nthWithBytes(newest.Name, count)
	if !exists {
		return 0
	}
	return min(oldest, last.Version)
}

// hasCountEnded reports whether a publisher deleted a name a day ago. What such a deletion followed is still there,
// while one that stands in for an erased version follows one that is gone.
func (w *sweep) hasCountEnded(newest *object.Record) bool {
	return newest.Deleted && w.hasPassed(newest.ElapsedMs, forgetAfterMs) && w.Get(names, nameKey(newest.Name, newest.Previous)) != nil
}

// retireDeletion follows a deletion by a day, in every bucket. Deletions count toward no quota, so those that hide nothing must go.
func (w *sweep) retireDeletion(r *object.Record) bool {
	w.dropRepeats(r)
	return w.prune(r)
}

// reviewDeletion follows a publisher's erasure of a version. The sweep may have passed the name's deletion while it still hid that.
func (s *step) reviewDeletion(name object.Name) {
	newest, _ := before(&s.View, name, anyVersion)
	w := sweep{step: s, bucket: name.Bucket()}
	if s.Format >= Format4 && newest.Deleted && w.hasPassed(newest.ElapsedMs, forgetAfterMs) {
		w.Policy.HasOrigin = s.policyOf(w.bucket).HasOrigin
		w.retireDeletion(&newest)
		w.saveHorizon()
	}
}

// dropRepeats erases the deletions that come just before another. If there is a version behind them, the first stays, which
// says when that was deleted, and so does the last, for hasCountEnded.
func (w *sweep) dropRepeats(deletion *object.Record) {
	const most = 8 // each deletion comes here in its turn, so there are seldom over three
	var repeats []object.Record
	r, hidesVersion := before(&w.View, deletion.Name, deletion.Version)
	for hidesVersion && r.Deleted && len(repeats) < most {
		repeats = append(repeats, r)
		r, hidesVersion = before(&w.View, r.Name, r.Version)
	}
	for i := range repeats {
		if !hidesVersion || i > 0 && i < len(repeats)-1 {
			w.drop(&repeats[i])
		}
	}
}

// forgetIfSpent drops a name whose only record is a deletion that has served its time. A name that is forgotten is the origin's
// again, if there is one. So there a publisher's deletion stays, unless an expiry ends it along with the publisher's own versions.
// So it does while the bucket has files that an origin left, since it may hide one that was fetched by an alias.
func (w *sweep) forgetIfSpent(deletion *object.Record) {
	isSpent := w.hasExpired(deletion.ElapsedMs) || w.hasPassed(deletion.ElapsedMs, forgetAfterMs)
	u, _ := w.usageOf(w.bucket)
	mayHide := w.Policy.HasOrigin || w.Format >= Format5 && u.PulledRecords > 0
	if mayHide && deletion.Origin == nil {
		isSpent = w.hasExpired(deletion.ElapsedMs) && !isWithheld(&w.View, *deletion)
	} else if w.Policy == (policy{}) && isWithheld(&w.View, *deletion) {
		isSpent = false // the bucket may be given an origin again, and nobody has asked for the takedown to end
	}
	if isSpent {
		w.forget(deletion, deletion.Version)
	}
}

// forget drops a name's only record. The bucket's horizon stands in from then on, for a deletion at some position.
func (w *sweep) forget(r *object.Record, deletedAt object.Version) {
	w.forgotten = max(w.forgotten, deletedAt)
	w.noteForgotten(r)
	w.newest.forget(r.Name)
	w.drop(r)
}

// saveHorizon ends a bucket's part of an entry.
func (w *sweep) saveHorizon() {
	if w.forgotten != 0 {
		w.raiseHorizon(w.bucket, w.forgotten)
	}
}
