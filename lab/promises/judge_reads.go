//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	// jarBytes is what a stock nginx takes in one header.
	jarBytes = 8 << 10
	// fullJar is how many cookies a request has when it must be confirmed.
	fullJar = 140
)

// A memory is what one client has been shown.
type memory struct {
	seen map[string]uint64
	// It has seen a name of release, and so is owed no earlier one. A box may count it as having seen as much as mayHaveSeen.
	release, mayHaveSeen uint64
}

// memories has each client's.
type memories map[string]*memory

func (all memories) of(client string) *memory {
	if all[client] == nil {
		all[client] = &memory{seen: map[string]uint64{}}
	}
	return all[client]
}

// shows is the version that an answer stands for. ok is false for a refusal that says nothing of versions.
// An origin's redirect stands in for a 404.
func shows(op *Op) (number uint64, ok bool) {
	if op.Status == 304 {
		return op.Held, true
	}
	return op.Version, op.hasBytes() || op.Status == 404 || op.Status == 302
}

func (j *judge) judgeReads() {
	clients := memories{}
	digests := map[*version]string{}
	for _, op := range j.Ops {
		if !op.isRead() {
			continue
		}
		j.judgeForm(op)
		j.judgeBytes(op, digests)
		if op.Link != "" && !j.judgeRights(op) {
			continue
		}
		m := clients.of(op.Client)
		if op.Exact == 0 {
			j.judgeNewest(op)
		}
		j.judgeExistence(op)
		if isLive(op.Name) {
			j.judgeExpiry(op)
		}
		j.judgeWait(op)
		j.judgeConfirmed(op)
		j.judgeRange(op)
		j.judgeVisibility(op, m)
		if op.Client != "" {
			j.judgeForward(op, m)
		}
	}
}

func (j *judge) judgeForm(op *Op) {
	took := span{op.T0, op.T1}
	if op.Cookies > 0 && !j.holds("jar", op.JarBytes <= jarBytes) {
		j.fail("jar", broken, op, "its %d cookies had %d bytes", op.Cookies, op.JarBytes)
	}
	if op.Flaw != "" {
		j.fail("explicit", broken, op, "%s", op.Flaw)
	} else if !j.holds("explicit", op.Whole || op.T1-op.T0 < patienceFor(op.Name).Seconds()-1 || !j.awake(op.Box, took)) {
		j.fail("explicit", j.late(took), op, "a running box neither answered nor refused")
	} else if op.Status == 0 && j.awake(op.Box, took) {
		j.fail("explicit", broken, op, "a running box hung up without a word")
	}
}

// judgeBytes needs only the answer, and what was published.
func (j *judge) judgeBytes(op *Op, digests map[*version]string) {
	if op.Status == 304 && !j.holds("exact", op.Held != 0 && !op.IfRange && op.Version <= op.Held) {
		j.fail("exact", broken, op, "not modified, to a client that holds v%d", op.Held)
	}
	v := j.version(op.Name, op.Version)
	if v == nil || !op.hasBytes() && op.Status != 404 {
		return
	}
	if op.Digest != "" && digests[v] == "" {
		digests[v] = op.Digest
	}
	j.checked["exact"]++
	switch {
	case op.Got == wrongBytes:
		j.fail("exact", broken, op, "these bytes were never published under this name")
	case v.deleted != (op.Status == 404) || op.Got != 0 && op.Got != v.content:
		j.fail("exact", broken, op, "this is content %d, and that version is content %d (0 is a deletion)", op.Got, v.content)
	case op.Digest != "" && op.Digest != digests[v]:
		j.fail("exact", broken, op, "its br encoding differs from an earlier answer's")
	case op.Exact != 0 && op.Version != op.Exact:
		j.fail("exact", broken, op, "v%d was asked for", op.Exact)
	case op.IfRange && op.Status == 206 && op.Version != op.Held:
		j.fail("exact", broken, op, "a range of another version than v%d, which If-Range named", op.Held)
	}
	if r := v.release; r != nil && op.hasBytes() && j.heard(op, r) {
		j.fail("released", j.late(span{op.T0 - visibleIn, op.T1}), op, "its release was acknowledged at %s %.0f s before", r.Box, op.T0-r.T1)
	}
}

// heard is whether the box of a read must have heard of an acknowledged write.
func (j *judge) heard(read, write *Op) bool {
	during := span{read.T0 - visibleIn, read.T1}
	return write.T1 <= during.from && j.reaches(read.Box, write.Box, during) && !j.catchingUp(write.Box, during.from)
}

// judgeRights reports whether the read had a right to the name.
func (j *judge) judgeRights(op *Op) bool {
	served := op.hasBytes() || op.Status == 304
	told := op.hasBytes() || op.Status == 304 || op.Status == 404
	bucket, _, _ := strings.Cut(op.Name, "/")
	if served && bucket == paidBucket && !j.holds("private", !op.Shared) {
		j.fail("private", broken, op, "a shared cache may keep this answer")
	}
	switch {
	case op.Link == "good":
		if !j.holds("link", op.Status != 401 && op.Status != 403) {
			j.fail("link", broken, op, "the link is good; the box's clock is off by %d s", j.skew(op.Box, op.T0))
		}
		return true
	case op.Link == "brief":
		if op.T0 > op.LinkEnds+1 && !j.holds("private", !told) {
			j.fail("private", broken, op, "the link expired %.0f s before; the box's clock is off by %d s", op.T0-op.LinkEnds, j.skew(op.Box, op.T0))
		}
	case op.Link == "revoked":
		j.judgeEndedRight(op, j.ops[op.Revoker])
	case bucket != paidBucket:
		if i := slices.IndexFunc(j.Ops, func(o *Op) bool { return o.Kind == "private" && o.Name == bucket && o.acked() }); i >= 0 {
			j.judgeEndedRight(op, j.Ops[i])
		}
	case !j.holds("private", !told):
		j.fail("private", broken, op, "its link was: %s", op.Link)
	}
	return false
}

func (j *judge) judgeEndedRight(op, ending *Op) {
	switch put := j.puts[op.Got]; {
	case j.holds("revoked", !op.hasBytes()):
	case put != nil && put.T0 > ending.T1:
		j.fail("revoked", broken, op, "it was published after the right to read it had ended")
	case j.heard(op, ending):
		j.fail("revoked", j.late(span{op.T0 - visibleIn, op.T1}), op, "the right ended at %s %.0f s before", ending.Box, op.T0-ending.T1)
	}
}

// judgeNewest holds an answer against the later versions of its name. No fault excuses these.
func (j *judge) judgeNewest(op *Op) {
	number, ok := shows(op)
	if !ok || number == 0 {
		return
	}
	var overdue, deletion *version
	isNewest := true
	knew := j.knew(op.Box, op.T0).ever
	for _, v := range slices.Backward(j.versions[op.Name]) {
		if v.number <= number {
			break
		}
		isNewest = isNewest && v.began() > op.T1
		if v.acked <= op.T0-visibleIn {
			overdue = v
		}
		if v.deleted && v.number <= knew {
			deletion = v
		}
	}
	if !j.holds("caught-up", deletion == nil) {
		j.fail("caught-up", broken, op, "it had already shown position %d, so it knew of the deletion v%d", knew, deletion.number)
	}
	if overdue != nil && !j.holds("candid", op.Stale) {
		j.fail("candid", broken, op, "v%d was acknowledged %.1f s before", overdue.number, op.T0-overdue.acked)
	}
	if during := (span{op.T0 - visibleIn, op.T1}); isNewest && j.calm(during) && !j.holds("fresh", !op.Stale) {
		j.fail("fresh", j.late(during), op, "it is the newest, and there had been no fault for 10 s")
	}
}

func (j *judge) judgeExistence(op *Op) {
	v := j.version(op.Name, op.Exact)
	if op.Exact == 0 {
		if i := slices.IndexFunc(j.versions[op.Name], func(v *version) bool { return v.acked < op.T0 }); i >= 0 {
			v = j.versions[op.Name][i]
		}
	} else if v != nil && v.doomed < op.T1 {
		if v.release != nil && j.heard(op, v.release) {
			j.checked["released"]++
		}
		return
	}
	if v != nil && v.acked < op.T0 && !j.holds("exists", op.Status != 404 || op.Version != 0) {
		j.fail("exists", broken, op, "v%d was acknowledged %.2f s before", v.number, op.T0-v.acked)
	}
}

// judgeWait lets a box refuse at once only while it catches up after losing its disk, or is unfit to serve,
// or if in a fault it may have no record of the name, and the client names no least version.
func (j *judge) judgeWait(op *Op) {
	const early = 1 // second, for the answer to be in time
	took := span{op.T0, op.T1}
	if op.Waits == 0 || !j.running(op.Box, took) || j.catchingUp(op.Box, op.T0) {
		return
	}
	versions := j.versions[op.Name]
	mayLackRecord := len(versions) == 0 || versions[0].number > j.knew(op.Box, op.T0).onDisk
	if mayLackRecord && op.Min == 0 && !j.calm(span{op.T0 - visibleIn, op.T1}) {
		return
	}
	if !j.holds("held", op.Status != 503 || op.T1-op.T0 >= float64(op.Waits-early)) {
		j.fail("held", j.late(took), op, "it would have waited %d s", op.Waits)
	}
}

func (j *judge) judgeForward(op *Op, m *memory) {
	number, ok := shows(op)
	if !ok {
		return
	}
	rule := "forward-" + op.Style
	under := broken
	switch {
	case strings.HasPrefix(op.Name, movedFolder):
		rule = "forward-origin"
	case op.Style == "plain":
		under = cantKnowClient
	case op.Style == "browser":
		rule = "forward-etag"
		if number >= op.Held {
			under = cantKnowOf404
		}
	}
	if seen := m.seen[op.Name]; seen != 0 && !j.holds(rule, number >= seen) {
		j.fail(rule, under, op, "%s had seen v%d", op.Client, seen)
	}
	inRelease := op.keepsCookies() && indexOf(op.Name) != ""
	if v := j.asOf(op.Name, m.release); inRelease && v != nil && !j.holds("forward-release", number >= v.number) {
		j.fail("forward-release", broken, op, "%s had seen release %d, in which this name is v%d", op.Client, m.release, v.number)
	}
	if op.Noted {
		m.seen[op.Name] = max(m.seen[op.Name], number)
	}
	if op.Noted && inRelease {
		m.release = max(m.release, number)
		for _, v := range j.versions[indexOf(op.Name)] {
			if v.began() < op.T1 && (v.writer != nil || v.number <= j.knew(op.Box, op.T1+visibleIn).ever) {
				m.mayHaveSeen = max(m.mayHaveSeen, v.number)
			}
		}
	}
}

// A debt is the newest version that a read must get, or better.
type debt struct {
	*version
	news    string // why the box must know of it: "the publisher's box", "the box itself", or the name of a box in reach that did
	holders []string
	// Between it and the newest lies a deletion, so that nothing older is any use.
	pastDeletion bool
}

// owed works out a read's debt, if the box and all that it needed were in reach for all of that time.
func (j *judge) owed(op *Op, m *memory, during span) (d debt) {
	if !j.running(op.Box, during) || j.catchingUp(op.Box, op.T0) && !j.calm(during) {
		return debt{} // "a node that comes back with an old or empty disk catches up before it answers"
	}
	knew := j.knew(op.Box, op.T0).onDisk
	least := max(op.Min, op.Held, op.Began)
	if op.keepsCookies() {
		least = m.seen[op.Name]
		if v := j.asOf(op.Name, m.mayHaveSeen); indexOf(op.Name) != "" && v != nil {
			least = v.number
			if knew < m.mayHaveSeen {
				return debt{}
			}
		}
	}
	newer := false // the box may have heard of a newer version with bytes
	for _, v := range slices.Backward(j.versions[op.Name]) {
		if v.number < least || v.began() > during.to || op.Exact != 0 && v.number != op.Exact {
			continue
		}
		d.version = v
		d.news = j.news(op, v, knew, during)
		d.holders = nil
		if d.news != "" && !v.deleted && v.doomed > during.to {
			d.holders = j.holdersInReach(op.Box, v.content, during)
		}
		d.pastDeletion = d.pastDeletion || v.deleted && newer
		if d.news != "" && v.deleted || len(d.holders) > 0 {
			return d
		}
		newer = newer || !v.deleted && !j.keptFrom(op.Box, v, during.to)
	}
	return debt{}
}

// isOwedAll is whether a request that needs these names must be answered: there was no fault, or a read of each would be owed a version.
func (j *judge) isOwedAll(op *Op, m *memory, during span, names ...string) bool {
	mayBeRefused := func(name string) bool {
		read := *op
		read.Name = name
		read.Min = m.seen[name]
		d := j.owed(&read, m, during)
		return d.version == nil || d.pastDeletion
	}
	return j.running(op.Box, during) && (j.calm(during) || !slices.ContainsFunc(names, mayBeRefused))
}

const (
	byPublisher = "the publisher's box"
	byItself    = "the box itself"
)

func (j *judge) news(op *Op, v *version, knew uint64, during span) string {
	switch {
	case v.acked > during.from:
		return ""
	case knew >= v.number:
		return byItself
	case j.reaches(op.Box, v.writer.Box, during) && !j.catchingUp(v.writer.Box, during.from):
		return byPublisher
	}
	for _, box := range slices.Sorted(maps.Keys(j.shown)) {
		if j.knew(box, during.from).onDisk >= v.number && j.reaches(op.Box, box, during) {
			return box
		}
	}
	return ""
}

// mayBeOvertaken is whether a read is for a part of a download, and its box may have heard of a later version than that began with.
func (j *judge) mayBeOvertaken(op *Op) bool {
	return op.Began != 0 && slices.ContainsFunc(j.versions[op.Name], func(v *version) bool {
		return v.number > op.Began && v.began() < op.T1 && !j.keptFrom(op.Box, v, op.T1)
	})
}

func (j *judge) judgeVisibility(op *Op, m *memory) {
	number, answered := shows(op)
	during := span{op.T0 - visibleIn, op.T1}
	if !answered || op.THead > op.T0+answeredIn {
		during.to = min(op.T1, op.T0+answeredIn)
		answered = false
	}
	d := j.owed(op, m, during)
	rule := "visible"
	if d.news == byItself && j.anyCut(during) {
		rule = "old-served"
	}
	if op.Began != 0 {
		rule = "in-parts"
	}
	if op.hasBytes() && j.running(op.Box, span{op.T0, op.T1}) && !j.holds("whole", op.Whole) {
		v := j.version(op.Name, number)
		switch all := (span{during.from, op.T1}); {
		case v == nil || v.doomed < op.T1:
			j.fail("whole", cantFinish, op, "it was being released")
		case len(j.holdersInReach(op.Box, v.content, all)) > 0:
			j.fail("whole", j.late(all), op, "%v had it in reach throughout", j.holdersInReach(op.Box, v.content, all))
		case d.version != nil && !d.pastDeletion && j.steady(all):
			j.fail("whole", j.late(all), op, "it began a version that had been out of reach for 10 s, though v%d was whole on %v", d.number, d.holders)
		case j.steady(all) && len(j.holdersInReach(op.Box, v.content, span{op.T0, op.T0})) == 0:
			j.fail("whole", broken, op, "it could have refused")
		default:
			j.fail("whole", cantFinish, op, "no one copy was in reach throughout")
		}
	}
	if !answered && (j.mayBeOvertaken(op) || j.mayBeUnconfirmed(op, d, during) || j.mightJoin(op, d, during) || op.Status == 412 && isBareRange(op)) {
		return // judgeRange holds the last
	}
	if d.version == nil || j.holds(rule, answered && number >= d.number || !answered && d.pastDeletion) {
		return
	}
	under := j.late(during)
	newerNames := 0
	for _, seen := range m.seen {
		if seen > j.knew(op.Box, op.T0).ever {
			newerNames++
		}
	}
	switch {
	case op.Link == "good" && op.Status == 503 && strings.Contains(op.Detail, "date"):
		rule = "link"
	case op.keepsCookies() && op.Status == 503 && (newerNames >= 55 || op.Cookies >= fullJar):
		under = knownCookie
	}
	what := "it is a deletion"
	if !d.deleted {
		what = fmt.Sprint(d.holders, " had it in reach")
	}
	j.fail(rule, under, op, "v%d was acknowledged %.0f s before, %s knew of it, and %s (client: %s)", d.number, op.T0-d.acked, d.news, what, cmp.Or(op.Style, "plain"))
}
