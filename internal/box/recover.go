package box

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/recovery"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/mesh"
)

// A RecoveryOrder says how a stopped box is to recover the ledger.
type RecoveryOrder struct {
	// Force carries it out. Otherwise it is tried on a copy, and nothing changes.
	Force bool
	// Epoch is the one to open, or zero for the next. It is always beyond UsedEpoch.
	Epoch, UsedEpoch uint64
	// FromDisk, if set, is another stopped box's data directory.
	FromDisk string
	// FromBackup, if set, writes a catalogue that this network has signed to a file.
	FromBackup func(network string, signer chain.Signer, path string) error
	// GiveUp goes ahead though a box in reach, or the backup, has entries that can't be kept.
	GiveUp bool
}

// A Recovery is what was found, and the epoch that was or would be opened.
type Recovery struct {
	recovery.Report
	Epoch uint64
}

// ErrUnobtained stops a recovery that would give up entries which a box in reach has. The Recovery names the boxes.
var ErrUnobtained = errors.New("some boxes have entries that could not be fetched and verified")

// ErrLacksBackup stops a restore that would leave out some of its own snapshot.
var ErrLacksBackup = errors.New("that history parts from the backup's, so it lacks some of what the snapshot has")

// Recover opens a new epoch on the stopped box whose directories cfg names, after the longest history that it can find.
func Recover(ctx context.Context, cfg Config, order RecoveryOrder) (Recovery, error) {
	credentials, err := identity.Load(cfg.CredentialsDir)
	if err != nil {
		return Recovery{}, err
	}
	b := &box{cfg: cfg, credentials: credentials, self: credentials.Self()}
	if !b.self.Trusted {
		return Recovery{}, fmt.Errorf("%s is an ordinary box; recover on a trusted one", b.self.Box)
	}
	if _, err := os.Stat(cfg.DataDir); err != nil { // it may be mistyped, or not mounted
		return Recovery{}, fmt.Errorf("--data must be the box's data directory, though that may be empty: %w", err)
	}
	unlock, err := lockDirs(cfg.CredentialsDir, cfg.DataDir)
	if err != nil {
		return Recovery{}, err
	}
	defer unlock()
	files := cfg.ledgerFiles()
	files.Signer = credentials
	files.Self = b.self
	found, err := b.checkLabel()
	if err == nil && order.Force && found != (label{}) { // an empty disk stays anybody's until the recovery has worked
		err = b.claimDataDir()
	}
	if err != nil {
		return Recovery{}, err
	}
	if !order.Force {
		return b.tryRecovery(ctx, files, order)
	}
	r, err := b.recover(ctx, files, order)
	if err != nil {
		return r, err
	}
	return r, errors.Join(b.claimDataDir(), credentials.MarkRecovered(files.Progress.Boot))
}

// tryRecovery recovers a copy of the ledger.
func (b *box) tryRecovery(ctx context.Context, files ledger.Config, order RecoveryOrder) (Recovery, error) {
	dir, err := os.MkdirTemp("", "tidewater-recover-")
	if err != nil {
		return Recovery{}, err
	}
	defer os.RemoveAll(dir)
	files.Progress, err = recovery.CopyProgress(dir, files.Progress)
	if err == nil {
		err = recovery.CopyLedger(dir, files.Dir)
	}
	if err != nil {
		return Recovery{}, err
	}
	files.Dir = dir
	return b.recover(ctx, files, order)
}

func (b *box) recover(ctx context.Context, files ledger.Config, order RecoveryOrder) (Recovery, error) {
	notes, err := b.credentials.Notes()
	if err != nil {
		return Recovery{}, err
	}
	files.Self.Addr = notes.Advertise
	search, err := recovery.Open(recovery.Config{Dir: files.Dir, Progress: files.Progress, Signer: b.credentials, Seeds: notes.Seeds})
	if err != nil {
		return Recovery{}, err
	}
	defer search.Close()
	if order.FromDisk != "" {
		err = b.addDisk(search, order.FromDisk)
	} else if order.FromBackup != nil {
		err = search.AddBackup(func(path string) error { return order.FromBackup(b.credentials.NetworkID(), b.credentials, path) })
	}
	if err == nil {
		err = b.askOthers(ctx, search, notes.Seeds)
	}
	if err != nil {
		return Recovery{}, err
	}
	r := Recovery{Report: search.Report()}
	next := max(r.LatestEpoch, order.UsedEpoch) + 1
	r.Epoch = cmp.Or(order.Epoch, next)
	if r.Epoch < next || r.Epoch > object.MaxEpoch {
		return r, fmt.Errorf("the epoch must be from %d to %d", next, object.MaxEpoch)
	}
	if len(r.Unobtained) > 0 && !order.GiveUp {
		return r, ErrUnobtained
	}
	if r.LacksBackup && !order.GiveUp {
		return r, ErrLacksBackup
	}
	if _, err := ledger.Recoverer(search.Catalog(), files.Self); err != nil {
		return r, err
	}
	if err := search.Keep(); err != nil {
		return r, err
	}
	_, err = ledger.Recover(files, r.Epoch, order.Force)
	return r, err
}

func (b *box) addDisk(search *recovery.Search, dataDir string) error {
	var found label
	data, err := os.ReadFile(filepath.Join(dataDir, labelFile))
	if err == nil {
		err = json.Unmarshal(data, &found)
	}
	switch {
	case err != nil:
		return fmt.Errorf("--from must be another box's data directory: %w", err)
	case found.Network != b.credentials.NetworkID():
		return fmt.Errorf("%s holds the data of another network", dataDir)
	case found.Format > dataFormat:
		return fmt.Errorf("%s is in format %d, and this release reads only up to %d: upgrade tidewater", dataDir, found.Format, dataFormat)
	}
	unlock, err := lockDirs(dataDir)
	if err != nil {
		return err
	}
	defer unlock()
	return search.AddDisk(found.Box, Config{DataDir: dataDir}.LedgerDir())
}

// askOthers connects as this box, at no address that any other knows.
func (b *box) askOthers(ctx context.Context, search *recovery.Search, seeds []roster.Member) error {
	dial, err := mesh.Dialer(cmp.Or(b.cfg.Proxy, b.cfg.lastProxy()))
	if err != nil {
		return fmt.Errorf("--proxy: %w", err)
	}
	listener, err := mesh.Listen(ctx, "127.0.0.1:0")
	if err != nil {
		return err
	}
	net := mesh.New(mesh.Config{
		Credentials: b.credentials,
		Self:        b.self,
		Listener:    listener,
		Dial:        dial,
		Seeds:       seeds,
		Log:         slog.New(slog.DiscardHandler),
		Roster:      func() *roster.Roster { return search.Catalog().Roster() },
		Revoked:     func(box roster.Box) bool { return search.Catalog().Revoked(box) },
	})
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	running.Go(func() { _ = net.Run(ctx) }) // it never fails
	return search.Ask(ctx, net)
}
