package figures_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/history"
)

func TestAScreenWaitsForTheSlowestOfOneClientsReads(t *testing.T) {
	by := func(client int64, due, wait time.Duration) history.Row {
		row := read("a-0", wait)
		row.Client = client
		row.Due = due
		return row
	}
	rows := []history.Row{by(1, 0, 2*ms), by(2, 5*ms, 10*ms), by(1, 10*ms, 70*ms), by(1, 20*ms, 3*ms), by(1, 5000*ms, 4*ms)}
	expect(t, compute(t, history.Timeline{}, rows, nil).Total, `"screens":3,"screen_wait_ms":{"mean":28,"p50":10,"p99":70`)

	rows[3].Outcome = history.Refused
	expect(t, compute(t, history.Timeline{}, rows, nil).Total, `"screens":3,"screen_wait_ms":{"mean":7,"p50":10,"p99":null`)
}
