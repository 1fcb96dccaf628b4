package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	uploadsPath = "/-/uploads/"
	// pageFiles make about 130 KB of manifest, which is what one changed file costs.
	pageFiles = 1000
	// pagesAtOnce hide the round trips of a box's checks. Of those, listsAtOnce may be sending their files.
	pagesAtOnce = 24
	listsAtOnce = 8
	// maxRaces is how often a release may lose to another change of its bucket, each time with a pause of up to racePause.
	maxRaces  = 30
	racePause = 200 * time.Millisecond
	// maxBusy is how often it may be told, after 10 s, that the last release is not settled.
	maxBusy = 60
)

// errOnlyLists means that the network, which is not yet wholly upgraded, takes a release only as one list.
var errOnlyLists = errors.New("the network takes no deploy in pages")

// A page is a part of a manifest.
type page struct {
	keys  object.KeyRange
	files []object.File
	// isDone is set once a box has found that the upload has just these files.
	isDone bool
	// isUnsaved is set if it has them, but some are below their floor.
	isUnsaved bool
}

// pagesOf divides files that are in the order of their keys. The ranges cover every key.
func pagesOf(files []object.File) (pages []page) {
	after := ""
	for part := range slices.Chunk(files, pageFiles) {
		last := part[len(part)-1].Key
		pages = append(pages, page{keys: object.KeyRange{After: after, Through: last}, files: part})
		after = last
	}
	pages[len(pages)-1].keys.Through = ""
	return pages
}

func manifestRoot(files []object.File) string {
	root := sha256.New()
	var line []byte
	for i := range files {
		line = files[i].AppendLine(line[:0])
		root.Write(line)
	}
	return hex.EncodeToString(root.Sum(nil))
}

// run makes the release in pages, or else as one list.
func (d *deployment) run(ctx context.Context, files []object.File, ruleFiles object.RuleFiles) error {
	d.result.Files = len(files)
	slices.SortFunc(files, func(a, b object.File) int { return strings.Compare(a.Key, b.Key) })
	err := d.runInPages(ctx, files, ruleFiles)
	if errors.Is(err, errOnlyLists) {
		return d.runAsList(ctx, files, ruleFiles)
	}
	return err
}

// runInPages completes an upload and asks for its release, until that is taken.
func (d *deployment) runInPages(ctx context.Context, files []object.File, ruleFiles object.RuleFiles) error {
	root := manifestRoot(files)
	if len(files) <= object.MaxListedFiles { // to spare a small deploy its uploads; a large one would pay seconds for the look
		if err := d.listed.confirmUnchanged(d.folder, d.bucket); err != nil {
			return d.giveUp(ctx, err)
		}
	}
	var unsaved []string
	rounds := 0 // that have found any
	for races := 0; races < maxRaces; races++ {
		err := d.open(ctx, root, ruleFiles, len(files))
		if err == nil {
			err = d.complete(ctx, files, unsaved)
		}
		if err == nil {
			err = d.listed.confirmUnchanged(d.folder, d.bucket)
		}
		switch {
		case errors.Is(err, errOnlyLists):
			return err
		case err == nil:
			unsaved, err = d.release(ctx, root, ruleFiles)
			if d.result.Release != 0 || err != nil && !d.hasLostRace(err) {
				return d.afterOffer(ctx, err)
			}
		case !d.hasLostRace(err):
			return d.giveUp(ctx, err)
		}
		if len(unsaved) > 0 {
			rounds++
		}
		if rounds == maxOffers {
			return d.giveUp(ctx, errKeepsMissing(unsaved[0]))
		}
		sleep.For(ctx, rand.N(racePause))
	}
	return d.giveUp(ctx, fmt.Errorf("bucket %s kept changing, as when others deploy to it at once; try again", d.bucket))
}

// hasLostRace reports whether another deploy of the same folder has ended the upload, or a file was erased under it.
func (d *deployment) hasLostRace(err error) bool {
	return d.uploadID != "" && (errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrConditionFailed))
}

// open begins the upload, or finds the one that an earlier run left.
func (d *deployment) open(ctx context.Context, root string, ruleFiles object.RuleFiles, count int) error {
	var answer struct{ ID object.StagingID }
	err := d.post(ctx, uploadsPath+d.bucket, map[string]any{"root": root, "rules": ruleFiles}, &answer)
	if err == nil && answer.ID != "" {
		if d.uploadID != "" && d.uploadID != answer.ID {
			d.formerUploads = append(d.formerUploads, d.uploadID)
		}
		d.uploadID = answer.ID
		return nil
	}
	// An earlier build has no such path. Whatever else is wrong, the list's answer says so too.
	if d.uploadID == "" && count <= object.MaxListedFiles && !isTransient(err) {
		return errOnlyLists
	}
	if err == nil || errors.Is(err, client.ErrNotFound) || hasStatus(err, http.StatusMethodNotAllowed) {
		return fmt.Errorf("the folder has %d files, and until every box has been upgraded a release may have %d", count, object.MaxListedFiles)
	}
	return err
}

func hasStatus(err error, status int) bool {
	refusal, isRefused := errors.AsType[*client.Refusal](err)
	return isRefused && refusal.Status == status
}

// complete offers the pages, and uploads what they lack, until they lack nothing. The unsaved keys are in order.
func (d *deployment) complete(ctx context.Context, files []object.File, unsaved []string) error {
	pages := pagesOf(files)
	for i := range pages {
		first, _ := slices.BinarySearch(unsaved, pages[i].files[0].Key)
		pages[i].isUnsaved = first < len(unsaved) && pages[i].keys.Has(unsaved[first])
	}
	for offers := 1; ; offers++ {
		missing, err := d.offerPages(ctx, pages)
		if err != nil || len(missing) == 0 {
			return err
		}
		if offers > 1 { // a file that has changed would never do
			err = d.listed.confirmUnchanged(d.folder, d.bucket)
		}
		if err == nil && offers == maxOffers {
			err = errKeepsMissing(missing[0])
		}
		if err == nil {
			err = d.upload(ctx, files, missing)
		}
		if err != nil {
			return err
		}
	}
}

// offerPages offers those that are not done, and gives the keys that must be uploaded.
func (d *deployment) offerPages(ctx context.Context, pages []page) (missing []string, _ error) {
	bar := d.newProgress("comparing: ")
	defer bar.end()
	offers, ctx := errgroup.WithContext(ctx)
	offers.SetLimit(pagesAtOnce)
	lists := semaphore.NewWeighted(listsAtOnce)
	var mu sync.Mutex
	done := 0
	for i := range pages {
		p := &pages[i]
		offers.Go(func() (err error) {
			var lacks []string
			if !p.isDone {
				lacks, err = d.offerPage(ctx, p, lists)
			}
			mu.Lock()
			defer mu.Unlock()
			missing = append(missing, lacks...)
			done += len(p.files)
			bar.count(done, d.result.Files)
			return err
		})
	}
	err := offers.Wait()
	slices.Sort(missing)
	return missing, err
}

// offerPage sends a page's root, and its files only if the upload has others.
func (d *deployment) offerPage(ctx context.Context, p *page, lists *semaphore.Weighted) (missing []string, err error) {
	type offer struct {
		object.KeyRange
		Root  string        `json:"root,omitempty"`
		Files []object.File `json:"files,omitempty"`
	}
	var answer verdict
	at := d.uploadPath(d.uploadID)
	if !p.isUnsaved {
		err = d.post(ctx, at, offer{KeyRange: p.keys, Root: manifestRoot(p.files)}, &answer)
	}
	if err == nil && (answer.Differs || p.isUnsaved) {
		if err := lists.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer lists.Release(1)
		err = d.post(ctx, at, offer{KeyRange: p.keys, Files: p.files}, &answer)
	}
	p.isUnsaved = false
	p.isDone = err == nil && len(answer.Missing) == 0
	return answer.Missing, err
}

// release asks for the step that readers see. If it makes none, and gives no error, the pages must be offered again.
// It then gives the keys of any files that are below their floor.
func (d *deployment) release(ctx context.Context, root string, ruleFiles object.RuleFiles) (unsaved []string, _ error) {
	order, err := json.Marshal(map[string]any{"upload": d.uploadID, "root": root, "rules": ruleFiles})
	if err != nil {
		return nil, err
	}
	for range maxBusy {
		answer, err := d.offer(ctx, "deploy", order)
		if err != nil || !answer.Busy {
			return answer.Missing, err
		}
		fmt.Fprintln(d.errOut, "waiting until the bucket's last release has been recorded")
	}
	return nil, errors.New("the bucket's last release is still being recorded; see: tidewater status")
}

func (d *deployment) uploadPath(id object.StagingID) string {
	return uploadsPath + d.bucket + "/" + string(id)
}

// post sends a request as JSON.
func (d *deployment) post(ctx context.Context, path string, request, answer any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return d.ask(ctx, http.MethodPost, path, body, answer)
}

// ask sends any request about uploads.
func (d *deployment) ask(ctx context.Context, method, path string, body []byte, answer any) error {
	return d.send(ctx, method, url.URL{Path: path}, http.Header{}, io.NewSectionReader(bytes.NewReader(body), 0, int64(len(body))), answer, http.StatusOK)
}

func (d *deployment) abort(ctx context.Context, id object.StagingID) error {
	var answer struct{ Aborted object.StagingID }
	return d.ask(ctx, http.MethodDelete, d.uploadPath(id), nil, &answer)
}

// abortAll gives up some uploads, unless the boxes are out of reach. Their leases end any that it misses.
func (d *deployment) abortAll(ctx context.Context, ids []object.StagingID) {
	for _, id := range ids {
		if isTransient(d.abort(ctx, id)) {
			return
		}
	}
}
