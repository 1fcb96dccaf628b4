package web

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/reply"
	"harborline.example/tidewater/internal/object"
)

const (
	// maxManifestBytes allows each of a release's files a long key.
	maxManifestBytes = 16 << 20
	// maxRequestKeyBytes bounds an Idempotency-Key, which the ledger keeps.
	maxRequestKeyBytes = 64
)

// A deployment is the answer to a deploy or a rollback: the new release, or else the keys that must be staged first.
type deployment struct {
	Release object.Version `json:"release,omitempty"`
	Missing []string       `json:"missing,omitempty"`
}

// serveRelease answers /-/deploy/{bucket} and /-/rollback/{bucket}. A box remembers nothing
// between a deploy's requests, so they may go to different boxes, and one that stops leaves nothing open.
func (fe *Frontend) serveRelease(w http.ResponseWriter, r *http.Request, path string) error {
	if r.Method != http.MethodPost {
		reply.WrongMethod(w, "POST")
		return nil
	}
	ctx := context.WithoutCancel(r.Context())
	kind, bucket, _ := strings.Cut(strings.TrimPrefix(path, "-/"), "/")
	fe.cfg.Catalog.Fresh(ctx) // after a start or a pause, hear of revoked tokens first
	grant, err := fe.cfg.Keyring.Bearer(first(r.Header, "Authorization"))
	if err != nil {
		return err
	}
	api.ClientOf(ctx).Vouch()
	if err := errors.Join(object.CheckBucket(bucket), grant.MayPublish(bucket)); err != nil {
		return err
	}
	request := first(r.Header, "Idempotency-Key")
	if len(request) > maxRequestKeyBytes {
		return object.Refuse(object.Malformed, "an Idempotency-Key may have at most %d bytes", maxRequestKeyBytes)
	}
	var manifest struct{ Files []object.File }
	if kind == "deploy" {
		decoder := json.NewDecoder(io.LimitReader(reply.Upload(w, r, object.MaxBytes), maxManifestBytes))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&manifest); err != nil {
			return object.Refuse(object.Malformed, "the body must be the list of files, as JSON of at most %d bytes: %v", maxManifestBytes, err)
		}
	}
	if !fe.cfg.Catalog.Fresh(ctx) {
		return object.Refuse(object.NotNow, "this box can't reach the ledger's leader, so nothing changed: try again, or try another box")
	}
	if err := fe.cfg.Keyring.Recheck(grant); err != nil {
		return err
	}

	var done deployment
	var files []object.Version
	if kind == "rollback" {
		done.Release, err = fe.cfg.Releaser.Rollback(ctx, bucket, request)
	} else if files, done.Missing, err = fe.findStaged(bucket, manifest.Files); err == nil && done.Missing == nil {
		done.Release, err = fe.cfg.Releaser.Deploy(ctx, bucket, files, request)
	}
	if err != nil {
		return err
	}
	if done.Release == 0 {
		reply.JSON(w, http.StatusOK, done)
		return nil
	}
	if seen := fe.cfg.Network.ParseCookie(r.Header["Cookie"]...); seen.NoteRelease(object.Name(bucket+"/"), done.Release) {
		w.Header().Set("Set-Cookie", fe.cfg.Network.Cookie(seen))
	}
	w.Header().Set(reply.HeaderVersion, reply.Decimal(done.Release))
	reply.JSON(w, http.StatusCreated, done)
	return nil
}

// findStaged finds the staged version for each file of a release, and the keys of those that have none.
func (fe *Frontend) findStaged(bucket string, files []object.File) (found []object.Version, missing []string, err error) {
	if len(files) == 0 {
		return nil, nil, object.Refuse(object.Malformed, "a release must have a file")
	} else if len(files) > object.MaxReleaseFiles {
		return nil, nil, object.Refuse(object.TooLarge, "a release may have at most %d files", object.MaxReleaseFiles)
	}
	listed := map[object.Name]bool{}
	for _, file := range files {
		name, err := object.ParseName(bucket + "/" + file.Key)
		if err != nil {
			return nil, nil, err
		} else if listed[name] {
			return nil, nil, object.Refuse(object.Malformed, "the release lists %s twice", name)
		}
		listed[name] = true
		if v := fe.stagedVersion(name, file); v != 0 {
			found = append(found, v)
		} else {
			missing = append(missing, file.Key)
		}
	}
	return found, missing, nil
}

// stagedVersion prefers the version that the name has now, whose copies are where its readers are.
func (fe *Frontend) stagedVersion(name object.Name, file object.File) object.Version {
	matches := func(rec *object.Record) bool {
		return rec.Size == file.Bytes && hex.EncodeToString(rec.Root[:]) == file.Root && rec.Meta[object.MetaCacheControl] == file.CacheControl
	}
	if rec, _ := fe.cfg.Catalog.Newest(name); rec.Stored != 0 && matches(&rec) {
		return rec.Stored
	}
	for _, rec := range fe.cfg.Releaser.Staged(name) {
		if !rec.Upload.IsEncoded() && matches(&rec) {
			return rec.Version
		}
	}
	return 0
}
