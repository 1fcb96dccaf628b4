package keep

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A publisher that can't keep a version itself has another trusted holder set room aside before the
// record is committed. Otherwise rivals could all count on the same room, and be recorded with no
// copy that is safe from thieves.

const (
	// reservationLife outlasts a commit. It matters only if the publisher has died.
	reservationLife = time.Minute
	// maxReservations bounds the open files. Beyond it a publisher goes by the room that is reported.
	maxReservations = 1024
)

// A reservation is part of a survey. It is for an upload of so many bytes, or ends that if there are none.
type reservation struct {
	Upload object.UploadID `cbor:"1,keyasint"`
	Size   int64           `cbor:"2,keyasint,omitempty"`
	// IsStaged says that its commit won't make it readable, so no trash will make way for it.
	IsStaged bool `cbor:"3,keyasint,omitempty"`
}

// reservations are the stages that this box has opened for other boxes' publishes.
type reservations struct {
	mu     sync.Mutex
	stages map[object.UploadID]reservedStage
}

type reservedStage struct {
	*stage
	expiry *time.Timer
}

// take gives an upload's stage, which the caller must discard, or nil.
func (r *reservations) take(upload object.UploadID) *stage {
	r.mu.Lock()
	defer r.mu.Unlock()
	reserved, found := r.stages[upload]
	if found {
		reserved.expiry.Stop()
		delete(r.stages, upload)
	}
	return reserved.stage
}

func (r *reservations) end(upload object.UploadID) {
	if st := r.take(upload); st != nil {
		st.discard()
	}
}

func (r *reservations) add(upload object.UploadID, st *stage) (isAdded bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, isRepeat := r.stages[upload]; isRepeat || len(r.stages) >= maxReservations {
		return false
	}
	r.stages[upload] = reservedStage{stage: st, expiry: time.AfterFunc(reservationLife, func() { r.end(upload) })}
	return true
}

// reserve reports whether this box has set the room aside.
func (k *TrustedHolder) reserve(r reservation) bool {
	k.reservations.end(r.Upload)
	if r.Size <= 0 || k.shelf.budget.Footprint(r.Size) > k.room() {
		return false
	}
	st := k.stage(r.Size)
	if st.err == nil && k.reservations.add(r.Upload, st) {
		return true
	}
	st.discard()
	return false
}

// isTrashInTheWay reports whether an upload's copy would fit only in room that the trash won't give up.
func (k *TrustedHolder) isTrashInTheWay(r reservation) bool {
	usage := k.shelf.budget.Usage()
	bytes := k.shelf.budget.Footprint(r.Size)
	fitsOnlyThere := bytes <= k.room() && usage.Floor+usage.Kept+bytes > usage.Limit
	return fitsOnlyThere && !(k.couldClearTrashFor(object.Record{Size: r.Size, Staged: r.IsStaged}) && k.hasOnlyReadableCopies())
}

// reserveFirstCopy refuses a version that needs a trusted holder and has none. It gives the box that
// has set room aside, if any has. One that has the room only in its trash sets none aside.
func (k *TrustedHolder) reserveFirstCopy(ctx context.Context, draft object.Record) (roster.Box, error) {
	if k.mayGoUnkept(draft) {
		return "", nil
	}
	candidates, err := k.findRoom(ctx, draft)
	if err != nil {
		return "", err
	}
	wanted := reservation{Upload: draft.Upload, Size: draft.Size, IsStaged: draft.Staged}
	others := slices.DeleteFunc(candidates, func(m roster.Member) bool { return m.Box == k.self.Box })
	boxes := k.promptFirst(custody.RankTrustedHolders(others, reservationKey(draft.Upload)))
	var blocked sync.Map // has the boxes whose trash is in the way
	winner, _, losers := k.race(ctx, boxes, 0, func(ctx context.Context, box roster.Box) outcome {
		reply, _ := k.ask(ctx, box, survey{Reserve: wanted}) // ask notes a failure
		if reply.IsTrashInTheWay {
			blocked.Store(box, true)
		}
		if reply.IsReserved {
			return kept
		}
		return declined
	})
	for _, box := range losers {
		go k.endReservation(ctx, box, draft.Upload)
	}
	if winner != "" {
		return winner, nil
	}
	candidates, err = k.findRoom(ctx, draft) // by what they have just said
	mayTakeIt := func(m roster.Member) bool {
		_, isBlocked := blocked.Load(m.Box)
		return !isBlocked && (m.Box != k.self.Box || !k.isTrashInTheWay(wanted))
	}
	if err == nil && !slices.ContainsFunc(candidates, mayTakeIt) {
		return "", store.ErrTrashInTheWay
	}
	return "", err
}

// reservationKey orders the trusted holders for an upload, which has no version yet.
func reservationKey(upload object.UploadID) object.Version {
	return object.Version(binary.BigEndian.Uint64(upload[len(upload)-8:]))
}

// endReservation gives back the room of a publish that has failed, or has found other room.
func (k *TrustedHolder) endReservation(ctx context.Context, box roster.Box, upload object.UploadID) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tick)
	defer cancel()
	_, _ = k.ask(ctx, box, survey{Reserve: reservation{Upload: upload}}) // or else it expires
}
