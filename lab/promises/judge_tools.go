//go:build linux

package main

import "slices"

// judgeTools holds the commands, and downloads in parts.
func (j *judge) judgeTools() {
	watched := map[string]uint64{}
	dates := map[uint64]int64{}
	for _, op := range j.Ops {
		switch op.Kind {
		case "fetch":
			j.judgeFetch(op)
		case "watch":
			j.judgeWatch(op, watched[op.Client])
			watched[op.Client] = op.Version
		case "list":
			j.judgeListing(op)
			j.judgeDates(op, dates)
		case "join":
			j.judgeJoin(op)
		}
	}
}

func (j *judge) judgeFetch(op *Op) {
	if !op.acked() {
		if !j.holds("command", op.Got == 0) {
			j.fail("command", broken, op, "it failed, and changed the file all the same")
		}
		j.judgeFailedFetch(op)
		return
	}
	j.judgeHanded("command", op)
	j.judgeCandour("command", op, op.Name, op.Version)
	if !j.holds("command", op.Version >= op.Min) {
		j.fail("command", broken, op, "it was asked for v%d or newer", op.Min)
	}
}

// judgeFailedFetch lets get fail only if none of its other boxes owed it the bytes.
func (j *judge) judgeFailedFetch(op *Op) {
	if slices.Contains(deletedNames, op.Name) {
		return // any one box's 404 ends it
	}
	during := span{op.T0 - visibleIn, op.T1}
	begun := op.Min // if its first box began a later version, it may not go back from that
	for _, v := range j.versions[op.Name] {
		if v.began() < op.T1 && v.number <= j.knew(op.Box, op.T1).ever && !j.wasDown(op.Box, span{op.T0, op.T1}) {
			begun = max(begun, v.number)
		}
	}
	owes := func(box string) bool {
		read := *op
		read.Box = box
		read.Min = begun
		return j.owed(&read, &memory{}, during).version != nil
	}
	if slices.ContainsFunc(op.Others, owes) || j.calm(during) {
		j.fail("command", j.late(during), op, "it did not carry on at one of %v, which owed it a version", op.Others)
	}
}

func (j *judge) judgeWatch(op *Op, last uint64) {
	v := j.version(op.Name, op.Version)
	switch {
	case !j.holds("command", op.Version > last):
		j.fail("command", broken, op, "the line before was v%d", last)
	case op.hasBytes():
		j.judgeHanded("command", op)
	case v != nil && !v.deleted:
		j.fail("command", broken, op, "that version is no deletion")
	}
}

// judgeListing needs no excuses, since a box that is out of touch must refuse, or else say so and give its position.
func (j *judge) judgeListing(op *Op) {
	during := span{op.T0 - visibleIn, op.T1}
	if j.calm(during) && j.running(op.Box, during) && !j.holds("listed", op.acked()) {
		j.fail("listed", j.late(during), op, "it failed, with no fault for 10 s")
	}
	if !op.acked() {
		return
	}
	for _, v := range j.versions[op.Name] {
		if _, listed := op.Listing[v.number]; v.number <= op.Position && v.doomed > op.T1 && !j.holds("position", listed) {
			j.fail("position", broken, op, "it lacks v%d, and its position is %d", v.number, op.Position)
			return
		}
	}
	if op.Stale && op.Position != 0 {
		return
	}
	for _, v := range j.versions[op.Name] {
		content, listed := op.Listing[v.number]
		switch {
		case j.holds("listed", listed && content == v.content && (v.release == nil || v.release.T1 > op.T0-visibleIn)):
		case listed:
			j.fail("listed", broken, op, "v%d is another content, or was released 10 s before", v.number)
			return
		case op.S3 && v.acked < op.T0 && v.doomed > op.T1:
			j.fail("confirmed", broken, op, "it lacks v%d, which was acknowledged %.2f s before", v.number, op.T0-v.acked)
			return
		case v.acked <= op.T0-visibleIn && v.doomed > op.T1:
			j.fail("listed", broken, op, "it lacks v%d, which was acknowledged %.1f s before", v.number, op.T0-v.acked)
			return
		}
	}
}

// judgeJoin requires a download that ended well to be all of the version of its HEAD. With no If-Match and no signature that is the client's own work.
func (j *judge) judgeJoin(op *Op) {
	if !op.Whole {
		return
	}
	isOfOne := slices.Min(op.Parts) == slices.Max(op.Parts)
	if v := j.version(op.Name, op.Parts[0]); !j.holds("joined", op.Got > 0 && isOfOne && (v == nil || v.content == op.Got)) {
		under := broken
		if op.Bare && op.Signer == "" && !isOfOne {
			under = cantJoin
		}
		j.fail("joined", under, op, "the HEAD and the ranges were of versions %v, and the file is content %d (-1 was never published)", op.Parts, op.Got)
	}
}
