package repair

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// maxRecruits is how many boxes one attempt asks in turn.
	maxRecruits = 12
	// An adoption yields to reads and may wait its turn, so its asker waits for adoptTimeout, plus its bytes at adoptBytesPerS.
	adoptTimeout   = time.Minute
	adoptBytesPerS = 200_000
	// maxPatienceDoublings bounds how long boxes that never make a copy can keep a version waiting.
	maxPatienceDoublings = 3
)

func adoptionTime(bytes int64) time.Duration { return adoptTimeout + transferTime(bytes) }

func transferTime(bytes int64) time.Duration {
	return time.Duration(bytes/adoptBytesPerS) * time.Second
}

// A patience is how long each of the boxes that are asked in turn for one copy is waited for. It doubles with each that runs
// out of time, since that one goes on fetching. If the thin link is the source's, every box that is added slows the others.
type patience struct{ timeouts int }

func (p *patience) wait(bytes int64) time.Duration {
	return adoptionTime(bytes) << min(p.timeouts, maxPatienceDoublings)
}

// note takes account of a wait that has just ended.
func (p *patience) note(began time.Time, bytes int64) {
	if time.Since(began) >= p.wait(bytes) {
		p.timeouts++
	}
}

func longestPatience(bytes int64) time.Duration { return adoptionTime(bytes) << maxPatienceDoublings }

// recruits lists the boxes worth asking for one more copy. After failures it
// reaches further down the list, since the first on it may all be full.
func (rp *Repairer) recruits(s custody.Situation, staying []roster.Member) []roster.Member {
	failures := 0
	rp.mu.Lock()
	work := rp.work[s.Version]
	if work != nil {
		failures = work.failures
	}
	rp.mu.Unlock()
	usable := func(m roster.Member) bool { return !rp.cfg.Net.Link(m.Box).Suspect && !rp.cfg.Keepers.Distrusts(m.Box) }
	all := s.Recruits(staying, s.Candidates(rp.cfg.Ledger.Roster(), staying, failures), usable)
	if len(all) <= maxRecruits {
		return all
	}
	rest := all[1:]
	skip := failures * maxRecruits % len(rest)
	return append(all[:1:1], slices.Concat(rest, rest)[skip:][:maxRecruits-1]...)
}

// recruit asks the boxes in turn, until one has made a floor copy, or some find that none is needed.
// A repair never waits for the ledger, so the name comes afterwards.
func (rp *Repairer) recruit(ctx context.Context, t *turn, boxes []roster.Member, s custody.Situation, plan custody.Plan) error {
	h := t.h
	from := plan.Vouching
	var waits patience
	err := errNoRecruit(h)
	needless := 0
	boxes = rp.recruitedLast(h, boxes)
	for i := range boxes {
		if i > 0 { // more may have proved slow meanwhile
			copy(boxes[i:], rp.recruitedLast(h, rp.slowLast(boxes[i:], "")))
		}
		m := boxes[i]
		err = rp.charge(t, m.Box)
		if err != nil {
			break
		}
		fillPercent := s.FillPercent(plan, m)
		limit := waits.wait(h.size)
		if i == 0 && len(boxes) > 1 && rp.isUntriedStandIn(h, m.Box) {
			limit = firstPatience + transferTime(h.size)
		}
		began := time.Now()
		if len(boxes) == 1 {
			err = rp.askToAdopt(ctx, h, m.Box, from, fillPercent, limit)
		} else {
			err = rp.askUntilDetour(ctx, t, limit, func(ctx context.Context) error {
				return rp.askToAdopt(ctx, h, m.Box, from, fillPercent, longestPatience(h.size))
			})
		}
		waits.note(began, h.size)
		if err == nil {
			rp.noteRecruited(h, m.Box)
			rp.nameRecruit(ctx, h, m.Box)
		}
		if isNeedless(err) {
			needless++
		}
		if err == nil || needless == secondOpinions || ctx.Err() != nil {
			break
		}
	}
	return err
}

// nameRecruit asks at once for a new copy's name. The next poll of the holders may wait for
// one that is silent, and a copy that stays unnamed for that long is announced to every box.
func (rp *Repairer) nameRecruit(ctx context.Context, h *holding, box roster.Box) {
	rp.mu.Lock()
	maySponsor := h.standing(rp.self.Box) == custody.Named && (h.standing(box) == custody.Sponsored || slices.Contains(h.seconded, box))
	rp.mu.Unlock()
	if maySponsor && rp.cfg.Ledger.HasLeader() {
		_ = rp.sponsor(ctx, h.version, box, custody.WholeDiskPercent) // the names still disagree, so it will be asked for again
	}
}

// recruitedLast moves to the end the boxes that have said during this repair that they made a copy, and yet have none.
// Otherwise one that takes every copy and keeps none would be the first choice for ever.
func (rp *Repairer) recruitedLast(h *holding, boxes []roster.Member) []roster.Member {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	work := rp.work[h.version]
	return moveLast(boxes, func(m roster.Member) bool { return work != nil && slices.Contains(work.recruited, m.Box) })
}

func (rp *Repairer) noteRecruited(h *holding, box roster.Box) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	work := rp.work[h.version]
	if work != nil && len(work.recruited) < maxHolders && !slices.Contains(work.recruited, box) {
		work.recruited = append(work.recruited, box)
	}
}

func errNoRecruit(h *holding) error {
	return object.Refuse(object.NotNow, "no box that can be reached could add to the floor of version %d", h.version)
}

// askToAdopt returns once a box has made a floor copy.
func (rp *Repairer) askToAdopt(ctx context.Context, h *holding, box roster.Box, from []roster.Member, fillPercent int, limit time.Duration) error {
	request := adoption{Version: h.version, From: custody.Boxes(from), FillPercent: fillPercent, Unheard: rp.unheard(h), Short: rp.shortFor(h)}
	request.Intent = rp.intentOf(h.record())
	began := time.Now()
	_, err := call[nothing](ctx, rp, box, peer.KindAdopt, request, limit)
	rp.timeAnswer(box, began, h.size)
	if err == nil {
		rp.heard(box)
	}
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if err == nil && rp.copies[h.version] == h {
		rp.linkLocked(h, box)
		if h.standing(rp.self.Box) == custody.Named && slices.Contains(h.others, box) {
			h.sponsor(box)
			if h.isOthersJunior(rp.self.Box, box) && !slices.Contains(h.seconded, box) {
				h.seconded = append(h.seconded, box)
			}
		}
	}
	return err
}

// adopt makes a floor copy because another holder asked. Two who ask at once get the same copy.
func (rp *Repairer) adopt(ctx context.Context, asker roster.Box, request adoption) (nothing, error) {
	if !rp.agrees(ctx, request.Version, request.Subject) {
		return nothing{}, errRival()
	}
	rec, ok := rp.await(ctx, request.Version)
	if !ok {
		return nothing{}, object.Refuse(object.NotNow, "this box's ledger has no version %d", request.Version)
	}
	if rp.draining.Load() > 0 {
		return nothing{}, object.Refuse(object.NoRoom, "this box is being drained")
	}
	if rp.copyState(rec) == custody.Holds {
		return nothing{}, nil
	}
	verdict := rp.judgeOrder(ctx, rec, asker, request)
	if verdict == custody.Needless {
		return nothing{}, errNeedless(rec.Version)
	}
	release, err := rp.claim(ctx, rec.Version)
	if err != nil {
		return nothing{}, err
	}
	defer release()
	if rp.copyState(rec).Vouches() {
		return nothing{}, nil
	}
	if verdict == custody.OnCredit {
		err = rp.lend(asker, rec)
	}
	if err != nil {
		return nothing{}, err
	}
	members := rp.cfg.Ledger.Roster()
	rp.mu.Lock()
	if request.FillPercent < custody.WholeDiskPercent && rp.inMinorityLocked(members) {
		request.FillPercent = min(request.FillPercent, custody.MinorityFillPercent(len(request.From), request.Short))
	}
	rp.mu.Unlock()
	from := slices.DeleteFunc(request.From[:min(len(request.From), maxHolders)], rp.isGone)
	err = rp.copyWithIntent(ctx, rec, from, request.FillPercent, rp.cfg.Pull, request.Intent)
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if h := rp.copies[rec.Version]; h != nil {
		h.recruiter = asker
	}
	return nothing{}, err
}

func (rp *Repairer) copyState(rec object.Record) custody.CopyState {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return rp.copyStateLocked(rp.bindLocked(rec))
}

var errSpareRoom = errors.New("this box keeps the rest of its disk for copies that are needed for certain")

// wouldOverfill reports whether so many more bytes would fill the floor past a share of the disk that is short of all of it.
func (rp *Repairer) wouldOverfill(fillPercent int, bytes int64) bool {
	usage := rp.cfg.Floor.Usage()
	return fillPercent < custody.WholeDiskPercent && usage.Floor+bytes > usage.Limit/100*int64(fillPercent)
}

func (rp *Repairer) needFor(rec object.Record, from []roster.Box) need {
	switch {
	case rp.copyState(rec) == custody.Rotten:
		return mending
	case len(from) == 1:
		return secondCopy
	}
	return anotherCopy
}

// fetchCopy fetches a version into the floor, over a rotten copy if there is one. The caller has the claim.
// ctx bounds only the wait to begin.
func (rp *Repairer) fetchCopy(ctx context.Context, rec object.Record, from []roster.Box, fillPercent int) error {
	return rp.makeCopy(ctx, rec, from, fillPercent, rp.cfg.Pull)
}

// A pullFunc is as Config.Pull.
type pullFunc func(ctx context.Context, rec object.Record, from []roster.Box, urgent bool, w io.Writer) error

// makeCopy is fetchCopy, with any source of the bytes.
func (rp *Repairer) makeCopy(ctx context.Context, rec object.Record, from []roster.Box, fillPercent int, pull pullFunc) error {
	return rp.copyWithIntent(ctx, rec, from, fillPercent, pull, nil)
}

// copyWithIntent also saves a signed intent with the copy, if it is the version's.
func (rp *Repairer) copyWithIntent(ctx context.Context, rec object.Record, from []roster.Box, fillPercent int, pull pullFunc, intent []byte) error {
	label, err := rp.labelFor(rec)
	if err != nil {
		return err
	}
	if !rp.isIntentOf(rec, intent) {
		intent = rp.intentOf(rec) // before a corrupt copy makes way, and takes its own with it
	}
	ctx, cancel := context.WithTimeout(ctx, adoptionTime(rec.Size))
	defer cancel()
	leave, err := rp.fetching.acquire(ctx, rp.needFor(rec, from), rec.Size)
	if err != nil {
		return err
	}
	defer leave()
	if rp.wouldOverfill(fillPercent, rec.Size) {
		return errSpareRoom
	}
	stage, err := rp.cfg.Floor.Stage(rec.Size)
	noRoom := err != nil && object.AsRefusal(err).Reason == object.NoRoom
	if noRoom && rp.freeRoomOfBadCopy(ctx, rec, from) {
		stage, err = rp.cfg.Floor.Stage(rec.Size)
	}
	if err != nil {
		return err
	}
	defer stage.Discard()
	if rp.wouldOverfill(fillPercent, 0) { // others reserved at the same moment
		return errSpareRoom
	}
	if rec.Size > 0 && (len(from) > 0 || !rp.salvage(rec, stage)) {
		urgent := fillPercent == custody.WholeDiskPercent
		pulling, w, end := rp.beginTransfer(rec.Version, io.NewOffsetWriter(stage, 0))
		err = pull(pulling, rec, from, urgent, w)
		end()
	}
	if err == nil {
		stage.Attach(intent)
		err = stage.Seal(label, rec.Size, rec.Root)
	}
	if err != nil {
		return err
	}
	h := rp.bindAdopted(rec, from)
	if now, found, _ := rp.lookup(rec.Version); h == nil || !found || now.Upload != rec.Upload { // the record went while the bytes were on their way
		rp.unbind(rec, rec.Name)
		rp.resolve([]store.Label{label})
		return errGone(rec)
	}
	rp.refreshNames(h)
	rp.counts.adopted.Add(1)
	rp.cfg.Log.Debug("made a floor copy", "name", rec.Name, "version", rec.Version)
	rp.tell(rp.others(h), rp.copyReport(h))
	return nil
}

func errGone(rec object.Record) error {
	return object.Refuse(object.NotFound, "version %d was released, or given up", rec.Version)
}

// labelFor names a new file of a version. The label of a history that lacks the record would pass for proof of its release.
func (rp *Repairer) labelFor(rec object.Record) (store.Label, error) {
	tenure := rp.cfg.Ledger.PlaceOf(rec.Version).Tenure
	if now, _ := rp.cfg.Ledger.Lookup(rec.Version); now.Upload != rec.Upload {
		return store.Label{}, errGone(rec)
	}
	return store.Label{Upload: rec.Upload, Version: rec.Version, Tenure: tenure}, nil
}

// freeRoomOfBadCopy reports whether this box's own copy has made room for its replacement.
func (rp *Repairer) freeRoomOfBadCopy(ctx context.Context, rec object.Record, sources []roster.Box) bool {
	return rp.cfg.Floor.UnchargeIfMissing(rec) || rp.mayDropCorruptCopy(ctx, rec, sources) && rp.remove(rec) == nil
}

// mayDropCorruptCopy reports whether this box's copy may go before its replacement has come. One that is only unreadable
// or missing never may, since it could be the last that is intact. One that is corrupt may still have chunks that
// nobody else has, so it goes only when one of the sources has just re-read all of its own.
func (rp *Repairer) mayDropCorruptCopy(ctx context.Context, rec object.Record, sources []roster.Box) bool {
	if !rp.cfg.Floor.Corrupt(rec) {
		return false
	}
	question := copyReport{Version: rec.Version, CopyState: custody.Rotten, Verify: true}
	return slices.ContainsFunc(sources, func(box roster.Box) bool {
		said, err := call[copyReport](ctx, rp, box, peer.KindAsk, question, askTimeout)
		return err == nil && said.CopyState.Vouches() && said.Verify
	})
}

// bindAdopted makes the holding of a copy that has just come from some boxes.
func (rp *Repairer) bindAdopted(rec object.Record, from []roster.Box) *holding {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	h := rp.bindLocked(rec)
	if h == nil {
		return nil
	}
	h.adopted = time.Now()
	for _, box := range from {
		if rp.linkLocked(h, box) {
			rp.enqueueLocked(h, settleDelay)
		}
	}
	return h
}
