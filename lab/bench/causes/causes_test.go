package causes

import (
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

func TestEachSlowReadIsGivenItsCause(t *testing.T) {
	const ms = time.Millisecond
	w := &workload.Workload{
		Sites: []workload.Site{{Name: "a", UplinkMbit: 1000, BoxMbit: 1000}, {Name: "b", UplinkMbit: 1000, BoxMbit: 1000, LossPct: 1}},
		RTTs:  []workload.RTT{{A: "a", B: "a", Time: 2 * ms}, {A: "b", B: "b", Time: 2 * ms}, {A: "a", B: "b", Time: 40 * ms}},
	}
	var rows []history.Row
	var want []Cause
	read := func(cause Cause, due time.Duration, client int64, box, span string, wait time.Duration) *history.Row {
		rows = append(rows, history.Row{Due: due * ms, Op: workload.Get, Client: client, Box: box, FirstFrom: box, Object: "films/f", Range: span,
			Version: 1, Bytes: 1000, Wait: wait * ms, Finish: wait * ms, Outcome: history.OK, Live: true, Tries: 1})
		want = append(want, cause)
		return &rows[len(rows)-1]
	}
	read(FirstAnywhere, 0, 1, "a-0", "0-999", 45)
	read(FirstInSite, 10, 2, "a-1", "0-999", 35) // the site's first is still on its way
	read(FirstInSite, 100, 3, "b-0", "0-999", 45)
	read(NextRange, 200, 1, "b-0", "1000-1999", 45) // the client has moved
	read(Seek, 300, 1, "a-0", "5000-5999", 45)
	read(Seek, 400, 4, "a-0", "6000-6999", 45) // follows another client's
	read(InSite, 500, 5, "a-1", "0-999", 3)
	read(Queue, 600, 6, "a-1", "0-999", 20) // too soon to have left the site
	stalled := read(Queue, 700, 7, "a-1", "0-999", 45)
	stalled.Source = "box"
	stalled.FirstByte = 44 * ms
	read(Dropped, 750, 7, "a-1", "0-999", 45).Source = "box" // only its first bytes were kept
	read(Dropped, 760, 7, "a-1", "0-999", 45).Tries = 2      // its tail stalled
	read(Dropped, 800, 8, "a-1", "0-999", 45)
	read(FirstAnywhere, 900, 9, "a-1", "0-999", 45).Version = 2
	read(Queue, 1000, 10, "a-1", "8000-8999", 300)
	read(Loss, 1050, 10, "b-0", "8000-8999", 300)
	read(Lab, 1100, 11, "a-1", "0-999", 45).Late = 30 * ms
	read(Fault, 1200, 12, "a-1", "0-999", 1045).Tries = 2

	backwards := func(yield func(history.Row, error) bool) {
		for i := len(rows) - 1; i >= 0 && yield(rows[i], nil); i-- {
		}
	}
	got, err := Explain(w, rows, backwards)
	if err != nil {
		t.Fatal(err)
	}
	for i, row := range rows {
		if got[i] != want[i] {
			t.Errorf("the read at %v: %q, and not %q", row.Due, got[i], want[i])
		}
	}
}
