//go:build linux

package main

import (
	"cmp"
	"slices"
	"sort"
)

// judgeAbandoned holds a put that got no answer, or a 5xx, against the version that it replaced. No fault excuses it.
// numbered has the acknowledged writes of every name, highest number first.
func (j *judge) judgeAbandoned(op *Op, numbered []*Op) {
	if op.acked() || op.refused() || op.Torn {
		return
	}
	left := op.T1
	j.checked["fenced"]++
	v := j.versionOf(op)
	if v == nil {
		return
	}
	for _, undone := range j.versions[op.Name] {
		rival := undone.writer
		if undone.number >= v.number || rival == nil || mayFollowUnawaited(op, rival) {
			continue
		}
		witness := rival
		if rival.T0 <= left {
			witness = begunAfter(left, undone, numbered)
		}
		if witness == nil {
			continue
		}
		j.fail("fenced", broken, op, "it became v%d, over v%d from %s, though v%d was only sent %.3f s after its client left",
			v.number, undone.number, rival.Box, min(witness.Version, undone.number), witness.T0-op.T1)
		return
	}
}

// mayFollowUnawaited is whether two writes went to one box, neither's client waited for the answer, and the put's connection may be the later.
func mayFollowUnawaited(put, rival *Op) bool {
	return put.Box == rival.Box && put.Status == 0 && rival.Status == 0 && cmp.Or(rival.Dialled, rival.T0) <= cmp.Or(put.Connected, put.T1)
}

// judgeTakedown holds a read 10 s after a deletion, which a purge that was abandoned before it must not have ended.
func (j *judge) judgeTakedown(op *Op) {
	if !j.holds("fenced", !op.hasBytes() || op.Version < op.Takedown && op.Stale) {
		j.fail("fenced", broken, op, "it was taken down by v%d, after the purge's client had left", op.Takedown)
	}
}

// judgeAbandonedReleases relies on the load: one client makes the releases, in turn. So one that nobody was told of needs an
// unanswered order of its own, which was left after the acknowledged release before it had begun.
func (j *judge) judgeAbandonedReleases(releases []*version) {
	orders := j.ordersInDoubt()
	since := 0.0
	for i, v := range releases {
		if v.writer != nil {
			since = v.began()
			continue
		}
		by := never
		for _, later := range releases[i:] {
			by = min(by, later.acked)
		}
		k := slices.IndexFunc(orders, func(op *Op) bool { return op.T1 > since && op.T0 < by })
		if !j.holds("fenced", k >= 0) {
			j.failAt("fenced", broken, since, "release %d replaced one that began after its client had left", v.number)
			continue
		}
		orders = slices.Delete(orders, k, k+1)
	}
}

// begunAfter finds a write that began after that time, and yet comes before a version in the ledger. So the version was committed later still.
func begunAfter(at float64, v *version, numbered []*Op) *Op {
	if v.acked <= at {
		return nil
	}
	before := numbered[sort.Search(len(numbered), func(i int) bool { return numbered[i].Version < v.number }):]
	if i := slices.IndexFunc(before, func(op *Op) bool { return op.T0 > at }); i >= 0 {
		return before[i]
	}
	return nil
}
