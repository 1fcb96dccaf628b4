// Package box makes one box out of the parts, and runs it. It is wiring: it decides nothing.
package box

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/certificate"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/renewal"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/box/core"
	"harborline.example/tidewater/internal/custody/census"
	"harborline.example/tidewater/internal/custody/drain"
	"harborline.example/tidewater/internal/custody/keep"
	"harborline.example/tidewater/internal/custody/large"
	"harborline.example/tidewater/internal/custody/repair"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/frontend/floating"
	"harborline.example/tidewater/internal/frontend/steer"
	"harborline.example/tidewater/internal/httpd/accesslog"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/observe/logbook"
	"harborline.example/tidewater/internal/observe/metrics"
	"harborline.example/tidewater/internal/observe/overview"
	"harborline.example/tidewater/internal/observe/tally"
	"harborline.example/tidewater/internal/observe/usage"
	"harborline.example/tidewater/internal/observe/watch"
	"harborline.example/tidewater/internal/placement/expect"
	"harborline.example/tidewater/internal/read/delivery"
	"harborline.example/tidewater/internal/read/origin"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service"
	"harborline.example/tidewater/internal/sys/tune"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/mesh"
	"harborline.example/tidewater/internal/upgrade"
)

// A box is the parts that other parts are wired to.
type box struct {
	cfg         Config
	log         *slog.Logger
	heap        *tune.Heap
	ports       ports
	dial        mesh.DialFunc
	credentials *identity.Credentials
	// isCopiedFounder is the Copied of their notes.
	isCopiedFounder bool
	self            roster.Member
	whereabouts     whereabouts
	network         *core.Network
	mesh            *mesh.Mesh
	liveness        liveness.Detector
	ledger          *ledger.Ledger
	budget          *store.Budget
	floor           *store.Floor
	trustedHolder   *keep.TrustedHolder
	delivery        *delivery.Delivery
	repairer        *repair.Repairer
	drainer         *drain.Drainer
	expected        *expect.Holder
	volume          *store.Dir
	census          *census.Census
	versionCensus   large.Census // is the census, with large versions
	publisher       *large.Publisher
	compressor      api.Publisher // is the publisher, with compressed variants
	origins         *origin.Reader
	services        *service.Services
	directory       *steer.Directory
	floats          *floating.Holder

	keyring   *access.Keyring
	gate      *private.Gate
	riders    *certificate.Sharer
	renewer   *renewal.Renewer
	mark      session.Network
	tally     tally.Tally
	requests  requestCounts
	history   *tally.History
	overview  *overview.Overview
	metrics   metrics.Source
	watcher   *watch.Watcher
	book      *logbook.Book
	logs      *logbook.Reader
	upgrades  *upgrade.Follower // may be nil
	meter     *usage.Meter
	usage     *usage.Reporter
	accessLog *accesslog.Log // may be nil

	parts   []part
	closers []io.Closer // closed, last first, once every part has stopped
	// ready is set once the box has caught up and its connections are warm, and cleared when it begins to stop.
	ready atomic.Bool
	// diskFull is set while the file system lacks the ledger's headroom.
	diskFull atomic.Bool
	// displaced is set while the data directory's path doesn't lead to the volume.
	displaced atomic.Bool
}

// Run runs a box until ctx ends or a part fails. It joins a network first if it has to.
func Run(ctx context.Context, cfg Config) error {
	if err := cfg.check(); err != nil {
		return err
	}
	var heap tune.Heap
	if cfg.PaceCollector {
		heap = reserveHeap()
	}
	for {
		err := runOnDisk(ctx, cfg, &heap)
		if !errors.Is(err, errEmptied) {
			return err
		}
		cfg.Log.Warn("starting again, as on a new disk", "err", err)
	}
}

// runOnDisk is Run for as long as the data directory lasts.
func runOnDisk(ctx context.Context, cfg Config, heap *tune.Heap) error {
	unlock, err := lockDirs(cfg.CredentialsDir, cfg.DataDir)
	if err != nil {
		return err
	}
	defer unlock()
	return run(ctx, cfg, heap)
}

func run(ctx context.Context, cfg Config, heap *tune.Heap) error {
	book, log := logbook.Beside(cfg.Log)
	cfg.Log = log
	b := &box{cfg: cfg, log: log, book: book, heap: heap}
	// Ports are taken before joining: a box that can't start must not be enrolled.
	defer b.ports.close()
	if err := b.ports.open(ctx, cfg); err != nil {
		return err
	}
	b.ports.closeToRiders()
	if err := b.identify(ctx); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	defer func() {
		for _, c := range slices.Backward(b.closers) {
			if err := c.Close(); err != nil {
				b.log.Warn("can't close cleanly", "err", err)
			}
		}
	}()
	// In the order of their dependence. They stop in the opposite order.
	for _, wire := range []func() error{
		func() error { return b.checkUpgrade(ctx) },
		b.claimDataDir,
		b.keepLog,
		b.rememberProxy,
		b.wireNetwork,
		b.wireCopies,
		b.wireMemory,
		b.wireAccess,
		b.wireUsage,
		b.wireRecords,
		b.wireOrigins,
		b.wireServices,
		b.wireOverview,
		b.wireWatching,
		b.wireUpgrades,
		b.wireSteering,
		b.wireFrontends,
	} {
		if err := wire(); err != nil {
			return err
		}
	}
	b.addAt(roles, "riders' ports", b.openToRiders)
	b.addAt(roles, "readiness", b.takeRoles)
	return b.runParts(ctx)
}
