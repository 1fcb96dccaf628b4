package judge

import (
	"fmt"
	"slices"
	"testing"
)

// A scene changes a record, after which the judge must find that promise broken, or with "" none.
type scene struct {
	want  Promise
	plant func(*Record)
}

// expected stands in a scene for a violation that must be filed under a known bug.
func expected(bug KnownBug) Promise { return Promise(bug) }

func play(t *testing.T, start func() Record, scenes map[string]scene) {
	t.Helper()
	for name, scene := range scenes {
		record := start()
		scene.plant(&record)
		verdict := Judge(record)
		violations := verdict.Violations
		for bug := range verdict.Expected {
			violations = append(violations, Violation{Promise: expected(bug)})
		}
		found := slices.ContainsFunc(violations, func(v Violation) bool { return v.Promise == scene.want })
		if !found && (scene.want != "" || violations != nil) {
			t.Errorf("%s: want %q, got %v", name, scene.want, violations)
		}
	}
}

// cutOffS2 parts the readers' site from the second version of blameless, and leaves it a copy of the first.
func cutOffS2(r *Record) {
	r.Outages = []Outage{{What: "cut", Sites: []string{"s2"}, Span: at(18, 100)}}
}

// secondRead replaces the answer to the second read of blameless.
func secondRead(r *Record, answer Read) {
	answer.Client = 1
	answer.Memory = Cookies
	answer.Name = "a/b"
	answer.Box = "s2-0"
	answer.Span = at(40, 41)
	r.Reads[len(r.Reads)-1] = answer
}

func TestACookieExcusesARefusalOnlyByWhatItHasSeen(t *testing.T) {
	// sawNewNames has the client read names that were published beyond the cut, and then be refused behind it.
	sawNewNames := func(count int) func(*Record) {
		return func(r *Record) {
			cutOffS2(r)
			secondRead(r, Read{Status: 503})
			for i := range count {
				w := Write{Kind: Delete, Name: fmt.Sprint("a/", i), Box: "s0-0", Span: at(22, 23), Status: 204, Version: uint64(10 + i)}
				r.Writes = append(r.Writes, w)
				r.Reads = slices.Insert(r.Reads, 1, Read{Client: 1, Memory: Cookies, Name: w.Name, Box: "s0-0", Span: at(24, 25), Status: 404, Version: w.Version})
			}
		}
	}
	// ofADeletedFile makes the refusal one of a name whose deletion the box has.
	ofADeletedFile := func(method string, newNames int) func(*Record) {
		return func(r *Record) {
			r.Writes = append(r.Writes, Write{Kind: Put, Name: "a/courier.wasm", Box: "s0-0", Span: at(0, 1), Status: 201, Version: 2})
			r.Holdings = append(r.Holdings, held(3, "s0-0", 0), held(3, "s1-0", 0), held(3, "s2-1", 0))
			r.Writes = append(r.Writes, Write{Kind: Delete, Name: "a/gone", Box: "s0-0", Span: at(1, 2), Status: 204, Version: 3})
			sawNewNames(newNames)(r)
			r.Reads[len(r.Reads)-1].Name = "a/gone"
			r.Reads[len(r.Reads)-1].Method = method
		}
	}
	play(t, blameless, map[string]scene{
		"a call looks for a deleted file": {Visible, ofADeletedFile(Call, 0)},
		"and its client is ahead":         {expected(ServiceRefusesADeletedFile), ofADeletedFile(Call, 1)},
		"and it gets 502": {Visible, func(r *Record) {
			ofADeletedFile(Call, 1)(r)
			r.Reads[len(r.Reads)-1].Status = 502
		}},
		"and the file was never deleted": {Visible, func(r *Record) {
			ofADeletedFile(Call, 1)(r)
			r.Reads[len(r.Reads)-1].Name = "a/b"
		}},
		"and a plain read's is":     {Visible, ofADeletedFile("", 1)},
		"it has seen nothing newer": {Visible, sawNewNames(0)},
		"it has seen a few others":  {Visible, sawNewNames(namesInACookie)},
		"it has seen too many":      {expected(CookieHidesOldVersion), sawNewNames(namesInACookie + 1)},
		"the fault is elsewhere": {Visible, func(r *Record) {
			r.Outages = []Outage{{What: "kill", Box: "s3-0", Span: at(18, 100)}}
			secondRead(r, Read{Status: 503})
		}},
		"it has seen the newer version": {"", func(r *Record) {
			sawNewNames(0)(r)
			r.Reads = slices.Insert(r.Reads, 1, Read{Client: 1, Memory: Cookies, Name: "a/b", Box: "s0-0", Span: at(30, 31), Status: 200, Version: 9, Content: 2})
		}},
	})

	// refusedBehindACut has a visitor refused a file of the second release. The rollback is made beyond the cut.
	refusedBehindACut := func(sawRollback bool) func(*Record) {
		return func(r *Record) {
			r.Outages = []Outage{{What: "cut", Sites: []string{"s1", "s2"}, Span: at(35, 190)}}
			r.Visits[rolledBack].Box = "s0-0"
			refusal := r.Visits[newConfig]
			refusal.Read = Read{Client: 1, Memory: Cookies, Name: refusal.Name, Box: "s2-0", Span: at(70, 71), Status: 503}
			r.Visits = append(r.Visits[:rolledBack+1], refusal)
			if !sawRollback {
				r.Visits[rolledBack].Client = 2
			}
		}
	}
	play(t, wellRun, map[string]scene{
		"it has seen a later release": {"", refusedBehindACut(true)},
		"it has seen none":            {Visible, refusedBehindACut(false)},
	})
}

func TestACallIsOwedWhatAReadIs(t *testing.T) {
	call := func(answer Read, more ...func(*Record)) func(*Record) {
		return func(r *Record) {
			answer.Method = Call
			secondRead(r, answer)
			for _, change := range more {
				change(r)
			}
		}
	}
	serviceOn := func(box string) func(*Record) {
		return func(r *Record) {
			r.Writes = append(r.Writes, Write{Kind: Put, Name: "a/courier.wasm", Box: "s0-0", Span: at(0, 1), Status: 201, Version: 2})
			r.Holdings = append(r.Holdings, held(3, "s0-0", 0), held(3, "s1-0", 0), held(3, box, 0))
		}
	}
	deletedAs := func(version uint64, from float64) func(*Record) {
		return func(r *Record) {
			r.Writes = append(r.Writes, Write{Kind: Delete, Name: "a/b", Box: "s0-0", Span: at(from, from+0.1), Status: 204, Version: version})
		}
	}
	old := Read{Status: 200, Version: 5, Content: 1}
	marked := Read{Status: 200, Version: 5, Content: 1, Stale: true}
	play(t, blameless, map[string]scene{
		"the newest":                                    {"", call(Read{Status: 200, Version: 9, Content: 2})},
		"an old file, with no fault":                    {Visible, call(marked)},
		"an old file, marked, in a cut":                 {"", call(marked, cutOffS2)},
		"an old file, unmarked, in a cut":               {Candid, call(old, cutOffS2)},
		"refused, with no fault":                        {Visible, call(Read{Status: 503})},
		"refused, with the service in reach":            {Visible, call(Read{Status: 503}, cutOffS2, serviceOn("s2-1"))},
		"refused, with the service cut off":             {"", call(Read{Status: 503}, cutOffS2, serviceOn("s1-1"))},
		"refused, with an unrecorded service and a cut": {"", call(Read{Status: 503}, cutOffS2)},
		"the same, with only one box dead": {Visible, call(Read{Status: 503}, func(r *Record) {
			r.Outages = []Outage{{What: "kill", Box: "s3-0", Span: at(18, 100)}}
		})},
		"hung up on, with the service cut off": {Visible, call(Read{}, cutOffS2, serviceOn("s1-1"))},
		"no such file, after a release in doubt": {Candid, call(Read{Status: 404}, func(r *Record) {
			r.Writes = append(r.Writes, Write{Kind: Release, Name: "a/b", Box: "s0-0", Span: at(30, 31), Status: 503, Target: 5})
		})},
		"no such file, though it was published": {Candid, call(Read{Status: 404})},
		"no such file, since it was deleted":    {"", call(Read{Status: 404}, deletedAs(11, 30))},
		"no such file, as of an old deletion":   {Forward, call(Read{Status: 404}, deletedAs(3, 0))},
	})
}

func TestAThiefsSiteMatesAreExcusedOnlyWhatItCanDoToThem(t *testing.T) {
	beside := func(answer Read, more ...func(*Record)) func(*Record) {
		return func(r *Record) {
			r.Theft = Theft{Box: "s2-1", Span: at(10, 100)}
			secondRead(r, answer)
			for _, change := range more {
				change(r)
			}
		}
	}
	ownCopy := func(r *Record) { r.Holdings[5].Box = "s2-0" }
	deleted := func(r *Record) {
		r.Writes = append(r.Writes, Write{Kind: Delete, Name: "a/b", Box: "s0-0", Span: at(22, 23), Status: 204, Version: 11})
	}
	wiped := func(r *Record) {
		r.Outages = []Outage{{What: "wipe", Box: "s2-0", LosesDisk: true, Span: at(35, 36)}}
	}
	marked := Read{Status: 200, Version: 5, Content: 1, Stale: true}
	play(t, blameless, map[string]scene{
		"refused what is elsewhere":              {"", beside(Read{Status: 503})},
		"refused what is on its own floor":       {Visible, beside(Read{Status: 503}, ownCopy)},
		"old, with the new on its own floor":     {Visible, beside(marked, ownCopy)},
		"never answered":                         {Visible, beside(Read{})},
		"served what was deleted long ago":       {Visible, beside(marked, deleted)},
		"and what it knew to be, before it lost": {CaughtUp, beside(marked, deleted, wiped)},
	})
}

func TestAGoodLinkIsOwedAtAHostNameThatTheBoxHasHeardOf(t *testing.T) {
	atHost := func(status int, outages ...Outage) func(*Record) {
		return func(r *Record) {
			v := r.Visits[customer]
			v.Door = "host"
			v.Read = Read{Name: v.Name, Box: "s3-0", Span: v.Span, Status: status}
			r.Visits[customer] = v
			r.Outages = outages
		}
	}
	play(t, wellRun, map[string]scene{
		"refused, with no fault":       {Visible, atHost(503)},
		"told of no such page":         {Candid, atHost(404)},
		"cut off before it had a name": {"", atHost(404, Outage{What: "cut", Sites: []string{"s3"}, Span: at(0, 100)})},
	})
}

func TestThe404OfAnOldDeletionMustBeMarkedStale(t *testing.T) {
	deletedBeforeTheCut := func(stale bool) func(*Record) {
		return func(r *Record) {
			cutOffS2(r)
			r.Writes[1].IfMatch = 0
			r.Writes = append(r.Writes, Write{Kind: Delete, Name: "a/b", Box: "s0-0", Span: at(16, 17), Status: 204, Version: 7})
			secondRead(r, Read{Status: 404, Version: 7, Stale: stale})
		}
	}
	play(t, blameless, map[string]scene{
		"marked":   {"", deletedBeforeTheCut(true)},
		"unmarked": {Candid, deletedBeforeTheCut(false)},
	})
}

func TestABrokenLinkExcusesOnlyWhatLiesBeyondIt(t *testing.T) {
	// oldAnswerBehind has the readers' site serve the first version, marked stale, while it can't reach one other.
	oldAnswerBehind := func(site string) func(*Record) {
		return func(r *Record) {
			r.Outages = []Outage{{What: "broken-link", Sites: []string{"s2"}, Beyond: []string{site}, Span: at(18, 100)}}
			secondRead(r, Read{Status: 200, Version: 5, Content: 1, Stale: true})
		}
	}
	play(t, blameless, map[string]scene{
		"the publisher is beyond it": {"", oldAnswerBehind("s0")},
		"only one copy is":           {Visible, oldAnswerBehind("s1")},
	})
}

func TestAFaultDelaysARepairsDeadlineOnlyWhileItBarsTheRepair(t *testing.T) {
	// repairedAt has s1-0's copy of the second version found rotten at 55 s.
	repairedAt := func(seconds float64, outages ...Outage) func(*Record) {
		return func(r *Record) {
			r.Holdings[5] = Holding{Write: 2, Box: "s1-0", Possible: at(20, 50), Certain: at(20, 50), Destroyed: true, Exposed: at(55, 0).From}
			r.Holdings = append(r.Holdings, held(2, "s1-1", seconds))
			r.Outages = outages
		}
	}
	elsewhere := Outage{What: "kill", Box: "s3-0", Span: at(100, 110)}
	oneHolder := Outage{What: "kill", Box: "s0-0", Span: at(100, 110)}
	cutOff := Outage{What: "cut", Sites: []string{"s1"}, Span: at(100, 110)}
	wiped := Outage{What: "wipe", Box: "s1-0", LosesDisk: true, Span: at(50, 55)}
	minority := Outage{What: "cut", Sites: []string{"s0", "s1"}, Span: at(50, 100)}
	play(t, blameless, map[string]scene{
		"late, after a fault elsewhere":          {Repaired, repairedAt(120, elsewhere)},
		"late, with one holder left in reach":    {Repaired, repairedAt(120, oneHolder)},
		"late by less than a cut's length":       {"", repairedAt(120, cutOff)},
		"late by more":                           {Repaired, repairedAt(130, cutOff)},
		"late, cut off with its holders":         {Repaired, repairedAt(130, minority)},
		"the same, and unable to catch up there": {"", repairedAt(130, minority, wiped)},
	})
}

func TestOnlyANewFaultExcusesACompressedAnswerThatBreaksOff(t *testing.T) {
	brokenWith := func(outage Span) func(*Record) {
		return func(r *Record) {
			v := r.Visits[rolledBack]
			v.Content = 0
			v.Accepts = "gzip"
			v.Encoding = "gzip"
			v.Broken = true
			r.Visits = slices.Insert(r.Visits, rolledBack, v)
			r.Outages = []Outage{{What: "kill", Box: "s3-0", Span: outage}}
		}
	}
	play(t, wellRun, map[string]scene{
		"a box dies in mid-answer": {"", brokenWith(at(60.05, 100))},
		"it has long been dead":    {Visible, brokenWith(at(30, 100))},
	})
}

func TestAReleasedVersionIsOwedOnlyIfNothingOlderMayBeServed(t *testing.T) {
	// oldAnswerAfter has s2 cut off from 60 s with only the first version. Its copy of the second, a fourth or not, went at 50 s.
	oldAnswerAfter := func(isFourth bool, writes ...Write) func(*Record) {
		return func(r *Record) {
			if !isFourth {
				r.Holdings = r.Holdings[:5]
			}
			r.Holdings = append(r.Holdings, Holding{Write: 2, Box: "s2-1", Possible: at(20, 50), Certain: at(20, 50)})
			r.Writes = append(r.Writes, writes...)
			if writes[0].Kind == Put {
				r.Holdings = append(r.Holdings, held(3, "s0-0", 42), held(3, "s0-1", 42), held(3, "s1-0", 42))
			}
			r.Outages = []Outage{{What: "cut", Sites: []string{"s2"}, Span: at(60, 100)}}
			r.Reads = append(r.Reads, Read{Client: 2, Memory: Nothing, Name: "a/b", Box: "s2-0", Span: at(80, 81), Status: 200, Version: 5, Content: 1, Stale: true})
		}
	}
	third := Write{Kind: Put, Name: "a/b", Box: "s0-0", Span: at(42, 43), Status: 201, Version: 11}
	inDoubt := Write{Kind: Release, Name: "a/b", Box: "s0-0", Span: at(45, 46), Status: 503, Target: 9}
	ofOlder := Write{Kind: Release, Name: "a/b", Box: "s0-0", Span: at(45, 46), Status: 204, Target: 9}
	ofNewest := Write{Kind: Release, Name: "a/b", Box: "s0-0", Span: at(45, 55), Status: 204, Target: 9, Version: 12}
	play(t, blameless, map[string]scene{
		"a release in doubt, and a mere move":    {"", oldAnswerAfter(true, inDoubt)},
		"one in doubt that broke the floor":      {Visible, oldAnswerAfter(false, inDoubt)},
		"a release of the newest":                {Visible, oldAnswerAfter(true, ofNewest)},
		"a release of a version that's replaced": {"", oldAnswerAfter(false, third, ofOlder)},
	})
}
