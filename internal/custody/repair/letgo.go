package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// vouchedBytes is about how much the witnesses are asked to read for one count.
	vouchedBytes = 16 << 20
	// maxVerifying bounds the hashing that other boxes can ask for at once, and maxCounting the counts that this one has under way.
	maxVerifying = 4
	maxCounting  = 4
)

var (
	errStuck      = errors.New("the floor copy can't be removed")
	errNotVouched = object.Refuse(object.NotNow, "three other boxes in two sites did not vouch for every version")
)

// vacate lets go of this box's copies in a copyset of which it is no holder. It keeps its name until the holders have every version,
// even one that it can't find here, since its disk may only be out of sight.
func (rp *Repairer) vacate(ctx context.Context, h *holding, set object.Copyset) (failure error) {
	rp.mu.Lock()
	isNews := h.set.ChangedAt != set.ChangedAt || time.Now().Before(h.letGoAfter)
	rp.mu.Unlock()
	files := rp.contents(set.ID)
	isHere := func(f object.FloorFile) bool { return rp.hasFile(f.Upload) }
	switch {
	case isNews && len(set.Former) > 0 && slices.ContainsFunc(files, isHere): // a reader that has yet to hear of it would ask this box, and not its successor
		return errTooSoon
	case slices.Contains(set.Home, rp.self.Box): // its steward has yet to find that it is back
		return errNotVouched
	case slices.ContainsFunc(set.Holders, rp.isOutOfReach):
		return errNotVouched
	}
	if !rp.isNamedIn(set) {
		files = slices.DeleteFunc(files, func(f object.FloorFile) bool { return !isHere(f) })
	}
	for len(files) > 0 && !errors.Is(failure, errStuck) {
		err := rp.checkUnchanged(ctx, set)
		if err != nil {
			return err
		}
		count := 0
		for bytes := int64(0); count < min(len(files), batchVersions) && bytes < vouchedBytes; count++ {
			bytes += files[count].Size
		}
		failure = cmp.Or(rp.letGoIfHeld(ctx, set, rp.recordsOf(files[:count])), failure)
		files = files[count:]
	}
	rp.mu.Lock()
	h.hasVacated = failure == nil && h.set.ChangedAt == set.ChangedAt
	rp.mu.Unlock()
	if failure == nil && !rp.isNamedIn(set) {
		rp.forgetStray(h)
	}
	return failure
}

// letGoIfHeld first asks the holders what they have, which costs them no reading.
func (rp *Repairer) letGoIfHeld(ctx context.Context, set object.Copyset, records []object.Record) error {
	if len(records) == 0 {
		return nil
	}
	found := rp.survey(ctx, records, func(object.Record) []roster.Box { return set.Holders }, askTimeout)
	var failure error
	var held []object.Record
	for _, rec := range records {
		if len(found[rec.Version].have) < custody.FloorBoxes {
			rp.doubt(rec, found[rec.Version].have)
			failure = errNotVouched
		} else if rp.hasFile(rec.Upload) {
			held = append(held, rec)
		}
	}
	return cmp.Or(rp.letGo(ctx, set, held), failure)
}

// letGo steps back, counts, and then deletes this box's own copies. It is the only path by which an intact copy of a live version leaves the disk.
func (rp *Repairer) letGo(ctx context.Context, set object.Copyset, records []object.Record) (failure error) {
	leave, err := acquireSlot(ctx, rp.counting)
	if err != nil {
		return err
	}
	defer leave()
	var steppedBack []object.Record
	for _, rec := range records {
		stepForward := rp.stepBack(rec.Version)
		if stepForward == nil {
			failure = errNotVouched
			continue
		}
		defer stepForward() // by then the copy is gone, or the answers are
		steppedBack = append(steppedBack, rec)
	}
	answers, began := rp.countAfresh(ctx, set, steppedBack)
	heard := began
	for i, rec := range steppedBack {
		counted := func() bool { return custody.MayLetGo(rp.self.Box, answers[rec.Version], time.Since(began)) }
		if counted() && rp.cfg.Demote != nil && rp.cfg.Floor.Has(rec) {
			rp.cfg.Demote(rec, func(index int) ([]byte, error) { return rp.cfg.Floor.Chunk(rec, index) })
		}
		if counted() && time.Since(heard) > custody.DeleteWithin {
			rp.dropLostWitnesses(ctx, answers, steppedBack[i:])
			heard = time.Now()
		}
		if !counted() || ctx.Err() != nil {
			rp.doubt(rec, witnessesOf(answers[rec.Version]))
			failure = errNotVouched
			continue
		}
		err := rp.cfg.TrustedHolders.Retire(rec)
		if err != nil {
			return fmt.Errorf("version %d: %w: %w", rec.Version, errStuck, err)
		}
		rp.counts.letGo.Add(1)
		present, _, _ := rp.lookup(rec.Version)
		if rp.shouldHold(present) { // it has been made a holder meanwhile
			rp.searchSoon(present.Copyset)
		}
	}
	return failure
}

// stepBack stops a copy from counting, until the function that it gives is called. It gives nil if other work has the version.
// That needn't survive a restart, which also ends the asking that might have led to a delete.
func (rp *Repairer) stepBack(v object.Version) (stepForward func()) {
	release, _ := rp.tryClaim(v)
	if release == nil {
		return nil
	}
	rp.mu.Lock()
	defer rp.mu.Unlock()
	rp.steppedBack[v] = true
	return func() {
		rp.mu.Lock()
		delete(rp.steppedBack, v)
		rp.mu.Unlock()
		release()
	}
}

// IsLettingGo reports whether this box's copy of a version has stepped back.
func (rp *Repairer) IsLettingGo(v object.Version) bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return rp.steppedBack[v]
}

// A vouchRequest is a KindVouch request: read these copies again. The reply lists the versions for which the box vouches.
type vouchRequest struct {
	Place   ledger.Place                       `cbor:"1,keyasint,omitzero"`
	Uploads map[object.Version]object.UploadID `cbor:"2,keyasint"`
}

// countAfresh is count, and says when its answers date from. If the reading has taken much of their lifetime, it asks the witnesses again.
func (rp *Repairer) countAfresh(ctx context.Context, set object.Copyset, records []object.Record) (_ map[object.Version][]custody.Report, began time.Time) {
	began = time.Now()
	answers := rp.count(ctx, set, records)
	took := time.Since(began)
	if took < custody.AnswerLifetime/2 || took > countTime(records) {
		return answers, began
	}
	began = time.Now()
	rp.dropLostWitnesses(ctx, answers, records)
	return answers, began
}

// dropLostWitnesses asks the witnesses of some versions whether they still have their copies, which takes no reading.
func (rp *Repairer) dropLostWitnesses(ctx context.Context, answers map[object.Version][]custody.Report, records []object.Record) {
	found := rp.survey(ctx, records, func(rec object.Record) []roster.Box { return witnessesOf(answers[rec.Version]) }, askTimeout)
	for _, rec := range records {
		isLost := func(r custody.Report) bool { return !slices.Contains(found[rec.Version].have, r.Box) }
		answers[rec.Version] = slices.DeleteFunc(answers[rec.Version], isLost)
	}
}

func countTime(records []object.Record) time.Duration {
	var largest int64
	for _, rec := range records {
		largest = max(largest, rec.Size)
	}
	return askTimeout + custody.ReadTime(largest)
}

// count asks a copyset's holders, and no other box, to vouch for some versions.
func (rp *Repairer) count(ctx context.Context, set object.Copyset, records []object.Record) map[object.Version][]custody.Report {
	if len(records) == 0 {
		return nil
	}
	request := vouchRequest{Place: rp.cfg.Ledger.Here(), Uploads: map[object.Version]object.UploadID{}}
	for _, rec := range records {
		request.Uploads[rec.Version] = rec.Upload
	}
	witnesses := custody.Members(set.Holders, rp.cfg.Ledger.Roster())
	vouched := make([][]object.Version, len(witnesses))
	var asks sync.WaitGroup
	for i, m := range witnesses {
		asks.Go(func() {
			reply, err := call[[]object.Version](ctx, rp, m.Box, peer.KindVouch, request, countTime(records))
			if err == nil && len(reply) <= len(records) {
				vouched[i] = reply
			}
		})
	}
	asks.Wait()
	answers := map[object.Version][]custody.Report{}
	for i, m := range witnesses {
		for _, v := range vouched[i] {
			answers[v] = append(answers[v], custody.Report{Member: m, CopyState: custody.Holds, Verified: true})
		}
	}
	return answers
}

// vouch lists the copies that this box has just re-read, has not stepped back from, and is a holder of by its own catalogue.
// On a slow disk it leaves out those that there is no time for.
func (rp *Repairer) vouch(ctx context.Context, _ roster.Box, request vouchRequest) (vouched []object.Version, _ error) {
	began := time.Now()
	if len(request.Uploads) > batchVersions || !rp.cfg.Ledger.Shares(ctx, request.Place) {
		return nil, errRival()
	}
	leave, err := acquireSlot(ctx, rp.verifying)
	if err != nil {
		return nil, err
	}
	defer leave()
	for v, upload := range request.Uploads {
		if time.Since(began) > askTimeout/3 {
			break
		}
		rec, found, _ := rp.lookup(v)
		if found && rec.Upload == upload && rp.shouldHold(rec) && rp.cfg.Floor.Verify(rec) == nil && rp.copyState(rec).Vouches() {
			vouched = append(vouched, v)
		}
	}
	return vouched, nil
}

func witnessesOf(answers []custody.Report) (boxes []roster.Box) {
	for _, a := range answers {
		boxes = append(boxes, a.Box)
	}
	return boxes
}
