package check_test

import (
	"testing"

	"harborline.example/tidewater/lab/bench/check"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

func TestUnsavedVersionsAreCaught(t *testing.T) {
	expect(t, check.Saved, scenes{
		"acknowledged on two boxes": func(s *scene) {
			s.put(5, 2)
			s.see(5, history.Found, 2, "a-0", "b-0")
		},
		"acknowledged within one site": func(s *scene) {
			s.put(5, 2)
			s.see(5, history.Found, 2, "a-0", "a-1", "a-2")
		},
		"the third copy comes after the acknowledgement": func(s *scene) {
			s.put(5, 2)
			s.see(5, history.Found, 2, "a-0", "b-0")
			s.see(8, history.Found, 2, "c-0")
		},
		"a wiped copy is never replaced": func(s *scene) { s.wipe("c-0", 20) },
		"a wiped copy is replaced lazily": func(s *scene) {
			s.wipe("c-0", 20)
			s.see(82, history.Found, 1, "d-0")
		},
		"a corrupt copy is read and left": func(s *scene) {
			s.see(10, history.Corrupted, 1, "c-0")
			s.get(20, "c-0", 1)
		},
		"the bytes are safe but the record is lost": func(s *scene) {
			row := s.get(200, "b-1", 1)
			row.Phase = history.Closing
			row.Outcome = history.Refused
			row.Status = 404
			row.Version = 0
			row.Bytes = 0
		},
	})
}

func TestWrongAnswersAreCaught(t *testing.T) {
	expect(t, check.Exact, scenes{
		"the client saw wrong bytes": func(s *scene) { s.get(1, "a-0", 1).Outcome = history.Wrong },
		"bytes from before their put": func(s *scene) {
			s.get(1, "a-0", 2)
			s.publish(5, 2)
		},
		"one publish under two versions": func(s *scene) {
			s.publish(5, 2)
			s.get(5, "a-0", 2).Version = 3
		},
		"a 416 from before the put that would make it right": func(s *scene) {
			row := s.get(1, "a-0", 2)
			row.Outcome = history.Unscored
			row.Status = 416
			row.Version = 0
			row.Bytes = 0
			s.publish(5, 2)
		},
		"two publishes under one version": func(s *scene) {
			s.publish(5, 2).Version = 1
		},
		"a refused publish is served": func(s *scene) {
			put := s.put(5, 2)
			put.Outcome = history.Refused
			put.Status = 412
			put.Version = 0
			s.get(6, "a-0", 2)
		},
	})
}

func TestGoingBackwardsIsCaught(t *testing.T) {
	expect(t, check.Forward, scenes{
		"at another box": func(s *scene) {
			s.publish(5, 2)
			s.get(6, "a-0", 2).Client = 9
			s.get(7, "b-1", 1).Client = 9
		},
		"behind the client's own publish": func(s *scene) {
			s.publish(5, 2).Client = 9
			s.get(6, "b-1", 1).Client = 9
		},
		"to a 404": func(s *scene) {
			row := s.get(1, "b-1", 0)
			row.Outcome = history.Wrong
			row.Status = 404
			row.MinVersion = 1
		},
		"a later publish gets a lower version": func(s *scene) {
			s.publish(5, 3)
			s.publish(6, 2)
		},
	})
}

func TestInvisibleVersionsAreCaught(t *testing.T) {
	expect(t, check.Visible, scenes{
		"old bytes after 10 s": func(s *scene) {
			s.publish(5, 2)
			s.get(15.2, "d-0", 1)
		},
		"a 404 after 10 s": func(s *scene) {
			row := s.get(11, "d-0", 0)
			row.Outcome = history.Refused
			row.Status = 404
			row.Bytes = 0
		},
		"on the publisher's side of a cut, with a copy": func(s *scene) {
			s.publish(5, 2)
			s.fault(6, workload.Cut, "a+d")
			s.get(20, "d-0", 1)
		},
		"10 s after a pause": func(s *scene) {
			s.fault(1, workload.Pause, "d-0")
			s.publish(5, 2)
			s.fault(30, workload.Resume, "d-0")
			s.get(41, "d-0", 1)
		},
	})
}

func TestNeedlessRefusalsAreCaught(t *testing.T) {
	expect(t, check.Visible, scenes{
		"with no fault":  func(s *scene) { s.fail(11, "d-0", history.Refused) },
		"silence":        func(s *scene) { s.fail(11, "d-0", history.Timeout) },
		"half an answer": func(s *scene) { s.fail(11, "d-0", history.Broken).Bytes = 50 },
		"beside another box's death": func(s *scene) {
			s.fault(15, workload.Kill, "b-0")
			s.fail(16, "d-0", history.Refused)
		},
		"on the small side of a cut, which has a copy of the old version": func(s *scene) {
			s.fault(15, workload.Cut, "c+d")
			s.put(20, 2)
			s.see(20, history.Found, 2, "a-0", "a-1", "b-0")
			s.fail(40, "d-0", history.Refused)
		},
	})
}

func TestRefusalsThatNothingCouldHaveSparedAreNot(t *testing.T) {
	expect(t, "", scenes{
		"of a new name": func(s *scene) { s.fail(9, "d-0", history.Refused) },
		"at a box that has just started": func(s *scene) {
			s.fault(15, workload.Kill, "d-0")
			s.fault(20, workload.Start, "d-0")
			s.fail(29, "d-0", history.Refused)
		},
		"with no copy on its side": func(s *scene) {
			s.fault(15, workload.Cut, "d")
			s.fail(40, "d-0", history.Refused)
		},
		"cut off before the news": func(s *scene) {
			s.fault(1, workload.Cut, "c+d")
			s.fail(40, "d-0", history.Refused)
		},
		"to a client that has seen a version from beyond the cut": func(s *scene) {
			s.fault(15, workload.Cut, "c+d")
			s.put(20, 2)
			s.see(20, history.Found, 2, "a-0", "a-1", "b-0")
			s.fail(40, "d-0", history.Refused).MinVersion = 2
		},
		"a download that outlasts its client": func(s *scene) { s.fail(11, "d-0", history.Timeout).Bytes = 50 },
	})
}

func TestPlacementBelowTheFloorIsCaught(t *testing.T) {
	expect(t, check.Durable, scenes{
		"two holders dissolve together": func(s *scene) {
			s.see(5, history.Found, 1, "d-0")
			s.see(9, history.Gone, 1, "c-0", "d-0")
		},
		"a move deletes before it copies": func(s *scene) {
			s.see(9, history.Gone, 1, "c-0")
			s.see(11, history.Found, 1, "d-0")
		},
		"moves gather every copy in one site": func(s *scene) {
			s.see(5, history.Found, 1, "a-1", "a-2")
			s.see(9, history.Gone, 1, "b-0", "c-0")
		},
		"one wipe doesn't excuse a second loss": func(s *scene) {
			s.wipe("c-0", 20)
			s.see(15, history.Gone, 1, "b-0")
		},
		"nor a loss after the repair": func(s *scene) {
			s.wipe("c-0", 11)
			s.see(15, history.Found, 1, "d-0")
			s.see(30, history.Gone, 1, "b-0")
			s.see(40, history.Found, 1, "b-1")
		},
	})
}

func TestOverfullDisksAreCaught(t *testing.T) {
	expect(t, check.DiskRoom, scenes{
		"a byte too many": func(s *scene) {
			s.uses = []history.DiskUse{{At: at(5), Box: "a-0", FloorBytes: 600_000, OtherBytes: 400_001}}
		},
		"a demand copy at the start": func(s *scene) { s.uses = []history.DiskUse{{At: history.BeforeStart, Box: "a-0", OtherBytes: 1}} },
		"a fourth copy at the start": func(s *scene) {
			s.put(-1, 2).Finish = 0
			s.rows[0].Due = at(-2)
			s.sightings = nil
			s.see(-2, history.Found, 1, "a-0", "b-0", "c-0")
			s.see(-1, history.Found, 2, "a-0", "b-0", "c-0", "d-0")
		},
	})
}

func TestTheInnocentAreNotAccused(t *testing.T) {
	expect(t, "", scenes{
		"a move whose two ends are seen a scan apart": func(s *scene) {
			s.see(9, history.Gone, 1, "c-0")
			s.see(10, history.Found, 1, "d-0")
		},
		"repair within 60 s of the box's return": func(s *scene) {
			s.wipe("c-0", 100)
			s.see(159, history.Found, 1, "c-0")
		},
		"repair that a cut held up": func(s *scene) {
			s.wipe("c-0", 20)
			s.fault(30, workload.Cut, "c")
			s.fault(100, workload.Heal, "")
			s.see(150, history.Found, 1, "c-0")
		},
		"a corrupt copy that no read has met": func(s *scene) {
			s.see(10, history.Corrupted, 1, "c-0")
			s.get(20, "a-0", 1)
		},
		"the workload itself wipes every copy": func(s *scene) {
			s.wipe("a-0", 20)
			s.wipe("b-0", 20)
			s.wipe("c-0", 20)
		},
		"old bytes within 10 s": func(s *scene) {
			s.publish(5, 2)
			s.get(15, "d-0", 1)
		},
		"old bytes beyond a cut": func(s *scene) {
			s.fault(4, workload.Cut, "d")
			s.publish(5, 2)
			s.get(50, "d-0", 1)
		},
		"old bytes while the publisher is dead": func(s *scene) {
			s.publish(5, 2)
			s.fault(6, workload.Kill, "a-0")
			s.get(50, "d-0", 1)
		},
		"old bytes while no copy can be reached": func(s *scene) {
			s.publish(5, 2).AnsweredBy = "d-1"
			s.fault(6, workload.Cut, "d")
			s.get(50, "d-0", 1)
		},
		"overlapping reads in either order": func(s *scene) {
			s.publish(5, 2)
			s.get(6, "a-0", 2).Client = 9
			s.get(6.05, "b-1", 1).Client = 9
		},
		"a 416 that overtakes its publish": func(s *scene) {
			s.publish(5, 2)
			row := s.get(5, "a-0", 2)
			row.Outcome = history.Unscored
			row.Status = 416
			row.Version = 0
			row.Bytes = 0
		},
		"a publish whose acknowledgement was lost is served": func(s *scene) {
			put := s.put(5, 2)
			put.Outcome = history.Refused
			put.Status = 503
			put.Version = 0
			s.get(6, "a-0", 2)
		},
	})
}
