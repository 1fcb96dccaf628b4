package web

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"net/http"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/httpd/intake"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// A deploy of any size opens an upload, which is a staging in the ledger, and offers its manifest a
// page at a time: first the page's root, and the files only if that differs. The release then
// names only the root of the whole. So any request may go to any trusted box, and may be repeated.

const (
	uploadsPrefix = "-/uploads/"
	// maxPageFiles is about what a holder vouches for in one answer.
	maxPageFiles = 2000
	// largeNote is the Note of an upload that has more than MaxListedFiles.
	largeNote = "large"
	// settleWait is how long one request waits for the last release to be settled.
	settleWait = 10 * time.Second
)

// A manifestPage is the part of a manifest in a range of keys: its Root, or else its Files.
type manifestPage struct {
	object.KeyRange
	Root  string        `json:"root"`
	Files []object.File `json:"files"`
}

// An uploadEntry describes an unfinished upload.
type uploadEntry struct {
	ID    object.StagingID `json:"id"`
	Name  object.Name      `json:"name"`
	Parts int64            `json:"parts"`
	Bytes int64            `json:"bytes"`
	Began time.Time        `json:"began"`
}

// serveUploads answers /-/uploads/{bucket}, and /-/uploads/{bucket}/{id}.
func (fe *Frontend) serveUploads(w http.ResponseWriter, r *http.Request, path string) error {
	bucket, rest, hasID := strings.Cut(strings.TrimPrefix(path, uploadsPrefix), "/")
	id := object.StagingID(rest)
	methods := []string{http.MethodGet, http.MethodPost}
	if hasID {
		methods = []string{http.MethodDelete, http.MethodPost}
	}
	if !slices.Contains(methods, r.Method) {
		reply.WrongMethod(w, strings.Join(methods, ", "))
		return nil
	}
	ctx, grant, err := fe.authenticatePublisher(r, bucket)
	if err == nil && hasID {
		err = id.Check()
	}
	if err != nil {
		return err
	}
	pass, err := fe.admit(w, r, grant, intake.Upload{DecodedBytes: manifestMemory(r.ContentLength)})
	if err != nil {
		return err
	}
	defer pass.Leave()
	var offered manifest
	var part manifestPage
	if r.Method == http.MethodPost && hasID {
		err = readJSON(pass.Body(reply.Upload(w, r, object.MaxBytes)), &part)
	} else if r.Method == http.MethodPost {
		err = readJSON(pass.Body(reply.Upload(w, r, object.MaxBytes)), &offered)
	}
	if err == nil {
		err = fe.catchUp(ctx, grant)
	}
	if err != nil {
		return err
	}

	var answer any
	stop := showLife(w, r)
	switch {
	case r.Method == http.MethodGet:
		answer = fe.listUploads(bucket)
	case r.Method == http.MethodDelete:
		answer = map[string]any{"aborted": id}
		err = fe.cfg.Releaser.AbortStaging(ctx, bucket, id)
	case hasID:
		answer, err = fe.takePage(ctx, bucket, id, part)
	default:
		answer, err = fe.openDeploy(ctx, bucket, offered)
	}
	stop()
	if err == nil {
		reply.JSON(w, http.StatusOK, answer)
	}
	return err
}

func (fe *Frontend) listUploads(bucket string) map[string][]uploadEntry {
	entries := []uploadEntry{}
	for _, st := range fe.cfg.Releaser.Stagings(bucket) {
		entries = append(entries, uploadEntry{ID: st.ID, Name: st.Name, Parts: st.Members, Bytes: st.Bytes, Began: time.UnixMilli(st.BeganUnixMs).UTC()})
	}
	return map[string][]uploadEntry{"uploads": entries}
}

// openDeploy names an upload by its root and the present release, so that a deploy which is run again resumes it.
func (fe *Frontend) openDeploy(ctx context.Context, bucket string, offered manifest) (map[string]object.StagingID, error) {
	if !fe.cfg.Releaser.HasStagings() {
		return nil, object.Refuse(object.Conflict, "until every box has been upgraded, a deploy must list its files in one request, and may have %d", object.MaxListedFiles)
	}
	if offered.Root == "" || offered.Files != nil || offered.Upload != "" {
		return nil, object.Refuse(object.Malformed, "a deploy's upload begins with its manifest's \"root\", \"count\" and \"rules\" alone")
	}
	if err := checkCount(offered.Count, object.MaxReleaseFiles); err != nil {
		return nil, err
	}
	settings := fe.cfg.Catalog.Bucket(bucket)
	if _, err := rules.Parse(offered.Rules, settings.Hosts); err != nil {
		return nil, err
	}
	const idBytes = 12
	sum := sha256.Sum256(fmt.Append(nil, offered.Root, " ", settings.Release))
	st := object.Staging{ID: object.StagingID(hex.EncodeToString(sum[:idBytes])), Name: object.Name(bucket + "/"), Kind: object.StagingDeploy}
	if offered.Count > object.MaxListedFiles {
		st.Note = []byte(largeNote)
	}
	return map[string]object.StagingID{"id": st.ID}, fe.cfg.Releaser.OpenStaging(ctx, st)
}

// checkDeploy refuses an ID that is not an unfinished deploy's. Only a box that has caught up can tell.
func (fe *Frontend) checkDeploy(bucket string, id object.StagingID) error {
	if st, _ := fe.cfg.Releaser.Staging(bucket, id); st.Kind != object.StagingDeploy {
		return object.ErrNoStaging
	}
	return nil
}

// slotFor is a staged file's place in the deploy that its request names, if it names one.
func (fe *Frontend) slotFor(ctx context.Context, r *http.Request, name object.Name) (object.Slot, error) {
	id := object.StagingID(r.URL.Query().Get("upload"))
	if id == "" {
		return object.Slot{}, nil
	}
	err := fe.checkDeploy(name.Bucket(), id)
	if err != nil {
		if err := fe.cfg.Releaser.CatchUp(ctx); err != nil {
			return object.Slot{}, err
		}
		err = fe.checkDeploy(name.Bucket(), id)
	}
	return object.Slot{Staging: id, Label: name.Key()}, err
}

// takePage makes an upload's release have a page's files, as far as those are saved. It says which are not.
func (fe *Frontend) takePage(ctx context.Context, bucket string, id object.StagingID, p manifestPage) (done deployment, err error) {
	st, _ := fe.cfg.Releaser.Staging(bucket, id)
	if st.Kind != object.StagingDeploy {
		return done, object.ErrNoStaging
	}
	isLarge := string(st.Note) == largeNote
	if p.Root != "" && p.Files == nil {
		done.Differs = !fe.hasSavedPage(ctx, bucket, id, p, isLarge)
		return done, nil
	}
	if p.Root != "" || len(p.Files) > maxPageFiles {
		return done, object.Refuse(object.Malformed, "a page has a \"root\", or else up to %d \"files\"", maxPageFiles)
	}
	for i, file := range p.Files {
		if !p.Has(file.Key) || i > 0 && file.Key <= p.Files[i-1].Key {
			return done, object.Refuse(object.Malformed, "%q is out of place: a page's keys must be in its range, and in the order of their bytes", file.Key)
		}
	}
	if err := fe.checkFiles(bucket, p.Files); err != nil {
		return done, err
	}
	files := make([]object.ReleaseFile, len(p.Files))
	chosen, missing := fe.findSaved(ctx, bucket, p.Files, isLarge)
	for i, file := range p.Files {
		files[i] = object.ReleaseFile{Key: file.Key, Stored: chosen[i]}
	}
	_, err = fe.cfg.Releaser.Amend(ctx, bucket, id, p.KeyRange, files)
	return deployment{Missing: missing}, err
}

// hasSavedPage reports whether an upload's release has a page's root already, with every file saved.
func (fe *Frontend) hasSavedPage(ctx context.Context, bucket string, id object.StagingID, p manifestPage, isLarge bool) bool {
	root := sha256.New()
	var records []object.Record
	fe.inTurn(func() {
		records, _ = fe.describe(root, fe.cfg.Releaser.Manifest(bucket, id, p.KeyRange, maxPageFiles+1))
	})
	if len(records) > maxPageFiles || hex.EncodeToString(root.Sum(nil)) != p.Root {
		return false
	}
	candidates := make([][]object.Record, len(records))
	for i := range records {
		candidates[i] = records[i : i+1]
	}
	return !slices.Contains(fe.chooseSaved(ctx, candidates, isLarge), 0)
}

// describe adds some files' lines to a manifest's root. One that has been erased gets a line that no publisher's has.
func (fe *Frontend) describe(root hash.Hash, listed []object.ReleaseFile) (records []object.Record, files []object.File) {
	records = make([]object.Record, len(listed))
	files = make([]object.File, len(listed))
	var lines []byte
	for i, entry := range listed {
		records[i], _ = fe.cfg.Releaser.Lookup(entry.Stored)
		if records[i].Name.Key() == entry.Key {
			files[i] = object.FileOf(&records[i])
		} else {
			files[i].Bytes = -1
		}
		lines = files[i].AppendLine(lines)
	}
	root.Write(lines)
	return records, files
}

// deployUpload makes an upload the bucket's release, if its manifest has the root that the publisher gave.
func (fe *Frontend) deployUpload(ctx context.Context, bucket string, offered manifest, request string) (done deployment, err error) {
	waiting, cancel := context.WithTimeout(ctx, settleWait)
	defer cancel()
	if fe.cfg.Releaser.AwaitSettled(waiting, bucket) != nil {
		return deployment{IsBusy: true}, nil
	}
	order := object.ReleaseOrder{Bucket: bucket, Staging: offered.Upload, Request: request, Checked: fe.cfg.Catalog.Position()}
	order.Rules.RuleFiles = offered.Rules
	if err := fe.checkDeploy(bucket, order.Staging); err != nil {
		return done, err
	}
	settings := fe.cfg.Catalog.Bucket(bucket)
	parsed, err := rules.Parse(offered.Rules, settings.Hosts)
	if err != nil {
		return done, err
	}
	root := sha256.New()
	var refusal error // which holds only if the files are the publisher's
	var keys object.KeyRange
	for {
		listed := fe.cfg.Releaser.Manifest(bucket, order.Staging, keys, maxPageFiles)
		if len(listed) == 0 {
			break
		}
		keys.After = listed[len(listed)-1].Key
		order.Files += int64(len(listed))
		var files []object.File
		fe.inTurn(func() { _, files = fe.describe(root, listed) })
		order.Rules.HasNotFoundPage = order.Rules.HasNotFoundPage || hasNotFoundPage(files)
		if refusal == nil {
			refusal = fe.checkFiles(bucket, files)
		}
		if refusal == nil {
			refusal = parsed.CheckFiles(files, settings.IndexKey())
		}
	}
	if hex.EncodeToString(root.Sum(nil)) != offered.Root {
		return deployment{Differs: true}, nil
	}
	if refusal == nil {
		refusal = checkCount(order.Files, object.MaxReleaseFiles)
	}
	if refusal != nil {
		return done, refusal
	}
	done.Release, err = fe.cfg.Releaser.Release(ctx, order)
	if err != nil && object.AsRefusal(err).Reason == object.ConditionFailed {
		return deployment{Differs: true}, nil
	}
	return done, err
}
