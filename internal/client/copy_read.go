// Code generated from client/read.go. DO NOT EDIT.

package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// copyBytes is how much of a body is read at a time.
const copyBytes = 64 << 10

// ReadOptions may be left empty, to read the newest version.
type ReadOptions struct {
	// Version, if set, is the only version that will do, however old.
	Version uint64
	// Signature is the Query of a Link, for a private bucket.
	Signature string
	// Wait, if a second or more, asks a box that can reach no copy to hold the read for so long, instead of refusing it.
	// While the box says that it is still trying, no other is asked. The read then ends with the cut, and needs no retry;
	// that gain was not measured apart. It is off since most callers want a quick answer. Set it for work that would
	// only try again: journal/cuts-by-site.md.
	Wait time.Duration
	// Progress, if set, is called as bytes arrive. It must not wait for another read of the same name, which may be waiting for this one.
	Progress func(doneBytes, totalBytes int64)
}

// Get reads a whole object into memory.
func (c *Client) Get(ctx context.Context, name string, opts ReadOptions) ([]byte, Info, error) {
	var body bytes.Buffer
	r := read{
		client: c,
		method: http.MethodGet,
		name:   name,
		opts:   opts,
		to:     &body,
		empty: func() error {
			body.Reset()
			return nil
		},
	}
	if err := r.run(ctx); err != nil {
		return nil, Info{}, err
	}
	return body.Bytes(), r.info, nil
}

// Download reads an object into a file. The file is replaced whole, or not at all, and keeps its permissions,
// and its owner and group where the caller may set them. A symbolic link is followed, and stays.
func (c *Client) Download(ctx context.Context, name, path string, opts ReadOptions) (Info, error) {
	path, replaced, err := destination(path)
	if err != nil {
		return Info{}, err
	}
	partial := filepath.Join(filepath.Dir(path), ".tidewater-"+rand.Text())
	mode := os.FileMode(0o666)
	if replaced != nil {
		mode = 0o600 // until it has that one's permissions
	}
	file, err := os.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_APPEND, mode)
	if err != nil {
		return Info{}, err
	}
	defer os.Remove(partial)
	defer file.Close()
	if replaced != nil {
		keepOwner(file, replaced)
		if err := keepACL(partial, path); err != nil {
			return Info{}, fmt.Errorf("keeping the access control list of %s: %w", path, err)
		}
		_ = file.Chmod(replaced.Mode().Perm()) // some file systems have no permissions to keep
	}
	r := read{
		client:  c,
		method:  http.MethodGet,
		name:    name,
		opts:    opts,
		to:      file,
		empty:   func() error { return file.Truncate(0) },
		sync:    file.Sync,
		replace: func() error { return os.Rename(partial, path) },
	}
	if err := r.run(ctx); err != nil {
		return Info{}, err
	}
	return r.info, nil
}

// destination is the file that a path leads to, and what is there now, if anything. A link to nothing is an error.
func destination(path string) (string, os.FileInfo, error) {
	if _, err := os.Lstat(path); errors.Is(err, os.ErrNotExist) {
		return path, nil, nil
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", nil, fmt.Errorf("following %s: %w", path, err)
	}
	existing, err := os.Stat(target)
	return target, existing, err
}

// Head describes the newest version that a box knows of, which counts as seen, though in a cut its bytes may be out of reach.
// It draws no copy toward the client.
func (c *Client) Head(ctx context.Context, name string, opts ReadOptions) (Info, error) {
	r := read{client: c, method: http.MethodHead, name: name, opts: opts, to: io.Discard, empty: func() error { return nil }}
	if err := r.run(ctx); err != nil {
		return Info{}, err
	}
	return r.info, nil
}

// A read is one object on its way in, over however many attempts.
type read struct {
	client       *Client
	method, name string
	opts         ReadOptions
	to           io.Writer
	empty        func() error // discards what was written to to
	// sync and replace, if set, make that durable and put it in its place.
	sync, replace func() error

	info      Info  // of the version being read
	doneBytes int64 // once above zero, only that version will do
	// isResumeRefused is set once a box has answered that it can't give the rest now.
	isResumeRefused bool
	// deletion is the last stale one that a box has told of, and deleted is its name.
	deletion sighting
	deleted  string
	// releasePrecedence is set while the name's new reads wait for this one.
	releasePrecedence func()
}

var errOvertaken = errors.New("a concurrent read saw a newer version")

// needsToken is true of the network's own bucket, for which no link can be signed.
func (r *read) needsToken() bool { return strings.HasPrefix(r.name, "lost+found/") }

func (r *read) run(ctx context.Context) error {
	if err := r.client.precedences.await(ctx, r.name); err != nil {
		return err
	}
	defer r.setPrecedence(false)
	boxes := r.client.forReads
	if r.needsToken() {
		boxes = r.client.boxes.forToken
	}
	for range rounds {
		err := r.client.failOver(ctx, boxes, r.attempt)
		if err != nil && !final(err) && ctx.Err() == nil && r.isResumeRefused {
			// That box may have another version that will do.
			if err := r.startAgain(nil); err != nil {
				return err
			}
			err = r.client.failOver(ctx, boxes, r.attempt)
		}
		// A stale deletion has waited for the other boxes' answers, and a concurrent read may have passed it meanwhile.
		isStaleDeletion := errors.Is(err, ErrStale) && isDenial(err)
		if !isStaleDeletion || r.client.note(r.deleted, r.deletion) {
			return err
		}
	}
	return errOvertaken
}

// attempt gives a download that is overtaken precedence for its next attempt only, so a read that no box answers holds up no other.
func (r *read) attempt(ctx context.Context, box *url.URL, alive func()) error {
	err := r.ask(ctx, box, alive)
	r.setPrecedence(r.method == http.MethodGet && errors.Is(err, errOvertaken))
	return err
}

func (r *read) setPrecedence(isWanted bool) {
	isHeld := r.releasePrecedence != nil
	if isWanted && !isHeld {
		r.releasePrecedence = r.client.precedences.take(r.name)
	}
	if isHeld && !isWanted {
		r.releasePrecedence()
		r.releasePrecedence = nil
	}
}

// ask reads what is still lacking from one box.
func (r *read) ask(ctx context.Context, box *url.URL, alive func()) error {
	if r.doneBytes > 0 && (r.info.Name != r.name || !strings.HasPrefix(r.info.ETag, `"`)) {
		// The name may lead elsewhere by now, and has no version of that number. Only a strong tag ties two of a service's answers together.
		if err := r.startAgain(nil); err != nil {
			return err
		}
	}
	resuming := r.doneBytes > 0
	resp, name, err := r.request(r.hearingInterims(ctx, alive), box)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	alive()
	version := versionOf(resp)
	switch err := RefusalOf(resp); {
	case errors.Is(err, ErrNotFound) && resuming && r.opts.Version == 0:
		// A released version always has a successor. Require it, or a box that is behind would begin this one again.
		// A 404 with a number is a site's, which ignores ?version=, and says nothing of a release.
		r.client.Remember(r.name, cmp.Or(version, r.info.Version+1))
		return r.startAgain(fmt.Errorf("version %d was no longer there to resume", r.info.Version))
	case resuming && resp.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return r.startAgain(errors.New("the box has a shorter version"))
	case isDenial(err) && r.opts.Version == 0 && !r.client.note(name, sightingOf(resp)):
		return errOvertaken
	case errors.Is(err, ErrStale):
		r.deleted = name
		r.deletion = sightingOf(resp)
		return err
	case err != nil:
		r.isResumeRefused = resuming && r.opts.Version == 0
		return err
	case resuming && (name != r.name || !r.isRemainder(resp)):
		return r.startAgain(errors.New("the box did not resume where it was asked to"))
	case !resuming && !isWholeVersion(resp):
		return fmt.Errorf("%s does not answer like a Tidewater box", box)
	case r.opts.Version != 0 && version != r.opts.Version:
		return localError{fmt.Errorf("%s gave version %d for version %d; a site's host name has only the newest, so use a box's own URL", box, version, r.opts.Version)}
	case !resuming:
		r.info = Info{
			Name:        name,
			Version:     version,
			Bytes:       resp.ContentLength,
			ETag:        resp.Header.Get("Etag"),
			ContentType: resp.Header.Get("Content-Type"),
			Source:      resp.Header.Get("Tidewater-Source"),
			Stale:       isStale(resp),
		}
	}
	if err := r.receive(resp.Body, alive); err != nil {
		return err
	}
	return r.finish(name, sightingOf(resp))
}

// finish tests last of all whether the read has been overtaken, so that the order in which callers get their answers never goes backwards.
func (r *read) finish(name string, s sighting) error {
	if err := local(r.sync); err != nil {
		return err
	}
	if r.opts.Version != 0 {
		r.client.Remember(name, s.version)
		return local(r.replace)
	}
	err := r.client.deliver(name, s, func() error { return local(r.replace) })
	if errors.Is(err, errOvertaken) {
		return r.startAgain(err)
	}
	return err
}

// local takes a step on this machine, if there is one. No other box would help if it fails.
func local(step func() error) error {
	if step == nil {
		return nil
	}
	if err := step(); err != nil {
		return localError{err}
	}
	return nil
}

// routedPart of a tag says since when its path has led to its bytes. Boxes may differ on that, and the bytes be the same.
var routedPart = regexp.MustCompile(`-r[0-9]+`)

func unrouted(tag string) string { return routedPart.ReplaceAllString(tag, "") }

// isRemainder reports whether an answer is exactly what the read still lacks, of the version that it began.
func (r *read) isRemainder(resp *http.Response) bool {
	isSame := versionOf(resp) == r.info.Version && unrouted(resp.Header.Get("Etag")) == unrouted(r.info.ETag) // all the names of a release have one number
	return resp.StatusCode == http.StatusPartialContent && isSame && resp.ContentLength == r.info.Bytes-r.doneBytes
}

// isWholeVersion reports whether an answer is all of a numbered version, with a length by which a cut would show.
func isWholeVersion(resp *http.Response) bool {
	return resp.StatusCode == http.StatusOK && versionOf(resp) != 0 && resp.ContentLength >= 0
}

// hearingInterims takes a 1xx as a sign of life, but only for as long as the box was asked to hold the read.
func (r *read) hearingInterims(ctx context.Context, alive func()) context.Context {
	heldUntil := time.Now().Add(r.opts.Wait)
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			if time.Now().Before(heldUntil) {
				alive()
			}
			return nil
		},
	})
}

// request gives a box's answer, and the name that it is of.
func (r *read) request(ctx context.Context, box *url.URL) (*http.Response, string, error) {
	version := r.opts.Version
	if r.doneBytes > 0 {
		version = r.info.Version
	}
	req, err := newRequest(ctx, r.method, box, r.name, versionQuery(version), nil)
	if err != nil {
		return nil, "", localError{err}
	}
	if r.opts.Signature != "" {
		req.URL.RawQuery = r.opts.Signature + "&" + req.URL.RawQuery
	}
	if r.needsToken() {
		req.Header.Set("Authorization", "Bearer "+r.client.cfg.Token)
	}
	req.Header.Set("Accept-Encoding", "identity") // or net/http would unpack an object published gzipped
	if r.opts.Wait >= time.Second {
		req.Header.Set("Prefer", fmt.Sprintf("wait=%d, processing", r.opts.Wait/time.Second))
	}
	if r.doneBytes > 0 {
		req.Header.Set("Range", fmt.Sprintf("bytes=%d-", r.doneBytes))
		req.Header.Set("If-Range", r.info.ETag) // at a site's host name, only this keeps a box from going back
	}
	r.client.requireSeen(req, r.name)
	return r.client.follow(req, box, r.name)
}

// receive relies on net/http, which fails a body that ends short of its Content-Length.
func (r *read) receive(body io.Reader, alive func()) error {
	buffer := make([]byte, min(r.info.Bytes+1, copyBytes))
	for {
		n, readErr := body.Read(buffer)
		alive()
		if _, err := r.to.Write(buffer[:n]); err != nil {
			return localError{err}
		}
		r.doneBytes += int64(n)
		if r.opts.Progress != nil {
			r.opts.Progress(r.doneBytes, r.info.Bytes)
		}
		if readErr == io.EOF {
			return nil
		}
		if readErr != nil {
			return readErr
		}
	}
}

func (r *read) startAgain(why error) error {
	r.doneBytes = 0
	r.isResumeRefused = false
	if err := r.empty(); err != nil {
		return localError{err}
	}
	return why
}
