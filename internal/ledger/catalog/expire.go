package catalog

import (
	"math"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
)

func (w *sweep) hasExpired(stampMs int64) bool {
	return w.Policy.ExpiryMs > 0 && w.hasPassed(stampMs, w.Policy.ExpiryMs)
}

// expire follows a publish or a deletion by the bucket's expiry. If the name has not been published since, it ends.
// Otherwise what that publish replaced is erased, or a playlist that is published for ever would keep all its past.
func (w *sweep) expire(r *object.Record) bool {
	newest, isAlone := w.newestOf(r)
	if !w.hasExpired(lastPublishMs(newest)) || w.isCarried(newest) {
		if next, hasPassed := w.replacementOf(r.Name, r.Version, w.Policy.ExpiryMs); hasPassed && !next.IsDeletion {
			return w.eraseOlder(r.Name, min(r.Version+1, newest.Version))
		}
		return r.Deleted && !w.followsErasedPublish(r) || w.eraseOlder(r.Name, r.Version)
	}
	if !isAlone && !w.eraseBefore(r.Name, newest.Version) {
		return false
	}
	if newest.Deleted {
		w.forgetIfSpent(newest)
		return true
	}
	if w.Format >= Format6 && isInRelease(&w.View, newest.Name, newest.Stored) { // so all of its files have expired
		w.beginSwitch(Switch{Bucket: w.bucket, Expires: true, PublishedUnixMs: w.Time.UnixMs})
		w.stepsLeft = 0
		return false
	}
	w.end(newest)
	if w.Format < Format6 && newest.Stored != 0 {
		w.endRelease()
	}
	return true
}

// followsErasedPublish reports whether there was a publish between a deletion and the record that is now before it.
func (w *sweep) followsErasedPublish(deletion *object.Record) bool {
	previous, _ := before(&w.View, deletion.Name, deletion.Version)
	return deletion.Previous != previous.Version && lastPublishMs(deletion) > lastPublishMs(&previous)
}

// isCarried reports whether a name's last publish is a link that a later deploy may have left standing, which counts
// as publishing it again. If so, the cursors will come back to it.
func (w *sweep) isCarried(newest *object.Record) bool {
	if w.hasExpired(w.carriedMs) || newest.Deleted && w.hasExpired(newest.ElapsedMs) {
		return false
	}
	if published, _ := w.nthWithBytes(newest.Name, 1); published.Stored == 0 || w.isServices(&published) {
		return false
	}
	w.RestartMs = dueMs(w.carriedMs, w.Policy.ExpiryMs)
	return true
}

// deployedFiles are the staged versions of a bucket's last two releases, in order.
type deployedFiles struct {
	bucket   string
	versions []object.Version
}

// isServices reports whether a link was made by a service's transaction. No release can have a file under a writable prefix,
// unless that was made writable afterwards.
func (s *step) isServices(link *object.Record) bool {
	name := link.Name.Bucket()
	bucket := s.buckets.byName.get(name)
	covers := func(prefix string) bool { return strings.HasPrefix(link.Name.Key(), prefix) }
	if s.Format < Format5 || !bucket.Powers.IsWritable(link.Name.Key()) && !slices.ContainsFunc(bucket.OnceWritable, covers) {
		return false
	}
	if s.Format >= Format6 {
		h, _ := get[dating](&s.View, releases, name)
		earlier := fileIn(&s.View, []layer{undoKey(name, h.Undoes).layer()}, link.Name.Key())
		return link.Stored != earlier && !isInRelease(&s.View, link.Name, link.Stored)
	}
	if s.deployed.bucket != name { // a sweep is the last entry of its step, so no release comes between two calls
		h, _ := get[history](&s.View, releases, name)
		s.deployed = deployedFiles{bucket: name, versions: append(h.Files.versions(), h.Before.versions()...)}
		slices.Sort(s.deployed.versions)
	}
	_, isDeployed := slices.BinarySearch(s.deployed.versions, link.Stored)
	return !isDeployed
}

// end erases a name's last version. The entry at hand is its deletion, and the bucket's horizon is all the record of that.
// Only where a deleted name and an unknown one are answered differently, at an origin or in a release, does the deletion get a row.
func (w *sweep) end(newest *object.Record) {
	if !w.Policy.HasOrigin && newest.Stored == 0 {
		w.forget(newest, w.Mark.Position)
		return
	}
	deletion := object.Record{Name: newest.Name, Deleted: true, PublishedUnixMs: w.Time.UnixMs}
	if newest.Origin != nil {
		deletion.Origin = &object.Origin{} // so that the next read fetches it again
	}
	w.link(deletion, *newest, *newest)
	w.drop(newest)
}

// endRelease ends all the expired names of the bucket's present release in this one entry, as one entry began them. So no box has a part of it.
func (w *sweep) endRelease() {
	if w.hasEndedRelease {
		return
	}
	w.hasEndedRelease = true
	current, _ := get[history](&w.View, releases, w.bucket)
	stepsLeft := w.stepsLeft
	for _, file := range filesOf(&w.View, w.bucket, current.Files) {
		newest, _ := before(&w.View, file.Name, anyVersion)
		if newest.Stored != file.Version {
			continue
		}
		if !w.hasExpired(newest.ElapsedMs) {
			break // and nor have the others: it was a name that an earlier release had dropped
		}
		w.stepsLeft = math.MaxInt32
		w.eraseBefore(newest.Name, newest.Version)
		w.end(&newest)
		stepsLeft--
	}
	w.stepsLeft = stepsLeft
}

// dateRelease gives the ledger's time until which a bucket's links count as having been published again: a deploy publishes
// all of its files, but gives the unchanged ones new links only if the bucket has an expiry by then.
// A release that an earlier build left undated gets the present, so that its expiry is not early.
func (s *step) dateRelease(bucket string) (carriedMs int64) {
	d, deployed := get[dating](&s.View, releases, bucket)
	switch {
	case !deployed:
		return 0
	case d.CarriedMs != nil:
		return *d.CarriedMs
	}
	h, _ := get[history](&s.View, releases, bucket)
	h.CarriedMs = new(s.Time.ElapsedMs)
	s.Put(releases, bucket, encodeRow(h))
	return s.Time.ElapsedMs
}
