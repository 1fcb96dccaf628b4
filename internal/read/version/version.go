// Package version decides which version a read gets. It is pure: a query and dated evidence go in, and the next step comes out.
//
// A read gets the newest version, unless there is evidence of a cut. Then it gets the newest that is in reach, marked stale,
// and never one older than its client has seen. Being slow is no such evidence: a box that is only late waits,
// unless it has a trusted box's excerpt, or that shows that nothing has changed.
// But bytes that boxes claim, and have not sent when the read's time is up, count as out of reach, unless the link explains it.
package version

import (
	"iter"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// VisibleIn is the promise: a box that has been in reach of a version for so long must serve it.
	VisibleIn = 10 * time.Second
	// ledgerWait is how long a read waits at a box that is behind. It leaves time to answer within VisibleIn.
	ledgerWait = VisibleIn - time.Second
	// EvidenceLife is how long before a read a holder may have been found silent. The rest of VisibleIn is for links to recover.
	EvidenceLife = VisibleIn / 2
	// justWoken is VisibleIn, less what a start takes. A box that has run for less waits only briefly for entries, unless it is told that the name has changed.
	justWoken = 8 * time.Second
	// RejoinGrace is how long after the end of a cut a box goes on serving what it has, while it catches up. It owes no
	// new version until VisibleIn after the heal, and the rest of that is for the heal to be noticed.
	RejoinGrace = 3 * time.Second
	// catchUpWait is how long a read waits for entries that its client or a holder has seen. It leaves time to refuse within a second.
	catchUpWait = 700 * time.Millisecond
	// vouchWait is how long a read waits for an excerpt at a box whose sync hangs. A site-mate would do better than a longer wait.
	vouchWait = time.Second
	// A starved box takes itself for cut off when no fresher box has answered for quietTime, of which it listened for quietListening.
	quietTime      = 3 * time.Second
	quietListening = time.Second
	// maxMisses ends a read whose copies keep being found, and then lost.
	maxMisses = 8
	// maxLastResorts more are allowed for the box's own copies, which may prove rotten.
	maxLastResorts = 2
	// readTime is how long a read has for its first bytes. Then a fetch, a search and a fetch of what that found each
	// have lastChance, a few round trips. So it is served, falls back or is refused within VisibleIn.
	readTime   = 8 * time.Second
	lastChance = 600 * time.Millisecond
	// On a choked uplink a read has chokedFactor times as long as the queue, if that is more, up to as many times VisibleIn.
	chokedFactor = 3
	// ScoutAfter is how late a fetch is when the read's other choices are sought beside it. Few take so long, and it leaves most of the read's time.
	ScoutAfter = 2 * time.Second
	// A read always has time for that search, which lasts up to searchFactor times as long as a holder may take: by a relay, and then for one that is heard.
	searchFactor = 4
	// fairTry is the least time that a fetch must have been allowed, for its lateness to count against the boxes that it asked.
	fairTry = 3 * time.Second
	// farAhead is more versions than can be published while a box that is cut off still believes itself fresh.
	farAhead = 100_000
)

// A Query is what a client will accept. api.Query explains the fields.
type Query struct {
	Name                             object.Name
	Version, MinVersion, MinPosition object.Version
	SawLost, OnlySettings            bool
}

// A Catalog is the box's copy of the ledger.
type Catalog interface {
	Position() object.Version
	Newest(object.Name) (object.Record, bool)
	At(object.Name, object.Version) (object.Record, bool)
	// Forgotten is the version to give with a 404 for a name that has no record.
	Forgotten(object.Name) object.Version
	// GivenUp reports whether a forced recovery gave a position up.
	GivenUp(object.Version) bool
}

// An Age is how long ago something was: by the wall clock, and by the clock that stops while the box can't listen.
type Age struct{ Wall, Listened time.Duration }

// Evidence is what one read knows. The zero value is that of a read that has just begun, at a box that is not fresh.
type Evidence struct {
	// Waited is the read's own age.
	Waited Age
	// Spent is how long its request had waited before, by other views.
	Spent time.Duration
	// Fresh is whether the catalogue had everything a few seconds ago.
	Fresh bool
	// SyncHangs is whether the box has long had entries that its disk won't take. It is late, and no wait will cure that.
	SyncHangs bool
	// LagSigns matter only if it is not.
	LagSigns
	// Asked is whether the read has asked the ledger if the name exists, and Confirmed whether that was answered.
	Asked, Confirmed bool
	// Missed is the first version of which a fetch found no copy, and Misses counts such fetches.
	Missed object.Version
	Misses int
	// Stalled is whether any of those had copies in reach, which did not come.
	Stalled bool
	// Sought is whether the read has begun any search since then.
	Sought bool
	// OnBox is the newest candidate that a search has seen on this box, or zero.
	OnBox object.Version
	// LinkPatience is how long a holder may now take over an answer.
	LinkPatience time.Duration
	// Backlog is how long the starts of reads queue, on an uplink that is seen to bring them.
	Backlog time.Duration
	// HoldersInTouch counts the named holders of what was last missed that are no suspects.
	HoldersInTouch int
	// Search is what was found since the last miss, if anything has been sought.
	Search *Search
}

// Miss adds a Serve that failed. stalled is set if copies were in reach, and did not come.
// It reports whether the read should pass over those bytes from now on.
func (e *Evidence) Miss(step Step, stalled bool) (passOver bool) {
	e.Missed = max(e.Missed, step.Record.Version)
	e.Misses++
	e.Search = nil
	if !stalled || step.Within < fairTry || e.isOnlySlow() {
		return step.LastResort
	}
	e.Stalled = true
	e.Sought = false
	return true
}

// isOnlySlow reports whether a fetch that brought nothing is better explained by a queue than by a liar behind a cut:
// other bytes are coming as late, or the box is in touch.
func (e Evidence) isOnlySlow() bool { return e.Backlog >= fairTry || e.isInTouch() }

// isInTouch reports whether there is no sign of a cut, and more holders are in touch than one thief has.
func (e Evidence) isInTouch() bool { return e.Fresh && e.HoldersInTouch > 1 }

// LagSigns are the signs that a box which is not fresh is late, and not cut off.
type LagSigns struct {
	// Advertised is the furthest position that a box in reach has offered, both when the read began and now.
	Advertised object.Version
	// Awake is how long the box had been running when the read began.
	Awake time.Duration
	// JustRejoined is whether a cut ended less than RejoinGrace ago.
	JustRejoined bool
	// Starved is whether it is losing so much time that the ledger's timeouts may be its own doing.
	Starved bool
	// LastPeerAhead is the time since a box answered that it was fresh, or ahead of this one.
	LastPeerAhead Age
	// ByExcerpt is set if the catalogue that the read goes by is a trusted box's recent excerpt.
	ByExcerpt bool
	// Ahead is how far that excerpt, recent or not, is beyond the box's own position.
	Ahead object.Version
	// LacksView is set if an excerpt has led the request to names that it says nothing of, or has
	// shown something that the read's view would go back from.
	LacksView bool
	// IsUnanswered is set if a trusted box is answering this box, and has not lately said anything of this read.
	IsUnanswered bool
	// Opinion is what an excerpt that the read can't go by says of the box's own catalogue.
	Opinion Opinion
}

// An Opinion says whether the entries that a box lacks bear on a read.
type Opinion int

const (
	NoOpinion Opinion = iota
	Unchanged
	Changed
)

// MayBeInReach reports whether newer entries than a position may be in reach.
func (s LagSigns) MayBeInReach(position object.Version) bool {
	return s.Advertised > position || s.starvedOfNews()
}

func (s LagSigns) starvedOfNews() bool {
	return s.Starved && (s.LastPeerAhead.Wall < quietTime || s.LastPeerAhead.Listened < quietListening)
}

// A Search is the result of looking for Candidates, on evidence no older than EvidenceLife when the read began.
type Search struct {
	// Found is the newest that is in reach, or zero.
	Found object.Version
	// Busy is whether a box that may have a newer one was in reach, and too busy to say.
	Busy bool
	// Erased is the position of a box that says that a newer one has been erased, or zero.
	Erased object.Version
	// Took is how long the search took, and Ago is since it ended.
	Took, Ago time.Duration
}

// An Action is a kind of Step.
type Action int

const (
	Serve   Action = iota // fetch Record, and answer with it
	Refuse                // answer with Err
	Wait                  // a moment, for the box to get past Position or to listen
	Await                 // Position, which someone has seen, for at most Within
	Confirm               // ask the ledger whether the name exists
	Seek                  // search for Candidates, from Record back
)

// A Lack is what a refused read would need in order to get further.
type Lack int

const (
	LacksTime    Lack = iota // or nothing that will come: no event can say when to try again
	LacksEntries             // of the ledger, beyond the step's Position
	LacksCopy                // in reach
)

// A Step is what a read must do next. Unless it ends the read, Decide is then called again.
type Step struct {
	Action   Action
	Record   object.Record
	Stale    bool
	Err      error
	Lacks    Lack
	Position object.Version
	// LastResort is set if a Serve is of the copy that Evidence.OnBox speaks of.
	LastResort bool
	// Within bounds the step. A Serve that has listened so long with no bytes is a miss, and a Seek has no result.
	Within time.Duration
}

// Decide chooses a read's next step.
func Decide(q Query, c Catalog, e Evidence) Step {
	step := choose(q, c, e)
	// The steps share one limit, or a box that claims copies and never gives them could send the read round for many times that.
	if step.Action == Serve || step.Action == Seek {
		step.Within = e.TimeLeft() + lastChance
	}
	// A cut may come as late as the read's last moment, and only a whole search tells it from bytes that are late. With no cut that ends at once.
	if step.Action == Seek && !e.Stalled && e.isInTouch() {
		step.Within = max(step.Within, min(searchFactor*e.LinkPatience, chokedFactor*VisibleIn-e.Waited.Listened))
	}
	return step
}

// TimeLeft is how much longer a read may look for a copy. Only listening counts, since a box that is starved needs as many turns as any other.
func (e Evidence) TimeLeft() time.Duration {
	oneSearch := ScoutAfter + searchFactor*e.LinkPatience
	allowed := min(max(readTime, oneSearch, chokedFactor*e.Backlog), chokedFactor*VisibleIn)
	return max(allowed-e.Waited.Listened, 0)
}

// UntilLastSearch is how much longer a search can be put off, and still end in time for a fetch of what it finds.
func (e Evidence) UntilLastSearch() time.Duration {
	if e.TimeLeft() == 0 {
		return 0
	}
	return max(e.TimeLeft()+2*lastChance-searchFactor*e.LinkPatience, 0)
}

func choose(q Query, c Catalog, e Evidence) Step {
	position := c.Position()
	own := position - e.Ahead // the box is as late as ever, and may yet catch up
	if e.SyncHangs && !e.Fresh && (e.LacksView || !e.isSpared(q, c)) {
		if e.MayBeInReach(own) && e.Waited.Wall < vouchWait {
			return Step{Action: Wait, Position: position}
		}
		return Step{Action: Refuse, Err: object.ErrTooFarBehind, Lacks: LacksEntries, Position: position}
	}
	if e.LacksView {
		if e.MayBeInReach(own) && e.mayWaitForLedger() {
			return Step{Action: Wait, Position: position}
		}
		return Step{Action: Refuse, Err: object.ErrTooFarBehind, Lacks: LacksEntries, Position: position}
	}
	if !e.Fresh && e.late(own) && !e.isSpared(q, c) {
		if e.mayWaitForLedger() || e.Waited.Listened < 2*quietListening {
			return Step{Action: Wait, Position: position}
		}
		if e.knowsBetter(own) {
			return Step{Action: Refuse, Err: object.ErrTooFarBehind, Lacks: LacksEntries, Position: position}
		}
	}
	if q.Version != 0 {
		return exact(q, c, e)
	}
	if seen := max(q.MinVersion, q.MinPosition); seen > position {
		return e.catchUp(position, seen)
	}
	newest, ok := c.Newest(q.Name)
	switch {
	case !ok && q.SawLost || lacksGivenUp(c, newest, q.MinPosition) || lacksGivenUp(c, newest, q.MinVersion):
		// The box is past that position, but has not got what the client saw there.
		return behind(position, "this client has seen a version that was given up when the ledger was recovered; %s must be published again, or the client forget its cookie", q.Name)
	case !ok && q.OnlySettings:
		return unknown(q)
	case !ok && e.Fresh && !e.Asked:
		// A link is often followed as soon as it is published, a box may be cut off and not know it yet, and nobody retries a 404.
		return Step{Action: Confirm}
	case !ok && !e.Confirmed:
		return behind(position, "this box is out of touch, and can't tell whether %s exists", q.Name)
	case !ok:
		return notFound("nothing is published as "+string(q.Name), c.Forgotten(q.Name))
	case newest.Version < q.MinVersion:
		return behind(position, "%s has no version as new as %d", q.Name, q.MinVersion)
	case newest.Deleted:
		return deleted(newest, !e.Fresh)
	}
	step := inReach(q, c, e, newest)
	step.Stale = !e.Fresh || step.Record.Version != newest.Version
	return step
}

func (e Evidence) mayWaitForLedger() bool { return e.Spent+e.Waited.Wall < ledgerWait }

// lacksGivenUp reports whether a name has had nothing published since a position that was given up.
func lacksGivenUp(c Catalog, newest object.Record, seen object.Version) bool {
	return newest.Version < seen && c.GivenUp(seen)
}

// late reports whether a box that is not fresh may be in reach of newer entries all the same.
func (e Evidence) late(position object.Version) bool {
	owed := !e.JustRejoined && (e.Awake > justWoken || e.Opinion == Changed || e.IsUnanswered || e.Waited.Wall < EvidenceLife)
	return e.Advertised > position && owed || e.starvedOfNews()
}

// isSpared reports whether a read at a late box need not wait: its view is as good as the newest,
// and answers it. No view but the box's own, confirmed, can say that a name was never published.
// After a miss, only an excerpt says where a version that has not changed has moved to.
func (e Evidence) isSpared(q Query, c Catalog) bool {
	if !e.ByExcerpt && (e.Opinion != Unchanged || e.Misses > 0) {
		return false
	}
	_, known := c.Newest(q.Name)
	isAnswered := known || q.OnlySettings || q.Version != 0
	return isAnswered && max(q.Version, q.MinVersion, q.MinPosition) <= c.Position()
}

// knowsBetter reports whether a box that has waited in vain must refuse: it has been told that what it has is old, or newer
// entries are in reach and nobody has vouched for the read. Those may have replaced the name, or closed its bucket.
func (e Evidence) knowsBetter(position object.Version) bool {
	isVouchedFor := (e.ByExcerpt || e.Opinion == Unchanged) && !e.Starved
	return e.Opinion == Changed || e.IsUnanswered || e.Advertised > position && !isVouchedFor
}

func (e Evidence) catchUp(position, to object.Version) Step {
	if e.Waited.Wall < catchUpWait {
		return Step{Action: Await, Position: to, Within: catchUpWait - e.Waited.Wall}
	}
	return behind(position, "this box has not yet heard of version %d; try again, or try another box", to)
}

// exact is for a read that only one version will satisfy. It is never stale, so it needs no evidence of a cut.
func exact(q Query, c Catalog, e Evidence) Step {
	if q.Version < q.MinVersion {
		return notNow("version %d is older than the least asked for, %d", q.Version, q.MinVersion)
	}
	if position := c.Position(); q.Version > position && (!e.Fresh || mayExist(q, position)) {
		if !e.Fresh && e.Advertised >= q.Version && e.mayWaitForLedger() {
			return Step{Action: Wait, Position: position} // it is on its way, or an excerpt is
		}
		return e.catchUp(position, q.Version)
	}
	rec, ok := c.At(q.Name, q.Version)
	switch {
	case !ok:
		return Step{Action: Refuse, Err: object.Refuse(object.NotFound, "%s has no version %d", q.Name, q.Version)}
	case rec.Deleted:
		return deleted(rec, false)
	}
	return inReach(q, c, e, rec)
}

// mayExist reports whether a version beyond a fresh box's position may have been published all the same.
// Freshness says nothing of a later epoch, which a forced recovery may have begun elsewhere.
func mayExist(q Query, position object.Version) bool {
	inLaterEpoch := q.Version >= object.Opening(object.Epoch(position)+1) && object.Epoch(q.Version) <= object.MaxEpoch
	return q.Version < position+farAhead || q.MinVersion > position || inLaterEpoch
}

// inReach chooses among best and the versions before it.
func inReach(q Query, c Catalog, e Evidence, best object.Record) Step {
	if e.Misses == 0 {
		return Step{Action: Serve, Record: best}
	}
	// A name may be published faster than it can be sought, so a read keeps to the version that it missed, unless that is erased.
	missed, kept := c.At(q.Name, e.Missed)
	switch s := e.Search; {
	case e.Misses >= maxMisses:
	case e.TimeLeft() == 0 && !e.mayFallBack(q, c, missed):
	case !kept:
		return Step{Action: Serve, Record: best}
	case s == nil:
		// The fetch is not evidence enough: the read may have joined one that gave up on the holders before a cut healed.
		return Step{Action: Seek, Record: missed}
	case e.erasureWait(c) > 0:
		return Step{Action: Await, Position: s.Erased, Within: e.erasureWait(c)}
	case s.Busy && s.Found != missed.Version:
		return notNow("the boxes that have it are too busy; try again")
	case s.Found != 0:
		if rec, ok := candidate(q, c, missed, s.Found); ok {
			return Step{Action: Serve, Record: rec}
		}
	}
	if rec, ok := e.lastResort(q, c, missed); ok {
		if wait := e.erasureWait(c); wait > 0 {
			return Step{Action: Await, Position: e.Search.Erased, Within: wait}
		}
		return Step{Action: Serve, Record: rec, LastResort: true}
	}
	if e.Stalled {
		return notNow("no copy of %s came in time; try again, or try another box", q.Name)
	}
	step := notNow("no copy of %s version %d can be reached from this box; try again, or try another box", best.Name, best.Version)
	step.Lacks = LacksCopy
	return step
}

// erasureWait is how much longer a read waits for an erasure that its search was told of, so as not to serve the version before an erased one.
// Any box can say so, so the word costs no more than this wait. A read whose time is up takes the search's time out of it, to end within VisibleIn.
func (e Evidence) erasureWait(c Catalog) time.Duration {
	s := e.Search
	switch {
	case s == nil || s.Erased <= c.Position():
		return 0
	case e.TimeLeft() == 0:
		return catchUpWait - min(s.Took, lastChance) - s.Ago
	}
	return catchUpWait - s.Ago
}

// lastResort is this box's own copy, for a read whose time is up or that has been promised others in vain.
// A liar can claim every version, and a search can outlast the read, but that copy needs nobody's word.
func (e Evidence) lastResort(q Query, c Catalog, missed object.Record) (object.Record, bool) {
	isSpent := e.Stalled || e.TimeLeft() == 0 && !e.isOnlySlow()
	isHeldBack := e.Search != nil && e.Search.Busy && !e.Stalled
	if !isSpent || isHeldBack || e.OnBox == 0 || e.Misses >= maxMisses+maxLastResorts {
		return object.Record{}, false
	}
	return candidate(q, c, missed, e.OnBox)
}

// candidate is the record of a version, if that is still among the Candidates.
func candidate(q Query, c Catalog, newest object.Record, v object.Version) (object.Record, bool) {
	for rec := range Candidates(q, c, newest) {
		if rec.Version <= v {
			return rec, rec.Version == v
		}
	}
	return object.Record{}, false
}

// mayFallBack reports whether a read whose time is up may still turn to an older version, or another encoding. Cuts can make the first
// fetch use all of that time, so a read is always allowed one search, and what else a search has found.
func (e Evidence) mayFallBack(q Query, c Catalog, missed object.Record) bool {
	hasOtherWays := e.Stalled || missed.Encoded != object.Encoded{}
	if s := e.Search; s != nil {
		return s.Found != 0 && (s.Found < missed.Version || hasOtherWays)
	}
	_, hasOlder := Older(q, c, missed)
	return (hasOlder || hasOtherWays) && !e.Sought
}

// Candidates yields rec and then, newest first, the versions before it that the client may be given. It follows the
// records' own links, which lead over an erased version and never over a deletion.
func Candidates(q Query, c Catalog, rec object.Record) iter.Seq[object.Record] {
	return func(yield func(object.Record) bool) {
		rec := rec
		for ok := true; ok && yield(rec); {
			rec, ok = Older(q, c, rec)
		}
	}
}

// Older is the version before rec, if the client may be given it.
func Older(q Query, c Catalog, rec object.Record) (object.Record, bool) {
	previous, replacedAt := rec.Fallback()
	if q.Version != 0 || previous == 0 || previous < q.MinVersion || replacedAt <= q.MinPosition {
		return object.Record{}, false
	}
	older, ok := c.At(rec.Name, previous)
	return older, ok && !older.Deleted
}

func notNow(format string, args ...any) Step {
	return Step{Action: Refuse, Err: object.Refuse(object.NotNow, format, args...)}
}

func behind(position object.Version, format string, args ...any) Step {
	step := notNow(format, args...)
	step.Lacks = LacksEntries
	step.Position = position
	return step
}

func deleted(deletion object.Record, stale bool) Step {
	return Step{Action: Refuse, Err: &object.Refusal{
		Reason:  object.NotFound,
		Detail:  string(deletion.Name) + " was deleted",
		Version: deletion.Version,
		Stale:   stale,
	}}
}

// unknown answers a query that has no need to be sure that its name doesn't exist.
func unknown(q Query) Step { return notFound("this box knows of no "+string(q.Name), 0) }

func notFound(detail string, v object.Version) Step {
	return Step{Action: Refuse, Err: &object.Refusal{Reason: object.NotFound, Detail: detail, Version: v}}
}
