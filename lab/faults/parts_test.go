package faults

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// A large version has no file. Each of its parts is recorded as a write of its own, so that the
// audit follows it, and the judge holds it to every rule of the floor.

// pieceBytes is that of a large multipart upload. It is no multiple of a part, nor of a chunk.
const pieceBytes = 200_000

// A part is where in its write's bytes one lies.
type part struct{ id, offset, size int }

// isLarge reports whether the trial's boxes keep so many bytes as parts.
func (tr *trial) isLarge(size int) bool { return tr.hasSmallParts && size > harness.SmallFileBytes }

// cutsOf gives the parts into which a door cuts a large version.
func cutsOf(door string, content []byte) (cuts [][]byte) {
	pieces := [][]byte{content}
	switch door {
	case "multipart":
		pieces = slices.Collect(slices.Chunk(content, pieceBytes))
	case "unsized":
		cuts = [][]byte{content[:harness.SmallFileBytes]}
		pieces = [][]byte{content[harness.SmallFileBytes:]}
	}
	for _, piece := range pieces {
		cuts = slices.AppendSeq(cuts, slices.Chunk(piece, harness.SmallPartBytes))
	}
	return cuts
}

// addParts records those of a large write, before it is sent.
func (tr *trial) addParts(id int, w *judge.Write, content []byte) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	offset := 0
	for _, cut := range cutsOf(w.Door, content) {
		tr.record.Writes = append(tr.record.Writes, judge.Write{Kind: judge.Put, Name: w.Name, PartOf: id})
		tr.audit.written.Store(sha256.Sum256(cut), len(tr.record.Writes))
		tr.parts[id] = append(tr.parts[id], part{id: len(tr.record.Writes), offset: offset, size: len(cut)})
		offset += len(cut)
	}
}

// liveFiles is live, with its parts in the place of each large version.
func (tr *trial) liveFiles() (files []saved) {
	live := tr.live()
	tr.mu.Lock()
	defer tr.mu.Unlock()
	for _, w := range live {
		if tr.parts[w.id] == nil {
			files = append(files, w)
		}
		for _, p := range tr.parts[w.id] {
			files = append(files, saved{Write: w.Write, id: p.id, size: p.size, span: ask{offset: p.offset, length: p.size}})
		}
	}
	return files
}

// filesOf gives the writes whose files make up some versions.
func (tr *trial) filesOf(versions map[int]bool) map[int]bool {
	files := map[int]bool{}
	for id := range versions {
		if tr.parts[id] == nil {
			files[id] = true
		}
		for _, p := range tr.parts[id] {
			files[p.id] = true
		}
	}
	return files
}

// eraseFoundParts checks and erases a run of parts in lost+found, and reports whether it is one. It
// must be where its name says in a write, and that write must have met a fault.
func (tr *trial) eraseFoundParts(b *harness.Box, o harness.Found) (isParts bool) {
	name, place, isParts := strings.Cut(o.MeantFor, ".part-")
	if !isParts || !tr.hasSmallParts {
		return false
	}
	var piece, offset int
	fmt.Sscanf(place, "%5d-%d", &piece, &offset)
	offset += (cmp.Or(piece, 1) - 1) * pieceBytes
	i := slices.IndexFunc(tr.bodies[name], func(b body) bool { return offset < len(b.bytes) && bytes.HasPrefix(b.bytes[offset:], o.Bytes) })
	if i < 0 {
		tr.t.Errorf("%s has nobody's bytes", o.Name)
	} else if w := &tr.record.Writes[tr.bodies[name][i].id-1]; !tr.metFault(w) {
		tr.t.Errorf("%v met no fault, and left %s", w, o.Name)
	} else {
		tr.t.Logf("%v left %s", w, o.Name)
	}
	_ = b.Delete(fmt.Sprint(o.Name, "?version=", o.Version)).Has(http.StatusNoContent) // or it is found again
	return true
}

// metFault allows for an election after the fault, and for the time in which an upload is given up.
func (tr *trial) metFault(w *judge.Write) bool {
	return slices.ContainsFunc(tr.record.Outages, func(o judge.Outage) bool {
		return o.From <= w.To+judge.VisibleIn && w.From <= o.To+judge.VisibleIn
	})
}
