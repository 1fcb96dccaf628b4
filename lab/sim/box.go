package sim

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/box/core"
	"harborline.example/tidewater/internal/custody/keep"
	"harborline.example/tidewater/internal/custody/repair"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/bootdate"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/delivery"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// A process is a set of goroutines that are frozen together: one box's, or those outside any box.
type process uint8

const outside process = 0

// A box is what outlasts a restart. sim.mu guards the fields that change.
type box struct {
	roster.Member
	process   process
	ledgerDir string
	// clockAhead is how wrong its wall clock is, and boots counts its cuts of power.
	clockAhead atomic.Int64
	boots      int
	// lostPower is the time of the last, from which its kernel counts its uptime.
	lostPower time.Time
	// had is the furthest position that it has had since its power was last cut, and everHad the furthest ever.
	// owes and mayAwait are what they were when its disk was last spoilt.
	had, everHad, owes, mayAwait object.Version
	// mayHaveMissed is the furthest that any box had got when this one's disk last had room again.
	mayHaveMissed object.Version

	disk, backup *storetest.Disk
	run          *run // the latest, dead or alive

	// What is wrong with it now, and when that is to end. A dead box is never also paused.
	dead, paused bool
	until        time.Time
	fullUntil    time.Time
	slowUntil    time.Time
	drainUntil   time.Time
	// wellSince is when it last started or resumed.
	wellSince time.Time
	// arrivals are the files that have come to its floor.
	arrivals []arrival
	// mayHaveEndedUnseen has the uploads that were in its floor at a start or a snapshot, until it has had time to see them still open.
	mayHaveEndedUnseen []object.UploadID
	// counting has when it last began to count a version's witnesses.
	counting map[object.Version]time.Time
}

type arrival struct {
	path string
	at   time.Time
}

func newBox(m roster.Member, p process, dir string) *box {
	return &box{Member: m, process: p, ledgerDir: filepath.Join(dir, string(m.Box)), disk: emptyDisk(), counting: map[object.Version]time.Time{}}
}

// credentialsDir is on a disk that is never spoilt.
func (b *box) credentialsDir() string { return b.ledgerDir + ".credentials" }

// emptyDisk is larger than any budget, so that passing one is seen and not prevented.
func emptyDisk() *storetest.Disk { return storetest.New(2 * roomyBytes) }

// A run is a box's life from one start until it is killed.
type run struct {
	*box
	net           *peertest.Box
	budget        *store.Budget
	floor         *store.Floor
	ledger        *ledger.Ledger
	delivery      *delivery.Delivery
	repairer      *repair.Repairer
	trustedHolder *keep.TrustedHolder
	publisher     api.Publisher
	parts         sync.WaitGroup

	// reached is its position over time, as seen at each tick.
	reached []progress
	// unstockedAt is when it last had yet to compare its floor with its catalogue.
	unstockedAt time.Time

	// remains are the ledger's files as they were when the run was killed.
	remains []leftFile
	buried  bool
}

type progress struct {
	position object.Version
	at       time.Time
}

func (r *run) alive() bool { return r.net.Context().Err() == nil }

// start runs a box that is dead, or new, on the disk that it has. Only the test's own goroutine calls it.
func (s *sim) start(b *box) {
	s.bury(b)
	r := &run{box: b, net: s.world.Add(b.Member), budget: store.NewBudget(b.DiskBytes)}
	var parts []func(context.Context) error
	add := func(_ string, part func(context.Context) error) { parts = append(parts, part) }
	if err := s.wire(r, add); err != nil {
		s.broken(recovered, "%s can't start: %v", b.Box, err)
		s.t.FailNow()
	}
	s.files.opened(b.ledgerDir)
	s.locked(func() {
		b.run = r
		b.dead = false
		b.wellSince = time.Now()
		s.tell("%s starts at position %d", b.Box, r.ledger.Position())
	})
	defer become(become(b.process))
	for _, part := range parts {
		r.parts.Go(func() { _ = part(r.net.Context()) })
	}
}

// wire makes a box with no mesh or frontends.
func (s *sim) wire(r *run, add core.AddPart) (err error) {
	net := &network{Network: r.net, sim: s, run: r, wired: make(chan struct{})}
	disk := &medium{Disk: r.disk.Mount(), sim: s, run: r}
	defer close(net.wired)
	log := slog.New(slog.NewTextHandler(s.story, &slog.HandlerOptions{Level: slog.LevelDebug})).With("at", r.Box)
	noteDir := filepath.Join(r.credentialsDir(), fmt.Sprint("memory-of-boot-", r.boots))
	if err := os.MkdirAll(noteDir, 0o700); err != nil {
		return err
	}
	booted := cmp.Or(r.lostPower, s.began)
	r.ledger, err = ledger.Open(ledger.Config{
		Progress: ledger.Progress{Path: filepath.Join(r.credentialsDir(), "progress"), Boot: fmt.Sprint(r.boots)}, Wall: r.wall,
		BootDate: bootdate.Config{
			Path:   filepath.Join(r.credentialsDir(), "date"),
			Boot:   fmt.Sprint(r.boots),
			Uptime: func() time.Duration { return time.Since(booted) },
		},
		Dir: r.ledgerDir, Net: net, Signer: signer{r.Trusted}, Found: r.box == s.boxes[0] && r.box.run == nil,
		Self: r.Member, Seeds: s.trusted(), NoteDir: noteDir, Log: log,
	})
	if err != nil {
		return err
	}
	add("ledger", r.ledger.Run)
	r.ledger.Watch(func(c ledger.Change) {
		if c.Reset {
			s.locked(func() { s.counts["catalogues replaced by a snapshot"]++ })
			s.locked(r.noteNewCatalogue)
		}
		if c.Record.Version != 0 {
			s.locked(func() { s.noteChange(r, c) })
		}
	})
	copies, err := core.Assemble(core.Config{
		Net: net, Ledger: r.ledger, Disk: disk, Budget: r.budget, IdleAfter: idleAfter, Log: log,
		Counted: func() { s.step(r, stepCounted) },
	}, add)
	if err != nil {
		return err
	}
	r.floor = copies.Floor
	s.locked(r.noteNewCatalogue)
	r.delivery = copies.Delivery
	r.trustedHolder = copies.TrustedHolder
	r.publisher = copies.Publisher
	r.repairer = copies.Repairer
	return nil
}

func (s *sim) trusted() (members []roster.Member) {
	for _, b := range s.boxes {
		if b.Trusted {
			members = append(members, b.Member)
		}
	}
	return members
}

// killLocked is SIGKILL. The run's goroutines wind down afterwards, but reach neither the disk nor the network.
func (s *sim) killLocked(b *box) {
	if b.run != nil && !b.dead {
		b.run.remains = append(s.files.remains(b.ledgerDir), s.files.remains(b.credentialsDir())...)
		b.had = max(b.had, b.run.ledger.Position())
		b.everHad = max(b.everHad, b.run.ledger.Position())
		b.disk.Unmount()
		s.world.Kill(b.Box)
		freeze(b.process, false)
	}
	b.dead = true
	b.paused = false
}

// bury waits for a killed run to end, and leaves its ledger's files as the next will find them.
func (s *sim) bury(b *box) {
	r := b.run
	if r == nil || r.buried {
		return
	}
	r.parts.Wait()
	r.buried = true
	if err := errors.Join(r.ledger.Close(), s.files.restore(b.ledgerDir, r.remains)); err != nil {
		s.t.Error(err)
	}
	decided := r.delivery.Engine.Stats()
	rescued := r.repairer.Status().Rescued
	s.locked(func() {
		s.counts["floors made again from a demand copy"] += int(rescued)
		s.counts["placement: clones"] += int(decided.Clones)
		s.counts["placement: pulls ahead"] += int(decided.Prefetches)
		s.counts["placement: dissolves"] += int(decided.Dissolves)
		s.counts["placement: migrations"] += int(decided.Migrations)
	})
}

// A signer stands in for the trusted boxes' key, at a fraction of the cost. No box here is hostile.
type signer struct{ trusted bool }

func (n signer) Sign(message []byte) ([]byte, error) {
	if !n.trusted {
		return nil, errors.New("not trusted")
	}
	sum := sha256.Sum256(message)
	return sum[:], nil
}

func (signer) Verify(message, signature []byte) bool {
	sum := sha256.Sum256(message)
	return bytes.Equal(sum[:], signature)
}

func (signer) SignAsBox(message []byte) []byte {
	sum := sha256.Sum256(message)
	return sum[:]
}

func (n signer) VerifyBox(_ roster.Member, message, signature []byte) bool {
	return bytes.Equal(n.SignAsBox(message), signature)
}
