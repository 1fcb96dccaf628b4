package ledger

import (
	"context"
	"crypto/rand"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

const (
	// amendmentsAtOnce hide a commit's round trips, and keep no other write waiting for more than some milliseconds.
	amendmentsAtOnce = 8
	// amendmentKeyBytes keeps an amendment within maxCommandBytes.
	amendmentKeyBytes = 48 << 10
	// settleTime is how long a release waits for the one before it, within a client's 45 s.
	settleTime = 30 * time.Second
	// amendTries is how often a listed release may lose to another.
	amendTries = 12
)

// Manifest lists, in order, up to limit files in a range of keys of the release that a staging would make.
func (view *View) Manifest(bucket string, id object.StagingID, keys object.KeyRange, limit int) []object.ReleaseFile {
	return view.catalog.Manifest(bucket, id, keys, limit)
}

// AwaitSettled returns once a bucket can take another release, or refuses with NotNow.
func (w *Writer) AwaitSettled(ctx context.Context, bucket string) error {
	ctx, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	if w.replica.Moved.Until(ctx, func() bool { return w.catalog.IsSettled(bucket) }) != nil {
		return catalog.ErrUnsettled
	}
	return nil
}

// Amend gives a staging's release just these files in a range of keys, and reports whether it had others.
// The files are in the order of their keys. One with no version leaves its key as it is.
func (w *Writer) Amend(ctx context.Context, bucket string, id object.StagingID, keys object.KeyRange, files []object.ReleaseFile) (differed bool, _ error) {
	entries, ctx := errgroup.WithContext(ctx)
	entries.SetLimit(amendmentsAtOnce)
	var given []object.Version
	var dropped []string
	droppedBytes := 0
	propose := func() {
		c := catalog.Command{Op: catalog.OpAmend, Key: bucket, Files: catalog.FilesOf(given), Keys: dropped}
		c.Record.Slot.Staging = id
		entries.Go(func() error { return w.submit(ctx, c) })
		given = nil
		dropped = nil
		droppedBytes = 0
	}
	for change := range object.Differences(w.view.Manifest(bucket, id, keys, math.MaxInt), files) {
		if ctx.Err() != nil {
			break
		}
		differed = true
		if change.Stored != 0 {
			given = append(given, change.Stored)
		} else {
			dropped = append(dropped, change.Key)
			droppedBytes += len(change.Key)
		}
		if len(given)+len(dropped) == catalog.MaxAmended || droppedBytes > amendmentKeyBytes {
			propose()
		}
	}
	if len(given)+len(dropped) > 0 || ctx.Err() != nil {
		propose() // which fails if the context has ended
	}
	return differed, entries.Wait()
}

// Release makes a staging its bucket's next release, in one small entry, and returns the release's number.
// It refuses with ConditionFailed if the staging, the present release or a file of that has changed since it was checked.
func (w *Writer) Release(ctx context.Context, order object.ReleaseOrder) (object.Version, error) {
	return w.release(ctx, releaseCommand(order))
}

func releaseCommand(order object.ReleaseOrder) catalog.Command {
	return catalog.Command{
		Op:      catalog.OpRelease,
		Key:     order.Bucket,
		Rules:   order.Rules,
		Value:   []byte(order.Request),
		Record:  object.Record{Slot: object.Slot{Staging: order.Staging}},
		Checked: catalog.Checked{Position: order.Checked, Files: order.Files},
	}
}

// deployByStaging carries out an OpDeploy that would be too much for one entry, given its files.
func (w *Writer) deployByStaging(ctx context.Context, listed catalog.Command, files []object.ReleaseFile) (release object.Version, err error) {
	st := object.Staging{ID: object.StagingID(rand.Text()), Name: object.Name(listed.Key + "/"), Kind: object.StagingDeploy}
	if err := w.OpenStaging(ctx, st); err != nil {
		return 0, err
	}
	c := releaseCommand(object.ReleaseOrder{Bucket: listed.Key, Staging: st.ID, Rules: listed.Rules, Request: string(listed.Value), Files: int64(len(files))})
	c.Premise = listed.Premise
	c.Keys = listed.Keys
	defer func() {
		if _, isOpen := w.view.Staging(listed.Key, st.ID); isOpen {
			w.dropStaging(ctx, st, err)
		}
	}()
	for range amendTries {
		if err := w.AwaitSettled(ctx, c.Key); err != nil {
			return 0, err
		}
		c.Checked.Position = w.view.Position()
		differed, err := w.Amend(ctx, c.Key, st.ID, object.KeyRange{}, files)
		if err != nil {
			return 0, err
		}
		if differed {
			continue
		}
		if err := w.checkListed(c.Key, files); err != nil {
			return 0, err
		}
		release, err = w.release(ctx, c)
		if err == nil || object.AsRefusal(err).Reason != object.ConditionFailed {
			return release, err
		}
	}
	return 0, explainDeploy(c.Key, object.NotNow)
}

// dropStaging gives up the staging of a listed release that was a repeat, or was refused for good.
// After any other failure its lease keeps the files for the client's next try.
func (w *Writer) dropStaging(ctx context.Context, st object.Staging, outcome error) {
	if outcome == nil || object.AsRefusal(outcome).Reason != object.NotNow {
		_ = w.AbortStaging(ctx, st.Name.Bucket(), st.ID) // or else its lease ends it
	}
}

// checkListed makes the tests that an OpDeploy's entry would.
func (w *Writer) checkListed(bucket string, files []object.ReleaseFile) error {
	powers := w.view.Bucket(bucket).Powers
	for _, file := range files {
		if _, kept := w.view.Lookup(file.Stored); !kept {
			return object.ErrFileErased
		}
		if err := powers.CheckReleaseKey(file.Key); err != nil {
			return err
		}
	}
	return nil
}
