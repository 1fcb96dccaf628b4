package transact

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

const (
	// commitTime is as long as any of a group's calls can wait.
	commitTime = 9 * time.Second
	// A group that is refused waits erasureWait for its files to be erased, so that the next has their room.
	// That is tried releaseTries times in all, with as long between them.
	releaseWait  = time.Second
	releaseTries = 60
	// stagedAtOnce bounds a group's uploads.
	stagedAtOnce = 64
	// appendedNameBytes is what appendedKey adds to a folder.
	appendedNameBytes = 30
)

// A file is one of a group's. Its version is set once it has been staged.
type file struct {
	key     string
	bytes   []byte
	headers headers
	version object.Version
}

type headers struct {
	contentType string
	meta        map[string]string
}

// commit gives a group's files the floor, and then has one entry make them their names' newest.
func (b *bucket) commit(g group) (object.Version, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commitTime)
	defer cancel()
	for _, w := range g.overlay.writes {
		w.isSent.Store(true)
	}
	vetted := make(chan error, 1)
	go func() { vetted <- b.vetCallers(ctx, g) }() // now, so that the ledger's own test seldom has to ask another box
	t, files := g.contents(b.Ledger.Now())
	answers, err := b.answersOf(g)
	all := append(answers, files...)
	if err == nil {
		err = b.stage(ctx, all)
	}
	err = cmp.Or(<-vetted, unwritten(b.name, err))
	if err != nil {
		b.release(all)
		return 0, err
	}
	for _, f := range files {
		t.Files = append(t.Files, f.version)
	}
	for _, f := range answers {
		t.Answers = f.version
	}
	version, err := b.Ledger.Transact(b.onBehalf(ctx, g), b.name, t)
	if isForToken(err) {
		b.blameTokens(ctx, g)
		err = errCallerRefused
	}
	if err != nil {
		return 0, b.abandon(files, answers, err)
	}
	for _, m := range g.members {
		for key := range m.writes {
			b.writers.Add(key, writer{client: m.caller.Client, version: version})
		}
	}
	b.turns.noteCommit(version)
	return version, nil
}

// unwritten explains a failure before the commit. It doesn't quote that, which may name another caller's file.
func unwritten(bucket string, err error) error {
	if err == nil {
		return nil
	}
	if object.AsRefusal(err).Reason == object.NoRoom {
		return object.Refuse(object.NoRoom, "bucket %s is at its quota, or the boxes' disks are full, so nothing was written", bucket)
	}
	return object.Refuse(object.NotNow, "the ledger's leader, or three boxes in two sites, can't be reached, so nothing was written; try again")
}

// abandon follows a commit that failed. The ledger releases no file that a name has come to refer to, and has seen to those of a conflict.
func (b *bucket) abandon(files, answers []*file, err error) error {
	if errors.Is(err, object.ErrRouteChanged) { // before any proposal, and perhaps for only one of the members
		err = errCallerRefused
	}
	reason := object.AsRefusal(err).Reason
	if reason == object.NotNow {
		b.release(files)
		return errInDoubt
	}
	if reason != object.Conflict || errors.Is(err, errCallerRefused) {
		b.release(slices.Concat(files, answers))
	}
	return err
}

// contents gives the group's transaction, but for the versions of its files.
func (g group) contents(now time.Time) (t object.Transaction, files []*file) {
	for subject, state := range g.reads {
		t.Reads = append(t.Reads, object.Read{Subject: subject, State: state})
	}
	for key, w := range g.overlay.writes {
		if w.removes {
			t.Removed = append(t.Removed, key)
		} else {
			files = append(files, &file{key: key, bytes: w.bytes, headers: w.headers})
		}
	}
	for folder := range g.overlay.appended {
		f := &file{key: appendedKey(folder, now)}
		for _, m := range g.members {
			f.bytes = append(f.bytes, m.appends[folder]...)
		}
		files = append(files, f)
	}
	for _, m := range g.members {
		if m.leavesReceipt() {
			t.Receipts = append(t.Receipts, m.key.receipts(Scope.effectID)...)
			t.Receipts = append(t.Receipts, m.key.receipts(Scope.neededID)...)
		}
	}
	return t, files
}

// appendedKey makes a key in a folder that no object has had. Such keys sort roughly by time.
func appendedKey(folder string, now time.Time) string {
	return fmt.Sprintf("%s%013d-%.16s", folder, now.UnixMilli(), rand.Text())
}

// stage lets the uploads that have begun end, even after one has failed. One that was called off might leave a version that nobody knows of.
func (b *bucket) stage(ctx context.Context, files []*file) error {
	uploads, wanted := errgroup.WithContext(ctx)
	uploads.SetLimit(stagedAtOnce)
	for _, f := range files {
		uploads.Go(func() error {
			if wanted.Err() != nil {
				return wanted.Err()
			}
			upload := api.Upload{Name: b.nameOf(f.key), Size: int64(len(f.bytes)), Body: bytes.NewReader(f.bytes), Staged: true}
			upload.ContentType = f.headers.contentType
			upload.Meta = f.headers.meta
			upload.Unvetted = true
			record, err := b.Publisher.Publish(ctx, upload)
			f.version = record.Version
			return err
		})
	}
	return uploads.Wait()
}

// impossible is a transaction that can't hold.
func impossible() object.Transaction {
	return object.Transaction{Reads: []object.Read{{Subject: object.Subject{Key: object.AnswersKey}, State: math.MaxUint64}}}
}

// release gives up staged files in one entry, of an impossible transaction. If that fails, the ledger does it after a day.
func (b *bucket) release(files []*file) {
	never := impossible()
	for _, f := range files {
		if f.version != 0 {
			never.Files = append(never.Files, f.version)
		}
	}
	if len(never.Files) == 0 {
		return
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for try := 0; try < releaseTries && !b.isRefused(never); try++ {
			time.Sleep(releaseWait)
		}
	}()
	select {
	case <-ended:
	case <-time.After(releaseWait):
	}
}

func (b *bucket) isRefused(t object.Transaction) bool {
	ctx, cancel := context.WithTimeout(context.Background(), commitTime)
	defer cancel()
	_, err := b.Ledger.Transact(ctx, b.name, t)
	return err != nil && object.AsRefusal(err).Reason == object.Conflict
}

func (b *bucket) nameOf(key string) object.Name { return object.Name(b.name + "/" + key) }
