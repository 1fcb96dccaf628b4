package repair

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// Each holder sees to its own copies. So all that co-holders need know of each other is whether they are still able to.

const (
	// watchTick is how often a box looks for probes that are due.
	watchTick = time.Second
	// probeInterval is the time between two co-holders' probes. One of them asks, and both learn.
	probeInterval = 10 * time.Second
	// retryInterval is the time until the next, while one of them lacks copies.
	retryInterval = 2 * time.Second
	probeTimeout  = 4 * time.Second
	// A silent co-holder is asked again after this fraction of its silence.
	silenceBackoff = 32
	// probesPerTick bounds the cost of watching however many co-holders there are. With more, each is asked less often.
	probesPerTick = 32
	// reportedPerTick more go to a steward's wards that have been reported, however many those are.
	// Their graces run only while they are probed.
	reportedPerTick = 16
	// maxSilenceStep is the most silence that one failed probe proves. The rest may be this box's own pause.
	maxSilenceStep = 6 * time.Second
	// coHolderMemory is how long a box that shares nothing any more is remembered.
	coHolderMemory = time.Hour
	// healTime is left to the ledger and to readers when a silent co-holder comes back, before any surplus is looked into.
	healTime = 2 * time.Second
	// maxCopysetsListed bounds every list of copysets in a message.
	maxCopysetsListed = 1024
)

// A health is both a KindCustodyProbe request and its reply.
type health struct {
	// Place is where the box's ledger is.
	Place ledger.Place `cbor:"1,keyasint,omitzero"`
	// IsUnfit is set while its disk has stalled, or it has yet to take stock.
	IsUnfit bool `cbor:"2,keyasint,omitempty"`
	// Lacks counts the versions that it has yet to fetch.
	Lacks map[object.CopysetID]int `cbor:"3,keyasint,omitempty"`
	// SpareBytes is its room for copies that follow demand.
	SpareBytes int64 `cbor:"4,keyasint,omitempty"`
	// MayLackMore is set if Lacks is cut short, or is being brought up to date.
	MayLackMore bool `cbor:"5,keyasint,omitempty"`
	// Orphans counts its files that have yet to be adopted into lost+found.
	Orphans uint32 `cbor:"6,keyasint,omitempty"`
	// WantsRecount, in a request, has those counted afresh. MayHaveMoreOrphans, in its reply, says that they can't all be yet.
	WantsRecount       bool `cbor:"7,keyasint,omitempty"`
	MayHaveMoreOrphans bool `cbor:"8,keyasint,omitempty"`
}

// A coHolder is a box that is named for some of the same copysets, or one that a steward is looking into. Repairer.mu guards it.
type coHolder struct {
	box roster.Box
	// shared counts those copysets. It is watched while there are any, and until calledUntil.
	shared      int
	calledUntil time.Time
	// reported is when another box last told this one, as a steward, that it was silent. firstReported began that run of reports.
	reported, firstReported time.Time
	// rerecorded is when this box, as a steward, last saw the ledger change its word on it. Only later probes can change that again.
	rerecorded time.Time
	// missedAsJudge is when the last probe began that failed in spite of second opinions.
	missedAsJudge time.Time

	next      time.Time // when to probe it
	isProbing bool
	// heard is when it was last found fit, and said what it then said.
	heard time.Time
	said  health
	// awaited is a position of this box's ledger that the other's has yet to reach, and awaitedSince when this one was there.
	awaited      object.Version
	awaitedSince time.Time

	// The transport says whether the box can be reached. These time its grace: how long it has failed to answer for its copies.
	lastMiss time.Time // zero unless it is silent
	silence  time.Duration
}

func (co *coHolder) silent() bool { return co != nil && !co.lastMiss.IsZero() }

func (co *coHolder) isReported() bool {
	return co.reported.After(co.heard) && time.Since(co.reported) < lookIntoFor
}

// graceLeft is how much longer it may be silent before it is replaced, where so many copies are left.
func (co *coHolder) graceLeft(left int, inMinority bool) time.Duration {
	return custody.Grace(left, inMinority) - co.silence
}

func (rp *Repairer) coHolderLocked(box roster.Box) *coHolder {
	co := rp.coHolders[box]
	if co == nil {
		co = &coHolder{box: box, next: time.Now().Add(rand.N(probeInterval))}
		rp.coHolders[box] = co
	}
	return co
}

func (rp *Repairer) shareLocked(set object.Copyset, change int) {
	for _, box := range set.Names() {
		if box != rp.self.Box {
			rp.coHolderLocked(box).shared += change
		}
	}
}

func (rp *Repairer) probeSoonLocked(boxes []roster.Box) {
	for _, box := range boxes {
		if box != rp.self.Box {
			rp.coHolderLocked(box).next = time.Now()
		}
	}
}

func (rp *Repairer) probeCoHoldersSoon() {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	rp.probeSoonLocked(slices.Collect(maps.Keys(rp.coHolders)))
}

// answeringLocked lists those of some boxes that are enrolled, and not known to be silent.
func (rp *Repairer) answeringLocked(boxes []roster.Box) []roster.Member {
	return slices.DeleteFunc(custody.Members(boxes, rp.cfg.Ledger.Roster()), func(m roster.Member) bool { return rp.coHolders[m.Box].silent() })
}

// isGone reports whether a box has left the network, or was revoked.
func (rp *Repairer) isGone(box roster.Box) bool {
	_, enrolled := rp.cfg.Ledger.Roster().Lookup(box)
	return !enrolled
}

// watch probes each co-holder in turn. Its cost doesn't depend on the number of versions.
func (rp *Repairer) watch(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for sleep.Tick(ctx, watchTick) {
		for _, box := range rp.coHoldersDue() {
			probes.Go(func() { rp.probeCoHolder(ctx, box) })
		}
		rp.probeThirdParties()
	}
}

func (rp *Repairer) coHoldersDue() (boxes []roster.Box) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	now := time.Now()
	var due []*coHolder
	for box, co := range rp.coHolders {
		switch {
		case co.isProbing || now.Before(co.next):
		case co.shared > 0 || now.Before(co.calledUntil):
			due = append(due, co)
		case now.Sub(co.next) > coHolderMemory:
			delete(rp.coHolders, box)
		default: // nobody would notice the end of its silence
			co.lastMiss = time.Time{}
			co.silence = 0
		}
	}
	slices.SortFunc(due, func(a, b *coHolder) int { return a.next.Compare(b.next) })
	usualLeft := probesPerTick
	reportedLeft := reportedPerTick
	for _, co := range due {
		left := &usualLeft
		if co.isReported() && !rp.recordedSilent[co.box] {
			left = &reportedLeft
		}
		isFree := rp.isOutOfReach(co.box) // nothing is sent to one that is
		if !isFree {
			*left--
		}
		if (isFree || *left >= 0) && !rp.isGone(co.box) {
			co.isProbing = true
			boxes = append(boxes, co.box)
		}
	}
	return boxes
}

// probeCoHolder reports whether a box is fit, and sets the time of its next probe.
func (rp *Repairer) probeCoHolder(ctx context.Context, box roster.Box) (isFit bool) {
	began := time.Now()
	said, err := rp.askHealth(ctx, box)
	isJudging := rp.isAboutToJudge(box)
	if err != nil && isJudging {
		said, err = rp.askSecondOpinions(ctx, box)
	}
	position := rp.cfg.Ledger.Position()
	rp.mu.Lock()
	defer rp.mu.Unlock()
	co := rp.coHolderLocked(box)
	isFit = err == nil && rp.takeHealthLocked(co, said, position)
	wait := probeInterval
	if !isFit {
		rp.missedLocked(co)
		if isJudging {
			co.missedAsJudge = began
		}
		// Look without a break at first, so that two short outages can't be taken for one long one.
		wait = min(co.silence/silenceBackoff, probeInterval)
	} else if len(said.Lacks) > 0 {
		wait = retryInterval
	}
	co.isProbing = false
	co.next = time.Now().Add(wait)
	return isFit
}

func (rp *Repairer) askHealth(ctx context.Context, box roster.Box) (health, error) {
	return call[health](ctx, rp, box, peer.KindCustodyProbe, rp.health(), probeTimeout)
}

func (rp *Repairer) health() health {
	usage := rp.cfg.Floor.Usage()
	own := health{
		Place:      rp.cfg.Ledger.Here(),
		IsUnfit:    rp.cfg.Floor.Stalled() || rp.stockTaken.Load() == 0,
		Lacks:      map[object.CopysetID]int{},
		Orphans:    uint32(rp.countOrphans()),
		SpareBytes: usage.Limit/100*migrationFillPercent - usage.Floor,
	}
	rp.mu.Lock()
	defer rp.mu.Unlock()
	for id, h := range rp.unsettled {
		if h.lacks > 0 && len(own.Lacks) < maxCopysetsListed {
			own.Lacks[id] = h.lacks
		}
	}
	own.MayLackMore = len(own.Lacks) == maxCopysetsListed || len(rp.toReview) > 0 || rp.isReviewing.Load() || !rp.HasTakenStock()
	return own
}

// answerProbe also learns from the question, unless the asker is silent: it may be able to send, and not to answer.
func (rp *Repairer) answerProbe(ctx context.Context, from roster.Box, said health) (health, error) {
	if !rp.cfg.Ledger.Shares(ctx, said.Place) {
		return health{}, errRival()
	}
	position := rp.cfg.Ledger.Position()
	rp.mu.Lock()
	co := rp.coHolders[from]
	if co != nil && !co.silent() && rp.takeHealthLocked(co, said, position) && len(said.Lacks) == 0 {
		co.next = time.Now().Add(probeInterval + 2*watchTick) // later than the asker's own next turn, so that one of the two does all the asking
	}
	rp.mu.Unlock()
	own := rp.health()
	asker, _ := rp.cfg.Ledger.Roster().Lookup(from)
	if said.WantsRecount && asker.Trusted {
		orphans, isKnown := rp.Orphans()
		own.Orphans = uint32(orphans)
		own.MayHaveMoreOrphans = !isKnown
		own.Place = rp.cfg.Ledger.Here() // which has the record of every file that was left out
	}
	return own, nil
}

// takeHealthLocked reports whether a box is fit. One whose ledger stands still is not, since it can't know what it should hold.
func (rp *Repairer) takeHealthLocked(co *coHolder, said health, position object.Version) bool {
	if said.Place.Position >= min(co.awaited, position) {
		co.awaited = position
		co.awaitedSince = time.Now()
	}
	hasNoLedger := said.Place.Position == 0 && position > 0
	if said.IsUnfit || hasNoLedger || time.Since(co.awaitedSince) > maxSilenceStep {
		return false
	}
	if co.silence >= custody.ShortestGrace {
		rp.cfg.Log.Info("a silent co-holder is back", "peer", co.box, "silence", co.silence.Round(time.Second))
	}
	if co.silent() || len(said.Lacks) < len(co.said.Lacks) {
		rp.retryAllLocked(healTime)
		wake(rp.planWake)
	}
	co.heard = time.Now()
	co.said = said
	co.lastMiss = time.Time{}
	co.silence = 0
	return true
}

// missedLocked starts or lengthens a co-holder's silence.
func (rp *Repairer) missedLocked(co *coHolder) {
	before := co.silence
	if co.silent() {
		co.silence += min(time.Since(co.lastMiss), maxSilenceStep)
	}
	if co.isReported() {
		co.silence = max(co.silence, min(reportAfter, time.Since(co.heard))) // the reporter may have joined two outages
	}
	co.lastMiss = time.Now()
	if co.silence < custody.ShortestGrace {
		return
	}
	if before < custody.ShortestGrace {
		rp.cfg.Log.Warn("a co-holder has gone silent", "peer", co.box, "copysets", co.shared)
	}
	if !rp.recordedSilent[co.box] {
		wake(rp.planWake)
	}
}

// probeAll probes every co-holder now.
func (rp *Repairer) probeAll(ctx context.Context) {
	rp.mu.Lock()
	boxes := slices.DeleteFunc(slices.Collect(maps.Keys(rp.coHolders)), func(box roster.Box) bool { return rp.coHolders[box].shared == 0 || rp.isGone(box) })
	rp.mu.Unlock()
	rp.probeEach(ctx, boxes)
}

// probeEach probes some boxes, and lists those that are not fit.
func (rp *Repairer) probeEach(ctx context.Context, boxes []roster.Box) (unfit []roster.Box) {
	isFit := make([]bool, len(boxes))
	var probes errgroup.Group
	probes.SetLimit(2 * probesPerTick)
	for i, box := range boxes {
		probes.Go(func() error {
			isFit[i] = rp.probeCoHolder(ctx, box)
			return nil
		})
	}
	_ = probes.Wait() // none fails
	for i, box := range boxes {
		if !isFit[i] {
			unfit = append(unfit, box)
		}
	}
	return unfit
}
