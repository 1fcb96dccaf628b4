package figures

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// summariseAhead says how much each of placement's rules fetched ahead, and how much of that was read.
func (r *Report) summariseAhead(out io.Writer) {
	const (
		aheadFamily = "tidewater_placement_ahead_bytes_total"
		readFamily  = "tidewater_placement_ahead_read_bytes_total"
	)
	var allAhead, allRead float64
	var rules string
	for _, series := range slices.Sorted(maps.Keys(r.Counters)) {
		labels, isAhead := strings.CutPrefix(series, aheadFamily)
		ahead := r.Counters[series]
		if !isAhead || ahead == 0 {
			continue
		}
		read := r.Counters[readFamily+labels]
		allAhead += ahead
		allRead += read
		if rule, ok := strings.CutPrefix(labels, `{rule="`); ok {
			rules += fmt.Sprintf("; %s %.1f, %.0f%%", strings.TrimSuffix(rule, `"}`), ahead/1e6, 100*read/ahead)
		}
	}
	if allAhead > 0 {
		fmt.Fprintf(out, "Fetched ahead, by the boxes' own count: %.1f MB, of which %.0f%% were read%s\n", allAhead/1e6, 100*allRead/allAhead, rules)
	}
}
