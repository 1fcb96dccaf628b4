//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// The deadlines, in seconds. The first two are the contract's, and the others this check's own.
const (
	visibleIn    = 10
	repairedIn   = 60
	replacedIn   = 110 // for a hung disk: 20 to be found sick, 30 of grace, and repairedIn
	answeredIn   = 15  // a read that is owed a version, and has no headers by then, did not get it
	settleWithin = 150 // for surplus copies and failed uploads to go, once the load has ended
)

// A rule is one way of holding a record to the promises of PROMISES.md.
type rule struct{ name, promises, says string }

var rules = []rule{
	{name: "saved", promises: "P1", says: "an acknowledged version has 3 intact copies in 2 sites"},
	{name: "floor", promises: "P2", says: "no box deletes a copy and leaves less"},
	{name: "kept", promises: "P3 P18 P37", says: "nothing saved is lost from the catalogue or the disks"},
	{name: "refused", promises: "P5 P38", says: "a refused, torn or garbled upload is never published"},
	{name: "exact", promises: "P6-P8 P62", says: "bytes are those of the version named"},
	{name: "explicit", promises: "P9", says: "an answer is well formed, and comes"},
	{name: "whole", promises: "P10", says: "a running box finishes what it began to send"},
	{name: "forward-header", promises: "P11", says: "never backwards, with Tidewater-Min-Version"},
	{name: "forward-etag", promises: "P12", says: "never backwards, with the ETag"},
	{name: "forward-cookie", promises: "P13", says: "never backwards, with cookies"},
	{name: "forward-plain", promises: "P14", says: "never backwards, with nothing"},
	{name: "visible", promises: "P15", says: "a version in reach for 10 s is served"},
	{name: "old-served", promises: "P16", says: "the same, in a cut, for one that the box knows"},
	{name: "caught-up", promises: "P17", says: "no box goes back past a deletion that it knew of"},
	{name: "recovers", promises: "P19 P40", says: "boxes get ready, and publishing goes on"},
	{name: "alive", promises: "P20", says: "no box crashes"},
	{name: "ordered", promises: "P21", says: "numbers are unique, and follow real time"},
	{name: "conditional", promises: "P22", says: "conditions are tested at the write's own place"},
	{name: "candid", promises: "P23", says: "an old answer is marked stale"},
	{name: "fresh", promises: "P24", says: "with no faults, the newest is not"},
	{name: "exists", promises: "P25", says: "nothing published is said not to be"},
	{name: "released", promises: "P26", says: "a released version is gone"},
	{name: "repaired", promises: "P27", says: "the floor is whole again in 60 s"},
	{name: "settled", promises: "P28", says: "in the end: three copies, and no other file"},
	{name: "private", promises: "P31", says: "no private bytes or names without a right"},
	{name: "revoked", promises: "P32", says: "nor after a right has been taken away"},
	{name: "link", promises: "P33", says: "a good link works"},
	{name: "release", promises: "P34 P36", says: "a release is whole, and a rollback restores"},
	{name: "forward-release", promises: "P35", says: "a cookie never gets an earlier release"},
	{name: "forward-parallel", promises: "P13", says: "never backwards, with cookies and several requests at once"},
	{name: "forward-host", promises: "P12 P13", says: "never backwards, at a host name with a fallback"},
	{name: "fallback", promises: "P25", says: "no fallback stands in for a page that exists"},
	{name: "unexpired", promises: "P37", says: "nothing of a release or a stream expires early"},
	{name: "expired", promises: "P79", says: "with no faults, an expiry is at most 30 s late"},
	{name: "graceful", promises: "P80", says: "a restart by SIGTERM breaks off no answer, and fails no publish elsewhere"},
	{name: "copied", promises: "P38 P64", says: "an S3 copy is of a source that was not long superseded"},
	{name: "origin", promises: "P41", says: "what comes from an origin is whole, and meant for all"},
	{name: "purged", promises: "P41", says: "a purge holds within 10 s"},
	{name: "rights", promises: "P45", says: "a token or a host name gives only what is its own"},
	{name: "unawaited", promises: "P57", says: "of puts that nobody waits for, the last takes effect, and all keep their order"},
	{name: "joined", promises: "P7 P38", says: "ranges that are pinned by If-Match are of one version"},
	{name: "listed", promises: "P38 P50", says: "a listing that succeeds lacks nothing that is 10 s old"},
	{name: "command", promises: "P47 P50", says: "get and watch hand over whole versions, and never go backwards"},
	{name: "quota", promises: "P42", says: "a bucket stays within its quota, and a box within its disk"},
	{name: "room", promises: "P54", says: "507 only if the quota is used, or no floor or no trusted box has room"},
	{name: "service", promises: "P43", says: "the module named runs, and reads exact bytes, marked if old"},
	{name: "forward-service", promises: "P43", says: "never backwards, in a service or in what it reads"},
	{name: "confined", promises: "P43", says: "a service sees only its bucket"},
	{name: "runaway", promises: "P43", says: "one that runs away fails within 10 s"},
	{name: "stolen", promises: "P44", says: "a stolen box has no secret, can't publish, and can be shut out"},
	{name: "epoch", promises: "P48", says: "every box follows a recovery that gave versions up"},
	{name: "found", promises: "P3 P48 P65", says: "those versions are in lost+found"},
	{name: "in-parts", promises: "P15 P16 P38", says: "a download in parts goes on while its version is the newest"},
	{name: "forward-origin", promises: "P52", says: "an origin's redirect or 404 takes no client back"},
	{name: "rules", promises: "P56", says: "redirects, headers and 404.html come and go with their release"},
	{name: "ready", promises: "P59", says: "a box that is said to be ready is running, and has caught up"},
	{name: "synced", promises: "P4 P72", says: "bytes, records and orders are synced before the acknowledgement"},
	{name: "unhurried", promises: "P29", says: "an outage under 20 s causes no copying"},
	{name: "replaced", promises: "P29", says: "a holder that stays silent is replaced"},
	{name: "rescued", promises: "P30", says: "with no floor copy left, a demand copy makes one"},
	{name: "bounded", promises: "P49", says: "strangers take bounded memory, and break off no rider"},
	{name: "drawn", promises: "P60", says: "demand draws a clone, a service and a floor copy in time"},
	{name: "unfooled", promises: "P51", says: "a thief makes no other box seem fresh, or deny a name"},
	{name: "held", promises: "P58", says: "a read that prefers to wait is not refused sooner"},
	{name: "position", promises: "P63", says: "a listing has every version up to its position"},
	{name: "fenced", promises: "P67", says: "an abandoned put, release or purge undoes nothing that was committed after its client left"},
	{name: "confirmed", promises: "P69", says: "a publisher's signed read is current, or refused"},
	{name: "unspliced", promises: "P70", says: "a bare signed range gets 412 if the name has had another version, and only then"},
	{name: "dated", promises: "P71", says: "each version has one S3 date, later than the one before"},
	{name: "jar", promises: "P73", says: "a client's cookies fit in 8 KB"},
	{name: "seats", promises: "P74", says: "a network that takes writes has three to five voters"},
	{name: "keepers", promises: "P75", says: "a trusted box has each acknowledged put, and in the end two sites do"},
	{name: "adopted", promises: "P65", says: "lost+found is private, and has only uploads of unknown fate, once each"},
	{name: "queried", promises: "P76", says: "each query gets the origin's answer to it, until a purge or a write covers all"},
	{name: "metered", promises: "P88", says: "a metered site gets no new version's floor copy while others have room"},
	{name: "steered", promises: "P89", says: "with no faults, a rider's own site is listed first"},
	{name: "counted", promises: "P90", says: "top counts each read once, and names the boxes that it lacks"},
	{name: "opens", promises: "P92", says: "a box that starts opens its ports within 10 s"},
	{name: "parts", promises: "P181", says: "a large version's floor files are all of its bytes"},
	{name: "large-release", promises: "P183", says: "a release of 21,000 files is one step, and all of it can be read"},
	{name: "expected", promises: "P184", says: "a site that was said to be whole serves it all, in a cut too"},
	{name: "filled", promises: "P185", says: "with no faults, a site fetches later versions of what is expected"},
	{name: "http3", promises: "P187", says: "with no faults, a box takes HTTP/3 at a host name that offers it"},
	{name: "restored", promises: "P77 P190", says: "a restore has all that was acknowledged before its backup"},
}

// What a violation may be filed under.
const (
	// These only help to trace it. Each makes the exit status 1.
	broken       = ""
	starved      = "while the machine was starved"
	knownCookie  = "by the known bug cookie-hides-old-version"
	knownRange   = "by the known bug s3-range-is-refused-once-another-name-expires"
	knownService = "by the known bug service-refuses-a-deleted-file"

	// No system could avoid these, so they alone don't change the exit status.
	cantKnowOf404  = "GUARANTEES 3, and unavoidable: the client threw away the ETag of a 404"
	cantKnowClient = "GUARANTEES 3, and unavoidable: the client sent nothing to go by"
	cantFinish     = "GUARANTEES 2, and unavoidable: the copies went out of reach, or were released, during the transfer"
	cantForesee    = "GUARANTEES 5, and unavoidable: a disk was lost while its word was on the way"
	cantJoin       = "reference/s3, and unavoidable: an unsigned download sent no If-Match, and each range was rightly answered"
)

func unavoidable(under string) bool {
	return under == cantKnowOf404 || under == cantKnowClient || under == cantFinish || under == cantForesee || under == cantJoin
}

type violation struct {
	rule, under, what string
	at                float64
	op                *Op
}

type judge struct {
	*history
	checked    map[string]int
	violations []violation
	notes      []string
}

func judgeRecord(r *Record) *judge {
	j := &judge{history: newHistory(r), checked: map[string]int{}}
	j.judgeReads()
	j.judgeFeatures()
	j.judgeServices()
	j.judgeTools()
	j.judgeRules()
	j.judgeSteering()
	j.judgeVenues()
	j.judgeOpening()
	j.judgeRoom()
	j.judgeTheft()
	j.judgeWrites()
	j.judgeCatalogue()
	j.judgeCustody()
	j.judgeReleases()
	j.judgeDisks()
	j.judgeHangs()
	j.judgeStops()
	j.judgeBoxes()
	j.judgeLarge()
	j.judgeExpectations()
	j.judgeHTTP3()
	j.judgeSequel()
	j.judgeRestore()
	return j
}

// holds counts one use of a rule, and is true if that found nothing wrong.
func (j *judge) holds(rule string, ok bool) bool {
	j.checked[rule]++
	return ok
}

func (j *judge) fail(rule, under string, op *Op, format string, args ...any) {
	answer := fmt.Sprint(op.Status)
	if op.Version != 0 {
		answer += fmt.Sprint(" v", op.Version)
	}
	if op.Stale {
		answer += " stale"
	}
	what := fmt.Sprintf("%s %s at %s gave %s in %.1f s %q: ", op.Kind, op.Name, op.Box, answer, op.T1-op.T0, cmp.Or(op.Detail, op.Err))
	j.violations = append(j.violations, violation{rule: rule, under: under, what: strings.Replace(what, ` ""`, "", 1) + fmt.Sprintf(format, args...), at: op.T0, op: op})
}

func (j *judge) failAt(rule, under string, at float64, format string, args ...any) {
	j.violations = append(j.violations, violation{rule: rule, under: under, what: fmt.Sprintf(format, args...), at: at, op: nil})
}

// late is what a missed deadline is filed under.
func (j *judge) late(during span) string {
	if j.starved(during) {
		return starved
	}
	return broken
}

// report prints a line for each rule, writes every violation to a file, and returns the exit status.
func (j *judge) report(path string) int {
	slices.SortStableFunc(j.violations, func(a, b violation) int { return cmp.Compare(a.at, b.at) })
	vacuous := j.printCounts()
	status := exitHeld
	for _, r := range rules {
		filed := map[string][]violation{}
		for _, v := range j.violations {
			if v.rule == r.name {
				filed[v.under] = append(filed[v.under], v)
			}
		}
		verdict := "held"
		switch {
		case slices.ContainsFunc(slices.Collect(maps.Keys(filed)), func(under string) bool { return !unavoidable(under) }):
			verdict = "BROKEN"
			status = exitBroken
		case len(filed) > 0:
			verdict = "noted"
		case j.checked[r.name] == 0:
			verdict = "unused"
		}
		fmt.Printf("%-7s %-11s %-16s %8d checked   %s\n", verdict, r.promises, r.name, j.checked[r.name], r.says)
		for _, under := range slices.Sorted(maps.Keys(filed)) {
			first := filed[under][0]
			fmt.Printf("        %d %s\n          first at %.1f s: %s\n", len(filed[under]), cmp.Or(under, "for no known reason"), first.at, first.what)
		}
	}
	if err := os.WriteFile(path, j.timeline(), 0o644); err != nil {
		abort(err)
	}
	if vacuous != "" && status != exitBroken {
		fmt.Println("no verdict:", vacuous)
		return exitNoVerdict
	}
	fmt.Println(map[int]string{exitHeld: "every promise that was checked held", exitBroken: "PROMISES WERE BROKEN: see " + path}[status])
	return status
}

// printCounts says how much was done, and returns why that is too little for a verdict, if it is.
func (j *judge) printCounts() (vacuous string) {
	var reads, answered, writes, acked int
	faults := map[string]int{}
	changes := map[string]int{}
	stalls := map[string]int{}
	for _, op := range j.Ops {
		if op.wantsBytes() || slices.Contains([]string{"call", "summon", "fetch", "join"}, op.Kind) {
			reads++
			if op.hasBytes() && op.Whole || op.Status == 304 {
				answered++
			}
		} else if !slices.Contains([]string{"versions", "list", "watch", "escape", "runaway", "search", "forge", "misuse", "boxes", "top", "syncs", "order-syncs", "voters", "adopted", "expect", "backup"}, op.Kind) {
			writes++
			if op.acked() {
				acked++
			}
		}
	}
	for _, f := range j.Faults {
		switch {
		case f.Skew != 0:
			faults["wrong-clock"]++
		case f.Kind == "cut" && len(f.Sites) == 0, f.Kind == "up", f.Kind == "episode", f.Kind == "end":
		default:
			faults[f.Kind]++
		}
	}
	for _, c := range j.Copies {
		changes[c.What]++
	}
	for _, s := range j.Stalls {
		stalls[s.Kind]++
	}
	delete(changes, "mark")
	fmt.Printf("seed %d, %d boxes: %d reads (%d served), %d writes (%d acknowledged)\n", j.Setup.Seed, len(j.Setup.Sites), reads, answered, writes, acked)
	fmt.Print(strings.ReplaceAll(fmt.Sprintf("faults %v\nfloor files %v\nstalls of the machine %v\n", faults, changes, stalls), "map[", "["))
	j.printFeatures()
	for _, note := range j.notes {
		fmt.Println(note)
	}
	switch {
	case j.end == nil:
		return "the run did not reach its end"
	case answered < reads/2 || answered < 1000 || acked < writes/4 || acked < 200:
		return "too few reads or writes succeeded"
	case len(faults) == 0 || j.checked["visible"]+j.checked["old-served"] < answered/4:
		return "there were no faults, or too few reads were owed a version"
	}
	return ""
}

// printFeatures says how much of the load was large, expected or over HTTP/3, since the same rules judge that and the rest.
func (j *judge) printFeatures() {
	tried := map[string]int{}
	done := map[string]int{}
	for _, op := range j.Ops {
		for what, is := range map[string]bool{
			"large puts":            op.Large != 0 && !op.InParts,
			"large multiparts":      op.Large != 0 && op.InParts,
			"whole large reads":     op.Kind == "get" && op.Name == filmName && op.Range == "",
			"large ranges":          op.Kind == "get" && op.Name == filmName && op.Range != "",
			"large ranges in a cut": op.Kind == "get" && op.Name == filmName && op.Range != "" && j.anyCut(span{op.T0, op.T0}),
			"large deploys":         op.Kind == "tiles",
			"reads by HTTP/3":       op.HTTP3 && op.isRead(),
			"puts by HTTP/3":        op.HTTP3 && op.Kind == "put",
		} {
			if is {
				tried[what]++
			}
			if is && (op.acked() || op.Status == 304) && op.Err == "" {
				done[what]++
			}
		}
	}
	for _, what := range slices.Sorted(maps.Keys(tried)) {
		fmt.Printf("%s: %d of %d succeeded\n", what, done[what], tried[what])
	}
	fmt.Printf("expected reads with no floor copy in reach: %d\n", j.checked["expected-alone"])
}

// timeline has the violations among the faults, in order of time.
func (j *judge) timeline() []byte {
	type entry struct {
		at   float64
		text string
	}
	var entries []entry
	for _, f := range slices.Concat(j.Faults, cmp.Or(j.Sequel, &Record{}).Faults) {
		text, _ := json.Marshal(f)
		entries = append(entries, entry{f.T0, "fault " + string(text)})
	}
	for _, s := range j.Stalls {
		entries = append(entries, entry{s.T0, fmt.Sprintf("stall %s for %.1f s", s.Kind, s.T1-s.T0)})
	}
	for _, v := range j.violations {
		text := fmt.Sprintf("VIOLATION %s [%s] %s", v.rule, v.under, v.what)
		if v.op != nil {
			op, _ := json.Marshal(v.op)
			text += "\n\t" + string(op)
		}
		if !unavoidable(v.under) {
			entries = append(entries, entry{v.at, text})
		}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.at, b.at) })
	var out []byte
	for _, e := range entries {
		out = fmt.Appendf(out, "%8.2f %s\n", e.at, e.text)
	}
	return out
}
