//go:build linux

package main

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

func isWrite(op *Op) bool {
	return slices.Contains([]string{"put", "delete", "release", "deploy", "rollback", "tiles"}, op.Kind)
}

// judgeOrder gives the writes that were acknowledged with a number.
func (j *judge) judgeOrder() (numbered []*Op) {
	for _, op := range j.Ops {
		if isWrite(op) && op.acked() && op.Version != 0 {
			numbered = append(numbered, op)
		}
	}
	slices.SortStableFunc(numbered, func(a, b *Op) int { return cmp.Compare(b.Version, a.Version) })
	var earliest *Op // to be acknowledged, among those with larger numbers
	for i, op := range numbered {
		if i > 0 && numbered[i-1].Version == op.Version {
			j.fail("ordered", broken, op, "op %d was given the same number", numbered[i-1].ID)
		} else if !j.holds("ordered", earliest == nil || earliest.T1 >= op.T0) {
			j.fail("ordered", broken, op, "v%d had been acknowledged before it began", earliest.Version)
		}
		if earliest == nil || op.T1 < earliest.T1 {
			earliest = op
		}
	}
	return numbered
}

func (j *judge) judgeWrites() {
	numbered := j.judgeOrder()
	trusted := map[string]bool{}
	for _, op := range j.Ops {
		if isWrite(op) {
			trusted[op.Box] = true
		}
	}
	published := map[int][]uint64{}
	for name, versions := range j.versions {
		for _, v := range versions {
			if !isApp(name) {
				published[v.content] = append(published[v.content], v.number)
			}
		}
	}
	for _, op := range j.Ops {
		if isWrite(op) && op.Flaw != "" {
			j.fail("explicit", broken, op, "%s", op.Flaw)
		}
		if op.Kind != "put" {
			continue
		}
		j.judgeAbandoned(op, numbered)
		as := published[op.Sent]
		if (op.Torn || op.Garbled != "" || op.refused()) && !j.holds("refused", len(as) == 0) {
			j.fail("refused", broken, op, "it was published all the same, as %v", as)
		} else if len(as) > 1 {
			j.fail("ordered", broken, op, "one upload became versions %v", as)
		}
		if op.Held != 0 || op.IfAbsent {
			j.judgeCondition(op, as)
		}
		hasOwnRule := op.Status == 412 && (op.Held != 0 || op.IfAbsent) || op.Status == 507 || op.Garbled != ""
		// With no cut, and at most two of five voters down, and nothing changing for 10 s, a publish is taken.
		if during := (span{op.T0 - visibleIn, op.T1}); !op.Torn && !op.Hurried && !hasOwnRule && j.running(op.Box, during) && !j.anyCut(during) && j.steady(during) {
			down := slices.DeleteFunc(j.downDuring(during), func(box string) bool { return !trusted[box] })
			left := slices.DeleteFunc(slices.Collect(maps.Keys(trusted)), func(box string) bool { return j.hasLeft(box, op.T0) })
			if len(down) > 0 && j.disksLostSinceAWrite(trusted, numbered, op.T0) > 1 {
				continue // they must wait for a box that has what they lost
			}
			if (len(down) == 0 || len(down) <= 2 && len(left) >= 5) && !j.holds("recovers", op.acked()) {
				j.fail("recovers", j.late(during), op, "nothing had changed for 10 s, with no cut, and these trusted boxes down: %v", down)
			}
		}
	}
}

// disksLostSinceAWrite counts the trusted boxes that have lost their disks since the ledger last took a write.
func (j *judge) disksLostSinceAWrite(trusted map[string]bool, acked []*Op, at float64) (count int) {
	for box := range trusted {
		loss := j.lastLoss(box, at)
		if loss >= 0 && !slices.ContainsFunc(acked, func(op *Op) bool { return loss < op.T0 && op.T1 < at }) {
			count++
		}
	}
	return count
}

// judgeCondition relies on the load: names with If-Match are never deleted or released.
func (j *judge) judgeCondition(op *Op, as []uint64) {
	versions := j.versions[op.Name]
	switch {
	case len(as) > 0:
		before := j.asOf(op.Name, as[0]-1)
		if op.IfAbsent && !j.holds("conditional", before == nil || before.deleted) || !op.IfAbsent && !j.holds("conditional", before != nil && before.number == op.Held) {
			j.fail("conditional", broken, op, "it became v%d, but its condition did not hold of the version before", as[0])
		}
	case op.Status != 412:
	case op.IfAbsent:
		couldExist := false
		for i, v := range versions {
			replaced := slices.ContainsFunc(versions[i+1:], func(later *version) bool { return later.acked < op.T0 })
			couldExist = couldExist || !v.deleted && v.began() < op.T1 && !replaced
		}
		if !j.holds("conditional", couldExist) {
			j.fail("conditional", broken, op, "the name had been deleted before it began, and not published since")
		}
	case !j.holds("conditional", slices.ContainsFunc(versions, func(v *version) bool { return v.number > op.Held && v.began() < op.T1 })):
		j.fail("conditional", broken, op, "v%d was still the newest", op.Held)
	}
}

// judgeCatalogue holds the last listings and reads against all that was acknowledged, or shown to a reader.
func (j *judge) judgeCatalogue() {
	unsure := map[string]int{} // deletions and releases that may have happened
	for _, op := range j.Ops {
		if (op.Kind == "delete" || op.Kind == "release") && !op.acked() && !op.refused() {
			unsure[op.Name]++
		}
		for _, content := range op.Listing {
			if content == wrongBytes {
				j.fail("exact", broken, op, "it lists a version of a size that was never published")
			}
		}
		switch v := j.version(op.Name, op.Exact); {
		case op.Kind == "versions":
			for _, v := range j.versions[op.Name] {
				content, listed := op.Listing[v.number]
				if v.doomed == never && !j.holds("kept", listed && content == v.content) {
					j.fail("kept", broken, op, "v%d is missing, or is another content", v.number)
				} else if v.release != nil && !j.holds("released", !listed) {
					j.fail("released", broken, op, "v%d is still listed", v.number)
				}
			}
		case op.Final && v != nil && v.doomed == never && !j.holds("kept", op.hasBytes() && op.Whole):
			j.fail("kept", broken, op, "v%d can't be read, with every fault mended", v.number)
		}
	}
	for name, versions := range j.versions {
		for _, v := range versions {
			if v.deleted && v.writer == nil {
				unsure[name]--
				if unsure[name] < 0 {
					j.failAt("kept", broken, 0, "%s has a deletion, v%d, that nobody asked for", name, v.number)
				}
			}
		}
	}
}

// judgeReleases relies on the load: every release changes the index, so the index's versions are the releases.
func (j *judge) judgeReleases() {
	if j.end == nil {
		return
	}
	deployOf := map[int]*Op{}
	releases := j.versions[appIndex]
	for _, op := range j.Ops {
		if op.Kind == "deploy" {
			deployOf[op.Files[appIndex]] = op
		}
	}
	for _, op := range j.Ops {
		if op.Kind != "deploy" && op.Kind != "rollback" || !op.acked() {
			continue
		}
		i := slices.IndexFunc(releases, func(v *version) bool { return v.number == op.Version })
		want := op.Files[appIndex]
		if op.Kind == "rollback" && i >= 2 {
			want = releases[i-2].content
		}
		if !j.holds("release", i >= 0 && releases[i].content == want) {
			j.fail("release", broken, op, "that release is missing, or its index is not content %d", want)
		}
	}
	if !j.holds("release", unexplained(releases) <= len(j.ordersInDoubt())) {
		j.failAt("release", broken, j.end.T1, "%d releases were acknowledged to nobody, and only %d orders were in doubt", unexplained(releases), len(j.ordersInDoubt()))
	}
	j.judgeAbandonedReleases(releases)
	for _, release := range releases {
		files := cmp.Or(deployOf[release.content], &Op{}).Files
		for _, name := range slices.Sorted(maps.Keys(files)) {
			if v := j.asOf(name, release.number); !j.holds("release", v != nil && v.content == files[name]) {
				j.failAt("release", broken, release.began(), "release %d lacks its %s", release.number, name)
			}
		}
	}
	for name, versions := range j.versions {
		for _, v := range versions {
			if isApp(name) && !j.holds("release", j.version(appIndex, v.number) != nil) {
				j.failAt("release", broken, v.began(), "%s has a version, %d, that belongs to no release", name, v.number)
			}
		}
	}
	for _, op := range j.Ops {
		if op.Final && op.isRead() && isApp(op.Name) && j.asOf(op.Name, math.MaxUint64) != nil && !j.holds("release", op.hasBytes()) {
			j.fail("release", broken, op, "a release's name, dropped or not, can't be read")
		}
	}
}

func unexplained(releases []*version) (count int) {
	for _, v := range releases {
		if v.writer == nil {
			count++
		}
	}
	return count
}

func (j *judge) ordersInDoubt() (orders []*Op) {
	for _, op := range j.Ops {
		if (op.Kind == "deploy" || op.Kind == "rollback") && !op.acked() && !op.refused() {
			orders = append(orders, op)
		}
	}
	return orders
}

// filesOf gives the contents that an acknowledged deploy or rollback made a release of.
func (j *judge) filesOf(op *Op) map[string]int {
	index := j.version(appIndex, op.Version)
	if op.Kind != "rollback" || index == nil {
		return op.Files
	}
	for _, deploy := range j.Ops {
		if deploy.Kind == "deploy" && deploy.Files[appIndex] == index.content {
			return deploy.Files
		}
	}
	return nil
}

func (j *judge) judgeBoxes() {
	for _, f := range j.Faults {
		switch f.Kind {
		case "up":
			j.checked["alive"]++
			if !j.holds("opens", f.T1-f.T0 <= visibleIn) {
				j.failAt("opens", j.late(span{f.T0, f.T1}), f.T0, "%s ran for %.0f s before its ports answered", f.Box, f.T1-f.T0)
			}
		case "died":
			j.failAt("alive", broken, f.T1, "%s stopped by itself: %q", f.Box, f.Note)
		case "panic":
			j.failAt("alive", broken, f.T1, "%s logged: %s", f.Box, f.Note)
		case "restless":
			j.failAt("settled", broken, f.T1, "some upload had a fourth floor file at every look for %d s after the end", moveWithin)
		case "stuck":
			j.failAt("recovers", broken, f.T1, "%s %s", f.Box, f.Note)
		}
	}
}
