package publish

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// maxReordering is how many files' holders are told at once, and so can share a sync.
	maxReordering = 64
	// The answer waits for them for reorderWait. They are told for up to reorderTime.
	reorderWait = time.Second
	reorderTime = 2 * time.Minute
)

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
	if err == nil {
		l.reorder(ctx, files, release)
	}
	return release, err
}

// Repeat is as the ledger's. The first try may have ended before the holders were told.
func (l Linker) Repeat(ctx context.Context, bucket, request string) (object.Version, error) {
	release, err := l.Ledger.Repeat(ctx, bucket, request)
	if err == nil && release != 0 && l.Bucket(bucket).Release == release {
		l.reorder(ctx, l.FilesOf(bucket), release)
	}
	return release, err
}

// Transact is as the ledger's.
func (l Linker) Transact(ctx context.Context, bucket string, t object.Transaction) (object.Version, error) {
	position, err := l.Ledger.Transact(ctx, bucket, t)
	if err == nil {
		l.reorder(ctx, t.Files, position)
	}
	return position, err
}

// reorder gives a later ticket to each file that was overtaken. It can't fail: the entry stands, and a second rollback would undo it.
func (l Linker) reorder(ctx context.Context, files []object.Version, entry object.Version) {
	links := l.overtaken(files, entry)
	if len(links) == 0 {
		return
	}
	telling, end := context.WithTimeout(context.WithoutCancel(ctx), reorderTime)
	go func() {
		defer end()
		var tellings errgroup.Group
		tellings.SetLimit(maxReordering)
		for _, link := range links {
			tellings.Go(func() error { return l.tellHolders(telling, link) })
		}
		_ = tellings.Wait() // a holder that has missed it keeps the earlier ticket
	}()
	sleep.For(telling, reorderWait)
}

// overtaken lists an entry's links to those of its files whose names have had other bytes since their staging.
func (l Linker) overtaken(files []object.Version, entry object.Version) (links []object.Record) {
	for _, v := range files {
		file, _ := l.Lookup(v)
		link, _ := l.At(file.Name, entry)
		if link.Stored != v || link.Previous < v {
			continue
		}
		previous, _ := l.At(file.Name, link.Previous)
		if previous.Stored != v {
			links = append(links, link)
		}
	}
	return links
}

func (l Linker) tellHolders(ctx context.Context, link object.Record) error {
	file, _ := l.Lookup(link.Stored)
	message, err := l.publisher.intentAfter(link.Previous, file, 0)
	if err != nil {
		return err
	}
	var holders errgroup.Group
	for _, box := range l.FloorHolders(file) {
		if l.publisher.cfg.Net.Link(box).Suspect {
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
