package version

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

// A history is a catalogue of one name, with a letter for each version from 1: p is published, d deleted, r erased,
// and g given up by a recovery. x is another name's entry.
type history string

func (h history) Position() object.Version { return object.Version(len(h)) }

func (h history) Forgotten(object.Name) object.Version { return 0 }

func (h history) GivenUp(v object.Version) bool { return v > 0 && v <= h.Position() && h[v-1] == 'g' }

func (h history) At(name object.Name, v object.Version) (object.Record, bool) {
	if name != "b/map" || v == 0 || v > h.Position() || strings.Contains("rgx", string(h[v-1])) {
		return object.Record{}, false
	}
	return object.Record{Name: "b/map", Version: v, Previous: v - 1, Deleted: h[v-1] == 'd'}, true
}

func (h history) Newest(object.Name) (object.Record, bool) {
	return h.At("b/map", object.Version(len(strings.TrimRight(string(h), "gx"))))
}

func describe(s Step) string {
	switch s.Action {
	case Serve:
		return fmt.Sprint("serve ", s.Record.Version, map[bool]string{true: " stale"}[s.Stale])
	case Seek:
		return fmt.Sprint("seek ", s.Record.Version)
	case Refuse:
		if r := object.AsRefusal(s.Err); r.Reason == object.NotFound {
			return fmt.Sprint("not found ", r.Version, map[bool]string{true: " stale"}[r.Stale])
		}
		return "not now"
	}
	return map[Action]string{Wait: "wait", Await: "await", Confirm: "confirm"}[s.Action]
}

// A read is played a line at a time: something is learnt, and the next step is checked.
type read struct {
	Query
	Evidence
	history
}

type line struct {
	learn func(*read)
	want  string
}

func begins(*read) {}

func waited(wall, listened time.Duration) func(*read) {
	return func(r *read) { r.Waited = Age{wall, listened} }
}

func after(d time.Duration) func(*read) { return waited(d, d) }

func hears(h history) func(*read) { return func(r *read) { r.history = h } }

func catchesUp(h history) func(*read) {
	return func(r *read) {
		r.history = h
		r.Fresh = true
	}
}

func misses(v object.Version) func(*read) {
	return func(r *read) { r.Miss(Step{Record: object.Record{Version: v}}, false) }
}

func isTold(o Opinion) func(*read) { return func(r *read) { r.Opinion = o } }

// stalls is a fetch that was allowed so long, and brought nothing.
func stalls(v object.Version, allowed time.Duration) func(*read) {
	return func(r *read) { r.Miss(Step{Record: object.Record{Version: v}, Within: allowed}, true) }
}

func has(v object.Version) func(*read) { return func(r *read) { r.OnBox = v } }

func seeks(r *read) { r.Sought = true }

func finds(s Search) func(*read) { return func(r *read) { r.Search = &s } }

func TestScripts(t *testing.T) {
	const s = time.Second
	fresh := Evidence{Fresh: true}
	behind := func(awake time.Duration) Evidence { return Evidence{LagSigns: LagSigns{Advertised: 2, Awake: awake}} }
	starved := Evidence{LagSigns: LagSigns{Starved: true}}
	lastPeerAhead := func(wall, listened time.Duration) func(*read) {
		return func(r *read) { r.LastPeerAhead = Age{wall, listened} }
	}
	for name, c := range map[string]struct {
		read
		script []line
	}{
		"a fresh box serves the newest": {read{Query: Query{}, Evidence: fresh, history: "pp"}, []line{{begins, "serve 2"}}},
		"a cut-off box serves it marked stale": {read{
			Query:    Query{},
			Evidence: Evidence{},
			history:  "pp",
		}, []line{{begins, "serve 2 stale"}}},
		"a deletion is a version":      {read{Query: Query{}, Evidence: fresh, history: "pd"}, []line{{begins, "not found 2"}}},
		"and is marked stale like one": {read{Query: Query{}, Evidence: Evidence{}, history: "pd"}, []line{{begins, "not found 2 stale"}}},

		"a box that has heard that it is behind waits": {read{Query: Query{}, Evidence: behind(time.Hour), history: "p"}, []line{
			{begins, "wait"}, {after(8 * s), "wait"}, {catchesUp("pp"), "serve 2"}}},
		"but not for a name that has not changed": {read{Query: Query{}, Evidence: behind(time.Hour), history: "p"}, []line{
			{begins, "wait"}, {isTold(Unchanged), "serve 1 stale"}}},
		"unless it doesn't know the name, which catching up would turn into a 404": {read{Query: Query{}, Evidence: behind(time.Hour), history: "x"}, []line{
			{isTold(Unchanged), "wait"}, {catchesUp("xx"), "confirm"}}},
		"or the client has seen further": {read{Query: Query{MinPosition: 2}, Evidence: behind(time.Hour), history: "p"}, []line{
			{isTold(Unchanged), "wait"}, {after(2 * s), "wait"}, {catchesUp("px"), "serve 1"}}},
		"or it finds no copy, since the entries may say where they have gone": {read{Query: Query{}, Evidence: behind(time.Hour), history: "pp"}, []line{
			{func(r *read) { r.Advertised = 3 }, "wait"}, {isTold(Unchanged), "serve 2 stale"}, {misses(2), "wait"}, {after(9 * s), "seek 2"}}},
		"and for one that has, no longer than the promise": {read{Query: Query{}, Evidence: behind(time.Hour), history: "p"}, []line{
			{isTold(Changed), "wait"}, {after(10 * s), "not now"}}},
		"one that gets neither entries nor an opinion refuses, until it is cut off": {read{Query: Query{}, Evidence: behind(time.Hour), history: "p"}, []line{
			{after(8 * s), "wait"}, {after(9 * s), "not now"}, {func(r *read) { r.Advertised = 0 }, "serve 1 stale"}}},
		"nor for what proves not to be had": {read{Query: Query{}, Evidence: behind(time.Hour), history: "p"}, []line{
			{begins, "wait"}, {func(r *read) { r.Advertised = 0 }, "serve 1 stale"}}},
		"a box that has just started owes no new version": {read{Query: Query{}, Evidence: behind(s), history: "p"}, []line{
			{after(4 * s), "wait"}, {after(5 * s), "serve 1 stale"}}},

		"a box whose cut has just healed serves what it has, while it catches up": {read{
			Query:    Query{},
			Evidence: behind(time.Hour),
			history:  "p",
		}, []line{
			{func(r *read) { r.JustRejoined = true }, "serve 1 stale"}, {func(r *read) { r.JustRejoined = false }, "wait"}}},
		"unless it is starved, and may not have been cut off at all": {read{Query: Query{}, Evidence: starved, history: "p"}, []line{
			{func(r *read) { r.JustRejoined = true }, "wait"}}},

		"a starved box believes in a cut only once it has listened": {read{Query: Query{}, Evidence: starved, history: "p"}, []line{
			{lastPeerAhead(time.Minute, s/2), "wait"}, {lastPeerAhead(2*s, s), "wait"}, {lastPeerAhead(3*s, s), "serve 1 stale"}}},
		"a starved box that keeps hearing of fresher ones refuses": {read{Query: Query{}, Evidence: starved, history: "p"}, []line{
			{func(r *read) { r.Advertised = 2 }, "wait"}, {waited(time.Minute, s), "wait"}, {waited(time.Minute, 2*s), "not now"}}},
		"but not if it only hears them talk, and none answers": {read{Query: Query{}, Evidence: starved, history: "p"}, []line{
			{waited(time.Minute, s), "wait"}, {waited(time.Minute, 2*s), "serve 1 stale"}}},
		"one that recovers goes by the ledger again": {read{Query: Query{}, Evidence: starved, history: "p"}, []line{
			{begins, "wait"}, {func(r *read) { r.Starved = false }, "serve 1 stale"}}},

		"a box that is behind its client waits": {read{
			Query:    Query{MinVersion: 2},
			Evidence: fresh,
			history:  "p",
		}, []line{{begins, "await"}, {hears("pp"), "serve 2"}}},
		"and then refuses, never with a 404": {read{
			Query:    Query{MinPosition: 2},
			Evidence: fresh,
			history:  "",
		}, []line{{begins, "await"}, {after(s), "not now"}}},

		"a client that saw what a recovery gave up waits for the next publish": {read{
			Query:    Query{MinPosition: 2},
			Evidence: fresh,
			history:  "pgx",
		}, []line{{begins, "not now"}, {hears("pgxp"), "serve 4"}}},
		"and gets no 404 meanwhile": {read{
			Query:    Query{MinPosition: 1},
			Evidence: Evidence{Fresh: true, Asked: true, Confirmed: true},
			history:  "gx",
		}, []line{{begins, "not now"}}},
		"nor when it has since seen something of the new epoch": {read{
			Query:    Query{MinVersion: 1, MinPosition: 2},
			Evidence: Evidence{Fresh: true, Asked: true, Confirmed: true},
			history:  "gx",
		}, []line{{begins, "not now"}}},
		"one that saw only what was kept is served": {read{
			Query:    Query{MinPosition: 2},
			Evidence: fresh,
			history:  "pxgx",
		}, []line{{begins, "serve 1"}}},

		"a 404 is confirmed": {read{Query: Query{}, Evidence: fresh, history: ""}, []line{
			{begins, "confirm"}, {func(r *read) { r.Asked = true }, "not now"}, {func(r *read) { r.Confirmed = true }, "not found 0"}}},
		"a cut-off box can't say that a name is unknown": {read{
			Query:    Query{},
			Evidence: Evidence{},
			history:  "",
		}, []line{{begins, "not now"}}},

		"a miss alone is no evidence of a cut": {read{Query: Query{}, Evidence: fresh, history: "pp"}, []line{
			{misses(2), "seek 2"}, {finds(Search{Found: 2}), "serve 2"}}},
		"a search is": {read{Query: Query{}, Evidence: fresh, history: "ppp"}, []line{
			{misses(3), "seek 3"}, {finds(Search{Found: 2}), "serve 2 stale"},
			{misses(2), "seek 3"}, {finds(Search{Found: 1}), "serve 1 stale"},
			{misses(1), "seek 3"}, {finds(Search{}), "not now"}}},
		"a busy holder is in reach": {read{
			Query:    Query{},
			Evidence: fresh,
			history:  "pp",
		}, []line{{misses(2), "seek 2"}, {finds(Search{Found: 1, Busy: true}), "not now"}}},
		"a read does not chase a name that keeps changing": {read{Query: Query{}, Evidence: fresh, history: "pp"}, []line{
			{misses(2), "seek 2"}, {hears("ppp"), "seek 2"}, {finds(Search{Found: 1}), "serve 1 stale"}}},
		"a release never brings back the version before": {read{Query: Query{}, Evidence: fresh, history: "pp"}, []line{
			{misses(2), "seek 2"}, {finds(Search{Found: 1, Erased: 3}), "await"}, {hears("prp"), "serve 3"}}},
		"unless its news can't be had": {read{Query: Query{}, Evidence: fresh, history: "pp"}, []line{
			{misses(2), "seek 2"}, {finds(Search{Found: 1, Erased: 3, Ago: s}), "serve 1 stale"}}},
		"what was found is not served across a new gap": {read{Query: Query{}, Evidence: fresh, history: "ppp"}, []line{
			{misses(3), "seek 3"}, {finds(Search{Found: 1}), "serve 1 stale"}, {hears("prp"), "not now"}}},
		"copies that keep vanishing end a read": {read{
			Query:    Query{},
			Evidence: Evidence{Fresh: true, Missed: 1, Misses: maxMisses - 1},
			history:  "p",
		}, []line{
			{begins, "seek 1"}, {misses(1), "not now"}}},

		"and so does its time": {read{Query: Query{}, Evidence: fresh, history: "p"}, []line{
			{misses(1), "seek 1"}, {after(7 * s), "seek 1"}, {waited(time.Minute, s), "seek 1"}, {waited(time.Minute, 7*s), "seek 1"}, {after(8 * s), "not now"}}},
		"which is longer on a choked uplink": {read{Query: Query{}, Evidence: Evidence{Fresh: true, LinkPatience: 10 * s}, history: "p"}, []line{
			{misses(1), "seek 1"}, {after(29 * s), "seek 1"}, {after(30 * s), "not now"}}},
		"a liar that claims every version does not cost the one on this box": {read{Query: Query{}, Evidence: fresh, history: "ppp"}, []line{
			{after(9 * s), "serve 3"}, {stalls(3, 9*s), "seek 3"}, {seeks, "not now"}, {has(1), "serve 1 stale"},
			{finds(Search{Found: 2}), "serve 2 stale"}, {stalls(2, s/2), "serve 1 stale"}, {hears("prp"), "not now"}}},
		"a fetch that had only a moment is no evidence against a holder": {read{Query: Query{}, Evidence: fresh, history: "pp"}, []line{
			{after(9 * s), "serve 2"}, {stalls(2, s/2), "seek 2"}, {seeks, "not now"}, {finds(Search{Found: 2}), "not now"}}},
		"a search that outlasts the read does not cost the version on this box": {read{Query: Query{}, Evidence: fresh, history: "pp"}, []line{
			{misses(2), "seek 2"}, {seeks, "seek 2"}, {has(1), "seek 2"}, {after(9 * s), "serve 1 stale"},
			{finds(Search{Found: 2, Erased: 3}), "await"}, {hears("prp"), "not now"}}},
		"nor does a liar's word that the next was erased": {read{Query: Query{}, Evidence: fresh, history: "ppp"}, []line{
			{after(9 * s), "serve 3"}, {stalls(3, 9*s), "seek 3"}, {has(1), "seek 3"},
			{finds(Search{Found: 1, Erased: 99}), "await"}, {finds(Search{Found: 1, Erased: 99, Ago: s}), "serve 1 stale"},
			{finds(Search{Erased: 99, Ago: s / 2}), "await"}, {finds(Search{Erased: 99, Took: s / 2, Ago: s / 2}), "serve 1 stale"}}},
		"a first fetch that uses all the time does not cost the older version": {read{Query: Query{}, Evidence: fresh, history: "pp"}, []line{
			{after(12 * s), "serve 2"}, {misses(2), "seek 2"}, {seeks, "not now"},
			{finds(Search{Found: 2}), "not now"}, {finds(Search{Found: 1, Erased: 3}), "await"}, {finds(Search{Found: 1, Busy: true}), "not now"},
			{finds(Search{Found: 1}), "serve 1 stale"}, {misses(1), "not now"}}},

		"a name that was seen in a rival ledger is not denied": {read{Query: Query{MinVersion: 1, SawLost: true}, Evidence: Evidence{Fresh: true, Confirmed: true}, history: "xx"}, []line{
			{begins, "not now"}, {hears("xxp"), "serve 3"}}},

		"a version by its number is never stale": {read{
			Query:    Query{Version: 1},
			Evidence: behind(time.Hour),
			history:  "p",
		}, []line{{begins, "wait"}, {isTold(Unchanged), "serve 1"}}},
		"a version by its number is refused once its name is known to have changed": {read{
			Query:    Query{Version: 1},
			Evidence: behind(time.Hour),
			history:  "p",
		}, []line{{isTold(Changed), "wait"}, {after(10 * s), "not now"}}},
		"and has no stand-in": {read{Query: Query{Version: 2}, Evidence: fresh, history: "pp"}, []line{
			{misses(2), "seek 2"}, {finds(Search{Found: 1}), "not now"}}},
		"one just ahead may exist": {read{
			Query:    Query{Version: 2},
			Evidence: fresh,
			history:  "p",
		}, []line{{begins, "await"}, {after(s), "not now"}}},
		"one far ahead doesn't": {read{
			Query:    Query{Version: 1 << 40},
			Evidence: fresh,
			history:  "p",
		}, []line{{begins, "not found 0"}}},
		"unless a forced recovery may have begun its epoch": {read{
			Query:    Query{Version: 3<<40 + 500_000},
			Evidence: fresh,
			history:  "p",
		}, []line{{begins, "await"}, {after(s), "not now"}}},
		"or its client has seen that far": {read{
			Query:    Query{Version: 500_000, MinVersion: 500_000},
			Evidence: fresh,
			history:  "p",
		}, []line{{begins, "await"}, {after(s), "not now"}}},
		"no epoch has one beyond 2^53": {read{
			Query:    Query{Version: 1 << 60},
			Evidence: fresh,
			history:  "p",
		}, []line{{begins, "not found 0"}}},
		"for all a cut-off box can tell": {read{
			Query:    Query{Version: 1 << 40},
			Evidence: Evidence{},
			history:  "p",
		}, []line{{after(s), "not now"}}},
	} {
		r := c.read
		r.Name = "b/map"
		for i, l := range c.script {
			l.learn(&r)
			if describe(Decide(r.Query, r.history, r.Evidence)) != l.want {
				t.Errorf("%s, line %d: %s, want %s", name, i+1, describe(Decide(r.Query, r.history, r.Evidence)), l.want)
			}
		}
	}
}

func TestCandidatesStopAtWhatTheClientMayHaveSeen(t *testing.T) {
	for _, c := range []struct {
		history
		Query
		want []object.Version
	}{
		{history: "pppp", Query: Query{}, want: []object.Version{4, 3, 2, 1}},
		{history: "prpp", Query: Query{}, want: []object.Version{4, 3}},
		{history: "pdpp", Query: Query{}, want: []object.Version{4, 3}},
		{history: "pppp", Query: Query{MinVersion: 3}, want: []object.Version{4, 3}},
		{history: "pppp", Query: Query{MinPosition: 2}, want: []object.Version{4, 3, 2}},
		{history: "pppp", Query: Query{Version: 4}, want: []object.Version{4}},
	} {
		var got []object.Version
		newest, _ := c.Newest("")
		for rec := range Candidates(c.Query, c.history, newest) {
			got = append(got, rec.Version)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s, %+v: %v, want %v", c.history, c.Query, got, c.want)
		}
	}
}
