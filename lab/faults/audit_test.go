package faults

import (
	"crypto/sha256"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// auditInterval is far shorter than any repair, so a floor that is broken and mended is still seen broken.
const auditInterval = 150 * time.Millisecond

// An audit follows the files under each box's floor/, knowing them only by their hashes.
type audit struct {
	tr      *trial
	written sync.Map // a write's number, by the hash of its bytes

	mu        sync.Mutex
	looked    time.Duration // when the last look began
	disks     map[*harness.Box]*disk
	holdings  []*judge.Holding
	changeLog *changeLog
}

type disk struct {
	modified time.Time
	files    map[string]int // each file's write, or zero if it is nobody's bytes
	held     map[int]*judge.Holding
}

func newAudit(tr *trial) *audit {
	a := &audit{tr: tr, disks: map[*harness.Box]*disk{}, changeLog: newChangeLog(tr)}
	for _, b := range tr.Boxes {
		a.disks[b] = &disk{files: map[string]int{}, held: map[int]*judge.Holding{}}
	}
	return a
}

func floorOf(b *harness.Box) string { return filepath.Join(b.DataDir, "floor") }

func list(dir string) []string {
	folder, err := os.Open(dir)
	if err != nil {
		return nil
	}
	defer folder.Close()
	names, _ := folder.Readdirnames(-1)
	return names
}

func (a *audit) look() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lookLocked()
}

// lookLocked looks at every disk. All that it finds gone is given the same time, the end of the look, and all
// that is new the start of the last. So a copy that moves from a disk not yet read to one already read is put
// right by the next look. The last look has no next, which is why close stops the boxes.
func (a *audit) lookLocked() {
	began := a.tr.now()
	a.changeLog.catchUp(nil)
	var gone []*judge.Holding
	for _, b := range a.tr.Boxes {
		gone = append(gone, a.scanLocked(b)...)
	}
	for _, h := range gone {
		h.Possible.To = a.tr.now()
	}
	a.looked = began
}

func (a *audit) scanLocked(b *harness.Box) (gone []*judge.Holding) {
	const stampGrain = 50 * time.Millisecond // a folder may change again within this, and keep its time
	d := a.disks[b]
	info, err := os.Stat(floorOf(b))
	if err == nil && info.ModTime().Equal(d.modified) {
		return nil
	}
	d.modified = time.Time{}
	if err == nil && time.Since(info.ModTime()) > stampGrain {
		d.modified = info.ModTime()
	}
	files := map[string]int{}
	intact := map[int]bool{}
	names := list(floorOf(b))
	for _, name := range names {
		files[name] = d.files[name]
		if files[name] == 0 {
			content, err := os.ReadFile(filepath.Join(floorOf(b), name))
			if id, ok := a.written.Load(sha256.Sum256(content)); ok && err == nil {
				files[name] = id.(int)
				a.changeLog.sawIntact(b, uploadOf(name), id.(int))
			}
		}
		intact[files[name]] = true
	}
	d.files = files
	for id := range intact {
		if id != 0 && d.held[id] == nil {
			d.held[id] = &judge.Holding{Write: id, Box: b.Name,
				Possible: judge.Span{From: a.looked, To: judge.Forever}, Certain: judge.Span{From: a.tr.now(), To: judge.Forever}}
			a.holdings = append(a.holdings, d.held[id])
		}
	}
	for id, h := range d.held {
		if !intact[id] {
			h.Certain.To = a.looked
			gone = append(gone, h)
			delete(d.held, id)
		}
	}
	return gone
}

// damage runs something that changes a dead box's disk. The copies that go are the test's doing.
func (a *audit) damage(b *harness.Box, do func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lookLocked()
	do()
	a.changeLog.catchUp(b)
	a.disks[b].files = nil
	a.blameLocked(b, func(int) bool { return true })
	for name, id := range a.disks[b].files {
		if id == 0 { // an old disk may bring back a file that had rotted
			a.changeLog.destroy(b, func(upload string) bool { return upload == uploadOf(name) })
		}
	}
}

// rot spoils a running box's copies of some writes.
func (a *audit) rot(b *harness.Box, writes []saved, spoil func(path string)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lookLocked()
	d := a.disks[b]
	spoilt := map[int]bool{}
	for name, id := range d.files {
		if slices.ContainsFunc(writes, func(w saved) bool { return w.id == id }) {
			spoil(filepath.Join(floorOf(b), name))
			d.files[name] = 0
			spoilt[id] = true
		}
	}
	// Before the change log catches up, for the box may have replaced a file already.
	a.changeLog.destroy(b, func(upload string) bool { return spoilt[a.changeLog.writes[upload]] })
	a.blameLocked(b, func(id int) bool { return spoilt[id] })
}

// spoil replaces every file on a stopped box's floor with something that is no file.
func (a *audit) spoil(b *harness.Box, replace func(path string)) {
	a.damage(b, func() {
		for _, name := range list(floorOf(b)) {
			replace(filepath.Join(floorOf(b), name))
		}
	})
}

func (a *audit) blameLocked(b *harness.Box, ours func(write int) bool) {
	a.disks[b].modified = time.Time{}
	gone := a.scanLocked(b)
	a.lookLocked()
	for _, h := range gone {
		h.Possible.To = a.tr.now()
		h.Destroyed = ours(h.Write)
		h.Exposed = judge.Forever
	}
}

// expose starts the time allowed for repairing what a box has lost.
func (a *audit) expose(b *harness.Box) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, h := range a.holdings {
		if h.Box == b.Name && h.Destroyed {
			h.Exposed = min(h.Exposed, a.tr.now())
		}
	}
}

// holders gives the boxes that have each write. Those with a file of nobody's bytes are under zero.
func (a *audit) holders() map[int][]string {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lookLocked()
	holders := map[int][]string{}
	for _, b := range a.tr.Boxes {
		for _, id := range slices.Collect(maps.Values(a.disks[b].files)) {
			holders[id] = append(holders[id], b.Name)
		}
	}
	return holders
}

// close stops every box and hashes every file once more, so that its look is of one moment. It completes the record.
func (a *audit) close(r *judge.Record) {
	a.mu.Lock()
	defer a.mu.Unlock()
	defer harness.Freeze(a.tr.t, a.tr.running())()
	a.closeLocked(r)
}

func (a *audit) closeLocked(r *judge.Record) {
	for _, d := range a.disks {
		d.files = nil
		d.modified = time.Time{}
	}
	a.lookLocked()
	for _, h := range a.holdings {
		r.Holdings = append(r.Holdings, *h)
	}
	r.Changes = a.changeLog.close()
	r.End = a.tr.now() + time.Nanosecond
}
