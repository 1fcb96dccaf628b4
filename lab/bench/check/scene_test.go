package check_test

import (
	"iter"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/check"
	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// A scene is the record of a made-up run, 300 s long, about one name. Times are in seconds.
// Publish number n has version n, unless a test says otherwise.
type scene struct {
	rows      []*history.Row
	faults    []history.Fault
	sightings []history.Sighting
	uses      []history.DiskUse
}

const name = "maps/harbour"

func at(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// newScene has version 1 published at once, and safe on a-0, b-0 and c-0.
func newScene() *scene {
	s := new(scene)
	s.publish(0, 1)
	return s
}

func (s *scene) request(when float64, op workload.Op, box string, version uint64) *history.Row {
	row := &history.Row{Due: at(when), Finish: at(0.1), Op: op, Client: int64(len(s.rows)), Box: box, AnsweredBy: box, FirstFrom: box,
		Object: name, Outcome: history.OK, Version: version, Publish: version, Bytes: 100}
	s.rows = append(s.rows, row)
	return row
}

func (s *scene) put(when float64, version uint64) *history.Row {
	return s.request(when, workload.Put, "a-0", version)
}

func (s *scene) publish(when float64, version uint64) *history.Row {
	s.see(when, history.Found, version, "a-0", "b-0", "c-0")
	return s.put(when, version)
}

func (s *scene) get(when float64, box string, version uint64) *history.Row {
	return s.request(when, workload.Get, box, version)
}

// fail is a get that ends with no bytes.
func (s *scene) fail(when float64, box string, outcome history.Outcome) *history.Row {
	row := s.get(when, box, 0)
	row.Outcome = outcome
	row.Bytes = 0
	return row
}

// see is what a scan finds, a second after the one before.
func (s *scene) see(when float64, change history.Change, version uint64, boxes ...string) {
	for _, box := range boxes {
		s.sightings = append(s.sightings, history.Sighting{After: at(when - 1), By: at(when), Box: box, Change: change,
			Content: content.Content{Name: name, Number: version, Size: 100}.Fingerprint()})
	}
}

func (s *scene) fault(when float64, op workload.Op, target string) {
	s.faults = append(s.faults, history.Fault{Began: at(when), Done: at(when), Op: op, Box: target, Arg: target})
}

// wipe takes a box's copy of version 1 at 10 s, and brings the box back empty.
func (s *scene) wipe(box string, back float64) {
	s.fault(10, workload.Kill, box)
	s.see(10, history.Erased, 1, box)
	s.fault(back, workload.Start, box)
}

func stream[T any](rows []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, row := range rows {
			yield(row, nil)
		}
	}
}

// scenes maps a description to how it differs from newScene.
type scenes map[string]func(*scene)

// expect checks that each scene breaks just that promise, or none for "".
func expect(t *testing.T, broken check.Promise, all scenes) {
	for description, act := range all {
		t.Run(description, func(t *testing.T) {
			s := newScene()
			act(s)
			var rows []history.Row
			for _, row := range s.rows {
				rows = append(rows, *row)
			}
			findings, err := check.Run([]workload.Site{{Name: "a", DiskMB: 1}}, history.Record{Timeline: history.Timeline{AuditedUntilMs: 300_000},
				Faults: s.faults, Details: stream(rows), Probes: stream[history.Row](nil), Sightings: stream(s.sightings), DiskUses: stream(s.uses)})
			if err != nil {
				t.Fatal(err)
			} else if broken != "" && len(findings.Violations) == 0 {
				t.Error("the violation was missed")
			}
			for _, violation := range findings.Violations {
				if !strings.HasPrefix(violation, string(broken)+":") {
					t.Errorf("unexpected: %s", violation)
				}
			}
		})
	}
}
