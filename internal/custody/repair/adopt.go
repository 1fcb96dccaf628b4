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
	// maxAdopting is how many copies a box fetches at once. Links are shared out by Pull.
	maxAdopting = 64
	// maxRecruits is how many boxes one attempt asks in turn.
	maxRecruits = 12
	// An adoption yields to reads and may wait its turn, so it is given long.
	adoptTimeout   = time.Minute
	adoptBytesPerS = 200_000
	// slowFor is how long a box that took longer even than that is asked last.
	slowFor = 10 * time.Minute
)

func adoptionTime(bytes int64) time.Duration {
	return adoptTimeout + time.Duration(bytes/adoptBytesPerS)*time.Second
}

// recruits lists the boxes worth asking for one more copy. After failures it
// reaches further down the list, since the first on it may all be full.
func (k *Repairer) recruits(s custody.Situation, staying []roster.Member) []roster.Member {
	skip := 0
	k.mu.Lock()
	if t := k.work[s.Version]; t != nil {
		skip = t.failures * maxRecruits
	}
	k.mu.Unlock()
	usable := func(m roster.Member) bool { return !k.cfg.Net.Link(m.Box).Suspect }
	all := s.Recruits(staying, k.cfg.Ledger.Roster().Members(), usable)
	if len(all) <= maxRecruits {
		return all
	}
	return append(all[:1:1], slices.Concat(all[1:], all[1:])[skip%(len(all)-1):][:maxRecruits-1]...)
}

// recruit asks the boxes in turn, until one has made a floor copy.
func (k *Repairer) recruit(ctx context.Context, h *holding, boxes, from []roster.Member, fillPercent int) error {
	err := object.Refuse(object.NotNow, "no box that can be reached could add to the floor of version %d", h.version)
	request := adoption{Version: h.version, From: custody.Boxes(from), FillPercent: fillPercent}
	for _, m := range k.slowLast(boxes) {
		began := time.Now()
		if _, err = call[nothing](ctx, k, m.Box, peer.KindAdopt, request, adoptionTime(h.size)); err == nil {
			k.heard(m.Box)
			k.mu.Lock()
			defer k.mu.Unlock()
			if k.copies[h.version] == h {
				k.linkLocked(h, m.Box)
			}
			return nil
		}
		if ctx.Err() != nil {
			break
		}
		if time.Since(began) >= adoptionTime(h.size) {
			k.mu.Lock()
			k.coHolderLocked(m.Box).timedOut = time.Now()
			k.mu.Unlock()
		}
	}
	return err
}

// slowLast moves to the end the boxes that have lately run out of time for an adoption, or each version would wait in turn.
func (k *Repairer) slowLast(boxes []roster.Member) []roster.Member {
	k.mu.Lock()
	defer k.mu.Unlock()
	var quick, slow []roster.Member
	for _, m := range boxes {
		if f := k.coHolders[m.Box]; f != nil && time.Since(f.timedOut) < slowFor {
			slow = append(slow, m)
		} else {
			quick = append(quick, m)
		}
	}
	return append(quick, slow...)
}

// adopt makes a floor copy because another holder asked. Two who ask at once get the same copy.
func (k *Repairer) adopt(ctx context.Context, _ roster.Box, request adoption) (nothing, error) {
	rec, ok := k.await(ctx, request.Version)
	if !ok {
		return nothing{}, object.Refuse(object.NotNow, "this box's ledger has no version %d", request.Version)
	}
	if k.draining.Load() > 0 {
		return nothing{}, object.Refuse(object.NoRoom, "this box is being drained")
	}
	if k.copyState(rec) == custody.Holds {
		return nothing{}, nil
	}
	release, err := k.claim(ctx, rec.Version)
	if err != nil {
		return nothing{}, err
	}
	defer release()
	if k.copyState(rec).Vouches() {
		return nothing{}, nil
	}
	members := k.cfg.Ledger.Roster()
	k.mu.Lock()
	if request.FillPercent < 100 && k.inMinorityLocked(members) {
		request.FillPercent = min(request.FillPercent, custody.MinorityFillPercent)
	}
	k.mu.Unlock()
	from := slices.DeleteFunc(request.From[:min(len(request.From), maxHolders)], k.isGone)
	return nothing{}, k.take(ctx, rec, from, request.FillPercent)
}

func (k *Repairer) copyState(rec object.Record) custody.CopyState {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.copyStateLocked(k.bindFromHintLocked(rec))
}

var errSpareRoom = errors.New("this box keeps its last room for surer needs")

// wouldPass reports whether so many more bytes would fill the floor past a share of the disk that is short of all of it.
func (k *Repairer) wouldPass(fillPercent int, bytes int64) bool {
	usage := k.cfg.Floor.Usage()
	return fillPercent < 100 && usage.Floor+bytes > usage.Limit/100*int64(fillPercent)
}

// take fetches a version into the floor, over a rotten copy if there is one. The caller has the claim.
func (k *Repairer) take(ctx context.Context, rec object.Record, from []roster.Box, fillPercent int) error {
	ctx, cancel := context.WithTimeout(ctx, adoptionTime(rec.Size))
	defer cancel()
	leave, err := enter(ctx, k.adopting)
	if err != nil {
		return err
	}
	defer leave()
	if k.wouldPass(fillPercent, rec.Size) {
		return errSpareRoom
	}
	stage, err := k.cfg.Floor.Stage(rec.Size)
	if err != nil && object.AsRefusal(err).Reason == object.NoRoom && k.copyState(rec) == custody.Rotten && len(from) >= custody.FloorBoxes-1 {
		// No room for both. With two good copies elsewhere, the bad one has nothing left to offer.
		if err = k.remove(rec); err == nil {
			stage, err = k.cfg.Floor.Stage(rec.Size)
		}
	}
	if err != nil {
		return err
	}
	defer stage.Discard()
	if k.wouldPass(fillPercent, 0) { // others reserved at the same moment
		return errSpareRoom
	}
	if rec.Size > 0 {
		err = k.cfg.Pull(ctx, rec, from, fillPercent == 100, io.NewOffsetWriter(stage, 0))
	}
	if err == nil {
		err = stage.Seal(store.Label{Upload: rec.Upload, Version: rec.Version}, rec.Size, rec.Root)
	}
	if err != nil {
		return err
	}
	k.mu.Lock()
	h := k.bindLocked(rec, from)
	if h != nil {
		h.adopted = time.Now()
	}
	k.mu.Unlock()
	if h == nil || k.isReleased(rec.Version) { // while it was on its way
		return errors.Join(object.Refuse(object.NotFound, "version %d was released", rec.Version), k.remove(rec))
	}
	k.counts.adopted.Add(1)
	k.cfg.Log.Debug("made a floor copy", "name", rec.Name, "version", rec.Version)
	k.tell(k.copyReport(h))
	k.announce(rec, false)
	return nil
}
