package check_test

import (
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/bench/check"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

func TestFailedReadsAreDividedByWhetherAnythingCouldHaveServedThem(t *testing.T) {
	s := newScene()
	refuse := func(when float64) {
		row := s.get(when, "d-0", 0)
		row.Outcome = history.Refused
		row.Status = 503
	}
	refuse(10)
	s.fault(20, workload.Kill, "d-0")
	refuse(21)
	refuse(22)
	s.fault(30, workload.Start, "d-0")
	s.fault(40, workload.Cut, "d")
	refuse(41)
	refuse(42)
	refuse(43)
	var rows []history.Row
	for _, row := range s.rows {
		rows = append(rows, *row)
	}
	findings, err := check.Run([]workload.Site{{Name: "d", Boxes: 1}}, history.Record{Timeline: history.Timeline{AuditedUntilMs: 300_000},
		Faults: s.faults, Details: stream(rows), Probes: stream[history.Row](nil), Sightings: stream(s.sightings), DiskUses: stream(s.uses)})
	const want = "2 failed at a site with no running box, 3 with no floor copy in reach, and 1 "
	if err != nil || !slices.ContainsFunc(findings.Notes, func(note string) bool { return strings.Contains(note, want) }) {
		t.Errorf("got %q and %v", findings.Notes, err)
	}
}
