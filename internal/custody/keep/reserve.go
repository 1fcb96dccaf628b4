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
	// reservationRounds bounds the search for room that comes and goes.
	reservationRounds = 8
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
	wanted := reservation{Upload: draft.Upload, Size: draft.Size, IsStaged: draft.Staged}
	var isBlocked sync.Map // has each box that is not worth asking again, and whether its trash is in the way
	isAnswered := func(m roster.Member) bool {
		_, isKnown := isBlocked.Load(m.Box)
		return isKnown || m.Box == k.self.Box
	}
	mayTakeIt := func(m roster.Member) bool {
		blocked, _ := isBlocked.Load(m.Box)
		return blocked != true && (m.Box != k.self.Box || !k.isTrashInTheWay(wanted))
	}
	for range reservationRounds {
		candidates, err := k.findRoom(ctx, draft) // by what they have just said, which may be of room that was thought to be taken
		if err != nil {
			return "", err
		}
		unasked := slices.DeleteFunc(slices.Clone(candidates), isAnswered)
		if len(unasked) == 0 && slices.ContainsFunc(candidates, mayTakeIt) {
			return "", nil
		}
		if len(unasked) == 0 {
			return "", store.ErrTrashInTheWay
		}
		if winner := k.reserveAtAny(ctx, unasked, wanted, &isBlocked); winner != "" {
			return winner, nil
		}
	}
	return "", object.Refuse(object.NotNow, "other uploads keep taking the trusted boxes' last room: try again")
}

// reserveAtAny gives the one of some trusted holders that has set room aside, if any has. It notes
// in isBlocked those that don't answer, or have the room and set none aside.
func (k *TrustedHolder) reserveAtAny(ctx context.Context, holders []roster.Member, wanted reservation, isBlocked *sync.Map) roster.Box {
	boxes := k.promptFirst(custody.RankTrustedHolders(holders, reservationKey(wanted.Upload)))
	winner, _, losers := k.race(ctx, boxes, 0, func(ctx context.Context, box roster.Box) outcome {
		reply, err := k.ask(ctx, box, survey{Reserve: wanted})
		if reply.IsReserved {
			return kept
		}
		if err != nil || reply.Room >= k.shelf.budget.Footprint(wanted.Size) {
			isBlocked.Store(box, reply.IsTrashInTheWay)
		}
		return declined
	})
	for _, box := range losers {
		go k.endReservation(ctx, box, wanted.Upload)
	}
	return winner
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
