package repair

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// wholeDiskPercent is how full a copy that the ledger calls for may make the floor.
	wholeDiskPercent = 100
	// A copy yields to reads and may wait its turn, so whoever asks for one waits for adoptTimeout, plus its bytes at adoptBytesPerS.
	adoptTimeout   = time.Minute
	adoptBytesPerS = 200_000
)

var (
	errNotStored = errors.New("this box's disk did not take the copy")
	errErased    = object.Refuse(object.NotFound, "the version was erased, or given up")
	errSpareRoom = object.Refuse(object.NoRoom, "this box keeps the rest of its disk for copies that are needed for certain")
)

func adoptionTime(bytes int64) time.Duration {
	return adoptTimeout + time.Duration(bytes/adoptBytesPerS)*time.Second
}

// A pullFunc is as Config.Pull.
type pullFunc func(ctx context.Context, rec object.Record, from []roster.Box, urgent bool, w io.Writer) error

// A source is where a copy is to come from.
type source struct {
	// from are known to have the bytes.
	from []roster.Box
	pull pullFunc
	// isDamaged says that no copy is whole, so one must be put together from several.
	isDamaged bool
	// intent is saved with the copy, if a trusted box signed it for that version.
	intent []byte
}

// adopt takes a copy from a box that the ledger doesn't name for it, if this one should have it. Nobody's word can make it take any other.
func (rp *Repairer) adopt(ctx context.Context, asker roster.Box, request adoption) (nothing, error) {
	if !rp.agrees(ctx, request.Version, request.Subject) {
		return nothing{}, errRival()
	}
	rec, found := rp.await(ctx, request.Version)
	if !found || !rp.shouldHold(rec) && asker != rp.self.Box {
		return nothing{}, object.Refuse(object.NotNow, "this box's ledger does not make it a holder of version %d", request.Version)
	}
	from := slices.DeleteFunc(slices.Concat([]roster.Box{asker}, rec.Holders), rp.isGone)
	return nothing{}, rp.makeCopy(ctx, rec, source{from: from, pull: rp.cfg.Pull, intent: request.Intent}, atOnce)
}

// wouldOverfill reports whether so many more bytes would fill the floor past a share of the disk that is short of all of it.
func (rp *Repairer) wouldOverfill(fillPercent int, bytes int64) bool {
	usage := rp.cfg.Floor.Usage()
	return fillPercent < wholeDiskPercent && usage.Floor+bytes > usage.Limit/100*int64(fillPercent)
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

// makeCopy puts a version in the floor, over a rotten copy if there is one. Two calls at once make one copy.
// ctx bounds only the wait to begin.
func (rp *Repairer) makeCopy(ctx context.Context, rec object.Record, s source, t terms) error {
	leave, err := rp.fetching.acquire(ctx, rp.needFor(rec, s.from), rec.Size)
	if err != nil {
		return err
	}
	defer leave()
	release, err := rp.claim(ctx, rec.Version)
	if err != nil {
		return err
	}
	defer release()
	if rp.cfg.Floor.Has(rec) {
		return nil
	}
	label, err := rp.labelFor(rec)
	if err != nil {
		return err
	}
	if !rp.isIntentOf(rec, s.intent) {
		s.intent = rp.intentOf(rec) // before a corrupt copy makes way, and takes its own with it
	}
	if rp.cfg.TrustedHolders.Promote(rec, label, s.intent) != nil {
		err = rp.write(ctx, rec, label, s, t)
	}
	if err != nil {
		return err
	}
	present, found, _ := rp.lookup(rec.Version)
	if !found || present.Upload != rec.Upload { // the record went while the bytes were on their way
		wake(rp.resolveWake)
		return errErased
	}
	rp.counts.adopted.Add(1)
	rp.losses.forget(rec.Version)
	rp.observeRecord(present, false)
	return nil
}

// write stages a version's bytes, and seals them.
func (rp *Repairer) write(ctx context.Context, rec object.Record, label store.Label, s source, t terms) error {
	stage, err := rp.cfg.Floor.Stage(rec.Size)
	noRoom := err != nil && object.AsRefusal(err).Reason == object.NoRoom
	if noRoom && rp.patch(rec) {
		return nil
	}
	if noRoom && rp.freeRoomOfBadCopy(ctx, rec, s.from) {
		stage, err = rp.cfg.Floor.Stage(rec.Size)
	} else if noRoom {
		stage, err = rp.stageInRoomOfKeptCopies(ctx, rec, s, t)
	}
	if err != nil {
		return notStored(err)
	}
	defer stage.Discard()
	if rp.wouldOverfill(t.fillPercent, 0) {
		return errSpareRoom
	}
	isDamaged := s.isDamaged || len(s.from) == 0 && rp.hasFile(rec.Upload)
	if rec.Size > 0 && (!isDamaged || !rp.salvage(rec, stage)) {
		pulling, w, end := rp.beginTransfer(rec.Version, diskWriter{io.NewOffsetWriter(stage, 0)})
		err = s.pull(pulling, rec, s.from, t.isUrgent(), w)
		end()
	}
	if err != nil {
		return err
	}
	stage.Attach(s.intent)
	return notStored(stage.Seal(label, rec.Size, rec.Root))
}

// notStored marks an error, if there is one, as this box's own.
func notStored(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errNotStored, err)
}

type diskWriter struct{ io.Writer }

func (w diskWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	return n, notStored(err)
}

// labelFor names a new file of a version. The label of a history that lacks the record would pass for proof of its erasure.
func (rp *Repairer) labelFor(rec object.Record) (store.Label, error) {
	historyID := rp.cfg.Ledger.PlaceOf(rec.Version).HistoryID
	if now, _ := rp.cfg.Ledger.Lookup(rec.Version); now.Upload != rec.Upload {
		return store.Label{}, errErased
	}
	return store.Label{Upload: rec.Upload, Version: rec.Version, HistoryID: historyID}, nil
}

// freeRoomOfBadCopy reports whether this box's own copy has made room for its replacement.
func (rp *Repairer) freeRoomOfBadCopy(ctx context.Context, rec object.Record, sources []roster.Box) bool {
	return rp.cfg.Floor.UnchargeIfMissing(rec) || rp.mayDropBadCopy(ctx, rec, sources) && rp.cfg.Floor.Remove(rec.Upload) == nil
}

// mayDropBadCopy reports whether this box's copy may go before its replacement has come. It may have chunks that nobody else has,
// or be intact and only unreadable for now. So it goes only when a trusted source has just re-read all of its own,
// and never while it is out of sight.
func (rp *Repairer) mayDropBadCopy(ctx context.Context, rec object.Record, sources []roster.Box) bool {
	_, err := rp.cfg.Floor.Size(rec.Upload)
	if err != nil || !errors.Is(rp.cfg.Floor.Verify(rec), store.ErrRotten) {
		return false
	}
	question := copyReport{Version: rec.Version, CopyState: custody.Rotten, Verify: true}
	isWholeElsewhere := slices.ContainsFunc(sources, func(box roster.Box) bool {
		m, _ := rp.cfg.Ledger.Roster().Lookup(box)
		if box == rp.self.Box || !m.Trusted {
			return false
		}
		said, err := call[copyReport](ctx, rp, box, peer.KindAsk, question, askTimeout+custody.ReadTime(rec.Size))
		return err == nil && said.CopyState.Vouches() && said.Verify
	})
	return isWholeElsewhere && !rp.cfg.Floor.Has(rec) // if it counts again, another box may have gone by it
}

// stageInRoomOfKeptCopies asks none to make way for a copy that would not fit even so. Other copies
// may take the room as it is freed, so it tries a few times.
func (rp *Repairer) stageInRoomOfKeptCopies(ctx context.Context, rec object.Record, s source, t terms) (stage *store.Stage, err error) {
	const tries = 8
	rehearse := sync.OnceValue(func() error {
		pulling, w, end := rp.beginTransfer(rec.Version, io.Discard)
		defer end()
		return s.pull(pulling, rec, s.from, t.isUrgent(), w)
	})
	for range tries {
		usage := rp.cfg.Floor.Usage()
		hasMadeWay := usage.Floor+rp.cfg.Floor.Footprint(rec.Size) <= usage.Limit && rp.cfg.TrustedHolders.MakeWay(ctx, rec, rehearse)
		stage, err = rp.cfg.Floor.Stage(rec.Size)
		if !hasMadeWay || !errors.Is(err, store.ErrTrashInTheWay) {
			break
		}
	}
	return stage, err
}
