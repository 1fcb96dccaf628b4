package web

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/object"
)

const (
	// restageTime leaves the command, which waits 45 s, time for the census and the release. Its next try keeps what was saved.
	restageTime = 20 * time.Second
	// rollbackTries is how many removals of its files a rollback may lose to.
	rollbackTries = 4
	// maxRestaging is how many files one rollback saves again at once.
	maxRestaging = 8
	// maxLinksSearched bounds the search for a file among its name's versions. Only a publish by hand comes between two releases' links.
	maxLinksSearched = 10_000
)

// rollBack makes the earlier release the next. A name that a publisher has removed stays so, unless the request says otherwise.
func (fe *Frontend) rollBack(ctx context.Context, r *http.Request, grant access.Grant, bucket, request string) (done deployment, err error) {
	for range rollbackTries {
		done, err = fe.tryRollback(ctx, r, grant, bucket, request)
		if !errors.Is(err, errRemovedMeanwhile) {
			return done, err
		}
	}
	return done, object.Refuse(object.NotNow, "files of bucket %s kept being removed, so this box did not roll back; try again", bucket)
}

var errRemovedMeanwhile = object.Refuse(object.Conflict, "a file was removed during the rollback")

// checkRemoved tests what a rollback assumes. If another release has come, the ledger refuses it for that, or knows it for a repeat.
func (fe *Frontend) checkRemoved(bucket string, planned object.Release) error {
	if fe.cfg.Catalog.Bucket(bucket).Release == planned.Replaces && fe.cfg.Releaser.WasRemovedSince(bucket, planned) {
		return errRemovedMeanwhile
	}
	return nil
}

func (fe *Frontend) tryRollback(ctx context.Context, r *http.Request, grant access.Grant, bucket, request string) (done deployment, err error) {
	if err := fe.cfg.Releaser.AwaitSettled(ctx, bucket); err != nil {
		return done, err
	}
	release, err := fe.cfg.Releaser.Earlier(bucket)
	if err != nil {
		return done, err
	}
	if err := rules.CheckReleased(release.Rules.RuleFiles); err != nil { // an earlier build took it
		return done, object.Refuse(object.ConditionFailed, "the earlier release has a rule that is now refused, so nothing changed: %v", err)
	}
	if r.URL.Query().Get("restore-removed") != "true" {
		release = release.WithoutRemoved()
	}
	if len(release.Files) == 0 {
		return done, object.Refuse(object.ConditionFailed, "every file of the earlier release has been removed, so nothing changed; --restore-removed brings them back")
	}
	powers := fe.cfg.Catalog.Bucket(bucket).Powers
	for _, file := range release.Files {
		if err := powers.CheckReleaseKey(file.Key); err != nil {
			return done, err
		}
	}
	for _, name := range release.Removed {
		done.Removed = append(done.Removed, name.Key())
	}
	done.Release, err = fe.deployAgain(ctx, grant, bucket, release, request)
	return done, err
}

// deployAgain is held to the floor as a deploy is. But a rollback is wanted most when other things are
// failing, so it does not wait for repair: it reads any file that is below its floor, and stages that afresh.
func (fe *Frontend) deployAgain(ctx context.Context, grant access.Grant, bucket string, release object.Release, request string) (object.Version, error) {
	chosen := make([]object.Version, len(release.Files))
	var pages errgroup.Group
	pages.SetLimit(pagesAtOnce)
	for first := 0; first < len(chosen); first += maxPageFiles {
		end := min(first+maxPageFiles, len(chosen))
		pages.Go(func() error {
			return fe.chooseAgain(ctx, release.Files[first:end], chosen[first:end], len(chosen) > object.MaxListedFiles)
		})
	}
	if err := pages.Wait(); err != nil {
		return 0, err
	}

	restageCtx, cancel := context.WithTimeout(ctx, restageTime)
	defer cancel()
	restaging, restageCtx := errgroup.WithContext(restageCtx)
	restaging.SetLimit(maxRestaging)
	for i, file := range release.Files {
		if chosen[i] == 0 {
			restaging.Go(func() (err error) {
				rec, kept := fe.cfg.Releaser.Lookup(file.Stored)
				if !kept {
					return object.ErrFileErased
				}
				chosen[i], err = fe.restage(restageCtx, grant, rec)
				return err
			})
		}
	}
	if err := restaging.Wait(); err != nil {
		return 0, err
	}
	ctx = caller.Assuming(ctx, func() error { return fe.checkRemoved(bucket, release) })
	return fe.cfg.Releaser.Deploy(ctx, bucket, chosen, release.Rules, request, release.Replaces)
}

// chooseAgain fills chosen with a saved version that is like each of some files, where there is one.
func (fe *Frontend) chooseAgain(ctx context.Context, files []object.ReleaseFile, chosen []object.Version, isLarge bool) error {
	candidates := make([][]object.Record, len(files))
	fe.inTurn(func() {
		for i, file := range files {
			candidates[i] = fe.versionsLike(file.Stored)
		}
	})
	if slices.ContainsFunc(candidates, func(records []object.Record) bool { return records == nil }) {
		return object.ErrFileErased
	}
	copy(chosen, fe.chooseSaved(ctx, candidates, isLarge))
	return nil
}

// versionsLike gives a staged version and then its name's others that are the same file, or nil if it has been erased.
func (fe *Frontend) versionsLike(stored object.Version) []object.Record {
	file, kept := fe.cfg.Releaser.Lookup(stored)
	if !kept {
		return nil
	}
	like := []object.Record{file}
	for _, other := range fe.cfg.Releaser.Staged(file.Name) {
		if other.Version != file.Version && !other.Upload.IsEncoded() && object.SameFile(file, other) {
			like = append(like, other)
		}
	}
	return like
}

// restage saves a staged file's bytes as a new staged version, from whatever copy can be read.
func (fe *Frontend) restage(ctx context.Context, grant access.Grant, file object.Record) (object.Version, error) {
	notNow := func(why any) error {
		return object.Refuse(object.NotNow, "%s of the earlier release is not on three boxes in two sites, and could not be saved again (%v), "+
			"so this box did not roll back; try again, or deploy that release's folder", file.Name, why)
	}
	if ctx.Err() != nil {
		return 0, notNow("time ran out")
	}
	link, found := fe.linkTo(file)
	if !found {
		return 0, notNow("no version leads to it")
	}
	answer, err := fe.cfg.Reader.Open(ctx, api.Query{Name: file.Name, Version: link, Proof: api.Proof{Grant: &grant}})
	if err != nil {
		return 0, notNow(err)
	}
	bytes := &api.Stream{Answer: answer}
	defer bytes.Close()
	upload := api.CopyOf(&file, bytes)
	upload.Staged = true
	staged, err := fe.cfg.Publisher.Publish(ctx, upload)
	if err != nil && object.AsRefusal(err).Reason != object.NoRoom {
		return 0, notNow(err)
	}
	return staged.Version, err
}

// linkTo finds a version by which a staged file can be read.
func (fe *Frontend) linkTo(file object.Record) (object.Version, bool) {
	rec, found := fe.cfg.Catalog.Newest(file.Name)
	for range maxLinksSearched {
		if !found || rec.Stored == file.Version {
			return rec.Version, found
		}
		rec, found = fe.cfg.Catalog.Before(file.Name, rec.Version)
	}
	return 0, false
}
