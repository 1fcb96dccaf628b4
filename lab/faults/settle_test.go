package faults

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// tidiedIn has no promise behind it. It outlasts the ticket of a publish in doubt, and a few backoffs among rivals.
const tidiedIn = 100 * time.Second

// live lists the acknowledged versions that nobody has tried to erase.
func (tr *trial) live() []saved {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	released := map[uint64]bool{}
	for _, w := range tr.record.Writes {
		released[w.Target] = released[w.Target] || !w.Refused()
	}
	return slices.DeleteFunc(slices.Concat(tr.saved, tr.unread), func(w saved) bool { return released[w.Version] })
}

// awaitFloor waits until every version has its floor on the boxes that are running.
func (tr *trial) awaitFloor(limit time.Duration, what string) {
	tr.t.Helper()
	harness.Within(tr.t, limit, what, func() error {
		live := tr.liveFiles()
		holders := tr.audit.holders()
		for _, w := range live {
			if up := slices.DeleteFunc(holders[w.id], func(box string) bool { return tr.state(tr.Box(box)) != "" }); !judge.Whole(up) {
				return fmt.Errorf("%v is only on %v", &w.Write, up)
			}
		}
		return nil
	})
}

// finish ends the faults, and then the load. The floor must be whole, every box must have every
// version that was acknowledged, and the disks must end with three copies of each, and of each adopted upload, and nothing else.
func (tr *trial) finish() {
	tr.t.Helper()
	tr.mend()
	mended := time.Now()
	tr.awaitFloor(judge.RepairedIn, "the floor")
	time.Sleep(time.Until(mended.Add(judge.VisibleIn + 3*time.Second))) // so that the last reads are held to the deadline
	tr.stopLoad()
	tr.publish(pick(tr.random, tr.Boxes), "last/word", 100)
	var catalogue map[int]bool
	harness.Within(tr.t, judge.VisibleIn, "one catalogue", func() (err error) {
		catalogue, err = tr.readBack()
		return err
	})
	harness.Within(tr.t, tidiedIn, "three copies of each version, and nothing else", func() error {
		for _, b := range tr.Boxes {
			if staged := list(filepath.Join(b.DataDir, "staging")); len(staged) > 0 {
				return fmt.Errorf("%s has staged %v", b, staged)
			}
		}
		kept, err := tr.adopted(catalogue)
		if err != nil {
			return err
		}
		maps.Copy(kept, tr.filesOf(catalogue))
		holders := tr.audit.holders()
		for id := range kept {
			if len(holders[id]) != judge.FloorBoxes || !judge.Whole(holders[id]) {
				return fmt.Errorf("%v is on %v", &tr.record.Writes[id-1], holders[id])
			}
			delete(holders, id)
		}
		for id, boxes := range holders {
			return fmt.Errorf("write %d is no version, and has files on %v", id, boxes)
		}
		return nil
	})
	if panics := tr.metric("peer_panics_total"); panics > 0 {
		tr.t.Errorf("%v handlers panicked", panics)
	}
}

// readBack reads every version that the boxes list, and returns the writes that they came from.
// The judge then sees even those that no client happened to read.
func (tr *trial) readBack() (map[int]bool, error) {
	var mu sync.Mutex
	var reads sync.WaitGroup
	var failure error
	writes := map[int]bool{}
	versions := map[uint64]bool{}
	slots := make(chan struct{}, 16)
	for name := range tr.bodies {
		boxes := shuffled(tr.random, tr.Boxes)
		slots <- struct{}{}
		reads.Go(func() {
			defer func() { <-slots }()
			listed, err := agreedVersions(boxes, name)
			for i, version := range listed {
				r := tr.newClient(judge.Nothing).read(boxes[i%len(boxes)], ask{name: name, pinned: version})
				if r.Content <= 0 || r.Broken {
					err = fmt.Errorf("%v failed", &r)
				}
				mu.Lock()
				writes[r.Content] = true
				versions[version] = true
				mu.Unlock()
			}
			mu.Lock()
			if err != nil {
				failure = err
			}
			mu.Unlock()
		})
	}
	reads.Wait()
	if failure != nil {
		return nil, failure
	}
	for _, w := range tr.live() {
		if !writes[w.id] {
			return nil, fmt.Errorf("%v is LOST", &w.Write)
		}
	}
	for _, w := range tr.record.Writes {
		if w.Kind == judge.Release && w.Acknowledged() && versions[w.Target] {
			return nil, fmt.Errorf("version %d is back after %v", w.Target, &w)
		}
	}
	return writes, nil
}

// agreedVersions lists a name's versions that have bytes, if every box lists the same.
func agreedVersions(boxes []*harness.Box, name string) (versions []uint64, err error) {
	var first harness.Answer
	boxes = slices.DeleteFunc(slices.Clone(boxes), func(b *harness.Box) bool { return b.Ordinary }) // they take no token
	for i, b := range boxes {
		a := b.Get("-/versions/"+name, "Authorization", "Bearer "+b.Token)
		if i == 0 {
			first = a
		}
		if a.Status != http.StatusOK && a.Status != http.StatusNotFound || string(a.Body) != string(first.Body) {
			return nil, fmt.Errorf("%s lists %.300s (%v), and %s lists %.300s", b, a.Body, a.Err, boxes[0], first.Body)
		}
	}
	var listing struct {
		Objects []struct {
			Version uint64
			Deleted bool
		}
	}
	err = json.Unmarshal(first.Body, &listing)
	for _, o := range listing.Objects {
		if !o.Deleted {
			versions = append(versions, o.Version)
		}
	}
	return versions, err
}
