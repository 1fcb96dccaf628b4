package web

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/object"
)

const (
	// settleWait is how long one request waits for the last release to be settled.
	settleWait = 10 * time.Second
	// pagesAtOnce is how many censuses one release has under way.
	pagesAtOnce = 5
)

// An inspection is what a box finds in the manifest that an upload would make.
type inspection struct {
	root            hash.Hash
	files           int64
	hasNotFoundPage bool
	// refusal, and unsaved keys, count only if the root is the publisher's.
	refusal error
	unsaved []string
}

// deployUpload makes an upload the bucket's release, if its manifest has the root that the publisher gave, and every file is saved.
func (fe *Frontend) deployUpload(ctx context.Context, bucket string, offered manifest, request string) (done deployment, err error) {
	waiting, cancel := context.WithTimeout(ctx, settleWait)
	defer cancel()
	if fe.cfg.Releaser.AwaitSettled(waiting, bucket) != nil {
		return deployment{IsBusy: true}, nil
	}
	order := object.ReleaseOrder{Bucket: bucket, Staging: offered.Upload, Request: request, Checked: fe.cfg.Catalog.Position()}
	if err := fe.checkDeploy(bucket, order.Staging); err != nil {
		return done, err
	}
	parsed, err := rules.Parse(offered.Rules, fe.cfg.Catalog.Bucket(bucket).Hosts)
	if err != nil {
		return done, err
	}
	found := fe.inspect(ctx, bucket, order.Staging, parsed)
	if hex.EncodeToString(found.root.Sum(nil)) != offered.Root {
		return deployment{Differs: true}, nil
	}
	err = cmp.Or(found.refusal, checkCount(found.files, object.MaxReleaseFiles))
	if err != nil || found.unsaved != nil {
		return deployment{Missing: found.unsaved}, err
	}
	order.Files = found.files
	order.Rules = object.SiteRules{RuleFiles: offered.Rules, HasNotFoundPage: found.hasNotFoundPage}
	done.Release, err = fe.cfg.Releaser.Release(ctx, order)
	if err != nil && object.AsRefusal(err).Reason == object.ConditionFailed {
		return deployment{Differs: true}, nil
	}
	return done, err
}

// inspect goes through an upload's manifest a page at a time, so its memory doesn't grow with the release.
func (fe *Frontend) inspect(ctx context.Context, bucket string, id object.StagingID, parsed *rules.Rules) inspection {
	found := inspection{root: sha256.New()}
	settings := fe.cfg.Catalog.Bucket(bucket)
	isLarge := len(fe.cfg.Releaser.Manifest(bucket, id, object.KeyRange{}, object.MaxListedFiles+1)) > object.MaxListedFiles
	var censuses errgroup.Group
	censuses.SetLimit(pagesAtOnce)
	var mu sync.Mutex // for unsaved
	var keys object.KeyRange
	for {
		listed := fe.cfg.Releaser.Manifest(bucket, id, keys, maxPageFiles)
		if len(listed) == 0 {
			break
		}
		keys.After = listed[len(listed)-1].Key
		var records []object.Record
		var files []object.File
		fe.inTurn(func() { records, files = fe.describe(found.root, listed) })
		found.files += int64(len(files))
		found.hasNotFoundPage = found.hasNotFoundPage || hasNotFoundPage(files)
		found.refusal = cmp.Or(found.refusal, fe.checkFiles(bucket, files), parsed.CheckFiles(files, settings.IndexKey()))
		censuses.Go(func() error {
			chosen := fe.chooseSaved(ctx, slices.Collect(slices.Chunk(records, 1)), isLarge)
			mu.Lock()
			defer mu.Unlock()
			for i, v := range chosen {
				if v == 0 {
					found.unsaved = append(found.unsaved, listed[i].Key)
				}
			}
			return nil
		})
	}
	_ = censuses.Wait() // none fails
	slices.Sort(found.unsaved)
	return found
}

// describe adds some files' lines to a manifest's root. One that has been erased or disowned gets a line that no publisher's has.
func (fe *Frontend) describe(root hash.Hash, listed []object.ReleaseFile) (records []object.Record, files []object.File) {
	records = make([]object.Record, len(listed))
	files = make([]object.File, len(listed))
	var lines []byte
	isDisowned := fe.disowned()
	for i, entry := range listed {
		records[i], _ = fe.cfg.Releaser.Lookup(entry.Stored)
		if records[i].Name.Key() == entry.Key && !isDisowned(&records[i]) {
			files[i] = object.FileOf(&records[i])
		} else {
			files[i].Bytes = -1
		}
		lines = files[i].AppendLine(lines)
	}
	root.Write(lines)
	return records, files
}
