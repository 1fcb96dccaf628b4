package box

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"harborline.example/tidewater/internal/box/core"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/bootdate"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/address"
	"harborline.example/tidewater/internal/transport/enrol"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/mesh"
)

const (
	// seedPause bounds how often a changing roster rewrites the seeds.
	seedPause = time.Second
	// rejoinTime is how long a box tries to replace a certificate that seems to have expired, before it starts with it.
	rejoinTime = 3 * time.Second
)

// identify loads the box's credentials, or joins a network to get them.
func (b *box) identify(ctx context.Context) (err error) {
	cfg := b.cfg
	b.dial, err = mesh.Dialer(cfg.Proxy)
	if err != nil {
		return fmt.Errorf("--proxy: %w", err)
	}
	var notes identity.Notes
	b.credentials, err = identity.Load(cfg.CredentialsDir)
	if errors.Is(err, identity.ErrNotEnrolled) {
		b.credentials, err = enrol.Applicant{Dir: cfg.CredentialsDir, Member: roster.Member{Box: cfg.Name}, Through: cfg.Join, Dial: b.dial, Log: b.log}.Reclaim(ctx)
	}
	if err == nil {
		b.self = b.credentials.Self()
		if cmp.Or(cfg.Name, b.self.Box) != b.self.Box || cmp.Or(cfg.Site, b.self.Site) != b.self.Site {
			return fmt.Errorf("%s holds the credentials of %s in %s, which --name and --site can't change", cfg.CredentialsDir, b.self.Box, b.self.Site)
		}
		notes, err = b.credentials.Notes()
	}
	if err != nil && !errors.Is(err, identity.ErrNotEnrolled) {
		return err
	}
	b.self.Box = cmp.Or(b.self.Box, cfg.Name)
	b.self.Site = cmp.Or(b.self.Site, cfg.Site)
	b.self.Addr = cmp.Or(b.findAddress(address.ThisHost{}, notes), b.ports.peer.Addr().String())
	b.self.DiskBytes = cfg.DiskBytes
	b.log = b.log.With("box", b.self.Box)

	joinable := cfg.Join != "" && cfg.JoinToken != "" && b.self.Box != "" && b.self.Site != ""
	if b.credentials == nil && !joinable {
		return fmt.Errorf("%s has no credentials: join a network with all of --join, --join-token, --name and --site, or start one with `tidewater init`", cfg.CredentialsDir)
	}
	if err := enrol.CheckAddr(b.self.Addr); err != nil {
		return fmt.Errorf("%w: give --advertise the address at which other boxes reach this one", err)
	}
	if b.credentials == nil {
		return b.join(ctx)
	}
	// A trusted box's certificate does not expire.
	if b.self.Trusted || time.Now().Before(b.credentials.Expires()) {
		return nil
	}
	// Only this box's clock says that the certificate has expired. Other boxes will judge it by the voters', and only if it has left the roster.
	ctx, cancel := context.WithTimeout(ctx, rejoinTime)
	defer cancel()
	if !joinable || b.join(ctx) != nil {
		b.log.Warn("by this box's clock its certificate has expired, but the clock may be wrong", "clock", time.Now().UTC(), "expired", b.credentials.Expires())
		b.add("certificate", b.awaitRejection)
	}
	return nil
}

// awaitRejection stops the box if the trusted boxes agree with its clock that its certificate has expired.
func (b *box) awaitRejection(ctx context.Context) error {
	for sleep.For(ctx, readyPoll) && !b.ledger.Status().Fresh {
		if b.mesh.Rejected() {
			return fmt.Errorf("it expired on %s: start this box once with --join and a new --join-token", b.credentials.Expires().Format(time.DateOnly))
		}
	}
	return nil
}

func (b *box) join(ctx context.Context) error {
	applicant := enrol.Applicant{Dir: b.cfg.CredentialsDir, Member: b.self, Token: b.cfg.JoinToken, Through: b.cfg.Join, Dial: b.dial, Log: b.log}
	credentials, err := applicant.Join(ctx)
	if err != nil {
		return err
	}
	b.credentials = credentials
	b.self.Trusted = b.credentials.Self().Trusted
	b.self.Key = b.credentials.Self().Key
	b.log.Info("joined", "site", b.self.Site, "trusted", b.self.Trusted)
	return nil
}

// ledgerFiles is the part of the ledger's configuration that says where it is kept.
func (c Config) ledgerFiles() ledger.Config {
	date := bootdate.OnThisMachine(filepath.Join(c.CredentialsDir, "date"))
	return ledger.Config{
		Dir:      c.LedgerDir(),
		Progress: ledger.Progress{Path: filepath.Join(c.CredentialsDir, "progress"), Boot: date.Boot},
		BootDate: date,
	}
}

// wireNetwork makes the mesh and the ledger, each of which needs the other.
func (b *box) wireNetwork() error {
	notes, err := b.credentials.Notes()
	if err != nil {
		return err
	}
	if notes.MustFound && !b.credentials.Original() {
		notes.Copied = true
		b.log.Warn("these credentials are a copy of what `tidewater init` wrote, so the network may exist already; this box is not ready until it meets that, or has three voters")
	}
	b.isCopiedFounder = notes.Copied
	files := b.cfg.ledgerFiles()
	recovered := b.credentials.Recovered(files.Progress.Boot)
	b.network, err = core.Connect(core.NetworkConfig{
		Mesh: mesh.Config{
			Credentials: b.credentials,
			Self:        b.self,
			Listener:    b.ports.peer,
			Dial:        b.dial,
			WarmBoxes:   b.cfg.WarmPeers,
			Seeds:       notes.Seeds,
			Log:         b.log,
			Liveness:    &b.liveness,
		},
		Ledger: ledger.Config{
			Cramped:   b.diskFull.Load,
			Lag:       b.liveness.Lag,
			Listened:  b.liveness.Since,
			Lateness:  b.liveness.Lateness,
			Dir:       files.Dir,
			Progress:  files.Progress,
			BootDate:  files.BootDate,
			Found:     notes.MustFound,
			Recovered: recovered,
			NoteDir:   b.noteDir(),
		},
		OpenLedger: b.openLedger,
		Place:      b.whereabouts.atStart,
		Find:       b.whereabouts.finder.Find,
	}, b.add)
	if err != nil {
		return err
	}
	b.rememberPeerPort()
	b.mesh = b.network.Mesh
	b.ledger = b.network.Ledger
	b.whereabouts.tracker = b.network.Address
	b.closers = append(b.closers, b.ledger)
	// This is saved before the ledger runs, so that no version number can be given out twice.
	if notes.MustFound || recovered {
		notes.MustFound = false
		if err := b.credentials.SaveNotes(notes); err != nil {
			return err
		}
		if err := b.credentials.MarkUsed(); err != nil {
			return err
		}
	}
	b.add("seeds", b.keepSeeds(notes))
	if b.cfg.Join != "" {
		b.add("contact", func(ctx context.Context) error { return b.network.KeepContact(ctx, b.cfg.Join) })
	}
	return nil
}

// keepSeeds keeps the seeds among the credentials current, for the day when the data is lost.
func (b *box) keepSeeds(notes identity.Notes) func(context.Context) error {
	changed := core.RosterChanges(b.ledger)
	save := func() {
		next := notes
		next.Seeds = enrol.Seeds(b.self, b.ledger.Roster())
		// A box that is catching up sees the rosters of long ago.
		if !b.ledger.Ready() || len(next.Seeds) == 0 || slices.Equal(next.Seeds, notes.Seeds) {
			return
		}
		if err := b.credentials.SaveNotes(next); err != nil {
			b.log.Warn("can't save the addresses of other boxes", "err", err)
			return
		}
		notes = next
	}
	return func(ctx context.Context) error {
		defer save()
		for {
			if !sleep.For(ctx, seedPause) {
				return nil
			}
			if !b.ledger.Ready() {
				continue
			}
			save()
			select {
			case <-changed:
			case <-ctx.Done():
				return nil
			}
		}
	}
}
