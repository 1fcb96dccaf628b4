package packs

import (
	"maps"
	"os"
	"slices"

	"harborline.example/tidewater/internal/sys/blocking"
)

// Beyond maxSmallPacks of under smallBytes, they are all put together.
const (
	smallBytes    = fullBytes / 8
	maxSmallPacks = 16
)

// Commit makes some pages durable, and then has save durably replace the Index. Whichever Index a crash
// or an error leaves, its pages are there.
func (f *Folder) Commit(pages []Hash, save func(Index) error) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	if err := f.checkWritableLocked(); err != nil {
		return err
	}
	places, err := f.repackLocked(pages)
	if err == nil {
		err = f.syncLocked(places)
	}
	if err != nil {
		return err
	}
	var index Index
	numbers := map[*pack]int{}
	for i, at := range places {
		if _, listed := numbers[at.pack]; !listed {
			numbers[at.pack] = len(index)
			index = append(index, packIndex{Name: at.pack.name})
			at.pack.indexed = true
		}
		listed := &index[numbers[at.pack]]
		listed.Pages = append(listed.Pages, pageIndex{Hash: pages[i], Offset: at.offset, Bytes: at.bytes})
		f.noteLocked(pages[i], at)
	}
	if err := save(index); err != nil {
		return err
	}
	for _, p := range f.packs {
		_, p.indexed = numbers[p]
	}
	if len(pages) > 0 { // an empty store has yet to salvage them
		for _, name := range f.strays {
			_ = os.Remove(f.path(name)) // if it stays, it is a stray again at the next start
		}
		f.strays = nil
	}
	return nil
}

// repackLocked gives each page's place, after it has copied those in packs that are not worth keeping.
func (f *Folder) repackLocked(pages []Hash) ([]place, error) {
	places := make([]place, len(pages))
	liveBytes := map[*pack]int64{}
	for i, page := range pages {
		places[i] = f.places[page]
		if places[i].pack == nil {
			return nil, ErrAbsent
		}
		liveBytes[places[i].pack] += lengthBytes + int64(places[i].bytes)
	}
	small := 0
	for p := range liveBytes {
		if p.bytes < smallBytes {
			small++
		}
	}
	leaving := map[*pack]bool{}
	for p, live := range liveBytes {
		leaving[p] = p.synced && (live < p.bytes/2 || p.bytes < smallBytes && small > maxSmallPacks)
	}
	for i, page := range pages {
		if !leaving[places[i].pack] {
			continue
		}
		data, err := f.Read(page)
		if err == nil {
			places[i], err = f.appendLocked(data)
		}
		if err != nil {
			return nil, err
		}
	}
	return places, nil
}

func (f *Folder) syncLocked(places []place) error {
	f.filling = nil // a write beside synced pages could tear them
	for _, at := range places {
		if at.pack.synced {
			continue
		}
		if err := blocking.Sync(at.pack.file); err != nil {
			// The kernel reports a failed write once, and a second sync would pass without it.
			f.dropLocked(func(_ Hash, other place) bool { return other.pack == at.pack })
			return err
		}
		at.pack.synced = true
	}
	return blocking.Sync(f.dir)
}

// Retain forgets every page that is not wanted, and deletes the packs that are left with none.
func (f *Folder) Retain(wanted Set) {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.dropLocked(func(page Hash, _ place) bool { return !wanted[page] })
}

func (f *Folder) dropLocked(unwanted func(Hash, place) bool) {
	f.mu.Lock()
	maps.DeleteFunc(f.places, unwanted)
	f.mu.Unlock()
	inUse := map[*pack]bool{}
	for _, at := range f.places {
		inUse[at.pack] = true
	}
	f.packs = slices.DeleteFunc(f.packs, func(p *pack) bool {
		if inUse[p] || p.indexed {
			return false
		}
		if p == f.filling {
			f.filling = nil
		}
		_ = p.file.Close()
		_ = os.Remove(f.path(p.name)) // if it stays, it is a stray at the next start
		f.bytes.Add(-p.bytes)
		return true
	})
}
