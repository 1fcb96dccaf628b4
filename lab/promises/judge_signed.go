//go:build linux

package main

import (
	"maps"
	"slices"
	"strings"
)

// judgeConfirmed holds a publisher's signed read to every write that was acknowledged before it began. No fault excuses it.
func (j *judge) judgeConfirmed(op *Op) {
	number, ok := shows(op)
	if op.Signer != byPublishersKey || op.Exact != 0 || !ok {
		return
	}
	i := slices.IndexFunc(j.versions[op.Name], func(v *version) bool { return v.number > number && v.acked < op.T0 })
	if !j.holds("confirmed", i < 0) {
		missed := j.versions[op.Name][i]
		j.fail("confirmed", broken, op, "v%d was acknowledged %.2f s before", missed.number, op.T0-missed.acked)
	}
}

// mayBeUnconfirmed is whether a publisher's signed read may get 503: a fault may have kept the leader from its box, or a newer version than it is owed.
func (j *judge) mayBeUnconfirmed(op *Op, d debt, during span) bool {
	if op.Signer != byPublishersKey || op.Status != 503 || op.Exact != 0 || j.calm(during) || d.version == nil {
		return false
	}
	isTrusted := func(box string) bool { return slices.Contains(j.Setup.Trusted, box) }
	isNewer := func(v *version) bool { return v.number > d.number && v.began() < op.T1 }
	return j.anyCut(during) || slices.ContainsFunc(j.downDuring(during), isTrusted) || slices.ContainsFunc(j.versions[op.Name], isNewer)
}

// isBareRange is whether a read is a signed range, not from the start, that nothing ties to a version.
func isBareRange(op *Op) bool { return op.Signer != "" && isLaterAndUnpinned(op) }

func isLaterAndUnpinned(op *Op) bool {
	return op.Range != "" && !strings.HasPrefix(op.Range, "bytes=0-") && op.Began == 0 && op.Exact == 0
}

// mightJoin is whether an unpinned later range by S3 was refused since the version owed might not go with the rest of its download:
// a fault hides a newer one.
func (j *judge) mightJoin(op *Op, d debt, during span) bool {
	if !op.S3 || !isLaterAndUnpinned(op) || d.version == nil {
		return false
	}
	isReplaced := func(number uint64) bool {
		return slices.ContainsFunc(j.versions[op.Name], func(v *version) bool { return v.number > number && v.began() < op.T1 })
	}
	return op.Status == 503 && !j.calm(during) && isReplaced(d.number)
}

// judgeRange requires 412 where it is surely due, and allows it only where it may be.
func (j *judge) judgeRange(op *Op) {
	if !isBareRange(op) || op.Status != 412 && !op.hasBytes() {
		return
	}
	versions := j.versions[op.Name]
	mayBeDue := !strings.HasPrefix(op.Name, unpinnedBucket+"/") && len(versions) > 1 && versions[1].began() <= op.T1
	// A deploy may give the same bytes a second version.
	other := slices.IndexFunc(versions, func(v *version) bool { return v != versions[0] && (v.content == 0 || v.content != versions[0].content) })
	isDue := mayBeDue && other >= 0 && (op.Version >= versions[other].number || versions[other].acked < op.T0 && !op.Stale)
	if op.hasBytes() && !j.holds("unspliced", !isDue) {
		j.fail("unspliced", broken, op, "the range may have been meant for another version")
	} else if op.Status == 412 && !j.holds("unspliced", mayBeDue) {
		under := broken
		if isLive(op.Name) {
			under = knownRange
		}
		j.fail("unspliced", under, op, "the name has had no other version, or its bucket doesn't pin ranges")
	}
}

// judgeDates holds an S3 listing to itself, and to the dates that earlier ones gave.
func (j *judge) judgeDates(op *Op, known map[uint64]int64) {
	var before int64
	for _, number := range slices.Sorted(maps.Keys(op.Dates)) {
		date := op.Dates[number]
		if was, ok := known[number]; !j.holds("dated", date > before && (!ok || was == date)) {
			j.fail("dated", broken, op, "v%d is dated %d, the one before it %d, and an earlier listing said %d", number, date, before, was)
			return
		}
		known[number] = date
		before = date
	}
}
