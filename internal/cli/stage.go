package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"harborline.example/tidewater/internal/object"
)

const (
	// uploadBytes are on their way at once, at most.
	uploadBytes = 32 << 20
	// A box's two cores take about 1,200 files a second. So a deploy of over manyFiles has up to maxHelpers other boxes take a share.
	manyFiles  = 5000
	maxHelpers = 3
)

// A batch is the files that one round of a deploy uploads.
type batch struct {
	*deployment
	files []*object.File
	// next is the index of the first file that no box has been given.
	next    atomic.Int64
	room    *semaphore.Weighted
	uploads *errgroup.Group
	bar     *progress
	// doneBytes is guarded by the deployment's lock.
	doneBytes, totalBytes int64
}

// upload stages some keys' files. The files are in the order of their keys.
func (d *deployment) upload(ctx context.Context, files []object.File, keys []string) error {
	b := &batch{deployment: d, room: semaphore.NewWeighted(uploadBytes), bar: d.newProgress("uploading: ")}
	defer b.bar.end()
	for _, key := range keys {
		at, isListed := slices.BinarySearchFunc(files, key, func(f object.File, key string) int { return strings.Compare(f.Key, key) })
		if !isListed {
			return fmt.Errorf("the box asked for %q, which the folder lacks; check --url", key)
		}
		b.files = append(b.files, &files[at])
		b.totalBytes += files[at].Bytes
	}
	fmt.Fprintf(d.errOut, "uploading %d of %d files (%s)\n", len(keys), len(files), size(b.totalBytes))
	uploads, unfailed := errgroup.WithContext(ctx)
	b.uploads = uploads
	unfinished, finish := context.WithCancel(unfailed)
	for i := 1; i < len(d.urls) && i <= maxHelpers && len(keys) > manyFiles; i++ {
		box := (int(d.preferred.Load()) + i) % len(d.urls)
		uploads.Go(func() error {
			if d.through(d.urls[box:box+1]).ask(unfinished, http.MethodGet, uploadsPath+d.bucket, nil, new(struct{})) == nil {
				b.feed(ctx, unfailed, d.through(slices.Concat(d.urls[box:], d.urls[:box])))
			}
			return nil
		})
	}
	b.feed(ctx, unfailed, d)
	finish()
	return errors.Join(uploads.Wait(), ctx.Err())
}

// through gives a deployment that can only stage files, and sends them to other boxes.
func (d *deployment) through(urls []string) *deployment {
	in := &invocation{urls: urls, token: d.token}
	return &deployment{invocation: in, bucket: d.bucket, folder: d.folder, listed: d.listed, http: d.http, uploadID: d.uploadID}
}

// feed starts uploads by way of one box, as fast as that takes them, until none is left or unfailed ends.
func (b *batch) feed(ctx, unfailed context.Context, via *deployment) {
	places := newWindow()
	for places.enter(unfailed) {
		i := b.next.Add(1) - 1
		if i >= int64(len(b.files)) {
			return
		}
		file := b.files[i]
		weight := min(file.Bytes, uploadBytes)
		if b.room.Acquire(unfailed, weight) != nil {
			return
		}
		b.uploads.Go(func() error {
			defer b.room.Release(weight)
			began := time.Now()
			// Another's failure doesn't call this one off, or discard would not know its version.
			v, err := via.stage(ctx, *file)
			places.leave(time.Since(began))
			if err != nil {
				return fmt.Errorf("uploading %s: %w", file.Key, err)
			}
			b.noteStaged(file, v)
			return nil
		})
	}
}

func (b *batch) noteStaged(file *object.File, v object.Version) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.uploadID == "" {
		b.staged[v] = file.Key
	}
	b.result.Uploaded++
	b.result.UploadedBytes += file.Bytes
	b.doneBytes += file.Bytes
	b.bar.update(b.doneBytes, b.totalBytes)
}

func (d *deployment) stage(ctx context.Context, file object.File) (object.Version, error) {
	in, err := d.folder.Open(d.listed.entries[file.Key].path)
	if err != nil {
		return 0, err
	}
	defer in.Close()
	header := http.Header{}
	if file.CacheControl != "" {
		header.Set("Cache-Control", file.CacheControl)
	}
	var answer struct{ Version object.Version }
	at := url.URL{Path: "/-/stage/" + d.bucket + "/" + file.Key}
	if d.uploadID != "" {
		at.RawQuery = "upload=" + string(d.uploadID)
	}
	err = d.send(ctx, http.MethodPut, at, header, io.NewSectionReader(in, 0, file.Bytes), &answer, http.StatusCreated)
	return answer.Version, err
}
