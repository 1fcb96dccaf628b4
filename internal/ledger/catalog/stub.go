package catalog

import (
	"harborline.example/tidewater/internal/object"
)

// leaveStub links the versions on either side of one that is being erased. The oldest needs none.
func (s *step) leaveStub(erased object.Record) {
	previous, _ := erased.Fallback()
	if s.Format < Format4 || s.Get(names, nameKey(erased.Name, previous)) == nil {
		return
	}
	successor := s.successorOf(erased).Over(erased)
	key := nameKey(successor.Name, successor.Version)
	if string(s.Get(names, key)) == present {
		s.Put(records, numberKey(successor.Version), encodeRow(successor))
	} else {
		s.Put(names, key, encodeRow(successor))
	}
	s.newest.forget(successor.Name)
	s.versions.forget(successor.Version)
}

// successorOf finds a name's next record after one that is not its newest. Rows lead only to older ones, so it halves the positions between.
func (s *step) successorOf(r object.Record) object.Record {
	successor, _ := before(&s.View, r.Name, anyVersion)
	for noneUpTo := r.Version; noneUpTo+1 < successor.Version; {
		if previous, _ := successor.Fallback(); previous == r.Version {
			break
		}
		middle := noneUpTo + (successor.Version-noneUpTo)/2
		if found, _ := before(&s.View, r.Name, middle+1); found.Version > r.Version {
			successor = found
		} else {
			noneUpTo = middle
		}
	}
	return successor
}
