package repair

import (
	"cmp"
	"context"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A holder that lacks a version, and can't find it, shows that. If all of its holders are silent, their stand-ins do. The advice for a
// lost version is to erase it. So none is called that while a box that may have it is silent, a trusted holder has it, or it may have been erased already.

const (
	// lossInterval is how often a box looks for the copies of such versions. While there are none it sends nothing.
	lossInterval = 15 * time.Second
	// The catalogue is read scanPage records at a time, with scanRest between, so that it takes little from readers.
	scanPage = 1024
	scanRest = 5 * time.Millisecond
	// maxLossesNamed is how many lost versions are logged at a time, or listed by a check.
	maxLossesNamed = 100
	// maxSalvaged is how many a box tries to put together from other boxes' damaged copies, each time that it looks.
	maxSalvaged = 8
)

// A plight is what was last found of a version that this box answers for, and lacks.
type plight int

const (
	// plightShort is also that of a version which has yet to be looked for.
	plightShort plight = iota
	plightWholeElsewhere
	plightUnreachable
	plightLost
)

type absence struct {
	upload object.UploadID
	plight plight
}

// losses are the versions that this box should hold, and has no sound copy of.
type losses struct {
	looking chan struct{} // one slot, for asking other boxes

	mu      sync.Mutex
	missing map[object.Version]absence
}

func newLosses() *losses {
	return &losses{looking: make(chan struct{}, 1), missing: map[object.Version]absence{}}
}

func (l *losses) note(rec object.Record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.missing[rec.Version]; !known {
		l.missing[rec.Version] = absence{upload: rec.Upload}
	}
}

func (l *losses) forget(v object.Version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.missing, v)
}

// setPlight reports whether that is news.
func (l *losses) setPlight(v object.Version, p plight) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	a, known := l.missing[v]
	if !known || a.plight == p {
		return false
	}
	a.plight = p
	l.missing[v] = a
	return true
}

func (l *losses) versions() []object.Version {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.missing))
}

// missingIn lists the versions in a plight, but for those whose copy has come since.
// A rotten file is shown as short with the box's other copies, so here it counts only if it was the last.
func (rp *Repairer) missingIn(p plight) (versions []object.Version) {
	rp.losses.mu.Lock()
	defer rp.losses.mu.Unlock()
	for v, a := range rp.losses.missing {
		if a.plight != p {
			continue
		}
		_, hasFile := rp.cfg.Floor.Label(a.upload)
		if !hasFile || p >= plightUnreachable && !rp.cfg.Floor.Has(object.Record{Upload: a.upload}) {
			versions = append(versions, v)
		}
	}
	return versions
}

// needsCopies is false of a deletion, of an erasure's link to another version's bytes, and of what has no bytes.
func needsCopies(rec object.Record) bool {
	return !rec.Deleted && rec.Stored == 0 && rec.FileBytes() > 0
}

// isMissing reports whether it falls to this box to show that a version is lost, if it is.
func (rp *Repairer) isMissing(rec object.Record) bool {
	return needsCopies(rec) && rp.shouldHold(rec) && !rp.cfg.Floor.Has(rec)
}

func (rp *Repairer) watchForLosses(ctx context.Context) {
	var lostSought time.Time
	for sleep.For(ctx, lossInterval) {
		damaged, _ := rp.findLost(ctx, rp.dueForSearch(&lostSought)) // it fails only when ctx ends
		rand.Shuffle(len(damaged), reflect.Swapper(damaged))
		for _, rec := range damaged[:min(len(damaged), maxSalvaged)] {
			_ = rp.makeCopy(ctx, rec, source{pull: pullNothing, isDamaged: true}, atOnce) // or it stays lost
		}
	}
}

func pullNothing(context.Context, object.Record, []roster.Box, bool, io.Writer) error {
	return errNoSource
}

// findLost brings some of the losses up to date. It lists the versions of which only other boxes have anything, and that is damaged.
func (rp *Repairer) findLost(ctx context.Context, versions []object.Version) (damaged []object.Record, _ error) {
	leave, err := acquireSlot(ctx, rp.losses.looking)
	if err != nil {
		return nil, err
	}
	defer leave()
	logged := 0
	for page := range slices.Chunk(versions, scanPage) {
		unfound := rp.findFloors(ctx, rp.stillMissing(page))
		found := rp.survey(ctx, unfound, rp.holdersAndTrustedHolders, askTimeout)
		isCurrent := len(unfound) > 0 && rp.cfg.Ledger.CatchUp(ctx) == nil // other holders may have heard of an erasure first
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		for _, rec := range unfound {
			where := found[rec.Version]
			p := rp.plightOfUnfound(rec, where, isCurrent)
			if rp.losses.setPlight(rec.Version, p) && p == plightLost && logged < maxLossesNamed {
				rp.cfg.Log.Error("no floor copy of a version can be found", "name", rec.Name, "version", rec.Version, "holders", rec.Holders)
				logged++
			}
			if p >= plightUnreachable && len(where.unsure) > 1 && !rp.hasFile(rec.Upload) && len(damaged) < scanPage {
				damaged = append(damaged, rec)
			}
		}
		rp.cfg.TrustedHolders.ReportLost(unfound)
	}
	return damaged, nil
}

// findFloors notes the plight of each version that has a floor copy in reach, and lists the rest.
func (rp *Repairer) findFloors(ctx context.Context, missing []object.Record) (unfound []object.Record) {
	found := rp.findCopies(ctx, missing, "")
	for _, rec := range missing {
		if len(found[rec.Version].have) > 0 {
			rp.losses.setPlight(rec.Version, rp.plightOf(found[rec.Version]))
		} else {
			unfound = append(unfound, rec)
		}
	}
	return unfound
}

// plightOfUnfound goes by what a version's holders and the trusted holders have said. isCurrent is whether the ledger has caught up since.
func (rp *Repairer) plightOfUnfound(rec object.Record, where whereabouts, isCurrent bool) plight {
	members := rp.cfg.Ledger.Roster()
	mayHave := func(box roster.Box) bool {
		hasOrdinary := len(members.Members()) > len(rp.cfg.TrustedHolders.Candidates())
		return hasOrdinary || slices.Contains(rp.cfg.Ledger.FloorHolders(rec), box)
	}
	present, _, _ := rp.lookup(rec.Version)
	switch {
	case rp.hasLeftTheCatalogue(rec.Version):
		return plightWholeElsewhere // until it is forgotten
	case where.isKept || len(where.have) > 0:
		return plightShort
	case !isCurrent || !slices.Equal(present.Holders, rec.Holders) || slices.ContainsFunc(where.silent, mayHave):
		return plightUnreachable
	}
	return plightLost
}

func (rp *Repairer) plightOf(where whereabouts) plight {
	var holders []roster.Member
	for _, box := range where.have {
		m, enrolled := rp.cfg.Ledger.Roster().Lookup(box)
		if enrolled {
			holders = append(holders, m)
		}
	}
	switch {
	case len(where.have) == 0:
		return plightLost
	case custody.Whole(holders):
		return plightWholeElsewhere
	}
	return plightShort
}

func (rp *Repairer) stillMissing(versions []object.Version) (missing []object.Record) {
	for _, v := range versions {
		rec, found, _ := rp.lookup(v)
		if found && rp.isMissing(rec) {
			missing = append(missing, rec)
		} else {
			rp.losses.forget(v)
		}
	}
	return missing
}

func (rp *Repairer) eachRecord(ctx context.Context, visit func(object.Record)) error {
	var after object.Version
	for {
		page := rp.cfg.Ledger.Scan(after, scanPage)
		for _, rec := range page {
			visit(rec)
			after = rec.Version
		}
		if len(page) < scanPage || ctx.Err() != nil {
			return ctx.Err()
		}
		if rp.HasTakenStock() { // until then the box is not ready, and readers wait for this
			sleep.For(ctx, scanRest)
		}
	}
}

// endWith reports whether a version might be lost with a box, and how many other copies would be left if it may have one.
// A box that is silent or unsure may have the last copy, and is no reason to do without any other.
func (w whereabouts) endWith(box roster.Box) (lost bool, left int) {
	has := slices.Contains(w.have, box)
	if !has && !slices.Contains(w.unsure, box) && !slices.Contains(w.silent, box) {
		return false, 0
	}
	isBox := func(b roster.Box) bool { return b == box }
	others := slices.DeleteFunc(slices.Clone(w.have), isBox)
	return len(others) == 0, len(others)
}

// A Census has holders read their copies again.
type Census interface {
	// ReadElsewhere gives a box that vouched for each version, if any did, however long that takes. One box is not asked.
	ReadElsewhere(ctx context.Context, box roster.Box, versions []object.Version) map[object.Version]roster.Box
}

// LastCopies counts the versions that would be lost with a box, and the files on its disk that no version accounts for: its orphans and its trash.
// Another box's copy counts only if it has been read again, and that box still has it afterwards. So this may take as long as reading
// all that the box holds. Holders die and restart meanwhile, so what is left in doubt is read again for as long as that gets less.
//
// A file passes from the orphans to the catalogue, and from there to the trash. So they are counted in that order, and none slips between.
func (rp *Repairer) LastCopies(ctx context.Context, box roster.Box) (int, error) {
	orphans, wasSilent, unsure := rp.orphansOf(ctx, box)
	recorded, err := rp.lastRecordedCopies(ctx, box)
	trash, uncounted := rp.cfg.TrustedHolders.LastTrash(ctx, box)
	last := orphans + recorded + trash
	if last == 0 && wasSilent {
		unsure = cmp.Or(rp.checkStillSilent(ctx, box), rp.checkNothingGivenUp(box))
	}
	if last > 0 { // which an operator must hear first, before giving up the trash by force
		uncounted = nil
	}
	return last, cmp.Or(err, unsure, uncounted)
}

func (rp *Repairer) lastRecordedCopies(ctx context.Context, box roster.Box) (int, error) {
	in := inquiry{box: box, began: rp.cfg.Ledger.Position(), readBy: map[object.Version]roster.Box{}}
	for before := math.MaxInt; ; before = len(in.unread) {
		maps.Copy(in.readBy, rp.cfg.Census.ReadElsewhere(ctx, box, in.unread))
		lost, err := rp.takeStockOf(ctx, &in)
		if err != nil || len(in.unread) == 0 || len(in.unread) >= before {
			return lost + len(in.unread), err
		}
	}
}

// checkStillSilent refuses if a box whose orphans could not be counted has come back since.
func (rp *Repairer) checkStillSilent(ctx context.Context, box roster.Box) error {
	if _, err := rp.askHealth(ctx, box); err == nil || refused(err) {
		return object.Refuse(object.NotNow, "%s has come back while its copies were counted; try again", box)
	}
	return nil
}

// checkNothingGivenUp refuses while a silent box may have orphans that were acknowledged. Only a
// recovery makes those, and the operator who confirms it accepts what it gave up.
func (rp *Repairer) checkNothingGivenUp(box roster.Box) error {
	if rp.isGone(box) || !rp.cfg.Ledger.ErasuresFrozen() {
		return nil
	}
	const advice = "start it, so that they reach lost+found; if it is gone for good, run confirm-recovery first, or add --force"
	return object.Refuse(object.ConditionFailed, "%s was not revoked, because it is silent, and may have files that the recovery gave up; %s", box, advice)
}

// An inquiry is what LastCopies has found so far.
type inquiry struct {
	box roster.Box
	// began is the ledger's position then. Holders hashed any later version as they received it.
	began  object.Version
	readBy map[object.Version]roster.Box
	// unread are the versions that other boxes say that they have, though none of those has read its copy.
	unread []object.Version
}

// takeStockOf asks who has the box's versions now. It counts those that no other box has, and lists the unread.
func (rp *Repairer) takeStockOf(ctx context.Context, in *inquiry) (int, error) {
	held, err := rp.atStakeWith(ctx, in.box)
	if err != nil {
		return 0, err
	}
	var lost []object.Version
	in.unread = nil
	for page := range slices.Chunk(held, maxListed) {
		others := rp.listedBut(func(box roster.Box) bool { return box == in.box || rp.isGone(box) })
		found := rp.survey(ctx, page, func(rec object.Record) []roster.Box { return append(others(rec), in.box) }, askTimeout)
		for _, rec := range page {
			where := found[rec.Version]
			isLost, left := where.endWith(in.box)
			switch {
			case isLost:
				lost = append(lost, rec.Version)
			case left > 0 && rec.Version <= in.began && !slices.Contains(where.have, in.readBy[rec.Version]):
				in.unread = append(in.unread, rec.Version)
			}
		}
	}
	// The asking takes seconds, and holders rightly lack what was erased meanwhile.
	in.unread = slices.DeleteFunc(in.unread, rp.hasLeftTheCatalogue)
	return len(slices.DeleteFunc(lost, rp.hasLeftTheCatalogue)), ctx.Err()
}

func (rp *Repairer) hasLeftTheCatalogue(v object.Version) bool {
	_, _, passed := rp.lookup(v)
	return passed
}

// atStakeWith lists the versions that a box is named for, and those that it has announced or may keep, unless they have a floor without it.
// Otherwise a stolen box could put its revocation off, by announcing all that there is.
func (rp *Repairer) atStakeWith(ctx context.Context, box roster.Box) (held []object.Record, err error) {
	var announced, others []object.Record
	m, _ := rp.cfg.Ledger.Roster().Lookup(box)
	err = rp.eachRecord(ctx, func(rec object.Record) {
		brief := object.Record{Version: rec.Version, Size: rec.Size, Upload: rec.Upload, Holders: rec.Holders}
		switch {
		case !needsCopies(rec):
		case slices.Contains(rec.Holders, box):
			held = append(held, brief)
		case slices.Contains(rp.cfg.Ledger.FloorHolders(rec), box):
			announced = append(announced, brief)
		case m.Trusted:
			others = append(others, brief)
		}
		if len(others) == maxListed {
			announced = append(announced, rp.mayBeKeptBy(ctx, box, others)...)
			others = nil
		}
	})
	announced = append(announced, rp.mayBeKeptBy(ctx, box, others)...)
	for page := range slices.Chunk(announced, maxListed) {
		found := rp.findCopies(ctx, page, box)
		for _, rec := range page {
			if rp.plightOf(found[rec.Version]) != plightWholeElsewhere {
				held = append(held, rec)
			}
		}
	}
	return held, err
}

// mayBeKeptBy lists those of some versions that a trusted box says that it keeps. If it is silent, that may be any that needs a trusted holder.
func (rp *Repairer) mayBeKeptBy(ctx context.Context, box roster.Box, records []object.Record) []object.Record {
	found := rp.survey(ctx, records, func(object.Record) []roster.Box { return []roster.Box{box} }, askTimeout)
	return slices.DeleteFunc(records, func(rec object.Record) bool {
		where := found[rec.Version]
		mayHave := len(where.silent) > 0 && custody.IsExposed(rec, rp.cfg.Ledger.Roster())
		return !mayHave && !where.isKept && len(where.have) == 0
	})
}

func (l *losses) isLost(v object.Version) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.missing[v].plight == plightLost
}

func (l *losses) isVariant(v object.Version) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.missing[v].upload.IsEncoded()
}
