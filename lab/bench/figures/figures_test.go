package figures_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/figures"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

const ms = time.Millisecond

func read(box string, wait time.Duration) history.Row {
	return history.Row{
		Op:      workload.Get,
		Box:     box,
		Object:  "b/k",
		Phase:   "day",
		Outcome: history.OK,
		Version: 1,
		Bytes:   10,
		Wait:    wait,
		Finish:  wait,
		Live:    true,
	}
}

// compute takes the rows through their files, as a run does.
func compute(t *testing.T, timeline history.Timeline, rows, probes []history.Row) *figures.Report {
	dir := t.TempDir()
	for table, rows := range map[*history.Table[history.Row]][]history.Row{new(history.Details()): rows, new(history.Probes()): probes} {
		w, err := table.Create(dir)
		if err != nil {
			t.Fatal(err)
		}
		for _, row := range rows {
			w.Write(row)
		}
		w.Close()
	}
	report, err := figures.Compute(history.Record{Timeline: timeline, Details: history.Details().Read(dir), Probes: history.Probes().Read(dir)})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func expect(t *testing.T, got any, want ...string) {
	t.Helper()
	text, _ := json.Marshal(got)
	for _, part := range want {
		if !strings.Contains(string(text), part) {
			t.Errorf("no %s in %s", part, text)
		}
	}
}

func TestPercentilesAreByNearestRankAndFailuresWaitForEver(t *testing.T) {
	var rows []history.Row
	for i := range 200 {
		rows = append(rows, read([]string{"a-0", "b-0"}[i/100], time.Duration(i+1)*ms))
	}
	rows[199].Outcome = history.Timeout
	rows[199].Live = false
	unscored := read("a-0", time.Hour)
	unscored.Outcome = history.Unscored
	expect(t, compute(t, history.Timeline{}, append(rows, unscored), nil).Total, `"reads":200,"failed":1,`,
		`"wait_ms":{"mean":100,"p50":100,"p99":198,"p999":null}`, `"live_wait_ms":{"mean":100,"p50":100,"p99":198,"p999":199}`,
		`"worst_site_p99_ms":199,"worst_site":"b"`)
}

func TestFinishIsOfLiveReadsOver256000Bytes(t *testing.T) {
	rows := []history.Row{read("a-0", 1*ms), read("a-0", 2*ms), read("a-0", 3*ms)}
	rows[0].Bytes = 256_000
	rows[1].Bytes = 256_001
	rows[2].Bytes = 300_000
	rows[1].Finish = 7125 * time.Microsecond
	rows[2].Live = false
	expect(t, compute(t, history.Timeline{}, rows, nil).Total, `"finish_ms":{"mean":7.125,"p50":7.125,"p99":7.125,"p999":7.125}`)
}

func TestAReadIsStaleOnlyIfItWasDueAfterTheAcknowledgement(t *testing.T) {
	put := history.Row{Op: workload.Put, Object: "b/k", Phase: workload.Warmup, Outcome: history.OK, Version: 2, Due: 10 * ms, Finish: 5 * ms}
	before := read("a-0", 9*ms)
	after := read("a-0", ms)
	fresh := read("a-0", ms)
	before.Due = 14 * ms
	after.Due = 15 * ms
	fresh.Due = 16 * ms
	fresh.Version = 2
	expect(t, compute(t, history.Timeline{}, []history.Row{put, before, after, fresh}, nil).Total, `"stale":1,`, `"publishes":0,`)
}

func TestTheTotalLeavesOutTheWarmupExceptForIntersiteBytes(t *testing.T) {
	early := read("a-0", ms)
	early.Phase = workload.Warmup
	report := compute(t, history.Timeline{Samples: []history.Sample{
		{Phase: workload.Warmup, IntersiteBytes: 100, CPUSeconds: 5, PeakRSSMB: 90},
		{Phase: "day", IntersiteBytes: 20, CPUSeconds: 1, PeakRSSMB: 30},
	}}, []history.Row{early, read("a-0", ms)}, nil)
	expect(t, report.Total, `"reads":1,`, `"served_bytes":10,"intersite_bytes":120,"cpu_s":1,"peak_rss_mb":30`)
	expect(t, report.Phases["day"], `"intersite_bytes":20,`)
}

func TestVisibilityWaitsForTheLastBox(t *testing.T) {
	probe := func(op workload.Op, box string, end time.Duration) history.Row {
		return history.Row{Op: op, Client: 1, Box: box, Object: history.ProbeName, Phase: "day", Outcome: history.OK, Publish: 1, Finish: end}
	}
	probes := []history.Row{probe(workload.Put, "a-0", 30*ms), probe(workload.Get, "b-0", 250*ms), probe(workload.Get, "a-0", 31*ms)}
	expect(t, compute(t, history.Timeline{}, nil, probes).Total, `"visible_ms":{"p50":220,"p99":220,"max":220}`)
}

func TestProbesThatTimedNothingAreCounted(t *testing.T) {
	probe := func(number int64, op workload.Op, outcome history.Outcome) history.Row {
		return history.Row{Op: op, Client: number, Box: "a-0", Object: history.ProbeName, Phase: "day", Outcome: outcome}
	}
	probes := []history.Row{probe(1, workload.Put, history.OK), probe(1, workload.Get, history.OK),
		probe(2, workload.Put, history.Skipped), probe(3, workload.Put, history.Refused), probe(4, workload.Put, history.OK)}
	expect(t, compute(t, history.Timeline{}, nil, probes).Total, `"probes":4,"probes_skipped":3`)
}

func TestAProbeThatAnEarlierOneOvertookIsVisibleOnceThatIs(t *testing.T) {
	for version, want := range map[uint64]string{8: `"max":220`, 6: `"max":null`} {
		put := history.Row{
			Op:      workload.Put,
			Client:  2,
			Box:     "a-0",
			Object:  history.ProbeName,
			Phase:   "day",
			Outcome: history.OK,
			Publish: 2,
			Version: 7,
			Finish:  30 * ms,
		}
		get := put
		get.Op = workload.Get
		get.Box = "b-0"
		get.Publish = 1
		get.Version = version
		get.Finish = 250 * ms
		expect(t, compute(t, history.Timeline{}, nil, []history.Row{put, get}).Total.Visible, want)
	}
}

func TestALateLabSaysSo(t *testing.T) {
	row := read("a-0", 9*ms)
	expect(t, compute(t, history.Timeline{}, []history.Row{row}, nil).Lab, `"bottleneck":false`)
	row.Late = 5 * ms
	expect(t, compute(t, history.Timeline{}, []history.Row{row}, nil).Lab, `"bottleneck":true`, "the player was 5.0 ms late")
}
