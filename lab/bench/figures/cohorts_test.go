package figures_test

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/figures"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// published is a put of b/k that took 50 ms.
func published(version uint64, acknowledged time.Duration) history.Row {
	return history.Row{Op: workload.Put, Object: "b/k", Phase: "day", Outcome: history.OK, Version: version, Due: acknowledged - 50*ms, Finish: 50 * ms}
}

func readAt(due time.Duration, version uint64) history.Row {
	row := read("a-0", ms)
	row.Due = due
	row.Version = version
	return row
}

func TestStalenessCountsFromTheFirstVersionThatWasMissed(t *testing.T) {
	failed := readAt(5000*ms, 0)
	failed.Outcome = history.Refused
	rows := []history.Row{
		published(2, 100*ms), published(5, 200*ms), published(3, 300*ms), // version 3 was overtaken
		readAt(350*ms, 1), readAt(350*ms, 3), readAt(210*ms, 2), readAt(400*ms, 5), readAt(99*ms, 1), failed,
	}
	expect(t, compute(t, history.Timeline{}, rows, nil).Total, `"reads":6,"failed":1,"stale":3,"stale_ms":{"p50":150,"p99":250,"max":250},"wait_ms"`)
}

func TestStalenessIsNullWithNoStaleRead(t *testing.T) {
	expect(t, compute(t, history.Timeline{}, []history.Row{readAt(0, 1)}, nil).Phases["day"].StaleFor, `{"p50":null,"p99":null,"max":null}`)
}

func TestAReadsAgeCountsFromTheNewestVersionsAcknowledgementWhateverItGot(t *testing.T) {
	for due, want := range map[time.Duration]string{
		949 * ms:    "not in this run",
		950 * ms:    "being published",
		1000 * ms:   "under 0.1 s",
		1100 * ms:   "0.1 to 0.3 s",
		1999 * ms:   "0.3 to 1 s",
		2000 * ms:   "under 0.1 s",
		3010 * ms:   "1 to 3 s", // the late ack of version 3 is no news
		5000 * ms:   "3 to 10 s",
		12_000 * ms: "10 s or more",
	} {
		rows := []history.Row{published(2, 1000*ms), published(4, 2000*ms), published(3, 3000*ms), readAt(due, 1)}
		ages := compute(t, history.Timeline{}, rows, nil).Total.Ages
		if len(ages) != 1 || ages[0].Name != want || ages[0].Reads != 1 {
			t.Errorf("a read at %v is in %+v, and not in %q", due, ages, want)
		}
	}
}

func TestAClassIsABucketAndAnExtension(t *testing.T) {
	var rows []history.Row
	for i, name := range []string{"live/a/1.ts", "live/b/2.TS", "live/3.ts", "live/a/index.m3u8", "b/v1.2/k", "b/part.0001", "b/k.deadbeef", "b/k."} {
		rows = append(rows, read("a-0", time.Duration(i+1)*ms))
		rows[i].Object = name
	}
	rows[2].Outcome = history.Unscored
	report := compute(t, history.Timeline{}, rows, nil)
	var got []string
	for _, class := range report.Total.Classes {
		got = append(got, fmt.Sprintf("%s %d+%d %v", class.Name, class.Reads, class.Unscored, *class.Wait.P99))
	}
	if want := []string{"b/* 4+0 8", "live/*.ts 2+1 2", "live/*.m3u8 1+0 4"}; !slices.Equal(got, want) {
		t.Errorf("the classes are %q, and not %q", got, want)
	}
	var text strings.Builder
	report.Summarise(&text)
	if !strings.Contains(text.String(), "live/*.m3u8") {
		t.Errorf("the summary has no classes:\n%s", &text)
	}
}

// busyDay has three names that are rewritten, and reads of them that are up to a few versions behind. Its times are
// small multiples of 1,024 µs, which a summary does not round.
func busyDay() (puts, gets []history.Row) {
	rng := rand.New(rand.NewPCG(1, 2))
	const tick = 1024 * time.Microsecond
	for i := range 300 {
		put := published(uint64(i+1), time.Duration(100+10*i)*tick)
		put.Object = []string{"live/index.m3u8", "feeds/a.json", "feeds/b.json"}[i%3]
		puts = append(puts, put)
		for range 5 {
			get := readAt(put.End()+time.Duration(rng.IntN(30))*tick, uint64(max(1, i+1-3*rng.IntN(3))))
			get.Object = put.Object
			get.Wait = time.Duration(1+rng.IntN(100)) * tick
			get.Outcome = []history.Outcome{history.OK, history.OK, history.OK, history.Unscored}[rng.IntN(4)]
			gets = append(gets, get)
		}
	}
	return puts, gets
}

func recordOf(t *testing.T, table history.Table[history.Row], rows []history.Row) history.Record {
	dir := t.TempDir()
	w, err := table.Create(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range rows {
		w.Write(row)
	}
	w.Close()
	return history.Record{Details: table.Read(dir), Probes: func(func(history.Row, error) bool) {}}
}

func expectSameParts(t *testing.T, got, want *figures.Report) {
	t.Helper()
	parts := func(f figures.Figures) string {
		text, _ := json.Marshal([]any{f.Stale, f.StaleFor, f.Classes, f.Ages})
		return string(text)
	}
	if want.Total.Stale == 0 || parts(got.Total) != parts(want.Total) {
		t.Errorf("got %s\nwant %s", parts(got.Total), parts(want.Total))
	}
}

func TestStalenessClassesAndAgesNeedOnlyTheHistory(t *testing.T) {
	rows := slices.Concat(busyDay())
	got, err := figures.Compute(recordOf(t, history.Requests(), rows))
	if err != nil {
		t.Fatal(err)
	}
	expectSameParts(t, got, compute(t, history.Timeline{}, rows, nil))
}

func TestStalenessClassesAndAgesSurviveSummingUpOnSeveralMachines(t *testing.T) {
	puts, gets := busyDay()
	records := []history.Record{recordOf(t, history.Details(), slices.Concat(puts, gets[:700])), recordOf(t, history.Details(), gets[700:])}
	shares := make([]figures.Share, len(records))
	for i := range records {
		share, err := figures.Sum(i, records...)
		if err != nil {
			t.Fatal(err)
		}
		var file bytes.Buffer
		if err := gob.NewEncoder(&file).Encode(share); err != nil {
			t.Fatal(err)
		}
		if err := gob.NewDecoder(&file).Decode(&shares[i]); err != nil {
			t.Fatal(err)
		}
	}
	got, err := figures.Combine(shares, records...)
	if err != nil {
		t.Fatal(err)
	}
	expectSameParts(t, got, compute(t, history.Timeline{}, slices.Concat(puts, gets), nil))
}
