package service

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

const (
	runPrefix    = "/-/run/"
	stderrPrefix = "/-/stderr/"

	// callTimeout covers finding, compiling, queueing and running, inside the 10 s that a client is promised.
	callTimeout = 9 * time.Second
	// maxCalls bounds the calls that a box has in hand, its own clients' and forwarded ones together.
	maxCalls = 2048
	// A body is held whole. The port bounds the memory of all of them together.
	maxBodyBytes = 8 << 20
)

var (
	errTooManyCalls = object.Refuse(object.NotNow, "this box has too many service calls in hand")
	errRightEnded   = object.Refuse(object.NotNow, "the caller's right ended during the call, which may have been written, whole; "+
		"a retry with a new link or token, and the same Idempotency-Key, counts once")
	errBehindHost = object.Refuse(object.NotNow, "this box is behind the one that ran the service; try again, or try another box")
)

// ServeHTTP answers /-/run/{bucket}/{key}.wasm[/path] and /-/stderr/{bucket}/{key}.wasm.
func (s *Services) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var err error
	if path, ok := strings.CutPrefix(r.URL.Path, stderrPrefix); ok {
		err = s.serveStderr(w, r, path)
	} else {
		s.called.Add(1)
		err = s.serveCall(w, r, strings.TrimPrefix(r.URL.Path, runPrefix))
		if err != nil && reply.Status(object.AsRefusal(err).Reason) >= http.StatusInternalServerError {
			s.failed.Add(1)
		}
	}
	if err != nil {
		reply.Problem(w, err)
	}
}

// splitPath cuts a path after the first segment of its key that ends in suffix.
func splitPath(path string) (name object.Name, pathInfo string, err error) {
	bucket, key, _ := strings.Cut(path, "/")
	end := strings.Index(key+"/", suffix+"/")
	if end < 0 {
		return "", "", object.Refuse(object.NotFound, "there is no such service: a service's key ends in %s", suffix)
	}
	end += len(suffix)
	name, err = object.ParseName(bucket + "/" + key[:end])
	return name, key[end:], err
}

func (s *Services) serveCall(w http.ResponseWriter, r *http.Request, path string) error {
	name, pathInfo, err := splitPath(path)
	if err != nil {
		return err
	}
	routing := api.RoutingOf(r.Context())
	receipts := receiptsOf(name, routing.URI, strings.Join(r.Header.Values(api.HeaderIdempotencyKey), ", "))
	guarded := name
	if routing.HasNoRule || s.powersOf(name).IsWritable(name.Key()) {
		err := s.unlessRetry(receipts, errWritable)
		if err == errWritable && routing.HasNoRule {
			routing.IsOutdated = true
			return nil
		}
		if err != nil {
			return err
		}
		if !s.Catalog.Bucket(name.Bucket()).Private {
			guarded = api.UnknownService(name.Bucket()) // the first answer is no file of the writable prefix
		}
	}
	proof := api.Proof{RawQuery: r.URL.RawQuery, Authorization: r.Header.Get("Authorization")}
	admit := func() error {
		return cmp.Or(api.ConfirmHost(r.Context(), s.Catalog, r.Host, name.Bucket()), s.Gate.AdmitOnceHeard(r.Context(), guarded, proof))
	}
	if err := admit(); err != nil {
		return err
	}
	jar := s.Network.For(r.UserAgent()).ParseCookies(r.Header["Cookie"]...)
	if jar.IsFull() && !s.Catalog.Bucket(name.Bucket()).NoCookie {
		position, err := api.Confirm(r.Context(), s.Catalog)
		if err != nil {
			return err
		}
		jar.Confirmed(position)
	}
	c := call{Name: name, Seen: jar.SeenText(), Anchors: jar.Anchors(), Lost: jar.Lost(name), Release: routing.Release, SiteURI: []byte(routing.URI)}
	c.Route = routing.RouteOf(s.Catalog, r.Host, name.Bucket())
	c.MinVersion, err = reply.MinVersion(r.Header.Get(reply.HeaderMinVersion))
	if err != nil {
		return err
	}
	if err := s.awaitBeforeBody(w, r, c.query(&jar)); err != nil {
		return cmp.Or(admit(), err)
	}
	c.Stdin, err = readBody(w, r)
	if err != nil {
		return err
	}
	c.Env, err = environment(r, name, pathInfo, len(c.Stdin))
	if err != nil {
		return err
	}
	c.Env = append(c.Env, siteVariable+"="+string(s.Net.Self().Site)+"\x00"...)

	ctx := r.Context()
	client := api.ClientOf(ctx)
	if !isSafe(r.Method) {
		ctx = api.WithClient(client.Kept(), client) // a client may close its side to mark the end of what it sends
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// The catalogue is here, so a name that doesn't exist costs no message.
	q := c.query(&jar)
	reply.Speculative(w, &q, s.Catalog.Position())
	newest, err := s.newest(ctx, q)
	c.Right = s.Gate.RightOf(name, proof)
	// Again, since the box may have just caught up, and the client chose how long its body took.
	if err := admit(); err != nil {
		return err
	}
	if err != nil {
		err = s.unlessRetry(receipts, err)
	}
	if err != nil {
		jar.Shown.Note(name, object.AsRefusal(err).Version)
		s.setCookies(w, name, &jar, nil)
		return err
	}
	if c.isOutdatedBy(&newest.Record) {
		return s.handBack(ctx, r, c.Stdin, newest.Record.Version)
	}
	if !newest.Stale {
		c.Newest = newest.Record.Version
	}
	c.KnowsPowers = s.powersOf(name) != nil
	c.MayReadAll = s.Gate.MayReadAll(name.Bucket(), proof)
	// Only now, when the client can't make the call last any longer.
	if !s.calls.take(name.Bucket()) {
		return errTooManyCalls
	}
	source := api.FromBox
	result, isReused := s.answers.reuse(ctx, &c, &newest.Record, &jar, func() (r result) {
		r, source = s.dispatchFor(ctx, client, c)
		return r
	})
	result.Stale = result.Stale || isReused && newest.Stale
	s.calls.free(name.Bucket())
	if result.LaterRelease != 0 {
		return s.handBack(ctx, r, c.Stdin, result.LaterRelease)
	}
	// Another box may have read what is newer than all that this one knows. The client's
	// right is judged last, and by a catalogue that is at least as new as the answer.
	if result.Private && s.Catalog.Await(ctx, result.AsOf) != nil {
		return result.withheld(errBehindHost)
	}
	// Nor does a newer module than this box knows of go with its own idea of the host name.
	if result.Version > newest.Record.Version && (s.Catalog.Await(ctx, result.Version) != nil || !result.HasSent && !s.holds(c.Route)) {
		return result.withheld(errBehindHost)
	}
	err = admit()
	if err != nil && result.mayHaveHadEffect() && (c.KnowsPowers || s.powersOf(name) != nil) {
		return result.withheld(errRightEnded)
	}
	if err != nil {
		return err
	}
	return s.answer(w, r.Method, &c, &jar, pathInfo, result, source)
}

// handBack leaves a call unanswered, to be led by a later release's rules.
func (s *Services) handBack(ctx context.Context, r *http.Request, body []byte, release object.Version) error {
	if s.Catalog.Await(ctx, release) != nil {
		return errBehindHost
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	api.RoutingOf(r.Context()).IsOutdated = true
	return nil
}

// awaitBeforeBody has a call that asks for a version beyond this box's position wait for that with its body unread.
// The version need not exist, and taking in megabytes for such calls would leave no time for others. A retry may be answered without it.
func (s *Services) awaitBeforeBody(w http.ResponseWriter, r *http.Request, q api.Query) error {
	position := s.Catalog.Position()
	if r.ContentLength == 0 || q.MinVersion <= position || r.Header.Get(api.HeaderIdempotencyKey) != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(api.ClientOf(r.Context()).Kept(), callTimeout)
	defer cancel()
	reply.Speculative(w, &q, position)
	_, err := s.newest(ctx, q)
	if err != nil && object.AsRefusal(err).Reason == object.NotNow {
		return err
	}
	return nil
}

// dispatchFor dispatches a call, and meanwhile answers for its client.
func (s *Services) dispatchFor(ctx context.Context, client api.Peer, c call) (result, api.Source) {
	c.Client = s.clients.enter(s.Net.Self().Box, client, s.Catalog.Position(), c.KnowsPowers)
	r, source := s.dispatch(ctx, c)
	if wasWaiting := s.clients.leave(c.Client.ID, client); !wasWaiting && r.Reason == 0 && c.KnowsPowers {
		// It may have closed only its own side. Its next call is then fenced by how far this box had got when that came.
		ctx, cancel := context.WithTimeout(ctx, catchUpWait)
		defer cancel()
		_ = s.Catalog.Await(ctx, r.AsOf)
	}
	return r, source
}

// mayHaveHadEffect is false only if the host too found that the caller's right had ended.
func (r result) mayHaveHadEffect() bool {
	return r.Reason != object.Unauthenticated && r.Reason != object.Forbidden
}

// newest looks a name up in this box's catalogue. Asking for no bytes keeps the reader from looking for a copy.
func (s *Services) newest(ctx context.Context, q api.Query) (api.Answer, error) {
	q.Peek = true
	q.Span = func(object.Record) object.Span { return object.Span{} }
	return s.Reader.Open(ctx, q)
}

func readBody(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	if r.ContentLength == 0 {
		return nil, nil
	}
	// In pieces, so that memory is taken only for what has come, and none is thrown away as it grows.
	var pieces [][]byte
	client := api.ClientOf(r.Context())
	size := 0
	from := reply.Upload(w, r, 2*maxBodyBytes) // out of reach, so that the refusal is the one below
	for max(int64(size), r.ContentLength) <= maxBodyBytes {
		piece := make([]byte, min(max(size, bytes.MinRead), object.ChunkBytes))
		client.Hold(len(piece))
		n, err := io.ReadFull(from, piece)
		pieces = append(pieces, piece[:n])
		size += n
		ended := err == io.EOF || err == io.ErrUnexpectedEOF
		if ended && size <= maxBodyBytes {
			client.Hold(size) // for the copy that goes to a worker, or to another box
			return bytes.Join(pieces, nil), nil
		}
		if err != nil && !ended {
			return nil, object.Refuse(object.Malformed, "the request's body was cut off, so the service did not run")
		}
	}
	return nil, object.Refuse(object.TooLarge, "a call to a service may have a body of at most %d bytes", maxBodyBytes)
}

// isSafe reports whether a method only asks for something.
func isSafe(method string) bool { return method == http.MethodGet || method == http.MethodHead }

// idempotent is RFC 9110's list: the methods that may be run again when it is unknown whether they ran.
func idempotent(method string) bool {
	switch method {
	case http.MethodGet, http.MethodHead, http.MethodOptions, http.MethodTrace, http.MethodPut, http.MethodDelete:
		return true
	}
	return false
}

func (s *Services) answer(w http.ResponseWriter, method string, c *call, jar *session.Jar, pathInfo string, r result, source api.Source) error {
	h := w.Header()
	isPrivate := r.Private || s.Gate.IsPrivate(c.Name)
	response, err := parseResponse(r.Stdout)
	if r.Version != 0 {
		h.Set(reply.HeaderVersion, reply.Decimal(r.Version))
		h.Set(reply.HeaderSource, string(source))
		jar.Shown = session.Parse(r.Shown)
		s.setCookies(w, c.Name, jar, response.header)
	}
	if r.Stale {
		h.Set(reply.HeaderStale, "1")
	}
	if r.Reason != 0 {
		return &object.Refusal{Reason: r.Reason, Detail: r.Detail}
	}
	if err != nil {
		return err
	}
	if isPrivate {
		private.Uncacheable(response.header)
	}
	if r.Age > 0 {
		response.addAge(r.Age)
	}
	response.keepUnder(runPrefix+string(c.Name), pathInfo)
	response.write(w, method)
	return nil
}

// setCookies leaves room for the service's own headers. A call by a site's rule has been given some cookies already.
func (s *Services) setCookies(w http.ResponseWriter, service object.Name, jar *session.Jar, own http.Header) {
	if !s.Catalog.Bucket(service.Bucket()).NoCookie {
		h := w.Header()
		earlier := h["Set-Cookie"]
		delete(h, "Set-Cookie")
		h["Set-Cookie"] = jar.Amend(earlier, reply.HeaderBytes(w)+reply.LengthOf(own))
	}
}
