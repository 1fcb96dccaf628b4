//go:build linux

package main

import (
	"slices"
	"strings"
)

// judgeFeatures holds the requests that have rules of their own.
func (j *judge) judgeFeatures() {
	seen := map[[2]string]sighting{} // by shopper and name
	shoppers := memories{}
	for _, op := range j.Ops {
		if op.wantsBytes() && !op.isRead() && op.Kind != "ride" { // which takes its time
			j.judgeForm(op)
		}
		switch op.Kind {
		case "copy":
			j.judgeCopy(op)
		case "pull":
			j.judgePull(op)
		case "purged":
			if op.Takedown != 0 {
				j.judgeTakedown(op)
			} else if rule := ruleOfPull(op, "purged"); op.hasBytes() && !j.holds(rule, op.Got == op.Want || op.Got != wrongBytes && op.Stale) {
				j.fail(rule, broken, op, "it was purged or written 10 s before, and this is neither the new content nor marked stale")
			}
		case "misuse":
			if !j.holds("rights", !op.acked() && len(j.versions[op.Name]) == 0) {
				j.fail("rights", broken, op, "that is beyond the rights of %s", op.Style)
			}
		case "put":
			if op.Hurried && !strings.HasPrefix(op.Name, throngedFolder) {
				j.judgeHurried(op)
			}
		case "leased":
			j.judgeLease(op)
		case "browse":
			j.judgeBrowse(op, shoppers.of(op.Client))
			if op.Client != "" {
				j.noteSighting(shoppers.of(op.Client), op, op.Fallback || op.Status == 304)
				key := [2]string{op.Client, op.Name}
				seen[key] = j.judgeSighting("forward-host", op, op.Fallback, seen[key])
			}
		}
	}
}

// judgeCopy relies on the load: a source is never deleted. A copy is published, and can't be marked stale, so no fault excuses an old one.
func (j *judge) judgeCopy(op *Op) {
	if op.Status == 404 && op.Detail == "NoSuchKey" {
		j.fail("copied", broken, op, "its source exists")
	}
	if op.Got == 0 {
		return
	}
	versions := j.versions[op.Name]
	i := slices.IndexFunc(versions, func(v *version) bool { return v.content == op.Got })
	if !j.holds("copied", i >= 0) {
		j.fail("copied", broken, op, "the copy's bytes are of no version of its source")
		return
	}
	for _, later := range versions[i+1:] {
		if later.acked <= op.T0-visibleIn {
			j.fail("copied", broken, op, "it copied v%d, and v%d was acknowledged %.0f s before", versions[i].number, later.number, op.T0-later.acked)
			return
		}
	}
}

func ruleOfPull(op *Op, withNoQuery string) string {
	if op.Query != "" {
		return "queried"
	}
	return withNoQuery
}

func (j *judge) judgePull(op *Op) {
	switch rule := ruleOfPull(op, "origin"); {
	case op.Session:
		j.fail(rule, broken, op, "it has the origin's cookie")
	case j.holds(rule, op.Status != 404 && (!op.hasBytes() || op.Got == op.Want)):
	case op.Status == 404:
		j.fail(rule, broken, op, "the origin has it")
	case op.Want == 0:
		j.fail(rule, broken, op, "the origin meant it for one reader")
	default:
		j.fail(rule, broken, op, "these are not the origin's bytes, which it sent by %s", op.Framing)
	}
}

// judgeHurried relies on the load: only one client writes the name. Its last put must take effect, and earlier ones may not.
func (j *judge) judgeHurried(op *Op) {
	v := j.versionOf(op)
	during := span{op.T0 - visibleIn, op.T1 + visibleIn}
	if j.lastPuts[op.Name] == op && j.calm(during) && !j.anyFull(during) && !j.holds("unawaited", v != nil) {
		j.fail("unawaited", j.late(during), op, "it was the last, sent whole, with no fault for 10 s before or after, and never published")
	}
	if v == nil {
		return
	}
	if before := j.asOf(op.Name, v.number-1); before != nil && before.writer != nil && before.writer.Hurried && !j.holds("unawaited", before.began() < op.T0) {
		j.fail("unawaited", broken, op, "it became v%d, and the put that was sent after it v%d", v.number, before.number)
	}
}

// judgeLease forgives a box that is behind the release, and knows only that the files before it had expired.
func (j *judge) judgeLease(op *Op) {
	if op.hasBytes() && !j.holds("exact", op.Got != wrongBytes) {
		j.fail("exact", broken, op, "these bytes were never deployed under this name")
	}
	expired := op.Status == 404 && (op.Version == 0 || op.Version > op.Deployed)
	if op.T1 < op.Until && !j.holds("unexpired", !expired) {
		j.fail("unexpired", broken, op, "release %d has it, and had %.0f s to run", op.Deployed, op.Until-op.T1)
	}
}

// mayBeDeletedAfter is whether a name may have had a deletion above that version by the end of a read.
func (j *judge) mayBeDeletedAfter(read *Op, number uint64) bool {
	return slices.ContainsFunc(j.deletions[read.Name], func(op *Op) bool {
		isOfOlder := op.Kind == "release" && (op.Exact < number || j.wasReplaced(op.Name, op.Exact, op.T0)) // only the newest's makes one
		return op.T0 < read.T1 && !op.refused() && !isOfOlder && (!op.acked() || op.Version > number)
	})
}

// wasReplaced is whether a later version of a name had been acknowledged by then.
func (j *judge) wasReplaced(name string, number uint64, by float64) bool {
	return slices.ContainsFunc(j.versions[name], func(v *version) bool { return v.number > number && v.acked < by })
}

// judgeBrowse takes the fallback for the box's word that the page isn't there, unless that is marked stale.
func (j *judge) judgeBrowse(op *Op, m *memory) {
	during := span{op.T0 - visibleIn, op.T1}
	if j.isOwedAll(op, m, during, op.Name, shopIndex) && !j.holds("visible", op.hasBytes() || op.Status == 304) {
		j.fail("visible", j.late(during), op, "neither the page nor the fallback, though both had been in reach for 10 s")
	}
	switch {
	case !op.hasBytes():
	case !op.Fallback:
		j.judgeBytes(op, nil)
		j.judgeNewest(op)
	case !op.Stale:
		var owed *version // the first, however new, or a later one that is 10 s old
		for _, v := range j.versions[op.Name] {
			if !v.deleted && (owed == nil && v.acked < op.T0 || v.acked <= op.T0-visibleIn) {
				owed = v
			}
		}
		if owed != nil && !j.holds("fallback", j.mayBeDeletedAfter(op, owed.number)) {
			j.fail("fallback", broken, op, "v%d was acknowledged %.2f s before, and not deleted since", owed.number, op.T0-owed.acked)
		}
	}
}

// A sighting is the last version of a name that a client was shown, and whether it has been told since that there is none.
type sighting struct {
	number uint64
	gone   bool
}

// noteSighting remembers an answer's version. If it may stand for a deletion, which it gives no number, that may be the latest.
func (j *judge) noteSighting(m *memory, op *Op, mayBeGone bool) {
	for _, v := range j.versions[op.Name] {
		if v.number == op.Version || mayBeGone && v.deleted && v.began() < op.T1 {
			m.seen[op.Name] = max(m.seen[op.Name], v.number)
		}
	}
}

// judgeSighting is for answers that give a deletion no number: a fallback, or a service's missing file.
func (j *judge) judgeSighting(rule string, op *Op, gone bool, last sighting) sighting {
	switch {
	case gone:
		if last.number != 0 && !j.holds(rule, j.mayBeDeletedAfter(op, last.number)) {
			j.fail(rule, broken, op, "%s had seen v%d, which was not deleted, and now there is none", op.Client, last.number)
			return last
		}
		return sighting{last.number, true}
	case !op.hasBytes() || op.Got == wrongBytes:
		return last
	case !j.holds(rule, op.Version > last.number || op.Version == last.number && !last.gone):
		j.fail(rule, broken, op, "%s, with its %s, had seen v%d (and none since: %t)", op.Client, op.Style, last.number, last.gone)
		return last
	}
	return sighting{number: op.Version}
}
