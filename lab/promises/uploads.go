//go:build linux

package main

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// An uploadID stands for one sending of a content to its holders. An S3 client that completes again, or a deploy that sends a file again,
// makes several with the same bytes. A box serves and counts only the files of a version's own upload, so the judge must too.
type uploadID struct {
	content int
	id      string
}

// uploadOf goes by a floor file's name, which is its upload's id, and then a ticket, or the version if a repair or a move made it.
func uploadOf(c *Copy) (upload uploadID, hasVersion bool) {
	id, rest, _ := strings.Cut(c.File, ".")
	return uploadID{c.Content, id}, strings.HasPrefix(rest, "v")
}

// ticketOf is the ledger's position when a file's upload began, or 0 if its name has none.
func ticketOf(c *Copy) uint64 {
	_, rest, _ := strings.Cut(c.File, ".t")
	digits, _, _ := strings.Cut(rest, "-")
	position, _ := strconv.ParseUint(digits, 10, 64)
	return position
}

type floorCopy struct {
	span
	box    string
	upload uploadID
	ticket uint64
}

// A trace is what the disks show of an upload.
type trace struct {
	span
	upload     uploadID
	ticket     uint64
	hasVersion bool
}

// byStart orders uploads as they were sent. The ticket comes first, since a paused holder may write its file long after.
func byStart(a, b *trace) int {
	return cmp.Or(cmp.Compare(a.ticket, b.ticket), cmp.Compare(a.from, b.from))
}

func byEnd(a, b *trace) int {
	return cmp.Or(cmp.Compare(a.to, b.to), cmp.Compare(a.from, b.from))
}

// surelyPublished is the last of the uploads in an order, and one that a file has the number of if there is any.
func surelyPublished(traces []*trace, order func(a, b *trace) int) *trace {
	if numbered := slices.DeleteFunc(slices.Clone(traces), func(t *trace) bool { return !t.hasVersion }); len(numbered) > 0 {
		traces = numbered
	}
	return slices.MaxFunc(traces, order)
}

// isAdopted is whether an upload is in lost+found in the end. It is then no copy of any name's version.
func (h *history) isAdopted(upload uploadID) bool {
	return slices.ContainsFunc(h.adoptions, func(op *Op) bool { return op.Got == upload.content && strings.HasSuffix(upload.id, op.Upload) })
}

func (h *history) readCopies() {
	open := map[[2]string]*floorCopy{}
	numbered := map[uploadID]bool{}
	for _, c := range h.Copies {
		key := [2]string{c.Box, c.File}
		if was := open[key]; was != nil {
			was.to = c.T
			delete(open, key)
		}
		if (c.What == "made" || c.What == "restored") && c.Content > 0 {
			upload, hasVersion := uploadOf(c)
			if h.isAdopted(upload) {
				continue
			}
			numbered[upload] = numbered[upload] || hasVersion
			open[key] = &floorCopy{span: span{c.T, never}, box: c.Box, upload: upload, ticket: ticketOf(c)}
			h.copies[c.Content] = append(h.copies[c.Content], open[key])
		}
	}
	for content := range h.copies {
		h.dropFailedTries(content, numbered)
	}
}

// dropFailedTries leaves a content only the copies of uploads that became versions. A put becomes one version at most, by its last try,
// since a box tries again only when it knows that it has failed. How long the files last says nothing: a release or a bug may take the version's first.
// Of a deploy's uploads, those are versions too that a file has the number of, or that last to the end.
// A large deploy lasts long enough for what it stages to be repaired under a number, and then not used. So of tiles only the second holds.
func (h *history) dropFailedTries(content int, numbered map[uploadID]bool) {
	traces := map[uploadID]*trace{}
	for _, c := range h.copies[content] {
		if traces[c.upload] == nil {
			traces[c.upload] = &trace{span: c.span, upload: c.upload, ticket: c.ticket, hasVersion: numbered[c.upload] && h.tileDeploys[content] == nil}
		}
		traces[c.upload].to = max(traces[c.upload].to, c.to)
	}
	isPut := h.puts[content] != nil
	order := byEnd
	if isPut {
		order = byStart
	}
	published := surelyPublished(slices.Collect(maps.Values(traces)), order)
	for _, t := range traces {
		h.failedTries[t.upload] = t != published && (isPut || !t.hasVersion && t.to != never)
	}
	h.copies[content] = slices.DeleteFunc(h.copies[content], func(c *floorCopy) bool { return h.failedTries[c.upload] })
}

// holdersInReach are the boxes that had an intact floor copy, and were in this one's reach, for all of that time.
// If deploys have made several versions of the content, any of them may be the one in question, so each must have had such a box.
// So must each part of a large content.
func (h *history) holdersInReach(box string, content int, during span) (holders []string) {
	for _, part := range h.parts[content] {
		its := h.holdersInReach(box, part.Content, during)
		if len(its) == 0 {
			return nil
		}
		holders = append(holders, its[0])
	}
	var uploads []uploadID
	for _, c := range h.copies[content] {
		if c.from > during.to || slices.Contains(uploads, c.upload) {
			continue
		}
		uploads = append(uploads, c.upload)
		its := h.holdersOf(c.upload, box, during)
		if len(its) == 0 {
			return nil
		}
		holders = append(holders, its...)
	}
	return holders
}

// holdersOf is the same for one upload.
func (h *history) holdersOf(upload uploadID, box string, during span) (holders []string) {
	for _, c := range h.copies[upload.content] {
		if c.upload == upload && c.from <= during.from && c.to > during.to && h.reaches(box, c.box, during) && !h.catchingUp(c.box, during.from) {
			holders = append(holders, c.box)
		}
	}
	return holders
}

// holdersAt gives the boxes that had an intact copy at that moment, for each upload of a content, or of its parts.
func (h *history) holdersAt(content int, at float64) map[uploadID][]string {
	holders := map[uploadID][]string{}
	for _, file := range h.filesOfContent(content) {
		for _, c := range h.copies[file] {
			if c.overlaps(span{at, at}) {
				holders[c.upload] = append(holders[c.upload], c.box)
			}
		}
	}
	return holders
}
