package publish

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// maxReordering is how many files' holders are told at once, and so can share a sync.
const maxReordering = 64

// A Linker is a ledger whose releases and transactions put their staged files in order for lost+found, as a publish does its own.
type Linker struct {
	*ledger.Ledger
	publisher *Publisher
}

// Linker wraps the ledger that the Publisher was made with.
func (p *Publisher) Linker(l *ledger.Ledger) Linker { return Linker{Ledger: l, publisher: p} }

// Deploy is as the ledger's.
func (l Linker) Deploy(ctx context.Context, bucket string, files []object.Version, rules object.SiteRules, request string, replaces object.Version) (object.Version, error) {
	release, err := l.Ledger.Deploy(ctx, bucket, files, rules, request, replaces)
	if err != nil {
		return release, err
	}
	return release, l.reorder(ctx, files, release)
}

// Repeat is as the ledger's. The first try may have ended before the holders were told.
func (l Linker) Repeat(ctx context.Context, bucket, request string) (object.Version, error) {
	release, err := l.Ledger.Repeat(ctx, bucket, request)
	if err != nil || release == 0 || l.Bucket(bucket).Release != release {
		return release, err
	}
	return release, l.reorder(ctx, l.FilesOf(bucket), release)
}

// Transact is as the ledger's.
func (l Linker) Transact(ctx context.Context, bucket string, t object.Transaction) (object.Version, error) {
	position, err := l.Ledger.Transact(ctx, bucket, t)
	if err != nil {
		return position, err
	}
	return position, l.reorder(ctx, t.Files, position)
}

// reorder gives a later ticket to each file whose name had other bytes between its staging and the entry that linked it.
func (l Linker) reorder(ctx context.Context, files []object.Version, entry object.Version) error {
	silent := l.SilentBoxes()
	tellings, ctx := errgroup.WithContext(context.WithoutCancel(ctx))
	tellings.SetLimit(maxReordering)
	for _, v := range files {
		file, _ := l.Lookup(v)
		link, _ := l.At(file.Name, entry)
		if link.Stored != v || link.Previous < v || ctx.Err() != nil {
			continue
		}
		previous, _ := l.At(file.Name, link.Previous)
		if previous.Stored != v {
			tellings.Go(func() error { return l.tellHolders(ctx, file, link.Previous, silent) })
		}
	}
	err := tellings.Wait()
	if err != nil {
		return object.Refuse(object.NotNow, "version %d was recorded, but a holder of one of its files then failed (%v); try again", entry, err)
	}
	return nil
}

// tellHolders does not wait for a box that is silent, or has been replaced.
func (l Linker) tellHolders(ctx context.Context, file object.Record, previous object.Version, silent []roster.Box) error {
	message, err := l.publisher.intentAfter(previous, file, 0)
	if err != nil {
		return err
	}
	set, _ := l.Copyset(file.Copyset)
	var holders errgroup.Group
	for _, box := range l.FloorHolders(file) {
		if !slices.Contains(file.Holders, box) || slices.Contains(set.Former, box) || slices.Contains(silent, box) {
			l.publisher.cfg.Net.Send(box, message)
			continue
		}
		holders.Go(func() error {
			_, err := l.publisher.call(ctx, box, message)
			return err
		})
	}
	return holders.Wait()
}
