package audit

import (
	"cmp"
	"math/rand/v2"
	"os"
	"slices"

	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/system"
)

// Damage to a disk is done here, between scans, so that the record
// tells the copies that the lab destroyed from those that the system lost.

func (a *Auditor) disk(box string) *disk {
	return a.disks[slices.IndexFunc(a.Boxes, func(b system.Box) bool { return b.Name == box })]
}

// Erase runs replace, which empties a killed box's disk or puts another in its place.
func (a *Auditor) Erase(box string, replace func() error) error {
	d := a.disk(box)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.scanLocked(d.scanned, false)
	began := a.Clock()
	err := replace()
	d.was = map[content.Fingerprint]int{}
	for path := range d.folders {
		d.forgetFolder(path)
	}
	d.reportLocked(began, history.Erased)
	return err
}

// Corrupt flips one byte in each of count files that hold object bytes, or in all if there are fewer.
// The first is a floor copy if the box has any, since demand copies may far outnumber those.
func (a *Auditor) Corrupt(box string, count int64, random *rand.Rand) error {
	d := a.disk(box)
	floor := shuffled(d.floorFiles(), random)
	first := min(1, len(floor))
	victims := slices.Concat(floor[:first], shuffled(slices.Concat(floor[first:], d.otherFiles(), d.keptFiles()), random))

	d.mu.Lock()
	defer d.mu.Unlock()
	d.scanLocked(d.scanned, false)
	d.was = map[content.Fingerprint]int{}
	defer d.reportLocked(a.Clock(), history.Corrupted)
	for _, victim := range victims {
		if count == 0 {
			break
		} else if err := flip(victim.path(), random.Int64N(victim.size)); os.IsNotExist(err) {
			continue // a running box has just dropped it
		} else if err != nil {
			return err
		}
		count--
		// The copy is written off without another look: a quick repair must not hide that it happened.
		if f := d.folders[victim.dir]; f != nil {
			d.forget(f, victim.name)
			f.doubtful[victim.name] = nil
		}
	}
	return nil
}

// shuffled orders the files that have any bytes by the seed. It sorts by size first, because names differ from run to run.
func shuffled(files []objectFile, random *rand.Rand) []objectFile {
	files = slices.DeleteFunc(files, func(f objectFile) bool { return f.size == 0 })
	slices.SortFunc(files, func(a, b objectFile) int { return cmp.Or(cmp.Compare(a.size, b.size), cmp.Compare(a.path(), b.path())) })
	random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	return files
}

func flip(path string, offset int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	if n, _ := file.ReadAt(b[:], offset); n == 1 { // unless the file has shrunk meanwhile
		b[0] ^= 0xff
		_, err = file.WriteAt(b[:], offset)
	}
	return cmp.Or(err, file.Close())
}
