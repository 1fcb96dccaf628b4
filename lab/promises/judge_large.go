//go:build linux

package main

import (
	"cmp"
	"slices"
)

// filesOfContent gives the contents that have a floor for this one: a large one's parts, or itself.
func (h *history) filesOfContent(content int) (files []int) {
	for _, part := range h.parts[content] {
		files = append(files, part.Content)
	}
	if files == nil {
		return []int{content}
	}
	return files
}

// readParts lets each part stand for its put.
func (h *history) readParts() {
	for _, part := range slices.SortedFunc(slices.Values(h.Parts), func(a, b *Part) int { return cmp.Compare(a.From, b.From) }) {
		h.parts[part.Of] = append(h.parts[part.Of], part)
		if put := h.puts[part.Of]; put != nil {
			h.puts[part.Content] = put
		}
	}
}

// judgeLarge holds what the other rules can't: that a large version's parts are all of it, and that a large release is one step.
func (j *judge) judgeLarge() {
	for _, op := range j.Ops {
		switch {
		case op.Large != 0 && op.acked():
			j.judgeParts(op)
		case op.Final && op.isRead() && isTile(op.Name):
			if v := j.asOf(op.Name, ^uint64(0)); !j.holds("large-release", op.hasBytes() && op.Whole && v != nil && op.Version == v.number) {
				j.fail("large-release", broken, op, "with every fault mended, it is not as the last release has it")
			}
		case op.Kind == "tiles" && j.end != nil:
			j.judgeTiles(op)
		}
	}
}

func (j *judge) judgeParts(put *Op) {
	covered := 0
	for _, part := range j.parts[put.Sent] {
		if part.From <= covered {
			covered = max(covered, part.To)
		}
	}
	if !j.holds("parts", covered == put.Large) {
		j.fail("parts", broken, put, "no floor file has its byte %d, of %d", covered, put.Large)
	}
}

// judgeTiles relies on the load: each deploy changes the index, whose versions are listed in the end. Only the first has files that later ones keep.
func (j *judge) judgeTiles(deploy *Op) {
	var release uint64
	for _, v := range j.versions[tilesIndex] {
		if v.writer == deploy {
			release = v.number
		}
	}
	for name := range deploy.Files {
		i := slices.IndexFunc(j.versions[name], func(v *version) bool { return v.writer == deploy })
		if !j.holds("large-release", i < 0 || j.versions[name][i].number == release) {
			j.fail("large-release", broken, deploy, "its %s is v%d, and its index is v%d (0 is none)", name, j.versions[name][i].number, release)
			return
		}
	}
}
