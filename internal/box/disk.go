package box

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/httpd/server"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/sys/durable"
	"harborline.example/tidewater/internal/sys/sleep"
)

// diskPoll is how often the file system is asked for its free room, which others may be taking too.
const diskPoll = time.Second

var (
	errNoHeadroom = errors.New("the file system is full, with no demand copy left to drop")
	errEmptied    = errors.New("the ledger's files have gone from the data directory")
)

// openLedger sets aside whatever stands in the place of the ledger's folder. That is a lost disk, which the voters allow for.
func (b *box) openLedger(cfg ledger.Config) (*ledger.Ledger, error) {
	if isDangling(cfg.Dir) {
		return nil, fmt.Errorf("%s is a link to a folder that is not there; mount its volume, or remove the link if that is lost", cfg.Dir)
	}
	err := durable.Insist(b.cfg.DataDir, func() error { return os.MkdirAll(cfg.Dir, 0o700) })
	if errors.Is(err, durable.ErrCorrupt) {
		b.log.Warn("the ledger's folder is damaged, so it is set aside, and will be fetched again", "err", err)
		err = durable.SetAside(cfg.Dir)
	}
	if err != nil {
		return nil, err
	}
	cfg.RaiseLabel = b.raiseLabel
	cfg.MayGoBack = b.cfg.Program.MayGoBack
	cfg.Progress.Note = b.progressNote()
	b.add("catalogue's watchdog", b.freeStuckRiders)
	return ledger.Open(cfg)
}

// freeStuckRiders breaks off riders' connections while the catalogue hangs, so that they go to another box. Nothing can call a read of the disk back.
func (b *box) freeStuckRiders(ctx context.Context) error {
	for sleep.Tick(ctx, diskPoll) {
		for _, port := range []*server.Server{b.ports.web, b.ports.s3} {
			if port != nil && b.ledger.IsHung() {
				port.Limiter().CloseAll()
			}
		}
	}
	return nil
}

func isDangling(path string) bool {
	_, ofLink := os.Lstat(path)
	_, ofTarget := os.Stat(path)
	return ofLink == nil && errors.Is(ofTarget, fs.ErrNotExist)
}

// fitBudget has object bytes leave the ledger its room, however full the file system is.
func (b *box) fitBudget() {
	if available, err := b.volume.Available(); err == nil {
		b.diskFull.Store(!b.budget.Fit(available - b.ledger.Headroom()))
	}
}

// watchDisk keeps the budget fitted, and logs when the disk falls sick or recovers. It ends the box's run if the disk is emptied.
func (b *box) watchDisk(ctx context.Context) error {
	var wasSick, wasRefusing bool
	for sleep.Tick(ctx, diskPoll) {
		if b.volume.Lacks(filepath.Join(ledgerDirName, ledger.CatalogFile)) {
			return errEmptied
		}
		b.displaced.Store(b.volume.CheckInPlace() != nil)
		b.fitBudget()
		fault := b.diskFault()
		sick := fault != nil
		refusing := b.ledger.Unfit() != nil
		switch {
		case sick == wasSick && refusing == wasRefusing:
		case sick:
			b.log.Warn("the disk is sick", "serving", !refusing, "err", fault)
		default:
			b.log.Info("the disk is well again")
		}
		wasSick = sick
		wasRefusing = refusing
	}
	return nil
}

// diskFault is the gravest thing that is wrong with the disk, or nil.
func (b *box) diskFault() error {
	if b.displaced.Load() {
		return store.ErrDisplaced
	}
	if err := b.ledger.Unrecorded(); err != nil {
		return fmt.Errorf("the ledger can't be recorded: %w", err)
	}
	if b.diskFull.Load() {
		return errNoHeadroom
	}
	return b.floor.Fault()
}

func (b *box) describeDiskFault() string {
	if err := b.diskFault(); err != nil {
		return err.Error()
	}
	return ""
}
