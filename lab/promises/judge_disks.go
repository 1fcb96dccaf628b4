//go:build linux

package main

import (
	"fmt"
	"slices"
)

// countedWithin is how long a box may go by another's word that it has a copy, with some slack.
const countedWithin = 25

// A floor is the state of one content's copies, as the changes on the disks are played back.
type floor struct {
	files     map[[2]string]bool // the intact ones, by box and file
	destroyed []*Copy            // by the check
	saved     bool
	shortFrom *Copy // the loss that left it short, if it is
}

func (f *floor) holders() (boxes []string) {
	for file := range f.files {
		boxes = append(boxes, file[0])
	}
	slices.Sort(boxes)
	return slices.Compact(boxes)
}

// with adds the boxes whose copies the check has destroyed since then.
func (f *floor) with(since float64) []string {
	boxes := f.holders()
	for _, c := range f.destroyed {
		if c.T >= since {
			boxes = append(boxes, c.Box)
		}
	}
	return boxes
}

func (j *judge) judgeDisks() {
	floors := map[int]*floor{}
	spoilt := map[[2]string]bool{}
	slowest := 0.0
	of := func(content int) *floor {
		if floors[content] == nil {
			floors[content] = &floor{files: map[[2]string]bool{}}
		}
		return floors[content]
	}
	versionOf := map[int]*version{}
	label := map[int]string{}
	for name, versions := range j.versions {
		for _, v := range versions {
			if v.content != 0 && versionOf[v.content] == nil {
				versionOf[v.content] = v
				label[v.content] = fmt.Sprint(name, " v", v.number)
			}
		}
	}
	wanted := func(content int, at float64) bool {
		return of(content).saved && (versionOf[content] == nil || versionOf[content].doomed > at)
	}

	for _, c := range j.Copies {
		f := of(c.Content)
		file := [2]string{c.Box, c.File}
		switch {
		case c.What == "mark":
			j.judgeSaved(j.ops[c.Op], of)
		case c.Content == wrongBytes:
			spoilt[file] = c.What == "made" || c.What == "restored"
			if c.What == "made" {
				j.failAt("exact", broken, c.T, "%s put a file under floor/ that is no upload's bytes: %s", c.Box, c.File)
			}
		case c.What == "made", c.What == "restored":
			f.files[file] = true
			if f.shortFrom != nil && j.isFloor(f.holders()) {
				if v := versionOf[c.Content]; v != nil && j.judgeRepair(f.shortFrom, min(c.T, v.doomed), label[c.Content]) {
					slowest = max(slowest, min(c.T, v.doomed)-f.shortFrom.T)
				}
				f.shortFrom = nil
			}
		case c.What == "deleted":
			delete(f.files, file)
			if !wanted(c.Content, c.T) || j.holds("floor", j.isFloor(f.holders()) || j.uploadedTwice(c.Content) && j.isFloor(f.with(0))) {
				continue
			}
			under := broken
			if j.isFloor(f.with(c.T - countedWithin)) {
				under = limitVouched
			}
			j.failAt("floor", under, c.T, "%s deleted %s, its copy of %s, which left it on %v", c.Box, c.File, label[c.Content], f.holders())
		default: // lost or rotted
			delete(f.files, file)
			f.destroyed = append(f.destroyed, c)
			spoilt[file] = c.What == "rotted"
			if f.shortFrom == nil && wanted(c.Content, c.T) && !j.isFloor(f.holders()) {
				f.shortFrom = c
			}
		}
	}
	j.notes = append(j.notes, fmt.Sprintf("the slowest repair took %.0f s from the loss, outages included", slowest))
	if j.end == nil {
		return
	}

	at := j.end.T1
	waited := j.end.T1 - j.end.T0
	for content, f := range floors {
		v := versionOf[content]
		holders := f.holders()
		switch {
		case content <= 0:
		case v != nil && v.doomed == never && !j.holds("kept", len(holders) > 0):
			j.failAt("kept", broken, at, "%s has no intact copy", label[content])
		case v != nil && v.doomed == never && !j.holds("repaired", j.isFloor(holders)):
			j.failAt("repaired", broken, at, "%s is only on %v, %.0f s after the load ended", label[content], holders, waited)
		case j.puts[content] == nil || v != nil && v.doomed != never && v.release == nil: // staged files wait a day; this release may have failed
		case v != nil && v.doomed == never && !j.holds("settled", len(f.files) == 3):
			j.failAt("settled", broken, at, "%s has %d floor files, on %v, %.0f s after the load ended", label[content], len(f.files), holders, waited)
		case (v == nil || v.release != nil) && !j.holds("settled", len(holders) == 0):
			j.failAt("settled", broken, at, "content %d of %s was released or never published, and is still on %v", content, j.puts[content].Name, holders)
		}
	}
	for file, is := range spoilt {
		if is {
			j.failAt("settled", broken, at, "%s still has a corrupt floor file, %s", file[0], file[1])
		}
	}
}

// judgeSaved forgives a copy that the check destroyed during the write. A deploy may also trust one that had rotted unnoticed.
func (j *judge) judgeSaved(op *Op, of func(int) *floor) {
	if op == nil || !hasJudgedFloor(op.Name) {
		return
	}
	contents := []int{op.Sent}
	for _, content := range j.filesOf(op) {
		contents = append(contents, content)
	}
	for _, content := range contents {
		if content == 0 {
			continue
		}
		f := of(content)
		boxes := f.with(op.T0)
		for _, c := range f.destroyed {
			if c.What == "rotted" {
				boxes = append(boxes, c.Box)
			}
		}
		f.saved = true
		if !j.holds("saved", j.isFloor(boxes)) {
			j.fail("saved", broken, op, "content %d was only on %v", content, f.holders())
		}
	}
}

// judgeRepair looks for 60 s, while a version was short, in which the box that had lost it was back, and reached a copy, and there was room.
// After rot that time begins at the box's next start, when the check reads all that it spoilt.
func (j *judge) judgeRepair(loss *Copy, whole float64, label string) bool {
	j.checked["repaired"]++
	i := slices.IndexFunc(j.Faults, func(f *Fault) bool { return f.Kind == "up" && f.Box == loss.Box && f.Note == "" && f.T1 > loss.T })
	if i < 0 {
		return true
	}
	for from := j.Faults[i].T1 + 0.001; from+repairedIn < whole; from++ {
		during := span{from, from + repairedIn}
		if holders := j.holdersInReach(loss.Box, loss.Content, during); len(holders) > 0 && !j.lacksRoom(loss.Box, during) && (!j.catchingUp(loss.Box, from) || !j.anyCut(during)) {
			j.failAt("repaired", j.late(during), from, "%s was short from %.0f s to %.0f s, though %s, which had %s it, reached %v for 60 s",
				label, loss.T, whole, loss.Box, loss.What, holders)
			return false
		}
	}
	return true
}

// lacksRoom is whether disks were full, and those in a box's reach that were not could not make a floor.
func (j *judge) lacksRoom(box string, during span) bool {
	if !j.anyFull(during) {
		return false
	}
	var roomy []string
	for other := range j.Setup.Sites {
		if j.reaches(box, other, during) && !j.wasFull(other, during) {
			roomy = append(roomy, other)
		}
	}
	return !j.isFloor(roomy)
}

// judgeHangs requires the versions on a disk that has long answered nothing to have had a floor without it.
func (j *judge) judgeHangs() {
	for _, f := range j.Faults {
		if f.Kind != "hang" || f.Note != allCalls || f.T1-f.T0 < replacedIn {
			continue
		}
		for name, versions := range j.versions {
			for _, v := range versions {
				others := j.holdersAt(v.content, f.T1)
				if v.acked > f.T0 || v.doomed < f.T1 || !slices.Contains(others, f.Box) {
					continue
				}
				others = slices.DeleteFunc(others, func(box string) bool { return box == f.Box })
				if !j.holds("repaired", j.isFloor(others)) {
					j.failAt("repaired", j.late(span{f.T0, f.T1}), f.T1, "%s v%d is only on %v, and on %s, whose disk has hung for %.0f s", name, v.number, others, f.Box, f.T1-f.T0)
				}
			}
		}
	}
}

func (j *judge) holdersAt(content int, at float64) (boxes []string) {
	for _, c := range j.copies[content] {
		if c.overlaps(span{at, at}) {
			boxes = append(boxes, c.box)
		}
	}
	return boxes
}
