package publish

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// stageQuiet is how long a stage waits for its next piece before its publisher is asked whether
	// there will be one.
	stageQuiet = 2 * time.Second
	// stageIdle is how long it waits for a publisher that can't be reached. Dropping one is always
	// safe: its seal would fail, and nothing is committed without three seals.
	stageIdle = 45 * time.Second
	// maxStages bounds the open files that publishers can make a box hold.
	maxStages = 2048
)

// A receiver is a holder's end of a publish. It is done with a copy once that is
// sealed: from then on the repairer answers for it, and collects it if it never commits.
type receiver struct {
	net     peer.Network
	floor   *store.Floor
	history History
	orders  StandingOrders // may be nil

	mu       sync.Mutex
	arrivals map[object.UploadID]*arrival
	open     int // arrivals that have not ended
}

// An arrival is one upload's stage. One that failed lingers without it, to turn away late pieces.
type arrival struct {
	publisher roster.Box
	idleCheck *time.Timer
	// Guarded by receiver.mu.
	touched time.Time
	ended   error // why it did, or nil

	begin sync.Once
	stage *store.Stage // may be read after begin, or under receiver.mu
	err   error
}

var errWithdrawn = errors.New("the upload was withdrawn from this box")

// History is what a holder needs of *ledger.Ledger.
type History interface {
	Shares(context.Context, ledger.Place) bool
}

// Receive makes a box take its share of publishes. Call it on every box, before the network runs.
func Receive(net peer.Network, floor *store.Floor, history History) Receiver {
	r := &receiver{net: net, floor: floor, history: history, arrivals: map[object.UploadID]*arrival{}}
	net.Handle(peer.KindStage, fromTrusted(r.stage))
	net.Handle(peer.KindUnstage, fromTrusted(r.unstage))
	net.Handle(peer.KindReadBack, fromTrusted(r.readBack))
	net.Handle(peer.KindRelay, r.relay)
	return r
}

func fromTrusted[Request any](handle func(context.Context, roster.Box, Request) ([]byte, error)) peer.Handler {
	return func(ctx context.Context, from roster.Member, m peer.Message) ([]byte, error) {
		if !from.Trusted {
			return nil, object.Refuse(object.Forbidden, "only a trusted box may publish")
		}
		request, err := wire.Question[Request](m)
		if err != nil {
			return nil, err
		}
		return handle(ctx, from.Box, request)
	}
}

func (r *receiver) stage(ctx context.Context, from roster.Box, p piece) ([]byte, error) {
	if p.Reserve < 0 || p.Reserve > object.MaxBytes {
		return nil, errTooLarge()
	}
	if p.Intent != nil {
		return nil, nil
	}
	began := time.Now()
	r.passOn(p)
	a, err := r.arrive(p.Upload, from)
	if err != nil {
		return nil, err
	}
	a.begin.Do(func() {
		stage, err := r.floor.Stage(p.Reserve)
		r.mu.Lock()
		defer r.mu.Unlock()
		a.stage = stage
		a.err = err
	})
	if a.err == nil && p.Take != nil {
		p.Bytes = r.take(ctx, p)
	}
	err = a.err
	if err == nil && len(p.Bytes) > 0 {
		_, err = a.stage.WriteAt(p.Bytes, p.Offset)
	}
	if err == nil && p.Seal != nil {
		err = r.seal(ctx, p.Upload, a.stage, p.Seal)
		if err == nil {
			r.forget(p.Upload, a)
		}
	}
	if err == nil {
		return cbor.Marshal(receipt{FloorBytes: r.floor.Usage().Floor - p.Reserve, Taken: p.Take != nil && len(p.Bytes) > 0, Took: time.Since(began)})
	}
	first := r.end(a, err)
	if object.AsRefusal(first).Reason == object.NoRoom {
		return cbor.Marshal(receipt{FloorBytes: r.floor.Usage().Floor, Full: true, TrashInTheWay: errors.Is(first, store.ErrTrashInTheWay)})
	}
	if r.floor.Fault() != nil {
		return cbor.Marshal(receipt{FloorBytes: r.floor.Usage().Floor, Full: true, Fault: err.Error()})
	}
	return nil, err
}

// seal makes a floor copy only for this box's own history. No other's record would ever come here,
// so nothing would watch the copy.
func (r *receiver) seal(ctx context.Context, upload object.UploadID, stage *store.Stage, s *seal) error {
	if !r.history.Shares(ctx, s.Ticket.Place()) {
		return object.Refuse(object.NotNow, "this box follows another ledger than the publisher's, or is too far behind to tell")
	}
	label := store.Label{Upload: upload, Since: s.Ticket.Since, Until: s.Ticket.Until, HistoryID: s.Ticket.HistoryID}
	stage.Attach(s.Intent)
	return stage.Seal(label, s.Size, s.Root)
}

func (r *receiver) unstage(_ context.Context, from roster.Box, u unstage) ([]byte, error) {
	a, err := r.arrive(u.Upload, from)
	if err == nil && u.Again {
		r.forget(u.Upload, a)
	} else if err == nil {
		r.end(a, errWithdrawn)
	}
	if u.Never {
		return nil, r.floor.RemoveForGood(u.Upload)
	}
	return nil, nil
}

func (r *receiver) readBack(_ context.Context, _ roster.Box, request readBack) ([]byte, error) {
	return r.floor.Chunk(object.Record{Upload: request.Upload, Size: request.Size, Root: request.Root}, request.Index)
}

func (r *receiver) arrive(upload object.UploadID, publisher roster.Box) (*arrival, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a := r.arrivals[upload]; a != nil {
		a.touched = time.Now()
		return a, nil
	}
	if r.open >= maxStages {
		return nil, object.Refuse(object.NotNow, "the box is taking too many uploads at once")
	}
	a := &arrival{publisher: publisher, touched: time.Now()}
	a.idleCheck = time.AfterFunc(stageQuiet, func() { r.checkIdle(upload, a) })
	r.arrivals[upload] = a
	r.open++
	return a, nil
}

// end frees an arrival's bytes, and returns the reason for which it first ended.
func (r *receiver) end(a *arrival, why error) error {
	r.mu.Lock()
	if a.ended == nil {
		a.ended = why
		r.open--
	}
	reason := a.ended
	r.mu.Unlock()
	a.begin.Do(func() { a.err = why })
	if a.stage != nil {
		a.stage.Discard()
	}
	return reason
}

func (r *receiver) forget(upload object.UploadID, a *arrival) {
	r.end(a, errWithdrawn)
	r.mu.Lock()
	defer r.mu.Unlock()
	a.idleCheck.Stop()
	if r.arrivals[upload] == a {
		delete(r.arrivals, upload)
	}
}
