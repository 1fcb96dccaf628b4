package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
)

const (
	// votersSettleIn allows for an election after a comparison of logs, and then for seats to change hands one by one.
	votersSettleIn = 40 * time.Second
	// repairedIn is the promised time from healing until every floor is whole.
	repairedIn = time.Minute
	// restsIn also allows for tickets to end, and for the longest backoff of a holder with a surplus copy.
	restsIn = 3 * time.Minute
)

// within waits for a complaint to go away, and ends the run if it is still there at the deadline.
func (s *sim) within(deadline time.Time, c checker, complaint func() string) {
	for {
		var wrong string
		s.locked(func() { wrong = complaint() })
		if wrong == "" {
			return
		}
		if time.Now().After(deadline) {
			s.broken(c, "%s", wrong)
			s.t.FailNow()
		}
		s.wait(500 * time.Millisecond)
	}
}

// lull heals everything, and waits until the ledger has all its voters back.
func (s *sim) lull() {
	s.heal()
	s.within(time.Now().Add(votersSettleIn), recovered, func() string {
		for _, b := range s.boxes {
			status := b.run.ledger.Status()
			enrolled := len(b.run.ledger.Roster().Members()) == len(s.boxes)
			if !enrolled || !status.Fresh || status.WaitingFor != "" || len(status.Learners) > 0 || len(status.Voters) != min(5, len(s.trusted())) {
				return fmt.Sprintf("the ledger has not settled: %s has %+v", b.Box, status)
			}
		}
		return ""
	})
}

// comeToRest is the end of a run. Nothing is wrong any more, and the clients have gone.
func (s *sim) comeToRest() {
	healed := s.sharedFaults.healed
	s.within(healed.Add(repairedIn), saved, func() string { return s.floorComplaint(whole) })
	s.within(healed.Add(restsIn), tidy, func() string {
		if wrong := s.floorComplaint(func(holders []*box) bool { return whole(holders) && len(holders) == 3 }); wrong != "" {
			return wrong
		}
		return s.diskComplaint()
	})
	s.within(time.Now().Add(visibleIn), saved, s.catalogueComplaint)

	// Every version can be read, each at some box, and the network takes another.
	var live []*version
	s.locked(func() { live = s.live() })
	for i, v := range live {
		s.work.Go(func() {
			at := s.boxes[i%len(s.boxes)].run
			if got := s.read(&reader{habit: remembersNothing}, at, api.Query{Name: v.Name, Version: v.Version}); got.refusal != nil || got.brokeOff != nil {
				s.broken(recovered, "%s can't read version %d: %v %v", at.Box, v.Version, got.refusal, got.brokeOff)
			}
		})
	}
	if !s.publish(s.boxes[0].run, api.Upload{Name: "sim/last"}, []byte("all is well")) {
		s.broken(recovered, "the last publish failed")
	}
	s.work.Wait()
}

// live lists the versions that have bytes to keep, whether or not their publishers heard that they were committed.
func (s *sim) live() []*version {
	return slices.DeleteFunc(slices.Clone(s.history.order), func(v *version) bool { return v.Deleted || v.released || s.wasDestroyedUnsaved(v) })
}

// wasDestroyedUnsaved reports whether the simulation spoiled every copy of an adopted upload. One that never committed may have had only one.
func (s *sim) wasDestroyedUnsaved(v *version) bool {
	return v.Name.Bucket() == object.LostFound && len(s.holders(v, never())) == 0 && len(s.holders(v, time.Time{})) > 0
}

func (s *sim) floorComplaint(enough func([]*box) bool) string {
	for _, v := range s.live() {
		if holders := s.holders(v, never()); !enough(holders) {
			return fmt.Sprintf("version %d is on %v, %.0f s after healing", v.Version, namesOf(holders), time.Since(s.sharedFaults.healed).Seconds())
		}
	}
	return ""
}

// diskComplaint looks for leaks: staged bytes, copies of what never committed or was erased, idle demand copies, and reservations.
func (s *sim) diskComplaint() string {
	for _, b := range s.boxes {
		for _, path := range b.disk.Paths() {
			isRemains := func(v *version) bool { return strings.HasPrefix(path, floorPath(v.Record)) && s.wasDestroyedUnsaved(v) }
			isEmptyLog := strings.HasPrefix(path, store.CopyLogDir) && len(b.disk.Files(path)[path]) == 0
			if isEmptyLog || strings.HasPrefix(path, store.SidecarDir) || strings.HasPrefix(path, store.TrashIndexDir) || s.mayKeep(b, path) || slices.ContainsFunc(s.history.order, isRemains) {
				continue
			}
			if !slices.ContainsFunc(s.live(), func(v *version) bool { return strings.HasPrefix(path, floorPath(v.Record)) && v.intactOn(b.disk) }) {
				return fmt.Sprintf("%s still has %s", b.Box, path)
			}
		}
		if segments := len(b.disk.Files(store.SidecarDir)); segments > 1 { // a run's sidecars are far short of one
			return fmt.Sprintf("%s still has %d segments of sidecars", b.Box, segments)
		}
		if stray := b.run.floor.StraySidecarBytes(); stray != 0 {
			return fmt.Sprintf("%s would keep %d bytes of sidecars that are of no file", b.Box, stray)
		}
		if usage := b.run.budget.Usage(); usage.Floor+usage.Kept != b.disk.Used()+notePadding(b) || usage.Demand != 0 {
			return fmt.Sprintf("%s has %d bytes on its disk, and reserves %+v", b.Box, b.disk.Used(), usage)
		}
	}
	return s.keptComplaint()
}

// catalogueComplaint compares every box's catalogue with all that any box ever applied.
func (s *sim) catalogueComplaint() string {
	for _, b := range s.boxes {
		for _, v := range s.history.order {
			if rec, ok := b.run.ledger.Lookup(v.Version); ok == v.released || ok && (rec.Name != v.Name || rec.Upload != v.Upload) {
				return fmt.Sprintf("%s has %+v as version %d, which was %s (erased: %v)", b.Box, rec, v.Version, v.Name, v.released)
			}
		}
	}
	return ""
}
