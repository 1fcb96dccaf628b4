package sim

import (
	"context"
	"encoding/binary"
	"strings"
	"syscall"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A step is a kind of moment at which a trap can stop a box.
type step string

const (
	stepWrite   step = "a write to its floor"
	stepRemove  step = "the removal of a floor copy"
	stepCounted step = "the end of a count"
	stepCustody step = "a message about custody"
	stepPublish step = "a message of a publish"
	stepChunk   step = "a request for a chunk"
	stepRaft    step = "a message between voters"
)

func stepOf(kind peer.Kind) step {
	switch kind {
	case peer.KindAsk, peer.KindAdopt, peer.KindMove, peer.KindBundle, peer.KindVouch, peer.KindCustodyReport, peer.KindStandIn:
		return stepCustody
	case peer.KindStage, peer.KindRelay, peer.KindUnstage, peer.KindLedgerPropose, peer.KindLedgerSave:
		return stepPublish
	case peer.KindAskChunks:
		return stepChunk
	case peer.KindRaft:
		return stepRaft
	}
	return ""
}

// A network is a run's peer.Network. Messages travel outside any process, and are handled inside the receiver's.
type network struct {
	peer.Network
	sim   *sim
	run   *run
	wired chan struct{} // closed once every part exists
}

func (n *network) Handle(kind peer.Kind, handle peer.Handler) {
	n.Network.Handle(kind, func(ctx context.Context, from roster.Member, m peer.Message) ([]byte, error) {
		<-n.wired
		defer become(become(n.run.process))
		defer n.sim.step(n.run, stepOf(kind)) // done, but not yet answered
		return handle(ctx, from, m)
	})
}

func (n *network) HandleInline(kind peer.Kind, handle peer.InlineHandler) {
	n.Network.HandleInline(kind, func(from roster.Member, m peer.Message) {
		<-n.wired
		defer become(become(n.run.process))
		defer n.sim.step(n.run, stepOf(kind))
		handle(from, m)
	})
}

func (n *network) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	if m.Kind == peer.KindVouch {
		n.noteCount(m)
	}
	n.sim.step(n.run, stepOf(m.Kind))
	defer become(become(outside))
	return n.Network.Call(ctx, to, m)
}

func (n *network) Send(to roster.Box, m peer.Message) {
	defer become(become(outside))
	n.Network.Send(to, m)
}

// noteCount picks out the questions that ask a witness to hash its copy, by the repairer's own field numbers.
func (n *network) noteCount(m peer.Message) {
	var ask struct {
		Uploads map[object.Version]object.UploadID `cbor:"2,keyasint"`
	}
	_ = cbor.Unmarshal(m.Body, &ask) // one that can't be read excuses no loss
	for v := range ask.Uploads {
		n.sim.locked(func() { n.run.counting[v] = time.Now() })
	}
}

// carry sees each request arrive. In noisy weather some are lost, and some come seconds late.
func (s *sim) carry(from, to roster.Box, m peer.Message) (arrives bool) {
	var late time.Duration
	s.locked(func() {
		s.counts["messages"]++
		if m.Kind == peer.KindRelay {
			s.counts["chunks asked of the holder before, in a chain"]++
		}
		s.digest.Write(binary.AppendVarint([]byte{byte(m.Kind)}, time.Now().UnixNano()+int64(len(m.Body))))
		arrives = true
		if from != to && time.Now().Before(s.sharedFaults.noisyUntil) {
			arrives = s.random.IntN(20) > 0
			if s.random.IntN(10) == 0 {
				late = upTo(s.random, longestDelay)
			}
		}
	})
	time.Sleep(late)
	return arrives
}

// A medium is a run's store.Disk. It can be slow or full, and it is where the floor and the budget are checked.
type medium struct {
	store.Disk
	sim *sim
	run *run
}

// change comes before each change to the disk.
func (m *medium) change(path string, kind step) (full bool) {
	var wait time.Duration
	m.sim.locked(func() {
		if kind == stepWrite && strings.HasPrefix(path, "floor/") {
			m.run.arrivals = append(m.run.arrivals, arrival{path, time.Now()})
		}
		full = time.Now().Before(m.run.fullUntil)
		if m.run.running() && time.Now().Before(m.run.slowUntil) {
			wait = upTo(m.sim.random, longestDiskWait)
		}
	})
	time.Sleep(wait)
	if !strings.HasPrefix(path, "demand") {
		m.sim.step(m.run, kind)
	}
	return full
}

// running is whether the run is past its start, and not dead. Hold sim.mu.
func (r *run) running() bool { return r.box.run == r && !r.dead }

func (m *medium) Create(path string) (store.File, error) {
	m.change(path, stepWrite)
	f, err := m.Disk.Create(path)
	return &file{File: f, medium: m, path: path}, err
}

func (m *medium) SyncDir(dir string) error {
	m.change(dir, stepWrite)
	return m.Disk.SyncDir(dir)
}

func (m *medium) Rename(from, to string) error {
	if strings.HasPrefix(from, "floor/") && !strings.HasPrefix(to, "floor/") {
		return m.takeFromFloor(from, func() error { return m.Disk.Rename(from, to) })
	}
	m.change(to, stepWrite)
	return m.Disk.Rename(from, to)
}

func (m *medium) Remove(path string) error {
	if !strings.HasPrefix(path, "floor/") {
		m.change(path, stepWrite)
		return m.Disk.Remove(path)
	}
	return m.takeFromFloor(path, func() error { return m.Disk.Remove(path) })
}

func (m *medium) takeFromFloor(path string, take func() error) (err error) {
	m.change(path, stepRemove)
	m.sim.locked(func() { err = m.sim.checkRemoval(m.run, path, take) })
	return err
}

type file struct {
	store.File
	medium *medium
	path   string
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	m := f.medium
	if m.change(f.path, stepWrite) {
		n, _ = f.File.WriteAt(p[:len(p)/2], offset)
		return n, syscall.ENOSPC
	}
	m.sim.locked(func() {
		n, err = f.File.WriteAt(p, offset)
		if err == nil && m.run.disk.Used() > m.run.DiskBytes {
			m.sim.broken(budgeted, "writing %s took %s to %d bytes of %d", f.path, m.run.Box, m.run.disk.Used(), m.run.DiskBytes)
		}
	})
	return n, err
}

func (f *file) Sync() error {
	f.medium.change(f.path, stepWrite)
	return f.File.Sync()
}
