package writes

import (
	"maps"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// The model has three writes of one name, each on a connection of its own to either of two boxes. It goes through every order
// in which connections are accepted, clients leave, boxes look at them, proposals reach the ledger, and boxes catch up.
// A box's decisions are the real ones: each step builds a Queue from the model's state, calls it, and reads the state back.

const (
	modelWrites = 3
	modelBoxes  = 2
	modelName   = object.Name("live/scores")
)

// A rule is something that the model can take out.
type rule string

const (
	fenceFromBeforeOpening rule = "a first fence is from before the connection was opened"
	fenceRisesBeforeAnswer rule = "new connections' fences rise before an answer"
	ledgerTestsFence       rule = "the ledger tests the fence"
	looksAgain             rule = "a client is looked at again when its write is turned back"
	waitsForCommits        rule = "a write waits for the commit that is under way"
	wakesNext              rule = "the next in line is woken"
	remembersLastCommit    rule = "a box remembers its last commit"
	comparesPlaces         rule = "an unanswered write replaces only an earlier one"
	sparesAnswered         rule = "an unanswered write replaces no answered one"
	remembersRun           rule = "a box remembers what its unanswered writes replaced"
)

type stage uint8

const (
	unopened stage = iota
	inListenQueue
	accepted // and not on its way to the ledger
	proposed
	applied
	refused
	finished
)

// A modelWrite has the write's client, its connection and its Turn. Writes are numbered in the order of their opening.
type modelWrite struct {
	box             uint8
	stage           stage
	connectionFence uint8
	hasLeft         bool
	// leftAt is the ledger's length when the client left.
	leftAt     uint8
	fence      uint8
	version    uint8
	isAnswered bool

	phase                     phase
	replaces                  uint8
	isSeenToHaveLeft, isWoken bool
}

type modelBox struct {
	position, emptyAt uint8
	// lastCommit is a version, or zero.
	lastCommit uint8
	// runReplaced is a version, and runLatest is the second in which a connection was opened.
	runReplaced, runLatest uint8
}

type world struct {
	writes [modelWrites]modelWrite
	boxes  [modelBoxes]modelBox
	// length is the ledger's.
	length uint8
	// hasOverlap is set once the writes are seen not to be one client's, sent one after another.
	hasOverlap bool
}

// at gives the number of the write that became a version.
func (w *world) at(version uint8) int {
	return slices.IndexFunc(w.writes[:], func(m modelWrite) bool { return m.version == version })
}

func recordAt(version uint8) object.Record { return object.Record{Version: object.Version(version)} }

func (w *world) firstInQueue(box uint8) int {
	return slices.IndexFunc(w.writes[:], func(m modelWrite) bool { return m.box == box && m.stage == inListenQueue })
}

func (w *world) lookAtQueue(box uint8) {
	if w.firstInQueue(box) < 0 {
		w.boxes[box].emptyAt = w.boxes[box].position
	}
}

// A view is a world as one write's box sees it. It is that box's Catalog, and that write's api.Peer.
type view struct {
	*world
	number  int
	without rule
}

func (v view) Position() object.Version {
	return object.Version(v.boxes[v.writes[v.number].box].position)
}

func (v view) Newest(object.Name) (object.Record, bool) {
	return recordAt(uint8(v.Position())), v.Position() > 0
}

func (v view) Place() api.Place {
	if v.without == comparesPlaces {
		return api.Place{Opened: time.Unix(1, 0)}
	}
	return api.Place{Opened: time.Unix(int64(1+v.number), 0)}
}

func (v view) Fence() object.Version { return object.Version(v.writes[v.number].connectionFence) }

func (v view) SeenOpen() object.Version { return v.Fence() }

func (v view) Heard() (time.Time, bool) { return time.Time{}, true }

func (v view) Limit(position object.Version) object.Version { return position }

func (v view) HasLeft() bool { return v.writes[v.number].hasLeft }

func (v view) IsWaitingAt(position object.Version) bool {
	m := &v.writes[v.number]
	if v.without != fenceRisesBeforeAnswer {
		v.lookAtQueue(m.box)
	}
	if m.hasLeft && !(v.without == looksAgain && m.phase == committing) {
		return false
	}
	m.connectionFence = max(m.connectionFence, uint8(position))
	return true
}

// call builds the write's box, gives its Turn to a function, and notes what has changed.
func (v view) call(step func(*Turn)) {
	box := v.writes[v.number].box
	q := New(v)
	if last := v.boxes[box].lastCommit; last != 0 && v.without != remembersLastCommit {
		maker := view{world: v.world, number: v.at(last), without: v.without}
		isAnswered := v.writes[maker.number].isAnswered && v.without != sparesAnswered
		made := commit{version: object.Version(last), place: maker.Place(), isAnswered: isAnswered}
		made.run.latest.Opened = time.Unix(int64(v.boxes[box].runLatest), 0)
		if v.without != remembersRun {
			made.run.replaced = object.Version(v.boxes[box].runReplaced)
		}
		q.lastCommits.Add(modelName, made)
	}
	turns := map[int]*Turn{}
	for i, m := range v.writes {
		if m.box == box && m.stage >= accepted && m.stage <= applied {
			turns[i] = v.turnOf(q, i)
			q.open[modelName] = append(q.open[modelName], turns[i])
		}
	}
	step(turns[v.number])
	for i, t := range turns {
		m := &v.writes[i]
		m.isSeenToHaveLeft = t.hasLeft.Load()
		if i == v.number {
			m.phase = t.phase
			m.replaces = 0
			if t.phase == committing {
				m.replaces = uint8(t.replaces)
			}
		}
		m.isWoken = m.phase == inLine && (m.isWoken || len(t.woken) > 0 && v.without != wakesNext)
	}
	own := &v.writes[v.number]
	if last, _ := q.lastCommits.Peek(modelName); own.version != 0 && last.version == object.Version(own.version) {
		v.boxes[box].lastCommit = own.version
		v.boxes[box].runReplaced = uint8(last.run.replaced)
		v.boxes[box].runLatest = uint8(last.run.latest.Opened.Unix())
	}
}

func (v view) turnOf(q *Queue, number int) *Turn {
	m := v.writes[number]
	peer := view{world: v.world, number: number, without: v.without}
	t := &Turn{queue: q, name: modelName, peer: peer, place: peer.Place(), woken: make(chan struct{}, 1)}
	t.hasLeft.Store(m.isSeenToHaveLeft)
	t.replaces = object.Version(m.replaces)
	if number == v.number || v.without != waitsForCommits {
		t.phase = m.phase
	}
	return t
}

// An exploration visits every world that can be reached without one rule, or none.
type exploration struct {
	without rule
	seen    map[world]struct{}
	todo    []world
	faults  map[string]bool
}

// explore stops at the first world that has a fault.
func explore(without rule) (worlds int, faults []string) {
	e := &exploration{without: without, seen: map[world]struct{}{}, todo: []world{{}}, faults: map[string]bool{}}
	for len(e.todo) > 0 && len(e.faults) == 0 {
		w := e.todo[len(e.todo)-1]
		e.todo = e.todo[:len(e.todo)-1]
		e.expand(w)
	}
	return len(e.seen), slices.Sorted(maps.Keys(e.faults))
}

func (e *exploration) expand(w world) {
	canMove := false
	try := func(change func(*world)) bool {
		next := w
		change(&next)
		if _, seen := e.seen[next]; !seen {
			e.seen[next] = struct{}{}
			e.todo = append(e.todo, next)
		}
		return next != w
	}
	must := func(change func(*world)) { canMove = try(change) || canMove }
	for box := range uint8(modelBoxes) {
		must(func(w *world) { w.boxes[box].position = min(w.boxes[box].position+1, w.length) })
		try(func(w *world) { w.lookAtQueue(box) })
		must(func(w *world) { e.accept(w, box) })
		must(func(w *world) { w.open(box) })
	}
	for i, m := range w.writes {
		if m.stage >= inListenQueue && m.stage <= applied && !m.hasLeft {
			try(func(w *world) { w.leave(i) })
		}
		switch {
		case m.stage == accepted && (m.phase != inLine || m.isWoken):
			must(func(w *world) { e.look(w, i) })
		case m.stage == proposed:
			must(func(w *world) { e.apply(w, i) })
		case m.stage == applied && w.boxes[m.box].position >= m.version:
			must(func(w *world) { e.answer(w, i) })
		}
	}
	if !canMove {
		e.judgeEnd(w)
	}
}

func (w *world) open(box uint8) {
	next := slices.IndexFunc(w.writes[:], func(m modelWrite) bool { return m.stage == unopened })
	if next > 0 || next == 0 && box == 0 { // the boxes are alike
		w.writes[next] = modelWrite{box: box, stage: inListenQueue}
	}
}

func (w *world) leave(i int) {
	w.writes[i].hasLeft = true
	w.writes[i].leftAt = w.length
}

func (e *exploration) accept(w *world, box uint8) {
	i := w.firstInQueue(box)
	if i < 0 {
		return
	}
	w.writes[i].stage = accepted
	w.writes[i].connectionFence = w.boxes[box].emptyAt
	if e.without == fenceFromBeforeOpening {
		w.writes[i].connectionFence = w.boxes[box].position
	}
}

func (e *exploration) look(w *world, i int) {
	var fence object.Fence
	var mustWait bool
	var err error
	m := &w.writes[i]
	m.isWoken = false
	view{world: w, number: i, without: e.without}.call(func(t *Turn) { fence, mustWait, err = t.look() })
	for _, earlier := range w.writes[:i] {
		w.hasOverlap = w.hasOverlap || !earlier.hasLeft && !earlier.isAnswered
	}
	switch {
	case err != nil:
		*m = modelWrite{box: m.box, stage: refused, hasLeft: m.hasLeft}
	case !mustWait:
		m.stage = proposed
		m.fence = uint8(fence.Position)
	}
}

func (e *exploration) apply(w *world, i int) {
	m := &w.writes[i]
	fence := object.Fence{Position: object.Version(m.fence)}
	m.fence = 0
	if !fence.Admits(recordAt(w.length)) && e.without != ledgerTestsFence {
		m.stage = accepted
		return
	}
	for version := w.length; m.hasLeft && version > m.leftAt; version-- {
		e.judgeLateWrite(w, i, w.at(version))
	}
	w.length++
	m.stage = applied
	m.version = w.length
	m.leftAt = 0
}

// judgeLateWrite is for a write that follows another which was committed after its own client had left.
func (e *exploration) judgeLateWrite(w *world, late, replaced int) {
	other := w.writes[replaced]
	switch {
	case other.box != w.writes[late].box:
		e.faults["a write undoes a later one at another box"] = true
	case !other.hasLeft:
		e.faults["a write undoes a later one whose client waited"] = true
	case late < replaced:
		e.faults["unanswered writes are out of order"] = true
	}
}

func (e *exploration) answer(w *world, i int) {
	version := w.writes[i].version
	view{world: w, number: i, without: e.without}.call(func(t *Turn) { t.Committed(object.Version(version)) })
	m := &w.writes[i]
	*m = modelWrite{box: m.box, stage: finished, hasLeft: m.hasLeft, isAnswered: !m.hasLeft, version: version}
	// Whatever comes on a connection that is open by now may have been sent before this write.
	w.hasOverlap = w.hasOverlap || m.isAnswered && i+1 < modelWrites && w.writes[i+1].stage != unopened
}

func (e *exploration) judgeEnd(w world) {
	for _, m := range w.writes {
		if m.stage < refused {
			e.faults["writes wait for each other"] = true
		}
		if m.stage == refused && !m.hasLeft {
			e.faults["a client that waits is refused"] = true
		}
	}
	isOneBox := !slices.ContainsFunc(w.writes[:], func(m modelWrite) bool { return m.box != 0 })
	if isOneBox && !w.hasOverlap && w.writes[modelWrites-1].version != w.length {
		e.faults["a client's last write is not the newest"] = true
	}
}

func TestInNoOrderOfEventsAtTwoBoxesDoesAnAbandonedWriteUndoALaterOne(t *testing.T) {
	t.Parallel()
	worlds, faults := explore("")
	t.Logf("%d states", worlds)
	if len(faults) > 0 {
		t.Error(faults)
	}
}

func TestTheModelOfTwoBoxesFailsWithoutAnyOneRule(t *testing.T) {
	for _, without := range []rule{
		fenceFromBeforeOpening, fenceRisesBeforeAnswer, ledgerTestsFence, looksAgain,
		waitsForCommits, wakesNext, remembersLastCommit, comparesPlaces, sparesAnswered, remembersRun,
	} {
		t.Run(string(without), func(t *testing.T) {
			t.Parallel()
			worlds, faults := explore(without)
			t.Logf("after %d states: %v", worlds, faults)
			if len(faults) == 0 {
				t.Error("nothing went wrong")
			}
		})
	}
}
