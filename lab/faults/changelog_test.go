package faults

import (
	"strings"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// A changeLog has every coming and going under every box's floor/, in one order. A look can miss a dip that is
// mended before the next, or a copy that moves behind it. The change log can't, but it knows files only by their names.
// audit.mu guards it.
type changeLog struct {
	tr      *trial
	watcher *watcher
	// held has the uploads under each floor/ that is being watched.
	held    map[*harness.Box]map[string]bool
	changes []judge.Change
	writes  map[string]int // by upload, as the looks have found from the bytes
	// spoilt has the copies whose latest change is the test's own damage.
	spoilt map[copyAt]bool
}

type copyAt struct {
	box    *harness.Box
	upload string
}

// An event is a name's coming to a folder, or its going.
type event struct {
	box  *harness.Box
	name string
	came bool
}

// uploadOf is the part of a file's name that all copies of one publish share.
func uploadOf(name string) string {
	upload, _, _ := strings.Cut(name, ".")
	return upload
}

func newChangeLog(tr *trial) *changeLog {
	d := &changeLog{tr: tr, watcher: newWatcher(tr.t), held: map[*harness.Box]map[string]bool{}, writes: map[string]int{}, spoilt: map[copyAt]bool{}}
	d.catchUp(nil)
	return d
}

// catchUp enters what has happened since it was last called. If the test has just replaced a box's
// disk, what it did there is left out, and the next call begins on that disk afresh.
func (d *changeLog) catchUp(replaced *harness.Box) {
	events, err := d.watcher.events()
	if err != nil {
		d.tr.t.Errorf("the change log has a gap: %v", err)
	}
	// A wiped box makes its folder again when it starts. What is found there may have been counted on in these events, so it goes first.
	for _, b := range d.tr.Boxes {
		if d.held[b] == nil && b != replaced && d.watcher.watch(b) {
			d.held[b] = map[string]bool{}
			for _, name := range list(floorOf(b)) {
				d.enter(b, judge.Change{Upload: uploadOf(name), Came: true})
			}
		}
	}
	for _, e := range events {
		if e.box != replaced {
			d.enter(e.box, judge.Change{Upload: uploadOf(e.name), Came: e.came})
		}
	}
	if replaced != nil {
		d.destroy(replaced, func(string) bool { return true })
		delete(d.held, replaced)
	}
}

// destroy enters the end of the copies that the test itself has spoilt.
func (d *changeLog) destroy(b *harness.Box, spoilt func(upload string) bool) {
	for upload, held := range d.held[b] {
		if held && spoilt(upload) {
			d.enter(b, judge.Change{Upload: upload, Destroyed: true})
		}
	}
}

// sawIntact takes a look's word that a file has a write's bytes. A start mends a file in place from its log of small
// copies, and no name changes. Such a copy counts again from now, after every change that has happened so far.
func (d *changeLog) sawIntact(b *harness.Box, upload string, write int) {
	d.writes[upload] = write
	at := copyAt{box: b, upload: upload}
	if !d.spoilt[at] || d.held[b] == nil {
		return
	}
	d.catchUp(nil)
	if d.spoilt[at] {
		d.enter(b, judge.Change{Upload: upload, Came: true})
	}
}

func (d *changeLog) enter(b *harness.Box, c judge.Change) {
	c.Box = b.Name
	c.At = d.tr.now()
	d.held[b][c.Upload] = c.Came
	d.spoilt[copyAt{box: b, upload: c.Upload}] = c.Destroyed
	d.changes = append(d.changes, c)
}

// close gives the changes to files that a look has known for some write's. Every acknowledgement is followed by a look.
func (d *changeLog) close() (changes []judge.Change) {
	d.catchUp(nil)
	for _, c := range d.changes {
		c.Write = d.writes[c.Upload]
		if c.Write != 0 {
			changes = append(changes, c)
		}
	}
	return changes
}
