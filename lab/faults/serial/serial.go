// Package serial judges whether a record of calls to a service is strictly serialisable. It shares no code with a box.
//
// Every write adds its call's ID to a collection, and every read shows which IDs a collection had. So a reader comes after the writers that
// it saw and before the others, and a call comes after all that were answered before it began. The record holds if those orders have no cycle.
package serial

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// An Outcome is what a client could tell of its call, after any retries under one key.
type Outcome int

const (
	InDoubt Outcome = iota
	Acknowledged
	Refused
)

// A Call is one transaction. Its ID is its index in the History.
type Call struct {
	Began, Ended time.Duration
	Outcome      Outcome
	// AddsTo names collections. Saw has what it found in some before its own writes, if it was acknowledged.
	AddsTo []string
	Saw    map[string][]int
}

// A Collection is as it was found once all calls had ended.
type Collection struct {
	IDs []int
	// IsOrdered is set if IDs are in the order of their writes.
	IsOrdered bool
}

// A History is all the calls, and what they left.
type History struct {
	Calls []Call
	Final map[string]Collection
}

// A Rule is one that a History can break.
type Rule string

const (
	Kept    Rule = "kept"    // an acknowledged call's writes are all there
	Whole   Rule = "whole"   // any other's are all there, or none is
	Once    Rule = "once"    // none is there twice
	Honest  Rule = "honest"  // none is there that was refused, or never sent
	Lasting Rule = "lasting" // what was read is there, in that order
	Ordered Rule = "ordered" // one order of the calls explains every read, and agrees with the clock
)

// A Violation is one breach.
type Violation struct {
	Rule Rule
	What string
}

type judging struct {
	History
	order      graph
	violations []Violation
}

// Judge lists all that is wrong with a history, but only one cycle.
func Judge(h History) []Violation {
	j := &judging{History: h, order: graph{}}
	for name, final := range h.Final {
		j.collection(name, final)
	}
	for id, call := range h.Calls {
		j.writes(id, call)
		for name, saw := range call.Saw {
			j.read(id, name, saw)
		}
	}
	j.clock()
	if cycle := j.order.cycle(); cycle != nil {
		j.breach(Ordered, "%q", cycle)
	}
	return j.violations
}

func (j *judging) breach(rule Rule, format string, args ...any) {
	j.violations = append(j.violations, Violation{Rule: rule, What: fmt.Sprintf(format, args...)})
}

func (j *judging) collection(name string, final Collection) {
	for i, id := range final.IDs {
		switch {
		case id < 0 || id >= len(j.Calls) || !slices.Contains(j.Calls[id].AddsTo, name):
			j.breach(Honest, "%s has %d, which nobody sent", name, id)
		case j.Calls[id].Outcome == Refused:
			j.breach(Honest, "%s has %d, which was refused", name, id)
		case slices.Contains(final.IDs[:i], id):
			j.breach(Once, "%s has %d twice", name, id)
		case final.IsOrdered && i > 0:
			j.order.add(final.IDs[i-1], id, "the order of "+name)
		}
	}
}

func (j *judging) writes(id int, call Call) {
	missing := slices.DeleteFunc(slices.Clone(call.AddsTo), func(name string) bool { return slices.Contains(j.Final[name].IDs, id) })
	switch {
	case len(missing) == 0:
	case call.Outcome == Acknowledged:
		j.breach(Kept, "%d was acknowledged, and is not in %v", id, missing)
	case len(missing) < len(call.AddsTo):
		j.breach(Whole, "%d wrote to %v, and is not in %v", id, call.AddsTo, missing)
	}
}

func (j *judging) read(id int, name string, saw []int) {
	final := j.Final[name]
	var lasting []int
	for _, writer := range final.IDs {
		if slices.Contains(saw, writer) {
			lasting = append(lasting, writer)
			j.order.add(writer, id, "being seen in "+name)
		} else if writer != id {
			j.order.add(id, writer, "not seeing it in "+name)
		}
	}
	if len(lasting) != len(saw) || final.IsOrdered && !slices.Equal(lasting, saw) {
		j.breach(Lasting, "%d saw %v in %s, which ended as %v", id, saw, name, final.IDs)
	}
}

// clock threads the calls' beginnings and acknowledgements on a chain of moments, which have negative numbers. A call in doubt has no end.
func (j *judging) clock() {
	type event struct {
		at    time.Duration
		id    int
		isEnd bool
	}
	var events []event
	for id, call := range j.Calls {
		events = append(events, event{at: call.Began, id: id})
	}
	for id, call := range j.Calls {
		if call.Outcome == Acknowledged {
			events = append(events, event{at: call.Ended, id: id, isEnd: true})
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	for i, e := range events {
		moment := -1 - i
		j.order.add(moment, moment-1, "")
		if e.isEnd {
			j.order.add(e.id, moment, "its answer")
		} else {
			j.order.add(moment, e.id, "its start")
		}
	}
}
