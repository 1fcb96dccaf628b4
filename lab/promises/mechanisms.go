//go:build linux

package main

import (
	"fmt"
	"strconv"
	"strings"
)

// printMechanisms shows whether the run used standing orders, relays and splices. Nothing is judged by it.
func (t *trial) printMechanisms() {
	totals := map[string]float64{}
	for _, b := range t.net.where(func(b *box) bool { return b.up.Load() }) {
		var metrics string
		t.net.ask(b, "GET", "/metrics", nil, &metrics)
		for line := range strings.SplitSeq(metrics, "\n") {
			name, text, _ := strings.Cut(line, " ")
			value, _ := strconv.ParseFloat(text, 64)
			totals[strings.TrimPrefix(name, "tidewater_")] += value
		}
	}
	fmt.Printf("%6.1f s  since they last started, the boxes have had %.0f MB by standing orders, relayed %.0f calls, and spliced %.0f MB\n",
		t.rec.now(), totals["orders_received_bytes_total"]/1e6, totals["peer_relayed_calls_total"], totals["home_spliced_bytes_total"]/1e6)
}
