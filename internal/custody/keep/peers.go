package keep

import (
	"context"
	"math"
	"math/big"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/trash"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// checkInterval is the least time between two checks of one trusted holder. Only one is checked
	// in a tick, however many there are.
	checkInterval = 3 * time.Second
	// askTimeout ends a call to a box that answers pings and nothing else.
	askTimeout = 15 * time.Second
	// grace is how long a trusted holder may be silent before its copies are made again. It covers
	// a reboot.
	grace = time.Minute
	// behindGrace is how long a trusted holder may be behind the ledger before others take charge
	// of its versions. It covers an election.
	behindGrace = 10 * time.Second
)

// A survey is a KindKeptSurvey request: which of these uploads do you have? With none, it asks only
// how the trusted holder is.
type survey struct {
	Uploads []object.UploadID `cbor:"1,keyasint,omitempty"`
	// Verify, in their place, asks for one version's copy to be read again and hashed.
	Verify object.Record `cbor:"2,keyasint,omitzero"`
	// Losses is what the trusted holder last gave the asker as its own.
	Losses uint64 `cbor:"122,keyasint,omitempty"`
	// Awaited, in a regular check, is where the asker's ledger was at the one before.
	Awaited object.Version `cbor:"3,keyasint,omitempty"`
	// CountLastTrash asks for LastTrash in the reply.
	CountLastTrash bool `cbor:"4,keyasint,omitempty"`
	// Reserve asks for room to be set aside, or given back.
	Reserve reservation `cbor:"5,keyasint,omitzero"`
}

type surveyReply struct {
	// Floor and Kept are sets of places in the list.
	Floor []byte `cbor:"1,keyasint,omitempty"`
	Kept  []byte `cbor:"2,keyasint,omitempty"`
	Room  int64  `cbor:"3,keyasint,omitempty"`
	// Losses changes whenever the trusted holder restarts, or loses a copy.
	Losses uint64 `cbor:"4,keyasint,omitempty"`
	// Lost has the versions that it has lost since the survey's Losses, if it can list them all.
	Lost []object.Version `cbor:"122,keyasint,omitempty"`
	// Number 5 is retired.

	// Trash is the set of those that it has in its trash, and Unsound of those whose trash files
	// don't count.
	Trash   []byte `cbor:"7,keyasint,omitempty"`
	Unsound []byte `cbor:"8,keyasint,omitempty"`
	// Cleared is the part of Unsound whose files are cleared.
	Cleared []byte `cbor:"10,keyasint,omitempty"`
	// IsBehind says that its ledger is short of the survey's Awaited, or hears no leader.
	IsBehind bool `cbor:"6,keyasint,omitempty"`
	// LastTrash is how many of the files that a rule erased no other trusted holder has.
	LastTrash int `cbor:"9,keyasint,omitempty"`
	// IsReserved says that it has set the room aside.
	IsReserved bool `cbor:"11,keyasint,omitempty"`
	// IsTrashInTheWay says that it has not, and would have no room after the commit either.
	IsTrashInTheWay bool `cbor:"20,keyasint,omitempty"`
}

// peers is what this trusted holder has last heard from each, itself included.
type peers struct {
	mu sync.Mutex
	of map[roster.Box]peerState
}

type peerState struct {
	// checked is when its last regular check began, and awaited where this box's ledger then was.
	checked time.Time
	awaited object.Version
	// keptUp is when a check last found it following the ledger. isIdle is set once that is too
	// long ago: its copies count, but it is in charge of nothing.
	keptUp time.Time
	isIdle bool
	// isKnown is set once it has answered or failed to. silentSince is zero unless it last failed.
	isKnown     bool
	silentSince time.Time
	// isGivenUp is set once it has been silent for its grace.
	isGivenUp bool
	room      int64
	losses    uint64
	// overtaken is when it last lost a race to one that was asked later.
	overtaken time.Time
}

func (p *peers) get(box roster.Box) peerState {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.of[box]
}

func (p *peers) edit(box roster.Box, change func(*peerState)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	state := p.of[box]
	change(&state)
	p.of[box] = state
}

func (s peerState) isSilent() bool { return !s.silentSince.IsZero() }

// roomAt is what a trusted holder is believed to have. One that has yet to be asked may have any.
func (k *TrustedHolder) roomAt(box roster.Box) int64 {
	state := k.peers.get(box)
	switch {
	case box == k.self.Box:
		return k.room()
	case !state.isKnown:
		return math.MaxInt64
	}
	return state.room
}

func (k *TrustedHolder) room() int64 {
	if k.cfg.Floor.Stalled() || k.isLeaving() {
		return 0
	}
	return k.shelf.room()
}

// isLeaving reports whether this box is being drained, or has been.
func (k *TrustedHolder) isLeaving() bool {
	self := k.membership().self
	return self.Draining || self.Box == ""
}

// inReach lists the trusted holders that are not silent.
func (k *TrustedHolder) inReach() []roster.Member {
	return slices.DeleteFunc(slices.Clone(k.membership().trustedHolders), func(m roster.Member) bool { return k.peers.get(m.Box).isSilent() })
}

// atWork lists those of them that follow the ledger, and are not leaving.
func (k *TrustedHolder) atWork() []roster.Member {
	return slices.DeleteFunc(k.inReach(), func(m roster.Member) bool { return m.Draining || k.peers.get(m.Box).isIdle })
}

// isUnsure reports whether some trusted holder's copies can't be seen, and can't yet be given up
// for lost.
func (k *TrustedHolder) isUnsure() bool {
	return slices.ContainsFunc(k.membership().trustedHolders, func(m roster.Member) bool {
		state := k.peers.get(m.Box)
		return state.isSilent() && time.Since(state.silentSince) < grace
	})
}

// watchPeers checks the trusted holders in turn, to learn their room, and of any loss among them.
func (k *TrustedHolder) watchPeers(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	for k.awaitActive(ctx) {
		trustedHolders := k.membership().trustedHolders
		if len(trustedHolders) == 0 {
			continue
		}
		next := slices.MinFunc(trustedHolders, func(a, b roster.Member) int { return k.peers.get(a.Box).checked.Compare(k.peers.get(b.Box).checked) })
		if time.Since(k.peers.get(next.Box).checked) >= checkInterval {
			k.peers.edit(next.Box, func(s *peerState) { s.checked = time.Now() })
			checks.Go(func() { k.check(ctx, next.Box) })
		}
	}
}

// check asks how a trusted holder is, and notes whether it still hears of new versions. ask notes
// the rest.
func (k *TrustedHolder) check(ctx context.Context, box roster.Box) {
	position := k.cfg.Ledger.Position()
	reply, err := k.ask(ctx, box, survey{Awaited: min(position, k.peers.get(box).awaited)})
	if err != nil {
		return
	}
	k.peers.edit(box, func(s *peerState) {
		s.awaited = position
		if !reply.IsBehind || s.keptUp.IsZero() {
			s.keptUp = time.Now()
		}
		isIdle := time.Since(s.keptUp) >= behindGrace
		if isIdle != s.isIdle {
			s.isIdle = isIdle
			k.needsSweep.Store(true)
		}
	})
}

// ask puts a survey to a trusted holder, and looks into whatever that one has lost. If that can't
// be told, it has the catalogue swept.
func (k *TrustedHolder) ask(ctx context.Context, box roster.Box, question survey) (reply surveyReply, err error) {
	question.Losses = k.peers.get(box).losses
	if box == k.self.Box {
		reply, err = k.answerSurvey(ctx, question)
	} else {
		reply, err = call[surveyReply](ctx, k.cfg.Net, box, peer.KindKeptSurvey, question, askTimeout+transferTime(question.Verify.Size))
	}
	if err != nil && ctx.Err() != nil {
		return reply, err // which says nothing of the trusted holder
	}
	for _, v := range reply.Lost {
		k.lookSoon(v, changed)
	}
	k.peers.edit(box, func(s *peerState) {
		was := *s
		s.isKnown = true
		s.room = reply.Room
		switch {
		case err == nil:
			s.silentSince = time.Time{}
			s.losses = reply.Losses
		case !s.isSilent():
			s.silentSince = time.Now()
		}
		// This box gets no grace: while its disk hangs it takes charge of nothing, and so must
		// catch up afterwards.
		s.isGivenUp = s.isSilent() && (time.Since(s.silentSince) >= grace || box == k.self.Box)
		areLossesListed := reply.Losses == was.losses || reply.Losses-question.Losses == uint64(len(reply.Lost))
		if s.isGivenUp != was.isGivenUp || err == nil && was.isKnown && !areLossesListed {
			k.needsSweep.Store(true)
		}
	})
	return reply, err
}

// call asks one box, for as long as it shows signs of life and the timeout allows. It dials no
// suspect: the transport watches for their return.
func call[Reply any](ctx context.Context, net peer.Network, to roster.Box, kind peer.Kind, request any, timeout time.Duration) (none Reply, _ error) {
	if net.Link(to).Suspect {
		waiting, cancel := context.WithTimeout(ctx, tick)
		defer cancel()
		if net.Await(waiting, to) != nil {
			return none, peer.ErrUnreachable
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ctx, stop := peer.WhileAlive(ctx, net, to)
	defer stop()
	return wire.Ask[Reply](ctx, net, to, kind, peer.Bulk, request)
}

func (k *TrustedHolder) answerSurvey(ctx context.Context, question survey) (surveyReply, error) {
	if k.cfg.Floor.Stalled() {
		return surveyReply{}, object.Refuse(object.NotNow, "this box's disk has stopped answering")
	}
	if question.CountLastTrash {
		last, err := k.countLastTrash(ctx)
		return surveyReply{LastTrash: last}, err
	}
	isReserved := question.Reserve != reservation{} && k.reserve(question.Reserve)
	uploads := question.Uploads
	if question.Verify.Version != 0 && k.reread(question.Verify) {
		uploads = []object.UploadID{question.Verify.Upload}
	}
	// A floor copy that has stepped back is no witness. That is asked first, since it ends when the
	// copy has gone.
	isLeaving := question.Verify.Version != 0 && k.cfg.IsLettingGo(question.Verify.Version)
	var floor, kept, sound, unsound, cleared big.Int
	for i, upload := range uploads {
		c, found := k.shelf.look(upload)
		if !isLeaving && k.cfg.Floor.Has(object.Record{Upload: upload}) {
			floor.SetBit(&floor, i, 1)
			continue
		}
		if found && !c.bad && !c.steppedBack {
			kept.SetBit(&kept, i, 1)
			continue
		}
		switch k.shownTrash(upload) {
		case trash.Sound:
			sound.SetBit(&sound, i, 1)
		case trash.Cleared:
			cleared.SetBit(&cleared, i, 1)
			fallthrough
		case trash.Unexplained, trash.Damaged:
			unsound.SetBit(&unsound, i, 1)
		}
	}
	reply := surveyReply{Floor: floor.Bytes(), Kept: kept.Bytes(), Trash: sound.Bytes(), Unsound: unsound.Bytes(), Cleared: cleared.Bytes(), Room: k.room()}
	reply.IsReserved = isReserved
	reply.IsTrashInTheWay = question.Reserve.Size > 0 && !isReserved && k.isTrashInTheWay(question.Reserve)
	reply.Lost, reply.Losses = k.shelf.losses.since(question.Losses)
	if len(question.Uploads) == 0 && question.Verify.Version == 0 {
		reply.IsBehind = k.cfg.Ledger.Position() < question.Awaited || !k.cfg.Ledger.HasLeader()
	}
	return reply, nil
}

// reread reports whether this box's copy, of either kind, has just been hashed and is right.
func (k *TrustedHolder) reread(rec object.Record) bool {
	return k.cfg.Floor.Verify(rec) == nil || k.shelf.Has(rec) && k.shelf.verify(rec) == nil
}

// whereabouts are the trusted boxes that have one version, by their kind of copy.
type whereabouts struct{ floor, kept, trash, unsound, cleared []roster.Member }

// surveyAll asks each trusted holder in reach about some versions, in one message. The answers are
// in the same order.
func (k *TrustedHolder) surveyAll(ctx context.Context, records []object.Record) []whereabouts {
	return k.surveyAmong(ctx, k.inReach(), records)
}

// surveyNew is surveyAll for versions that have just been published. Their copies are at the
// publisher, on the floor or at the first in their orders, so it asks the rest only if it finds
// one nowhere. A copy that it misses makes another a surplus.
func (k *TrustedHolder) surveyNew(ctx context.Context, records []object.Record) []whereabouts {
	inReach := k.inReach()
	isLikely := map[roster.Box]bool{}
	for _, rec := range records {
		for _, key := range []object.Version{rec.Version, reservationKey(rec.Upload)} {
			for place, m := range custody.RankTrustedHolders(inReach, key) {
				if place < custody.KeptSites || slices.Contains(rec.Holders, m.Box) || object.TagOf(m.Box) == rec.Series().Publisher {
					isLikely[m.Box] = true
				}
			}
		}
	}
	found := k.surveyAmong(ctx, slices.DeleteFunc(inReach, func(m roster.Member) bool { return !isLikely[m.Box] }), records)
	if slices.ContainsFunc(found, func(w whereabouts) bool { return len(w.floor)+len(w.kept) == 0 }) {
		return k.surveyAll(ctx, records)
	}
	return found
}

func (k *TrustedHolder) surveyAmong(ctx context.Context, trustedHolders []roster.Member, records []object.Record) []whereabouts {
	var question survey
	for _, rec := range records {
		question.Uploads = append(question.Uploads, rec.Upload)
	}
	replies := make([]surveyReply, len(trustedHolders))
	var asks sync.WaitGroup
	for i, m := range trustedHolders {
		asks.Go(func() { replies[i], _ = k.ask(ctx, m.Box, question) })
	}
	asks.Wait()
	found := make([]whereabouts, len(records))
	for i, m := range trustedHolders {
		floor := new(big.Int).SetBytes(replies[i].Floor)
		kept := new(big.Int).SetBytes(replies[i].Kept)
		sound := new(big.Int).SetBytes(replies[i].Trash)
		unsound := new(big.Int).SetBytes(replies[i].Unsound)
		cleared := new(big.Int).SetBytes(replies[i].Cleared)
		for place := range found {
			if cleared.Bit(place) == 1 {
				found[place].cleared = append(found[place].cleared, m)
			}
			if floor.Bit(place) == 1 {
				found[place].floor = append(found[place].floor, m)
			} else if kept.Bit(place) == 1 {
				found[place].kept = append(found[place].kept, m)
			} else if sound.Bit(place) == 1 {
				found[place].trash = append(found[place].trash, m)
			} else if unsound.Bit(place) == 1 {
				found[place].unsound = append(found[place].unsound, m)
			}
		}
	}
	return found
}
