package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"harborline.example/tidewater/lab/bench/history"
)

// The project's targets against the peers.
const (
	eachP99Ratio = 0.6
	meanP99Ratio = 0.4
	// guardRatio is how much worse anything else may be, to pay for a better p99.
	guardRatio = 1.1
	// Below these, nobody would notice the difference.
	negligibleP99Ms         = 5
	negligibleFailedPercent = 0.01
	mostStalePercent        = 1
)

// rivals are who a contender is held against: the peers, or without them the first contender.
func (c contest) rivals() (rivals []entry, peers bool) {
	rivals = slices.DeleteFunc(slices.Clone(c.entries), func(e entry) bool { return !e.isPeer() })
	if len(rivals) > 0 && len(rivals) < len(c.entries) {
		return rivals, true
	}
	return c.entries[:1], false
}

// best is a rival that has no figure, if there is one: it might have been the best, so no ratio can be given.
func best(entries []entry, of func(*run) float64) entry {
	return slices.MinFunc(entries, func(a, b entry) int { return cmp.Compare(a.median(of), b.median(of)) })
}

// verdict holds one contender against its rivals on every workload. ok is false if it is nowhere anything but a rival.
func (r *Report) verdict(label string) (t table, ok bool) {
	t = table{
		Title:  label,
		Note:   "Medians of the runs that count, and their ratio to the rival's. There is no ratio while any rival has no such run.",
		Header: []string{"workload", "riders", "rival", "p99 ms", "finish p99 ms", "worst site p99 ms", "failed %", "stale %", "between sites MB"},
	}
	var p99s, finishes, worsts, bytes []float64
	targets := false
	allNegligible := true
	for _, c := range r.contests {
		rivals, peers := c.rivals()
		is := func(e entry) bool { return e.label() == label }
		i := slices.IndexFunc(c.entries, is)
		if i < 0 || slices.ContainsFunc(rivals, is) {
			continue
		}
		e := c.entries[i]
		fastest := best(rivals, liveP99)
		against := func(rival entry, of func(*run) float64, limit, negligible float64, ratios *[]float64) cell {
			ours := e.median(of)
			theirs := rival.median(of)
			text := number(ours) + " / " + number(theirs)
			if ratios != nil {
				*ratios = append(*ratios, ours/theirs)
				text += " = " + times(ours/theirs)
			}
			return cell{text, peers && ours >= negligible && ours > limit*theirs}
		}
		stale := e.median(stalePercent)
		t.Rows = append(t.Rows, []cell{
			{Text: c.workload}, {Text: ridersOf(slices.Concat(e, fastest))}, {Text: fastest.label()},
			against(fastest, liveP99, eachP99Ratio, negligibleP99Ms, &p99s),
			against(best(rivals, finishP99), finishP99, guardRatio, 0, &finishes),
			against(best(rivals, worstSiteP99), worstSiteP99, guardRatio, 0, &worsts),
			against(best(rivals, failedPercent), failedPercent, guardRatio, negligibleFailedPercent, nil),
			{number(stale), peers && stale > mostStalePercent},
			against(fastest, intersiteMB, guardRatio, 0, &bytes),
		})
		targets = targets || peers
		allNegligible = allNegligible && e.median(liveP99) < negligibleP99Ms
	}
	if targets {
		t.Note += fmt.Sprintf(" The rival is the peer with the better p99; finish, worst site and failed are held against whichever peer did better there."+
			" ✗ misses a target: a p99 of %v× on each workload and %v× in the mean (or under %v ms); %v× for the rest (or under %v%% failed); %v%% stale outside cuts.",
			eachP99Ratio, meanP99Ratio, negligibleP99Ms, guardRatio, negligibleFailedPercent, mostStalePercent)
	}
	mean := func(ratios []float64) cell { return cell{Text: times(geometricMean(ratios))} }
	if len(t.Rows) > 1 {
		p99 := mean(p99s)
		p99.Miss = targets && !allNegligible && geometricMean(p99s) > meanP99Ratio
		t.Rows = append(t.Rows, []cell{{Text: "geometric mean"}, {}, {}, p99, mean(finishes), mean(worsts), {}, {}, mean(bytes)})
	}
	return t, len(t.Rows) > 0
}

// ridersOf names the protocols that some runs' clients spoke. A fair comparison has one.
func ridersOf(runs []*run) string {
	var names []string
	for _, r := range runs {
		name := "HTTP/1.1"
		if r.Riders == history.H2 {
			name = "HTTP/2 over TLS"
		}
		if r.Radio != "" {
			name += ", on radio links of " + r.Radio
		}
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return strings.Join(names, " against ")
}

func times(ratio float64) string {
	if math.IsNaN(ratio) || math.IsInf(ratio, 0) {
		return number(ratio)
	}
	return fmt.Sprintf("%.2f×", ratio)
}
