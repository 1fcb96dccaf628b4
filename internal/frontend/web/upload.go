package web

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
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
// names only the root of the whole, and its box checks every file's floor.
// So any request may go to any trusted box, and may be repeated.

const (
	uploadsPrefix = "-/uploads/"
	// maxPageFiles is about what a holder vouches for in one answer.
	maxPageFiles = 2000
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
	if err == nil && r.Method == http.MethodGet {
		err = fe.mayList(grant, r.Host, bucket)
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
		return nil, object.Refuse(object.Malformed, "a deploy's upload begins with its manifest's \"root\" and its \"rules\" alone")
	}
	settings := fe.cfg.Catalog.Bucket(bucket)
	if _, err := rules.Parse(offered.Rules, settings.Hosts); err != nil {
		return nil, err
	}
	const idBytes = 12
	sum := sha256.Sum256(fmt.Append(nil, offered.Root, " ", settings.Release))
	st := object.Staging{ID: object.StagingID(hex.EncodeToString(sum[:idBytes])), Name: object.Name(bucket + "/"), Kind: object.StagingDeploy}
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
	if err := fe.checkDeploy(bucket, id); err != nil {
		return done, err
	}
	if p.Root != "" && p.Files == nil {
		root := sha256.New()
		fe.inTurn(func() { fe.describe(root, fe.cfg.Releaser.Manifest(bucket, id, p.KeyRange, maxPageFiles+1)) })
		done.Differs = hex.EncodeToString(root.Sum(nil)) != p.Root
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
	chosen, missing := fe.findSaved(ctx, bucket, p.Files)
	for i, file := range p.Files {
		files[i] = object.ReleaseFile{Key: file.Key, Stored: chosen[i]}
	}
	_, err = fe.cfg.Releaser.Amend(ctx, bucket, id, p.KeyRange, files)
	return deployment{Missing: missing}, err
}
