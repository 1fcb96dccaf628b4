package world

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/box/core"
	"harborline.example/tidewater/internal/custody/repair"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/read/delivery"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/address"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/mesh"
	"harborline.example/tidewater/lab/scale/machine"
	"harborline.example/tidewater/lab/scale/network"
)

const (
	boxCores  = 2
	readyPoll = 200 * time.Millisecond
)

// A box is what outlasts a restart.
type box struct {
	roster.Member
	site        *site
	machine     *machine.Machine
	host        *network.Host
	disk        *disk
	dir         string
	credentials *identity.Credentials
	seeds       []roster.Member
	hasReaders  bool

	// run is nil while the box is down.
	run        atomic.Pointer[run]
	isStarting atomic.Bool
	// sentBefore is what its earlier runs sent. Only the scenario's goroutine uses it.
	sentBefore sentByKind
}

func (b *box) ledgerDir() string { return filepath.Join(b.dir, "ledger") }

// A run is a box's life from one start until it is killed.
type run struct {
	process   *network.Process
	liveness  liveness.Detector
	network   *core.Network
	mesh      *mesh.Mesh
	ledger    *ledger.Ledger
	delivery  *delivery.Delivery
	repairer  *repair.Repairer
	publisher api.Publisher

	ctx   context.Context
	stop  context.CancelFunc
	parts []func(context.Context) error
	ended sync.WaitGroup
	ready atomic.Bool
}

// start runs a whole box, which may found the network.
func (w *world) start(b *box, found bool) {
	defer b.machine.Enter()()
	r := w.newRun(b)
	w.must(w.wireNetwork(b, r, found))
	w.must(w.wireCopies(b, r))
	r.parts = append(r.parts, r.becomeReady)
	w.launch(b, r)
}

func (w *world) newRun(b *box) *run {
	r := &run{process: b.host.Start()}
	r.ctx, r.stop = context.WithCancel(sleep.Together(context.Background()))
	return r
}

func (w *world) wireNetwork(b *box, r *run, found bool) (err error) {
	place := address.Place{Addr: b.Addr}
	r.network, err = core.Connect(core.NetworkConfig{
		Mesh: mesh.Config{
			Credentials: b.credentials,
			Self:        b.Member,
			Listener:    r.process,
			Dial:        r.process.Dial,
			Seeds:       b.seeds,
			Log:         w.logOf(b),
			Liveness:    &r.liveness,
		},
		Ledger:     ledger.Config{Dir: b.ledgerDir(), Found: found},
		OpenLedger: ledger.Open,
		Place:      place,
		Find:       func([]string) address.Place { return place },
	}, r.add)
	if err != nil {
		return fmt.Errorf("connect %s: %w", b.Box, err)
	}
	r.mesh = r.network.Mesh
	r.ledger = r.network.Ledger
	return nil
}

func (w *world) wireCopies(b *box, r *run) error {
	r.ledger.Watch(func(c ledger.Change) {
		b.machine.Charge(machine.RecordCost)
		if c.Reset {
			w.snapshots.Add(1)
		}
	})
	copies, err := core.Assemble(core.Config{
		Net:       r.mesh,
		Ledger:    r.ledger,
		Liveness:  &r.liveness,
		Disk:      b.disk,
		Budget:    store.NewBlockBudget(b.DiskBytes, store.BlockBytes),
		IdleAfter: placement.DefaultIdle,
		Log:       w.logOf(b),
	}, r.add)
	if err != nil {
		return fmt.Errorf("open %s's disk: %w", b.Box, err)
	}
	r.delivery = copies.Delivery
	r.publisher = copies.Publisher
	r.repairer = copies.Repairer
	return nil
}

func (r *run) add(_ string, part func(context.Context) error) { r.parts = append(r.parts, part) }

func (r *run) becomeReady(ctx context.Context) error {
	err := r.network.Settle(ctx, readyPoll)
	r.ready.Store(err == nil)
	return err
}

// launch starts the parts that have been wired. Call it on the box's machine.
func (w *world) launch(b *box, r *run) {
	for _, part := range r.parts {
		r.ended.Go(func() {
			err := part(r.ctx)
			if err != nil && !errors.Is(err, context.Canceled) {
				w.promises.broken(running, "%s stopped: %v", b.Box, err)
			}
		})
	}
	b.run.Store(r)
}

// kill ends some boxes' processes at one instant, and returns once their files are closed.
func (w *world) kill(boxes []*box) {
	var runs []*run
	for _, b := range boxes {
		r := b.run.Swap(nil)
		if r == nil { // two faults may strike one box
			continue
		}
		b.sentBefore = b.sentBefore.plus(sentBy(r.mesh), 1)
		r.process.Kill()
		runs = append(runs, r)
	}
	for _, r := range runs {
		r.stop()
	}
	for _, r := range runs {
		r.ended.Wait()
		w.must(r.ledger.Close())
	}
}
