package faults

import (
	"os"
	"path/filepath"
	"slices"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// Each outage is recorded from just before it begins until just after it ends.

func (tr *trial) open(o judge.Outage, b *harness.Box) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	o.Span = judge.Span{From: tr.now(), To: judge.Forever}
	tr.record.Outages = append(tr.record.Outages, o)
	if b != nil {
		tr.down[b] = o.What
	}
}

// end ends a box's outages, or with nil the cut.
func (tr *trial) end(b *harness.Box) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	for i, o := range tr.record.Outages {
		if o.To == judge.Forever && (b == nil && o.Box == "" || b != nil && o.Box == b.Name) {
			tr.record.Outages[i].To = tr.now()
		}
	}
	delete(tr.down, b)
}

// note records a fault that takes no time.
func (tr *trial) note(what string) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.record.Outages = append(tr.record.Outages, judge.Outage{What: what, Span: judge.Span{From: tr.now(), To: tr.now()}})
}

// noteLoss records that a dead box's disk has been damaged.
func (tr *trial) noteLoss(b *harness.Box, what string) {
	tr.open(judge.Outage{What: what, Box: b.Name, LosesDisk: true}, nil)
}

func (tr *trial) state(b *harness.Box) string {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return tr.down[b]
}

// kill stops all the boxes before it kills any, so that they die as if at one instant.
func (tr *trial) kill(boxes ...*harness.Box) {
	boxes = slices.DeleteFunc(slices.Clone(boxes), func(b *harness.Box) bool { return tr.state(b) == "kill" })
	for _, b := range boxes {
		tr.open(judge.Outage{What: "kill", Box: b.Name}, b)
		b.Pause()
	}
	for _, b := range boxes {
		b.Kill()
	}
}

func (tr *trial) pause(boxes ...*harness.Box) {
	for _, b := range boxes {
		if tr.state(b) == "" {
			tr.open(judge.Outage{What: "pause", Box: b.Name}, b)
			b.Pause()
		}
	}
}

// revive starts those of the boxes that are dead, and resumes those that are paused. It waits for none.
func (tr *trial) revive(boxes ...*harness.Box) {
	for _, b := range boxes {
		switch tr.state(b) {
		case "kill":
			b.Start()
			tr.audit.expose(b)
		case "pause":
			b.Resume()
		}
		tr.end(b)
	}
}

// cut replaces any cut with another, with no moment between them.
func (tr *trial) cut(sites ...string) {
	sites = slices.Compact(slices.Sorted(slices.Values(sites)))
	tr.open(judge.Outage{What: "cut", Sites: sites}, nil)
	tr.Cut(sites...)
	tr.mu.Lock()
	defer tr.mu.Unlock()
	for i, o := range tr.record.Outages[:len(tr.record.Outages)-1] {
		if o.What == "cut" && o.To == judge.Forever {
			tr.record.Outages[i].To = tr.now()
		}
	}
}

func (tr *trial) heal() {
	tr.Heal()
	tr.end(nil)
}

func (tr *trial) mend() {
	tr.heal()
	tr.revive(tr.Boxes...)
}

// wipe empties a dead box's disk.
func (tr *trial) wipe(b *harness.Box) {
	tr.noteLoss(b, "wipe")
	tr.audit.damage(b, b.Wipe)
}

// backUp copies a dead or paused box's disk aside.
func (tr *trial) backUp(b *harness.Box) {
	if old := tr.backups[b]; old != "" {
		harness.Must(tr.t, os.RemoveAll(old))
	}
	tr.backups[b] = filepath.Join(tr.t.TempDir(), "disk")
	harness.Must(tr.t, os.CopyFS(tr.backups[b], os.DirFS(b.DataDir)))
}

// restore gives a dead box its old disk.
func (tr *trial) restore(b *harness.Box) {
	tr.noteLoss(b, "restore")
	tr.audit.damage(b, func() {
		b.Wipe()
		harness.Must(tr.t, os.CopyFS(b.DataDir, os.DirFS(tr.backups[b])))
	})
}

// flip changes one byte of a file and leaves its times alone, as a failing disk would.
func (tr *trial) flip(path string) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return // it has just gone
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.Size() > 0 {
		b := []byte{0}
		at := rot(info.Size())
		file.ReadAt(b, at)
		file.WriteAt([]byte{b[0] + 1}, at)
		os.Chtimes(path, info.ModTime(), info.ModTime())
	}
}

// flipEveryBlock changes the first byte of each block of a pack, and so every copy in it, and one entry in each of its tables.
func flipEveryBlock(path string) { flipEvery(path, 4096) }

// flipSparsely changes a byte in about one chunk of five, so that most answers have begun when they meet it.
func flipSparsely(path string) { flipEvery(path, 310_001) }

func flipEvery(path string, strideBytes int64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return // the box has no demand copy
	}
	defer file.Close()
	b := []byte{0}
	for at := int64(0); ; at += strideBytes {
		if _, err := file.ReadAt(b, at); err != nil {
			return
		}
		file.WriteAt([]byte{b[0] + 1}, at)
	}
}

// rot is where a file goes bad: past the first chunk of a large one, so that an answer has begun by then.
func rot(size int64) int64 { return size * 2 / 3 }

// corrupt rots a box's floor copy of each write, and all of its demand copies. Then a client reads each there.
func (tr *trial) corrupt(b *harness.Box, writes ...saved) {
	tr.note("rot")
	tr.audit.rot(b, writes, tr.flip)
	flipEveryBlock(packOf(b))
	for _, w := range writes {
		tr.newClient(judge.Nothing).read(b, ask{name: w.Name, pinned: w.Version, offset: w.span.offset, length: w.span.length})
	}
	tr.audit.expose(b)
}

func packOf(b *harness.Box) string { return filepath.Join(b.DataDir, "demand", "pack") }
