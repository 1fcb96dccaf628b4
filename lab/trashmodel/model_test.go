package trashmodel

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// A state is what the model holds of a file.
type state string

const (
	uploading state = "part of an unfinished upload"
	readable  state = "readable"
	byRule    state = "erased by a rule"
	given     state = "erased by its publisher, or aborted"
)

const (
	noteBytes = 4096
	// demandBytes is the fifth of a disk that is set aside for demand copies.
	demandBytes = diskBytes / 5
)

// A file is the bytes of one upload.
type file struct {
	rec     object.Record
	content []byte
	state   state
	// version is the one that it is all of, or a part of.
	version object.Version
}

// A model knows every file that has been saved, and each box's trash as it was last judged.
type model struct {
	*network
	files map[object.UploadID]*file
	was   map[*box]holdings
	// mostBytes is the most that each box's trash may have had within its share.
	mostBytes map[*box]int64
	// wasOff is the box that has been off during a rule, since the last judgement.
	wasOff *box
}

type fileSet map[*file]bool

// holdings are the files that a box has: its floor and kept copies, the readable ones of those, and its trash.
type holdings struct{ copies, readable, trash fileSet }

// hasRoomFor is false while unfinished uploads have the room that a kept copy would take.
func (h holdings) hasRoomFor(f *file) bool {
	taken := h.copies.asCopies().bytes + f.rec.Size
	return taken <= diskBytes-demandBytes && taken+h.trash.asTrash().bytes <= diskBytes
}

type space struct{ bytes, inodes int64 }

func (s space) fitsIn(room space) bool { return s.bytes <= room.bytes && s.inodes <= room.inodes }

func (set fileSet) where(is func(*file) bool) fileSet {
	found := maps.Clone(set)
	maps.DeleteFunc(found, func(f *file, _ bool) bool { return !is(f) })
	return found
}

func (set fileSet) with(other fileSet) fileSet {
	both := fileSet{}
	maps.Copy(both, set)
	maps.Copy(both, other)
	return both
}

func (set fileSet) asCopies() (sum space) {
	for f := range set {
		sum.bytes += f.rec.Size
		sum.inodes++
	}
	return sum
}

func (set fileSet) asTrash() space {
	sum := set.asCopies()
	return space{bytes: sum.bytes + sum.inodes*noteBytes, inodes: 2 * sum.inodes}
}

func (set fileSet) of(version object.Version) fileSet {
	return set.where(func(f *file) bool { return f.version == version })
}

// shareBeside is half of the room that some copies leave.
func (m *model) shareBeside(copies fileSet) space {
	taken := copies.asCopies()
	return space{bytes: max(0, diskBytes-demandBytes-taken.bytes) / 2, inodes: max(0, m.inodes-taken.inodes) / 2}
}

// mostShare is the most bytes that a box's share has had since the last judgement.
func (m *model) mostShare(b *box, now holdings) int64 {
	return m.shareBeside(now.readable.where(func(f *file) bool { return m.was[b].readable[f] })).bytes
}

// follow reads every name's versions from the ledger. A file that they no longer lead to has ended, as the caller says.
func (m *model) follow(ended state) {
	l := m.boxes[0].ledger
	m.await(func() error { return l.CatchUp(m.t.Context()) })
	isRead := fileSet{}
	for _, name := range l.Names("", math.MaxInt32) {
		for rec := range m.versionsOf(name) {
			for _, f := range m.filesOf(rec) {
				isRead[f] = true
			}
		}
	}
	for _, f := range m.files {
		if isRead[f] {
			f.state = readable
		} else if f.state == readable {
			f.state = ended
		}
	}
}

// versionsOf yields a name's versions that have bytes, the newest first.
func (m *model) versionsOf(name object.Name) func(func(object.Record) bool) {
	return func(yield func(object.Record) bool) {
		l := m.boxes[0].ledger
		for rec, found := l.Before(name, math.MaxUint64); found && (rec.Deleted || yield(rec)); {
			rec, found = l.Before(name, rec.Version)
		}
	}
}

func (m *model) filesOf(rec object.Record) (files []*file) {
	for _, f := range m.files {
		if f.version != 0 && (f.version == rec.Stored || f.version == rec.Version && rec.Stored == 0) {
			files = append(files, f)
		}
	}
	slices.SortFunc(files, func(a, b *file) int { return strings.Compare(string(a.rec.Name), string(b.rec.Name)) })
	return files
}

var uploadInPath = regexp.MustCompile(`^(?:floor/|kept/|released/\d+-)([0-9a-f]{32})`)

// fileAt is nil for a note, and for any path that is not of a file that was saved.
func (m *model) fileAt(at string) *file {
	found := uploadInPath.FindStringSubmatch(at)
	if found == nil || strings.HasSuffix(at, ".txt") {
		return nil
	}
	upload, _ := hex.DecodeString(found[1])
	return m.files[object.UploadID(upload)]
}

// look fails for a file that should not be where it is, or has the wrong bytes or note.
func (m *model) look(b *box) (holdings, error) {
	h := holdings{copies: fileSet{}, trash: fileSet{}}
	all := b.disk.Files("")
	for at, content := range all {
		f := m.fileAt(at)
		isTrash := path.Dir(at) == "released"
		switch {
		case f == nil && isTrash && !strings.HasSuffix(at, ".txt"):
			return h, fmt.Errorf("%s has %s, which was never saved", b.Box, at)
		case f == nil:
		case !bytes.Equal(content, f.content):
			return h, fmt.Errorf("%s has the wrong bytes in %s", b.Box, at)
		case f.state == given || isTrash != (f.state == byRule):
			return h, fmt.Errorf("%s has %s, which is %s", b.Box, at, f.state)
		case isTrash && !strings.HasPrefix(string(all[at+".txt"]), fmt.Sprintf("name: %s\nversion: %d\n", f.rec.Name.Printable(), f.version)):
			return h, fmt.Errorf("%s has version %d of %s with the note %q", b.Box, f.version, f.rec.Name, all[at+".txt"])
		case isTrash:
			h.trash[f] = true
		default:
			h.copies[f] = true
		}
	}
	h.readable = h.copies.where(func(f *file) bool { return f.state == readable })
	return h, nil
}

// complaintAtRest is about what must come right in time.
func (m *model) complaintAtRest() error {
	copies := map[*file]int{}
	held := map[*box]holdings{}
	for _, b := range m.boxes {
		h, err := m.look(b)
		if err != nil {
			return err
		}
		if !b.Trusted {
			continue
		}
		held[b] = h
		for f := range h.copies {
			copies[f]++
		}
		share := m.shareBeside(h.readable)
		// A file may come between the file system's count of inodes and the box's own.
		allowed := space{bytes: max(share.bytes, min(max(m.mostBytes[b], m.mostShare(b, h)), 2*share.bytes)), inodes: share.inodes + 2}
		if !h.trash.asTrash().fitsIn(allowed) {
			return fmt.Errorf("the trash of %s has %+v, and may have %+v", b.Box, h.trash.asTrash(), allowed)
		}
		if charged := b.budget.Trash(); charged != h.trash.asTrash().bytes {
			return fmt.Errorf("the trash of %s has %+v, and is charged %d bytes", b.Box, h.trash.asTrash(), charged)
		}
	}
	for _, f := range m.files {
		hasRoomFor := func(b *box) bool { return !held[b].copies[f] && held[b].hasRoomFor(f) }
		if f.state == readable && (copies[f] == 0 || copies[f] == 1 && slices.ContainsFunc(m.trusted(), hasRoomFor)) {
			return fmt.Errorf("%d trusted boxes have %s, version %d", copies[f], f.rec.Name, f.rec.Version)
		}
	}
	return nil
}

// judge waits for the disks to come to rest, and then judges what has left each trash since it last did.
func (m *model) judge() (deleted int) {
	m.t.Helper()
	m.await(m.complaintAtRest)
	arrived := map[*file]int{}
	hadCopies := map[*file]int{}
	for _, b := range m.trusted() {
		now, _ := m.look(b)
		own, gone, forRepair := m.takeChanges(b)
		for f := range own.where(func(f *file) bool { return !m.was[b].trash[f] }) {
			arrived[f]++
		}
		for f := range m.was[b].copies {
			hadCopies[f]++
		}
		m.judgeDeletions(b, now, own, gone, forRepair)
		deleted += len(gone)
		m.mostBytes[b] = max(m.mostBytes[b], min(own.with(now.trash).asTrash().bytes, m.mostShare(b, now)))
		m.was[b] = now
	}
	for _, f := range m.files {
		if f.state == byRule && arrived[f] < min(2, hadCopies[f]) {
			m.t.Fatalf("%s, version %d, which a rule erased, reached %d trashes", f.rec.Name, f.version, arrived[f])
		}
	}
	m.wasOff = nil
	return deleted
}

// takeChanges gives what a box's trash had at the last judgement or has had of its own copies since,
// and what has been deleted from it. forRepair is the part of that which went while another box was
// off, and this one's disk had no room for one of its readable files.
func (m *model) takeChanges(b *box) (own, gone, forRepair fileSet) {
	b.mu.Lock()
	defer b.mu.Unlock()
	own = m.was[b].trash.with(nil)
	gone = fileSet{}
	forRepair = fileSet{}
	for _, at := range b.renamed {
		if f := m.fileAt(at); f != nil && f.state == byRule {
			own[f] = true
		}
	}
	for _, at := range b.removed {
		if f := m.fileAt(at); f != nil && path.Dir(at) == "released" {
			gone[f] = true
			if m.wasOff != nil && b != m.wasOff && b.freeAtRemoval[at] < m.was[m.wasOff].readable.largest() {
				forRepair[f] = true
			}
		}
	}
	b.renamed = nil
	b.removed = nil
	return own, gone, forRepair
}

func (set fileSet) largest() (bytes int64) {
	for f := range set {
		bytes = max(bytes, f.rec.Size)
	}
	return bytes
}

// judgeDeletions allows only whole versions to go, and no more than readable copies left no room for.
// A repair may take the trash's room though unfinished uploads have the rest.
func (m *model) judgeDeletions(b *box, now holdings, own, gone, forRepair fileSet) {
	m.t.Helper()
	had := own.with(now.trash).with(gone)
	// Another box's file, which a power cut left with no note as it came, is replaced.
	gone = gone.where(func(f *file) bool { return own[f] || !now.trash[f] })
	leastShare := m.shareBeside(m.was[b].readable.with(now.readable))
	mostAllowed := max(m.mostShare(b, now), m.mostBytes[b])
	// One that could never fit must cost the others nothing.
	couldFit := func(f *file) bool { return had.of(f.version).asTrash().bytes <= mostAllowed }
	left := had.where(func(f *file) bool { return !gone[f] })
	isNeeded := false
	for f := range gone {
		// The known bug returning-box-judges-parts-apart: such a part may go alone, and may have pushed others out.
		isJudgedApart := b == m.wasOff && f.rec.Name.IsPart() && !m.was[b].trash[f]
		if kept := own.of(f.version).where(func(part *file) bool { return !gone[part] }); len(kept) > 0 && !isJudgedApart {
			m.t.Fatalf("%s deleted %s, and kept %d other parts of version %d", b.Box, f.rec.Name, len(kept), f.version)
		}
		isNeeded = isNeeded || (couldFit(f) || isJudgedApart) && !left.with(had.of(f.version)).asTrash().fitsIn(leastShare)
	}
	lost := gone.where(func(f *file) bool { return couldFit(f) && len(forRepair.of(f.version)) == 0 })
	if len(lost) > 0 && !isNeeded {
		m.t.Fatalf("%s deleted %+v from its trash, and has %+v, where it may have %+v", b.Box, lost.asTrash(), left.asTrash(), leastShare)
	}
	for f := range own {
		if !now.trash[f] && !gone[f] {
			m.t.Fatalf("%s has lost %s from its trash", b.Box, f.rec.Name)
		}
	}
}
