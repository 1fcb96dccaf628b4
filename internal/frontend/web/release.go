package web

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/httpd/intake"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// maxManifestBytes allows each of a release's files a long key.
const maxManifestBytes = 16 << 20

// A manifest is a release, as its publisher offers it.
type manifest struct {
	Files []object.File    `json:"files"`
	Rules object.RuleFiles `json:"rules"`
	// Root, with the Upload that has had the pages, stands for Files.
	Root   string           `json:"root"`
	Upload object.StagingID `json:"upload"`
}

// A deployment is the answer to a deploy or a rollback: the new release, or else the keys that must be staged first.
type deployment struct {
	Release object.Version `json:"release,omitempty"`
	Missing []string       `json:"missing,omitempty"`
	// Differs means that the upload lacks the root that was offered, and IsBusy that the last release is not yet settled.
	Differs bool `json:"differs,omitempty"`
	IsBusy  bool `json:"busy,omitempty"`
	// Removed are the keys of a rollback's release that a publisher had deleted.
	Removed []string `json:"removed,omitempty"`
}

// serveRelease answers /-/deploy/{bucket} and /-/rollback/{bucket}. A box remembers nothing
// between a deploy's requests, so they may go to different boxes, and one that stops leaves nothing open.
func (fe *Frontend) serveRelease(w http.ResponseWriter, r *http.Request, path string) error {
	if r.Method != http.MethodPost {
		reply.WrongMethod(w, "POST")
		return nil
	}
	kind, bucket, _ := strings.Cut(strings.TrimPrefix(path, "-/"), "/")
	ctx, grant, err := fe.authenticatePublisher(r, bucket)
	if err != nil {
		return err
	}
	request := first(r.Header, "Idempotency-Key")
	if err := object.CheckIdempotencyKey(request); err != nil {
		return err
	}
	pass, err := fe.admit(w, r, grant, intake.Upload{DecodedBytes: manifestMemory(r.ContentLength)})
	if err != nil {
		return err
	}
	defer pass.Leave()
	var offered manifest
	if kind == "deploy" {
		err = readJSON(pass.Body(reply.Upload(w, r, object.MaxBytes)), &offered)
		if err != nil {
			return err
		}
	}
	if err := fe.catchUp(ctx, grant); err != nil {
		return err
	}

	// A repeat is known before anything is counted: its first try stands, whatever has become of the files since.
	var done deployment
	stop := showLife(w, r)
	done.Release, err = fe.cfg.Releaser.Repeat(ctx, bucket, request)
	switch {
	case done.Release != 0 && kind == "rollback":
		done.Removed = fe.cfg.Releaser.LeftOut(bucket, done.Release)
	case err != nil || done.Release != 0:
	case kind == "rollback":
		done, err = fe.rollBack(ctx, r, grant, bucket, request)
	case offered.Upload != "" && offered.Files == nil:
		done, err = fe.deployUpload(ctx, bucket, offered, request)
	default:
		done, err = fe.deploy(ctx, bucket, offered, request)
	}
	if err == nil {
		err = fe.keepRemoved(ctx, bucket, done)
	}
	stop()
	if err != nil {
		return err
	}
	if done.Release == 0 {
		reply.JSON(w, http.StatusOK, done)
		return nil
	}
	fe.noteWrite(w, r, object.Name(bucket+"/"), done.Release)
	w.Header().Set(reply.HeaderVersion, reply.Decimal(done.Release))
	reply.JSON(w, http.StatusCreated, done)
	return nil
}

// authenticatePublisher is authenticateWriter for a request about a whole bucket.
func (fe *Frontend) authenticatePublisher(r *http.Request, bucket string) (context.Context, access.Grant, error) {
	ctx, grant, err := fe.authenticateWriter(r)
	if err != nil {
		return ctx, grant, err
	}
	return ctx, grant, errors.Join(object.CheckBucket(bucket), grant.MayPublish(bucket))
}

// catchUp precedes each step of a release, since another box may have just taken the step before, or this one's first try.
func (fe *Frontend) catchUp(ctx context.Context, grant access.Grant) error {
	if err := fe.cfg.Releaser.CatchUp(ctx); err != nil {
		return err
	}
	return fe.cfg.Keyring.Recheck(grant)
}

// manifestMemory is roughly what a manifest of some length takes: as text, with a buffer's slack, and as files.
func manifestMemory(size int64) int64 {
	const copies = 3
	if size < 0 || size > maxManifestBytes {
		return copies * maxManifestBytes
	}
	return copies * size
}

func readJSON(body io.Reader, into any) error {
	decoder := json.NewDecoder(io.LimitReader(body, maxManifestBytes))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if _, refused := errors.AsType[*object.Refusal](err); err != nil && !refused {
		err = object.Refuse(object.Malformed, "the body must be the list of files, as JSON of at most %d bytes: %v", maxManifestBytes, err)
	}
	return err
}

// deploy makes a release of files that are all saved, or else says which are not.
func (fe *Frontend) deploy(ctx context.Context, bucket string, offered manifest, request string) (done deployment, err error) {
	files := offered.Files
	if offered.Upload != "" || offered.Root != "" {
		return done, object.Refuse(object.Malformed, "a release has \"files\", or else an \"upload\" and its \"root\"")
	}
	err = cmp.Or(checkCount(int64(len(files)), object.MaxListedFiles), fe.checkFiles(bucket, files))
	if err != nil {
		return done, err
	}
	settings := fe.cfg.Catalog.Bucket(bucket)
	parsed, err := rules.Parse(offered.Rules, settings.Hosts)
	if err == nil {
		err = parsed.CheckFiles(files, settings.IndexKey())
	}
	if err != nil {
		return done, err
	}
	chosen, missing := fe.findSaved(ctx, bucket, files)
	if missing != nil {
		return deployment{Missing: missing}, nil
	}
	site := object.SiteRules{RuleFiles: offered.Rules, HasNotFoundPage: hasNotFoundPage(files)}
	done.Release, err = fe.cfg.Releaser.Deploy(ctx, bucket, chosen, site, request, 0)
	return done, err
}

func hasNotFoundPage(files []object.File) bool {
	return slices.ContainsFunc(files, func(f object.File) bool { return f.Key == object.NotFoundPage })
}

// findSaved gives a saved version for each file, or else zero, and the keys of those that have none.
func (fe *Frontend) findSaved(ctx context.Context, bucket string, files []object.File) (chosen []object.Version, missing []string) {
	candidates := make([][]object.Record, len(files))
	isDisowned := fe.disowned()
	fe.inTurn(func() {
		for i, file := range files {
			candidates[i] = fe.stagedAs(object.Name(bucket+"/"+file.Key), file, isDisowned)
		}
	})
	chosen = fe.chooseSaved(ctx, candidates, false)
	for i, file := range files {
		if chosen[i] == 0 {
			missing = append(missing, file.Key)
		}
	}
	return chosen, missing
}

// chooseSaved gives, for each file, the first of its candidates that is on its floor in every variant, and not withheld from the trusted holders, or else zero.
// isLarge says that they are a part of a release of more than MaxListedFiles.
func (fe *Frontend) chooseSaved(ctx context.Context, candidates [][]object.Record, isLarge bool) []object.Version {
	var variants []object.Version
	for _, records := range candidates {
		for i := range records {
			variants = append(variants, variantsOf(records[i])...)
		}
	}
	var unsaved map[object.Version]bool
	if isLarge {
		unsaved = fe.cfg.Census.BelowFloorOfMany(ctx, variants)
	} else {
		unsaved = fe.cfg.Census.BelowFloor(ctx, variants)
	}
	var withheld map[object.Version]bool
	if fe.cfg.TrustedHolders != nil {
		withheld = fe.cfg.TrustedHolders.Withheld(ctx, slices.DeleteFunc(variants, func(v object.Version) bool { return unsaved[v] }))
	}
	isSaved := func(rec object.Record) bool {
		return !slices.ContainsFunc(variantsOf(rec), func(v object.Version) bool { return unsaved[v] || withheld[v] })
	}
	chosen := make([]object.Version, len(candidates))
	for i, records := range candidates {
		if best := slices.IndexFunc(records, isSaved); best >= 0 {
			chosen[i] = records[best].Variant(object.Plain)
		}
	}
	return chosen
}

func checkCount(files, most int64) error {
	if files == 0 {
		return object.Refuse(object.Malformed, "a release must have a file")
	}
	if files > most {
		return object.Refuse(object.TooLarge, "a release may have at most %d files, or %d if one request lists them", object.MaxReleaseFiles, object.MaxListedFiles)
	}
	return nil
}

// checkFiles refuses a list that can't be a part of a release.
func (fe *Frontend) checkFiles(bucket string, files []object.File) error {
	powers := fe.cfg.Catalog.Bucket(bucket).Powers
	listed := map[object.Name]bool{}
	for _, file := range files {
		name, err := object.ParseName(bucket + "/" + file.Key)
		if err != nil {
			return err
		}
		if object.IsRuleFile(file.Key) {
			return object.Refuse(object.Malformed, "%s is not served: give its text under \"rules\", and not among the files", file.Key)
		}
		if listed[name] {
			return object.Refuse(object.Malformed, "the release lists %s twice", name)
		}
		listed[name] = true
		if err := powers.CheckReleaseKey(file.Key); err != nil {
			return err
		}
	}
	return nil
}

// stagedAs lists the records that have a file's bytes, and the headers that those were last staged with.
// The name's present one comes first, since its copies are where its readers are.
func (fe *Frontend) stagedAs(name object.Name, file object.File, isDisowned func(*object.Record) bool) (found []object.Record) {
	matches := func(rec *object.Record) bool {
		isFile := rec.Size == file.Bytes && hex.EncodeToString(rec.Root[:]) == file.Root && rec.Meta[object.MetaCacheControl] == file.CacheControl
		return isFile && !rec.IsUnvetted()
	}
	newest, _ := fe.cfg.Catalog.Newest(name)
	if newest.Stored != 0 && matches(&newest) {
		found = append(found, newest)
	}
	for _, rec := range fe.cfg.Releaser.Staged(name) {
		if rec.Version != newest.Stored && !rec.Upload.IsEncoded() && matches(&rec) && !isDisowned(&rec) {
			found = append(found, rec)
		}
	}
	if len(found) == 0 {
		return nil
	}
	last := slices.MaxFunc(found, func(a, b object.Record) int { return cmp.Compare(a.Variant(object.Plain), b.Variant(object.Plain)) })
	return slices.DeleteFunc(found, func(rec object.Record) bool { return rec.Type() != last.Type() || !maps.Equal(rec.Meta, last.Meta) })
}

// disowned gives a test for a staged file whose token has ended, unless readers have that file already.
// A manifest doesn't name all of a file's headers, so a deploy that took it would publish that token's.
func (fe *Frontend) disowned() func(file *object.Record) bool {
	hasEnded := map[string]bool{"": false}
	return func(file *object.Record) bool {
		if _, isKnown := hasEnded[file.StagedBy]; !isKnown {
			hasEnded[file.StagedBy] = fe.cfg.Keyring.HasEnded(file.StagedBy)
		}
		if !hasEnded[file.StagedBy] || fe.cfg.Catalog.IsInRelease(file.Name, file.Version) {
			return false
		}
		newest, _ := fe.cfg.Catalog.Newest(file.Name)
		return newest.Stored != file.Version
	}
}

// variantsOf lists the versions that hold a record's bytes, plain and compressed.
func variantsOf(rec object.Record) (variants []object.Version) {
	for _, e := range []object.Encoding{object.Plain, object.Brotli, object.Gzip} {
		if rec.Variant(e) != 0 {
			variants = append(variants, rec.Variant(e))
		}
	}
	return variants
}
