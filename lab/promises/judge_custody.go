//go:build linux

package main

import (
	"maps"
	"slices"
	"strings"
)

// judgeCustody holds the voters' seats, lost+found and the kept copies.
func (j *judge) judgeCustody() {
	for _, op := range j.Ops {
		if op.Kind == "voters" && op.acked() && !j.holds("seats", len(op.Boxes) >= 3 && len(op.Boxes) <= 5) {
			j.fail("seats", broken, op, "it had just taken a publish, and the voters are %v", op.Boxes)
		}
		if op.UnkeptAt != 0 {
			j.judgeUnkept(op)
		}
	}
	for i, op := range j.adoptions {
		j.judgeAdopted(op, j.adoptions[:i])
	}
	j.judgeTrustedHolders()
}

// judgeUnkept forgives only what was released, or may have been destroyed by the check, before it was looked for.
func (j *judge) judgeUnkept(put *Op) {
	const destroyedIn = 1 // second
	destroyed := slices.ContainsFunc(j.Faults, func(f *Fault) bool {
		return slices.Contains([]string{"wipe", "old", "rot"}, f.Kind) && f.T0 <= put.UnkeptAt && put.T0 <= f.T1+destroyedIn
	})
	if v := j.versionOf(put); v != nil && v.doomed > put.UnkeptAt && !destroyed {
		j.fail("keepers", broken, put, "no trusted box had its bytes")
	}
}

// judgeAdopted allows an upload of unknown fate that no version is left without. Like a version, it must end on three boxes.
func (j *judge) judgeAdopted(op *Op, earlier []*Op) {
	j.checked["adopted"]++
	put := j.puts[op.Got]
	switch {
	case op.Shared:
		j.fail("adopted", broken, op, "it is not refused without a token")
	case !op.hasBytes() || op.Got == wrongBytes || op.Flaw != "":
		j.fail("adopted", broken, op, "it can't be read, or has no upload of that name. %s", op.Flaw)
	case slices.ContainsFunc(earlier, func(o *Op) bool { return o.Got == op.Got && o.Upload == op.Upload }):
		j.fail("adopted", broken, op, "it is there twice")
	case put != nil && put.Sent == op.Got && (put.Torn || put.Garbled != "" || put.refused()): // an election may leave a large one's parts
		j.fail("adopted", broken, op, "op %d was torn, garbled or refused, with %d", put.ID, put.Status)
	case !hasJudgedFloor(op.Name):
	case put != nil && j.versionOf(put) != nil && len(j.copies[op.Got]) == 0:
		j.fail("adopted", broken, op, "that upload is v%d", j.versionOf(put).number)
	default:
		if holders := j.holdersOfAdopted(op); len(holders) != 3 || !j.isFloor(holders) {
			j.fail("adopted", broken, op, "in the end it is on %v", holders)
		}
	}
}

// holdersOfAdopted names a box for each of an adopted upload's intact files, when the record ends.
func (j *judge) holdersOfAdopted(op *Op) (boxes []string) {
	files := map[[2]string]bool{}
	for _, c := range j.Copies {
		if upload, _ := uploadOf(c); c.Content == op.Got && strings.HasSuffix(upload.id, op.Upload) {
			files[[2]string{c.Box, c.File}] = c.What == "made" || c.What == "restored"
		}
	}
	for file, isThere := range files {
		if isThere {
			boxes = append(boxes, file[0])
		}
	}
	slices.Sort(boxes)
	return boxes
}

// judgeTrustedHolders relies on the load: in the end every disk has room. A floor copy on a trusted box counts.
func (j *judge) judgeTrustedHolders() {
	if j.end == nil || len(j.Setup.Trusted) == 0 {
		return
	}
	trustedHolders := map[int][]string{}
	for _, c := range j.Kept {
		trustedHolders[c.Content] = append(trustedHolders[c.Content], c.Box)
	}
	for name, versions := range j.versions {
		for _, v := range versions {
			if v.content == 0 || v.doomed != never || !hasJudgedFloor(name) {
				continue
			}
			for _, file := range j.filesOfContent(v.content) {
				j.judgeKeptTwice(name, v, slices.Concat(slices.Concat(slices.Collect(maps.Values(j.holdersAt(file, j.end.T1)))...), trustedHolders[file]))
			}
		}
	}
}

func (j *judge) judgeKeptTwice(name string, v *version, boxes []string) {
	sites := map[string]bool{}
	for _, box := range boxes {
		if slices.Contains(j.Setup.Trusted, box) {
			sites[j.Setup.Sites[box]] = true
		}
	}
	if !j.holds("keepers", len(sites) >= 2) {
		j.failAt("keepers", broken, j.end.T1, "%s v%d has floor and kept copies only on %v, %.0f s after the load ended", name, v.number, boxes, j.end.T1-j.end.T0)
	}
}
