package publish

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"harborline.example/tidewater/internal/api"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// callTimeout ends a call to a box that answers pings but whose disk has stalled.
	callTimeout = 30 * time.Second
	// windowBytes bounds what all of a publisher's uploads have on the way to one box, and so how much of a connection's
	// queue they can take from reads. It is 400 Mbit/s over the longest round trip. A small call counts as leastCallBytes.
	windowBytes    = 4 << 20
	leastCallBytes = 16 << 10
	// withdrawTimeout is how long a refusal waits for holders to free its bytes, so that a retry finds the room.
	withdrawTimeout = time.Second
	// A ticket must outlast the sealing and the commit, and the filling of a stand-in at a slow link's pace.
	ticketLifetime  = 30 * time.Second
	ticketBytesPerS = 2 << 20
)

// An upload is one publish, up to its commit.
type upload struct {
	*Publisher
	in     api.Upload
	body   *body
	draft  object.Record
	ticket ledger.Ticket
	intent []byte // signed
	load   load
	// cost is as in custody.Need.
	cost func(roster.Site) int
	// chunksHeld is how much of the body is read before any is sent.
	chunksHeld int
	// undispatched is a whole body, until its first holders are chosen. If it has been ordered, it then gets a label.
	undispatched [][]byte
	label        []byte
	// onePiece is all of a body that one message carries.
	onePiece []byte

	mu       sync.Mutex
	outcomes map[roster.Member]error // of every box that was asked: nil so long as it hasn't failed
	// fullOfTrash are the boxes that would have had room but for their trash files. One may be listed twice.
	fullOfTrash []roster.Box
}

func (p *Publisher) newUpload(in api.Upload) *upload {
	u := &upload{Publisher: p, in: in, body: newBody(in.Body, in.Size), outcomes: map[roster.Member]error{}}
	if in.Parts == 0 {
		u.body.md5 = md5.New()
	}
	u.describe()
	rand.Read(u.draft.Upload[:])
	if in.IsEncoded {
		u.draft.Upload = u.draft.Upload.AsEncoded()
	}
	u.chunksHeld = u.checkOrders()
	return u
}

// describe fills in what the publisher has said of the version.
func (u *upload) describe() {
	in := &u.in
	draft := &u.draft
	draft.Name = in.Name
	draft.ContentType = in.ContentType
	draft.Meta = in.Meta
	draft.Parts = in.Parts
	draft.MD5 = in.PartsMD5
	draft.Origin = in.Origin
	draft.Unvetted = in.Unvetted
	draft.Staged = in.Staged
	draft.Slot = in.Slot
	draft.Encoded = in.Encoded
	draft.Tags = in.Tags
	draft.Multipart = in.Multipart
	draft.BeganUnixMs = in.BeganUnixMs
	draft.Copied = in.Copied
}

// save returns once three boxes in two sites have sealed the bytes, and the draft describes them.
// A small body is kept, and sent to whoever will take it. A large one is streamed; a holder that
// drops out is then replaced at the end, from the copy of one that didn't.
func (u *upload) save(ctx context.Context) error {
	u.saving.Store(u.draft.Upload, u)
	defer u.saving.Delete(u.draft.Upload)
	head, err := u.body.head(u.chunksHeld)
	if err != nil {
		return err
	}
	size := u.body.declared
	if u.body.ended {
		size = u.body.read
	}
	err = u.backlog.enter(ctx, size, time.Now().Add(-u.in.Waited))
	if err != nil {
		return err
	}
	u.load = load{backlog: &u.backlog, weight: weightOf(size), counted: weightOf(size)}
	defer u.load.leave()
	u.uploads.Add(1)
	defer u.uploads.Add(-1)
	send := u.stream
	if u.body.ended {
		send = u.sendWhole
	}
	holders, err := send(ctx, head)
	u.draft.Holders = custody.Boxes(holders)
	u.onePiece = nil // the commit may have long to wait
	return err
}

// sendWhole is stream for a body that is all in its head.
func (u *upload) sendWhole(ctx context.Context, head [][]byte) ([]roster.Member, error) {
	if err := u.completeDraft(); err != nil {
		return nil, err
	}
	u.undispatched = head
	fill := u.fillFrom(func(_ context.Context, index int) ([]byte, error) { return head[index], nil })
	return u.gather(ctx, u.draft.Size, fill).finish()
}

// fillFrom is the step that gives a box all of the body, and seals it.
func (u *upload) fillFrom(from source) step {
	run := func(ctx context.Context, to roster.Member) error { return u.fill(ctx, to, from) }
	return step{run: run, bytes: u.draft.Size, grace: syncGrace, syncs: true}
}

// completeDraft completes the draft once the body has ended, takes the ticket, and signs the two.
func (u *upload) completeDraft() (err error) {
	if err := u.becomePart(); err != nil {
		return err
	}
	u.draft.Size = u.body.read
	u.draft.Root = u.body.hashes.Root()
	if u.draft.Parts == 0 {
		u.draft.MD5 = [md5.Size]byte(u.body.md5.Sum(nil))
	}
	u.ticket = u.cfg.Ledger.Ticket(ticketLifetime + u.in.Patience + time.Duration(u.draft.Size/ticketBytesPerS)*time.Second)
	u.intent, err = u.cfg.Ledger.SignIntent(u.draft, u.ticket)
	return err
}

func (u *upload) sealPiece(lastBytes []byte) piece {
	return piece{Upload: u.draft.Upload, Reserve: u.draft.Size, Bytes: lastBytes, Seal: &seal{
		Size:   u.draft.Size,
		Root:   u.draft.Root,
		Ticket: u.ticket,
		Intent: u.intent,
	}}
}

// send delivers one piece.
func (u *upload) send(ctx context.Context, to roster.Box, p piece) error {
	p.Label = u.labelFor(to, p)
	encoded, err := cbor.Marshal(p)
	if err != nil {
		return err
	}
	return u.sendEncoded(ctx, to, encoded)
}

func (u *upload) sendEncoded(ctx context.Context, to roster.Box, encoded []byte) error {
	_, err := u.deliver(ctx, to, encoded)
	return err
}

func (u *upload) deliver(ctx context.Context, to roster.Box, encoded []byte) (r receipt, err error) {
	began := time.Now()
	reply, err := u.call(ctx, to, peer.Message{Kind: peer.KindStage, Class: peer.Bulk, Body: encoded})
	if err != nil {
		return r, err
	}
	r, err = wire.Decode[receipt](reply)
	if err != nil {
		return r, fmt.Errorf("decode the receipt from %s: %v", to, err)
	}
	u.disks.correct(to, r)
	holder, _ := u.cfg.Ledger.Roster().Lookup(to)
	onDisk := min(max(0, r.Took), time.Since(began))
	roundTrip, _ := u.cfg.Net.RTT(holder.Site)
	u.load.noteCarried(len(encoded), began, onDisk, roundTrip, holder.Site != u.cfg.Net.Self().Site)
	if r.Fault != "" {
		return r, fmt.Errorf("%w: %.200q", errFaulty, r.Fault)
	}
	if r.TrashInTheWay && holder.Trusted { // no other box holds any
		u.mu.Lock()
		u.fullOfTrash = append(u.fullOfTrash, to)
		u.mu.Unlock()
	}
	if r.Full {
		return r, errFull
	}
	return r, nil
}

var (
	errFull   = errors.New("the box has no room")
	errFaulty = errors.New("the box's disk is failing")
)

// declined reports whether a box has answered that its disk takes nothing. That is prompt, and says nothing of its site, or of any overload.
func declined(err error) bool { return err == errFull || errors.Is(err, errFaulty) }

func (p *Publisher) call(ctx context.Context, to roster.Box, m peer.Message) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	ctx, stop := peer.WhileAlive(ctx, p.cfg.Net, to)
	defer stop()
	var reply peer.Reply
	window := p.windowTo(to)
	bytes := int64(max(len(m.Body), leastCallBytes))
	err := window.Acquire(ctx, bytes)
	if err == nil {
		reply, err = p.cfg.Net.Call(ctx, to, m)
		window.Release(bytes)
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return reply.Body, err
}

func (p *Publisher) windowTo(box roster.Box) *semaphore.Weighted {
	window, ok := p.windows.Load(box)
	if !ok {
		window, _ = p.windows.LoadOrStore(box, semaphore.NewWeighted(windowBytes))
	}
	return window.(*semaphore.Weighted)
}

// withdraw tells the boxes that were asked to free the bytes, and reports whether all that may have any have answered.
func (u *upload) withdraw(ctx context.Context) (allHeard bool) {
	order := unstage{Never: true}
	allHeard = true
	var calls errgroup.Group
	for m, failure := range u.outcomes {
		if failure == nil {
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), peer.Allow(u.cfg.Net, m, withdrawTimeout))
				defer cancel()
				_, err := u.cfg.Net.Call(ctx, m.Box, u.unstageMessage(order))
				return err
			})
		} else if failure != errFull {
			u.cfg.Net.Send(m.Box, u.unstageMessage(order))
			allHeard = false
		}
	}
	return calls.Wait() == nil && allHeard
}

func (u *upload) unstageMessage(order unstage) peer.Message {
	order.Upload = u.draft.Upload
	body, _ := cbor.Marshal(order) // can't fail
	return peer.Message{Kind: peer.KindUnstage, Body: body}
}
