//go:build linux

package main

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
)

var never = math.Inf(1)

type span struct{ from, to float64 }

func (s span) overlaps(o span) bool { return s.from <= o.to && o.from <= s.to }

// A history is a record, arranged for the judge's questions. Where the time of a fault is uncertain, it takes the longest.
type history struct {
	*Record
	ops         map[int]*Op
	puts        map[int]*Op      // by content
	parts       map[int][]*Part  // by the large content that they are of, in order
	tileDeploys map[int]*Op      // by the contents that they brought
	lastPuts    map[string]*Op   // by name
	deletions   map[string][]*Op // by name; with the releases, since that of the newest makes one
	down        map[string][]span
	hung        map[string][]span  // when its disk hung, or it was being ordered out
	full        map[string][]span  // when its disk had little room
	retired     map[string]float64 // since when it is no longer of the network
	cuts        []cut
	losses      map[string][]float64 // when a box may have lost its ledger
	shown       map[string][]showing // what each box has shown that it knows, in order
	versions    map[string][]*version
	copies      map[int][]*floorCopy // the intact ones, by content
	end         *Fault
	adoptions   []*Op

	failedTries map[uploadID]bool // uploads of a content that another upload published
}

type cut struct {
	span
	sites, apart []string // apart is all the other sites, if it is empty
}

func (c cut) parts(a, b string) bool {
	across := func(in, out string) bool {
		return slices.Contains(c.sites, in) && !slices.Contains(c.sites, out) && (len(c.apart) == 0 || slices.Contains(c.apart, out))
	}
	return across(a, b) || across(b, a)
}

// A version number is a position in the ledger, so a box that has shown one has every entry up to it.
type showing struct {
	at           float64
	ever, onDisk uint64 // the highest so far: on any disk, and on the one that it now has
}

// A version is a publish or a deletion of one name.
type version struct {
	number  uint64
	content int // 0 for a deletion, or if unknown
	deleted bool
	writer  *Op     // nil if unknown
	acked   float64 // or never
	// doomed is when its release was first asked for, or it could first expire, or never. release is the one that was acknowledged.
	doomed  float64
	release *Op
}

func (v *version) began() float64 {
	if v.writer == nil {
		return 0
	}
	return v.writer.T0
}

func isApp(name string) bool { return strings.HasPrefix(name, appBucket+"/") }

// indexOf is the name that every release of this one's bucket changes, or empty if the bucket has no releases.
func indexOf(name string) string {
	switch {
	case isApp(name):
		return appIndex
	case isTile(name):
		return tilesIndex
	}
	return ""
}

func newHistory(r *Record) *history {
	h := &history{Record: r, ops: map[int]*Op{}, puts: map[int]*Op{}, parts: map[int][]*Part{}, tileDeploys: map[int]*Op{},
		lastPuts: map[string]*Op{}, deletions: map[string][]*Op{},
		down: map[string][]span{}, hung: map[string][]span{}, full: map[string][]span{}, retired: map[string]float64{}, losses: map[string][]float64{},
		shown: map[string][]showing{}, versions: map[string][]*version{}, copies: map[int][]*floorCopy{}, failedTries: map[uploadID]bool{}}
	slices.SortStableFunc(r.Ops, func(a, b *Op) int { return cmp.Compare(a.T0, b.T0) })
	slices.SortStableFunc(r.Faults, func(a, b *Fault) int { return cmp.Compare(a.T1, b.T1) })
	for _, op := range r.Ops {
		h.ops[op.ID] = op
		if op.Kind == "put" {
			h.puts[op.Sent] = op
			h.lastPuts[op.Name] = op
		} else if op.Kind == "adopted" {
			h.adoptions = append(h.adoptions, op)
		} else if op.Kind == "delete" || op.Kind == "release" {
			h.deletions[op.Name] = append(h.deletions[op.Name], op)
		}
	}
	h.readParts()
	h.readFaults()
	h.readShowings()
	h.readVersions()
	h.readCopies()
	return h
}

func (h *history) readFaults() {
	rotten := map[string]bool{}
	for _, f := range h.Faults {
		down := h.down[f.Box]
		isDown := len(down) > 0 && down[len(down)-1].to == never
		switch f.Kind {
		case "kill", "stop", "pause", "died":
			if !isDown {
				h.down[f.Box] = append(down, span{f.T0, never})
			}
			if f.Kind != "pause" && rotten[f.Box] {
				h.losses[f.Box] = append(h.losses[f.Box], f.T1)
			}
		case "up":
			if isDown {
				down[len(down)-1].to = f.T1
			}
		case "cut":
			if n := len(h.cuts); n > 0 && h.cuts[n-1].to == never {
				h.cuts[n-1].to = f.T1
			}
			if len(f.Sites) > 0 {
				h.cuts = append(h.cuts, cut{span: span{f.T0, never}, sites: f.Sites, apart: f.From})
			}
		case "wipe", "old":
			h.losses[f.Box] = append(h.losses[f.Box], f.T1)
		case "retired":
			h.retired[f.Box] = f.T1
			h.hung[f.Box] = append(h.hung[f.Box], span{f.T0, f.T1})
		case "hang", "stayed":
			h.hung[f.Box] = append(h.hung[f.Box], span{f.T0, f.T1})
		case "full":
			h.full[f.Box] = append(h.full[f.Box], span{f.T0, f.T1})
		case "rot-ledger":
			rotten[f.Box] = true
		case "end":
			h.end = f
		}
	}
}

func (h *history) readShowings() {
	answeredAt := func(op *Op) float64 { return cmp.Or(op.THead, op.T1) }
	lastFresh := map[string]float64{} // by box
	for _, op := range slices.SortedFunc(slices.Values(h.Ops), func(a, b *Op) int { return cmp.Compare(answeredAt(a), answeredAt(b)) }) {
		if op.Version == 0 || !op.acked() && op.Status != 404 || op.mayBeAnothers() {
			continue
		}
		s := showing{at: answeredAt(op), ever: op.Version, onDisk: op.Version}
		if !op.Stale && op.Exact == 0 {
			lastFresh[op.Box] = s.at
		}
		isRefilling := op.Stale && h.lastLoss(op.Box, s.at) > lastFresh[op.Box] // and so may answer by excerpts
		if n := len(h.shown[op.Box]); n > 0 {
			last := h.shown[op.Box][n-1]
			if op.Version > last.ever && (isRefilling || h.mayBeLent(op)) {
				continue
			}
			s.ever = max(s.ever, last.ever)
			if h.lastLoss(op.Box, s.at) < last.at {
				s.onDisk = max(s.onDisk, last.onDisk)
			}
		}
		h.shown[op.Box] = append(h.shown[op.Box], s)
	}
}

// mayBeLent is whether an answer may be of one record that a box borrowed just after a heal, and so says nothing of its position.
func (h *history) mayBeLent(op *Op) bool {
	return (op.Stale || op.Exact != 0) && op.wantsBytes() && slices.ContainsFunc(h.cuts, func(c cut) bool {
		return c.to <= op.T1 && op.T0 < c.to+visibleIn
	})
}

func (h *history) lastLoss(box string, before float64) float64 {
	for _, at := range slices.Backward(h.losses[box]) {
		if at < before {
			return at
		}
	}
	return -1
}

// knew is the furthest position that a box had shown by then. onDisk is 0 if it has lost its disk, and shown nothing since.
func (h *history) knew(box string, by float64) (s showing) {
	shown := h.shown[box]
	if i := sort.Search(len(shown), func(i int) bool { return shown[i].at >= by }); i > 0 {
		s = shown[i-1]
	}
	if h.lastLoss(box, by) > s.at {
		s.onDisk = 0
	}
	return s
}

// catchingUp is whether a box has lost its disk, and has yet to answer since.
func (h *history) catchingUp(box string, at float64) bool {
	return h.lastLoss(box, at) >= 0 && h.knew(box, at).onDisk == 0
}

// readVersions takes each version from its acknowledgement, or else from the first listing or read that has it.
func (h *history) readVersions() {
	found := map[string]map[uint64]*version{}
	releases := map[uint64]*Op{}
	add := func(name string, number uint64, content int, deleted bool, writer *Op) {
		if found[name] == nil {
			found[name] = map[uint64]*version{}
		}
		if v := found[name][number]; v != nil && (v.content > 0 || v.deleted) {
			return
		}
		v := &version{number: number, content: max(0, content), deleted: deleted, acked: never, doomed: never}
		v.writer = cmp.Or(writer, h.puts[content], h.tileDeploys[content])
		if isApp(name) {
			v.writer = releases[number]
		}
		if v.writer != nil && v.writer.acked() && v.writer.Version == number {
			v.acked = v.writer.T1
		}
		if isLive(name) {
			v.doomed = v.began() + liveLease
		}
		found[name][number] = v
	}
	for _, op := range h.Ops {
		switch {
		case op.Kind == "tiles":
			for name, content := range op.Files {
				h.tileDeploys[content] = op
				if op.acked() {
					add(name, op.Version, content, false, op)
				}
			}
		case !op.acked() || op.Version == 0:
		case op.Kind == "put", op.Kind == "delete", op.Kind == "release":
			add(op.Name, op.Version, op.Sent, op.Kind != "put", op)
		case op.Kind == "deploy", op.Kind == "rollback":
			releases[op.Version] = op
		}
	}
	for _, op := range h.Ops {
		for number, content := range op.Listing {
			add(op.Name, number, content, content == 0, nil)
			if deploy := h.tileDeploys[content]; deploy != nil { // acknowledged or not, it is a release, and so has all of its files
				for name, content := range deploy.Files {
					add(name, number, content, false, deploy)
				}
			}
		}
	}
	for _, op := range h.Ops {
		ofItsName := op.isRead() || op.Kind == "browse" && !op.Fallback
		isDeletion := op.Status == 404 && !isLive(op.Name) // there its number is the bucket's, and not the name's
		if ofItsName && op.Version != 0 && (op.hasBytes() || isDeletion) {
			add(op.Name, op.Version, op.Got, op.Status == 404, nil)
		}
	}
	for _, op := range h.Ops {
		if v := found[op.Name][op.Exact]; op.Kind == "release" && v != nil && !op.refused() {
			v.doomed = min(v.doomed, op.T0)
			if op.acked() {
				v.release = op
			}
		}
	}
	for _, op := range h.Ops {
		for number := range op.Listing {
			if v := found[op.Name][number]; op.Kind == "versions" && v.release == nil {
				v.doomed = never // it is there in the end, so no release that went unanswered took effect
			}
		}
	}
	for name, versions := range found {
		h.versions[name] = slices.SortedFunc(maps.Values(versions), func(a, b *version) int { return cmp.Compare(a.number, b.number) })
	}
}

// asOf is a name's newest version at a position in the ledger, or nil.
func (h *history) asOf(name string, position uint64) *version {
	versions := h.versions[name]
	if i := sort.Search(len(versions), func(i int) bool { return versions[i].number > position }); i > 0 {
		return versions[i-1]
	}
	return nil
}

func (h *history) version(name string, number uint64) *version {
	if v := h.asOf(name, number); v != nil && v.number == number {
		return v
	}
	return nil
}

// awake is whether a box was neither dead nor paused for all of that time. It then owes every request an answer.
func (h *history) awake(box string, during span) bool {
	return !slices.ContainsFunc(h.down[box], during.overlaps)
}

// running is whether it was also fit to serve.
func (h *history) running(box string, during span) bool {
	return h.awake(box, during) && !slices.ContainsFunc(h.hung[box], during.overlaps)
}

func (h *history) hasLeft(box string, by float64) bool {
	at, retired := h.retired[box]
	return retired && at <= by
}

// reaches is whether two boxes could talk for all of that time. Behind two NATs that takes a box which both can dial.
func (h *history) reaches(a, b string, during span) bool {
	if !h.hasPath(a, b, during) {
		return false
	}
	if !h.isHidden(a) || !h.isHidden(b) || h.Setup.Sites[a] == h.Setup.Sites[b] {
		return true
	}
	for between := range h.Setup.Sites {
		if !h.isHidden(between) && h.hasPath(a, between, during) && h.hasPath(between, b, during) {
			return true
		}
	}
	return false
}

func (h *history) isHidden(box string) bool {
	return slices.Contains(h.Setup.Hidden, h.Setup.Sites[box])
}

// hasPath is whether two boxes were running, with no cut between them, for all of that time.
func (h *history) hasPath(a, b string, during span) bool {
	return h.running(a, during) && h.running(b, during) && !slices.ContainsFunc(h.cuts, func(c cut) bool {
		return c.overlaps(during) && c.parts(h.Setup.Sites[a], h.Setup.Sites[b])
	})
}

// keptFrom is whether one whole cut lay between a box and a version's publisher, from before its publish until then.
// The box can't have heard of it.
func (h *history) keptFrom(box string, v *version, until float64) bool {
	const margin = 1 // second, since a cut's span is the longest that it can have lasted
	return v.acked != never && slices.ContainsFunc(h.cuts, func(c cut) bool {
		return len(c.apart) == 0 && c.from+margin < v.began() && until+margin < c.to && c.parts(h.Setup.Sites[box], h.Setup.Sites[v.writer.Box])
	})
}

func (h *history) anyCut(during span) bool {
	return slices.ContainsFunc(h.cuts, func(c cut) bool { return c.overlaps(during) })
}

func (h *history) wasFull(box string, during span) bool {
	return slices.ContainsFunc(h.full[box], during.overlaps)
}

func (h *history) anyFull(during span) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(h.full)), func(box string) bool { return h.wasFull(box, during) })
}

func (h *history) downDuring(during span) (boxes []string) {
	for box := range h.Setup.Sites {
		if !h.running(box, during) && !h.hasLeft(box, during.from) {
			boxes = append(boxes, box)
		}
	}
	return boxes
}

func (h *history) calm(during span) bool { return !h.anyCut(during) && len(h.downDuring(during)) == 0 }

// steady is whether no fault began or ended in that time.
func (h *history) steady(during span) bool {
	return !slices.ContainsFunc(h.Faults, func(f *Fault) bool {
		return f.Kind != "episode" && f.Kind != "full" && f.Kind != "slow" && f.Kind != "metered" && during.overlaps(span{f.T0, f.T1})
	})
}

func (h *history) isFloor(boxes []string) bool {
	distinct := map[string]bool{}
	sites := map[string]bool{}
	for _, box := range boxes {
		distinct[box] = true
		sites[h.Setup.Sites[box]] = true
	}
	return len(distinct) >= 3 && len(sites) >= 2
}

// skew is how wrong a box's wall clock was.
func (h *history) skew(box string, at float64) (seconds int64) {
	for _, f := range h.Faults {
		if f.Kind == "up" && f.Box == box && f.Note == "" && f.T0 <= at {
			seconds = f.Skew
		}
	}
	return seconds
}

// starved is whether the machine lost a second of that time, or had no idle core for three.
func (h *history) starved(during span) bool {
	lost := map[string]float64{}
	for _, s := range h.Stalls {
		lost[s.Kind] += max(0, min(s.T1, during.to)-max(s.T0, during.from))
	}
	return lost["scheduler"] >= 1 || lost["sync"] >= 2 || lost["cpu"] >= 3
}
