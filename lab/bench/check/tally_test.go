package check_test

import (
	"slices"
	"testing"

	"harborline.example/tidewater/lab/bench/check"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/usage"
	"harborline.example/tidewater/lab/bench/workload"
)

func TestViolationsAreCountedByKindAndByTheStateOfTheirMachine(t *testing.T) {
	record := func(s *scene, split usage.Split) history.Record {
		var rows []history.Row
		for _, row := range s.rows {
			rows = append(rows, *row)
		}
		timeline := history.Timeline{AuditedUntilMs: 300_000, Stages: []history.Stage{{Name: "playing", Split: split}}}
		return history.Record{Timeline: timeline, Details: stream(rows), Probes: stream[history.Row](nil), Sightings: stream(s.sightings), DiskUses: stream(s.uses)}
	}
	roomy := newScene()
	roomy.publish(10, 2)
	roomy.get(30, "b-0", 1)
	full := new(scene)
	for i := range 30 {
		full.fail(float64(40+i), "c-0", history.Refused).Client += 100
	}
	findings, err := check.Run([]workload.Site{{Name: "a", DiskMB: 1}}, record(roomy, usage.Split{Idle: 0.5}), record(full, usage.Split{Idle: 0.05}))
	for _, want := range []string{
		"violations of visible (an old version), on machines that had CPU to spare: 1",
		"violations of visible (not served), on machines that were full: 30",
	} {
		if err != nil || !slices.Contains(findings.Notes, want) {
			t.Errorf("%q is not among %q: %v", want, findings.Notes, err)
		}
	}
}
