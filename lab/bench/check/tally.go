package check

import (
	"fmt"
	"maps"
	"slices"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/usage"
)

// A large run may break one promise millions of times, and only the first few are listed. So a note says how many were
// of each kind, and in what state the machine was whose box was asked. No state excuses any.

// A Kind tells apart violations of the fourth promise. Any other's is its promise.
type Kind string

const (
	oldVersion   Kind = "visible (an old version)"
	falseAbsence Kind = "visible (a 404)"
	notServed    Kind = "visible (not served)"
)

// leastSpare of a machine's time was idle, if its boxes had CPU to spare.
const leastSpare = 0.15

// A machineState completes "on machines that".
type machineState string

func stateOf(r history.Record) machineState {
	at := slices.IndexFunc(r.Stages, func(s history.Stage) bool { return s.Name == "playing" })
	switch {
	case at < 0 || r.Stages[at].Split == usage.Split{}:
		return "were not measured"
	case r.Stages[at].Split.Stolen > usage.MostStolen:
		return "were robbed"
	case r.Stages[at].Split.Idle < leastSpare:
		return "were full"
	}
	return "had CPU to spare"
}

// A tally counts violations.
type tally map[Kind]map[machineState]int

func (t tally) add(kinds map[Kind]int, state machineState) {
	for kind, count := range kinds {
		if t[kind] == nil {
			t[kind] = map[machineState]int{}
		}
		t[kind][state] += count
	}
}

func (t tally) notes() (notes []string) {
	for _, kind := range slices.Sorted(maps.Keys(t)) {
		for _, state := range slices.Sorted(maps.Keys(t[kind])) {
			notes = append(notes, fmt.Sprintf("violations of %s, on machines that %s: %d", kind, state, t[kind][state]))
		}
	}
	return notes
}
