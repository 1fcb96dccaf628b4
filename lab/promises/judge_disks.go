//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"sync"
)

// countedWithin is how long a box may go by another's word that it has a copy, in seconds: a few round trips and a sync.
const countedWithin = 2

// A floor is the state of one upload's copies, as the changes on the disks are played back.
type floor struct {
	files     map[[2]string]bool // the intact ones, by box and file
	destroyed []*Copy            // by the check
	losses    []loss
	began     float64 // when the first of them appeared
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

// A loss is a copy that went with its disk.
type loss struct {
	*Copy
	// holders had intact copies just before.
	holders []string
}

// vouchers gives the boxes on whose word a deletion may rest, if a disk has just been lost.
// They all had intact copies at once, before the first such loss, and only the loss of a disk has taken any since.
func (f *floor) vouchers(deletion *Copy) []string {
	recent := slices.DeleteFunc(slices.Clone(f.losses), func(l loss) bool { return l.T < deletion.T-countedWithin })
	if len(recent) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(recent[0].holders), func(box string) bool {
		wasLost := slices.ContainsFunc(recent, func(l loss) bool { return l.Box == box })
		return box == deletion.Box || !wasLost && !slices.Contains(f.holders(), box)
	})
}

// floors has each content's, by the id of its upload.
type floors map[int]map[string]*floor

func (all floors) of(upload uploadID) *floor {
	if all[upload.content] == nil {
		all[upload.content] = map[string]*floor{}
	}
	if all[upload.content][upload.id] == nil {
		all[upload.content][upload.id] = &floor{files: map[[2]string]bool{}, began: never}
	}
	return all[upload.content][upload.id]
}

func (j *judge) judgeDisks() {
	all := floors{}
	spoilt := map[[2]string]bool{}
	leftOver := map[[2]string]bool{} // the files of failed tries
	slowest := 0.0
	lag := 0.0
	versionOf := map[int]*version{}
	label := map[int]string{}
	for name, versions := range j.versions {
		for _, v := range versions {
			if v.content != 0 && versionOf[v.content] == nil {
				versionOf[v.content] = v
				label[v.content] = fmt.Sprint(name, " v", v.number)
				for _, part := range j.parts[v.content] {
					versionOf[part.Content] = v
					label[part.Content] = fmt.Sprint(name, " v", v.number, "'s part at ", part.From)
				}
			}
		}
	}

	kept := func(content int) (string, bool) {
		v := versionOf[content]
		return label[content], v != nil && v.doomed == never
	}
	judgeEnd := sync.OnceFunc(func() {
		for content, uploads := range all {
			for _, f := range uploads {
				if content > 0 {
					j.judgeSettled(content, f, versionOf[content], label[content])
				}
			}
		}
		for file, is := range spoilt {
			if is {
				j.failAt("settled", broken, j.end.T1, "%s still has a corrupt floor file, %s", file[0], file[1])
			}
		}
		for file, is := range leftOver {
			if !j.holds("settled", !is) {
				j.failAt("settled", broken, j.end.T1, "%s still has %s, of an upload that failed and was sent again", file[0], file[1])
			}
		}
	})

	for _, c := range j.Copies {
		if j.end != nil && c.T > j.end.T1 {
			judgeEnd() // only moves have any longer
		}
		upload, _ := uploadOf(c)
		file := [2]string{c.Box, c.File}
		if j.isAdopted(upload) {
			continue // judgeAdopted counts its files
		} else if j.failedTries[upload] {
			leftOver[file] = c.What == "made" || c.What == "restored" || c.What == "rotted"
			continue
		}
		f := all.of(upload)
		wanted := f.saved && (versionOf[c.Content] == nil || versionOf[c.Content].doomed > c.T)
		if _, isKept := kept(c.Content); isKept && j.end != nil && c.T > j.end.T1 {
			wanted = true // acknowledged or not, it was held to a floor at the end, and a move must leave it one
		}
		switch {
		case c.What == "mark":
			j.judgeSaved(j.ops[c.Op], all)
			if op := j.ops[c.Op]; op != nil {
				lag = max(lag, c.T-op.T1)
			}
		case c.Content == wrongBytes:
			spoilt[file] = c.What == "made" || c.What == "restored"
			if c.What == "made" {
				j.failAt("exact", broken, c.T, "%s put a file under floor/ that is no upload's bytes: %s", c.Box, c.File)
			}
		case c.What == "made", c.What == "restored":
			f.files[file] = true
			f.began = min(f.began, c.T)
			if f.shortFrom != nil && j.isFloor(f.holders()) {
				if v := versionOf[c.Content]; v != nil && j.judgeRepair(f.shortFrom, min(c.T, v.doomed), label[c.Content]) {
					slowest = max(slowest, min(c.T, v.doomed)-f.shortFrom.T)
				}
				f.shortFrom = nil
			}
		case c.What == "deleted":
			delete(f.files, file)
			if !wanted || j.holds("floor", j.isFloor(f.holders())) {
				continue
			}
			under := broken
			if j.isFloor(f.vouchers(c)) {
				under = cantForesee
			}
			j.failAt("floor", under, c.T, "%s deleted %s, its copy of %s, which left it on %v", c.Box, c.File, label[c.Content], f.holders())
		default: // lost or rotted
			if c.What == "lost" && f.files[file] {
				f.losses = append(f.losses, loss{Copy: c, holders: f.holders()})
			}
			delete(f.files, file)
			f.destroyed = append(f.destroyed, c)
			spoilt[file] = c.What == "rotted"
			if f.shortFrom == nil && wanted && !j.isFloor(f.holders()) {
				f.shortFrom = c
			}
		}
	}
	j.notes = append(j.notes, fmt.Sprintf("the slowest repair took %.0f s from the loss, outages included", slowest),
		fmt.Sprintf("the check saw the disks up to %.1f s late", lag))
	if j.end != nil {
		judgeEnd()
		j.judgeMoves(kept)
	}
}

// judgeSettled holds an upload's files at the end. v is nil if it was never published.
func (j *judge) judgeSettled(content int, f *floor, v *version, label string) {
	at := j.end.T1
	waited := j.end.T1 - j.end.T0
	holders := f.holders()
	isKept := v != nil && v.doomed == never
	switch {
	case isKept && !j.holds("kept", len(holders) > 0):
		j.failAt("kept", broken, at, "%s has no intact copy", label)
	case isKept && !j.holds("repaired", j.isFloor(holders)):
		j.failAt("repaired", broken, at, "%s is only on %v, %.0f s after the load ended", label, holders, waited)
	case j.puts[content] == nil: // staged files wait a day, and judgeMoves counts those that were deployed
	case v == nil && j.puts[content].InParts && j.puts[content].Large != 0: // its client may yet complete it
	case isKept && !j.holds("settled", len(f.files) == len(holders)): // a fourth box is for judgeMoves
		j.failAt("settled", broken, at, "%s has %d floor files, on %v, %.0f s after the load ended", label, len(f.files), holders, waited)
	case !isKept && !j.holds("settled", len(holders) == 0):
		j.failAt("settled", broken, at, "content %d of %s was released or never published, and is still on %v", content, j.puts[content].Name, holders)
	}
}

// judgeSaved forgives only a copy that the check destroyed during the write. A write that sent a content can't count an earlier upload of it.
func (j *judge) judgeSaved(op *Op, all floors) {
	if op == nil || !hasJudgedFloor(op.Name) {
		return
	}
	for _, content := range append(slices.Collect(maps.Values(j.filesOf(op))), j.filesOfContent(op.Sent)...) {
		if content == 0 {
			continue
		}
		isItsOwn := func(f *floor) bool { return op.T0 <= f.began && f.began != never }
		wasSent := slices.ContainsFunc(slices.Collect(maps.Values(all[content])), isItsOwn)
		isSaved := false
		var found [][]string
		for _, f := range all[content] {
			isWhole := j.isFloor(f.with(op.T0))
			isSaved = isSaved || isWhole && (!wasSent || isItsOwn(f))
			f.saved = f.saved || isWhole || len(all[content]) == 1
			found = append(found, f.holders())
		}
		if !j.holds("saved", isSaved) {
			j.fail("saved", broken, op, "content %d was only on %v", content, found)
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
	upload, _ := uploadOf(loss)
	for from := j.Faults[i].T1 + 0.001; from+repairedIn < whole; from++ {
		during := span{from, from + repairedIn}
		if holders := j.holdersOf(upload, loss.Box, during); len(holders) > 0 && !j.lacksRoom(loss.Box, holders, during) && (!j.catchingUp(loss.Box, from) || !j.anyCut(during)) {
			j.failAt("repaired", j.late(during), from, "%s was short from %.0f s to %.0f s, though %s, which had %s it, reached %v for 60 s",
				label, loss.T, whole, loss.Box, loss.What, holders)
			return false
		}
	}
	return true
}

// lacksRoom is whether disks were full, and those in a box's reach that were not could not make a floor with the holders.
func (j *judge) lacksRoom(box string, holders []string, during span) bool {
	if !j.anyFull(during) {
		return false
	}
	roomy := slices.Clone(holders)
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
		j.judgeReplaced("repaired", f, "whose disk has hung")
	}
}

// judgeReplaced requires what was saved on a box before a fault to have a floor without it, by the fault's end.
func (j *judge) judgeReplaced(rule string, f *Fault, how string) {
	for name, versions := range j.versions {
		for _, v := range versions {
			if v.acked > f.T0 || v.doomed < f.T1 {
				continue
			}
			for _, holders := range j.holdersAt(v.content, f.T1) {
				others := slices.DeleteFunc(slices.Clone(holders), func(box string) bool { return box == f.Box })
				if len(others) < len(holders) && !j.holds(rule, j.isFloor(others)) {
					j.failAt(rule, j.late(span{f.T0, f.T1}), f.T1, "%s v%d is only on %v, and on %s, %s for %.0f s", name, v.number, others, f.Box, how, f.T1-f.T0)
				}
			}
		}
	}
}
