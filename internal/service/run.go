package service

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service/guest"
	"harborline.example/tidewater/internal/service/hosting"
	"harborline.example/tidewater/internal/service/sandbox"
)

const (
	// handoverTime is how long the old version may go on answering while its successor compiles.
	handoverTime = 2 * time.Second
	// quickLoad is waited out first: a small module compiles in less, and its publisher then never sees the old one.
	quickLoad = 100 * time.Millisecond
	// loadTimeout bounds fetching and compiling a module, which go on when the call that began them gives up, but end with the copy.
	loadTimeout = 90 * time.Second
	// retryLoadAfter is how long a failure to load is remembered, so that calls don't repeat it in a loop.
	retryLoadAfter = time.Second
	// maxOthers is how many other copies a caller is told of.
	maxOthers = 4
)

var (
	errNotHere      = object.Refuse(object.NotNow, "the service does not run on this box")
	errNeedsTrusted = object.Refuse(object.NotNow, "this service runs only on trusted boxes, and none that is in reach has taken the call")
	errWritable     = object.Refuse(object.NotFound, "there is no such service: a writable prefix holds none")
)

// A version is one version of a service on this box, compiled or on its way.
type version struct {
	record object.Record
	began  time.Time
	// loaded is closed once program or err is set.
	loaded  chan struct{}
	program *sandbox.Program
	err     error
	// namesSite is set if the module has the name of siteVariable in it, and so may answer each site differently.
	namesSite atomic.Bool
}

// await reports whether the version's loading ended, well or badly, before ctx did.
func (v *version) await(ctx context.Context) bool {
	select {
	case <-v.loaded:
	case <-ctx.Done():
	}
	select {
	case <-v.loaded:
		return true
	default:
		return false
	}
}

// worthRetrying is true a while after a failure that was not the module's own fault.
func (v *version) worthRetrying() bool {
	return v.err != nil && object.AsRefusal(v.err).Reason == object.NotNow && time.Since(v.began) >= retryLoadAfter
}

// is reports whether v is of a record. v may be nil.
func (v *version) is(record object.Record) bool {
	return v != nil && v.record.Version == record.Version && v.record.Root == record.Root
}

// mayStandIn reports whether v may answer while next loads: only if it is the version just before,
// and the client has seen nothing later. v may be nil.
func (v *version) mayStandIn(next *version, bounds api.Query) bool {
	if v == nil || v.record.Version != next.record.Previous {
		return false
	}
	return v.record.Version >= bounds.MinVersion && next.record.Version > bounds.MinPosition
}

// run makes a call on this box. from is the box that the client came to.
func (s *Services) run(ctx context.Context, from roster.Member, c call) result {
	if s.isRetry(&c) {
		return s.replay(ctx, &c)
	}
	var r result
	h := s.admit(from, c)
	if h == nil {
		return r.refused(errNotHere)
	}
	defer s.leave(h)
	jar := s.Network.Resume(c.Seen, c.Anchors, c.Lost)
	lost := jar.Lost(c.Name) // this box may be able to tell more than the client's
	c.Lost = session.Lost{Names: cmp.Or(lost.Names, c.Lost.Names), Release: max(lost.Release, c.Lost.Release)}
	v, stale, err := s.versionFor(ctx, h, c, c.query(&jar))
	if err == nil {
		defer v.program.Hold()() // a conflict may have it run again after a new version has come
	}
	powers := s.powersOf(c.Name) // after any wait for the ledger
	switch {
	case s.isRetry(&c):
		return s.replay(ctx, &c)
	case v != nil && c.isOutdatedBy(&v.record):
		return result{LaterRelease: v.record.Version}.refused(errBehindHost)
	case powers.IsWritable(c.Name.Key()):
		return r.refused(errWritable)
	case powers != nil && !s.Net.Self().Trusted:
		return result{HasPowers: true}.refused(errNeedsTrusted)
	case powers != nil && !c.KnowsPowers: // its box might have it run twice
		return result{HasPowers: true}.refused(errBehindHost)
	}
	newFiles := func() *files {
		f := &files{services: s, bucket: c.Name.Bucket(), powers: powers, jar: jar, lost: c.Lost, refreshBy: time.Now().Add(originWait)}
		f.jar.Shown = session.Versions{}
		f.service = c.Name
		f.mayReadAll = c.MayReadAll
		f.prefetchUsual = func() { s.prefetchLastRead(h) }
		f.basis.Position = s.Catalog.Position()
		if err == nil {
			f.noteRecord(&v.record)
			f.basis.BySite = v.namesSite.Load()
		}
		return f
	}
	var a attempt
	var handedOver *result
	switch {
	case err != nil:
		return newFiles().noService(c.Name, v, stale, err)
	case powers.MayWrite():
		a, handedOver = s.transact(ctx, h, v, &c, newFiles)
	default:
		a = newFiles().attempt(ctx, v, &c)
	}
	if handedOver != nil {
		if handedOver.Version == 0 { // which would promise that nothing ran
			handedOver.Version = v.record.Version
			handedOver.Shown = a.files.shown()
		}
		return *handedOver
	}
	if errors.Is(a.err, sandbox.ErrBusy) {
		return r.refused(a.err)
	}
	if a.err != nil && c.hasSent && a.err != errRanBesideRetry {
		s.Log.Warn("a service's call failed after it had sent a request", "name", c.Name, "err", a.err)
		a.err = afterSending(a.err)
	}
	r = s.conclude(h, v, a)
	r.HasSent = c.hasSent
	r.Stale = r.Stale || stale
	if c.Distances != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		r.Others = hosting.Nearest(h.others, from.Site, c.Distances, maxOthers)
	}
	return r
}

// conclude makes a call's last attempt its result.
func (s *Services) conclude(h *hosted, v *version, a attempt) result {
	f := a.files
	r := result{Stdout: a.Stdout, Version: v.record.Version, Stale: f.stale, Shown: f.shown(), AsOf: f.asOf()}
	if a.isShared {
		r.Basis = new(f.basis)
		r.Basis.HasMore = f.basis.HasMore || f.hasUsedHidden
	}
	if a.err != nil {
		r = r.refused(a.err)
	}
	stderr := redact(a.Stderr, f.secrets)
	s.mu.Lock()
	defer s.mu.Unlock()
	if a.err == nil {
		h.copy.Served(a.Queued)
		h.usual = slices.DeleteFunc(h.lastRead, func(name object.Name) bool { return !slices.Contains(f.opened, name) })
		h.lastRead = f.opened
	}
	s.logLocked(h, r, stderr)
	return r
}

// noService is the result of a call that has no version to run. If that is because the newest is a deletion,
// or v is no service, then the client has seen that version, and must not be taken back from it.
func (f *files) noService(name object.Name, v *version, stale bool, err error) result {
	refusal := object.AsRefusal(err)
	if refusal.Reason == object.NotNow {
		return result{}.refused(err)
	}
	record := object.Record{Name: name, Version: refusal.Version}
	if v != nil {
		record = v.record
	}
	f.noteRecord(&record)
	return result{Version: record.Version, Stale: stale || refusal.Stale, Shown: f.shown(), AsOf: f.newest}.refused(err)
}

// versionFor chooses the version that a call runs, and waits until it can.
func (s *Services) versionFor(ctx context.Context, h *hosted, c call, bounds api.Query) (v *version, stale bool, err error) {
	s.mu.Lock()
	current := h.current
	s.mu.Unlock()
	query := bounds
	query.Span = func(r object.Record) object.Span {
		if current.is(r) {
			return object.Span{} // the machine code is here, though the module may have left this box
		}
		// Reading one byte leaves the choice to the rules that every read follows.
		return object.Span{Length: min(r.Size, 1)}
	}
	chosen, err := s.Reader.Open(ctx, query)
	if err != nil && c.Newest != 0 {
		return nil, false, object.Refuse(object.NotNow, "this box can't read the service: %v", err)
	}
	if err != nil {
		return nil, false, err
	}
	if chosen.Rest != nil {
		chosen.Rest.Close()
	}
	if c.Newest != 0 && (chosen.Stale || chosen.Record.Version < c.Newest) {
		return nil, false, object.Refuse(object.NotNow, "this box is behind the one that forwarded the call")
	}

	s.mu.Lock()
	v = s.loadLocked(h, chosen.Record)
	old := h.current
	s.mu.Unlock()
	oldWillDo := old.mayStandIn(v, bounds)
	cameWithRule := c.Release != 0 && v.record.Stored != 0 // and the old module may not know its path
	if oldWillDo && !cameWithRule && time.Since(v.began) < handoverTime {
		brief, cancel := context.WithDeadline(ctx, v.began.Add(quickLoad))
		defer cancel()
		if !v.await(brief) {
			return old, true, nil
		}
	}
	if !v.await(ctx) {
		return nil, false, object.Refuse(object.NotNow, "the service is still being compiled")
	}
	if v.err != nil && oldWillDo && c.Newest == 0 && object.AsRefusal(v.err).Reason == object.NotNow {
		return old, true, nil // the new version's bytes can't all be reached
	}
	return v, chosen.Stale, v.err
}

// loadLocked returns the version to run when the reader has chosen record, and starts loading it if need be.
// That may be a later one, which breaks no promise.
func (s *Services) loadLocked(h *hosted, record object.Record) *version {
	if s.isDisowned(h.next, record) {
		h.next = nil
	}
	if s.isDisowned(h.current, record) {
		time.AfterFunc(s.tickEvery(), h.current.program.Close)
		h.current = nil
	}
	if h.current != nil && h.current.record.Version >= record.Version {
		return h.current
	}
	if v := h.next; v != nil && v.record.Version == record.Version && !v.worthRetrying() {
		return v
	}
	if v := h.next; v != nil && v.record.Version > record.Version && v.err == nil {
		return v
	}
	v := &version{record: record, began: time.Now(), loaded: make(chan struct{})}
	h.next = v
	go func() {
		program, err := s.compile(h.alive, v)
		s.mu.Lock()
		defer s.mu.Unlock()
		v.program = program
		v.err = err
		close(v.loaded)
		if err != nil && h.alive.Err() == nil {
			s.Log.Warn("can't load a service", "name", record.Name, "version", record.Version, "err", err)
		}
		if err == nil {
			s.installLocked(h, v)
		}
	}()
	return v
}

// isDisowned reports whether a version could pass for the chosen one, its successor or its stand-in, though it is not the ledger's.
// A forced recovery may have given it up, or the box have left the ledger whose it was. v may be nil.
func (s *Services) isDisowned(v *version, chosen object.Record) bool {
	if v == nil || v.is(chosen) {
		return false
	}
	if known, ok := s.Catalog.At(chosen.Name, v.record.Version); ok {
		return !v.is(known)
	}
	return v.record.Version >= chosen.Version
}

// installLocked makes v the version that runs, unless it has been overtaken.
func (s *Services) installLocked(h *hosted, v *version) {
	if h.next == v {
		h.next = nil
	}
	outgoing := v
	if s.hosted[h.name] == h && (h.current == nil || h.current.record.Version < v.record.Version) {
		outgoing = h.current
		h.current = v
		h.registered = time.Time{}
	}
	if outgoing != nil {
		// Calls that have chosen it, and don't yet hold it, get a moment to do so.
		time.AfterFunc(s.tickEvery(), outgoing.program.Close)
	}
}

// compile remembers the versions that can't be run, or a stranger could keep the compilers busy with them.
func (s *Services) compile(ctx context.Context, v *version) (*sandbox.Program, error) {
	file := idOf(v.record)
	if err, known := s.unfit.Get(file); known {
		return nil, err
	}
	program, err := s.compileAfresh(ctx, v)
	if _, unfit := errors.AsType[sandbox.UnfitError](err); unfit {
		s.unfit.Add(file, err)
	} else if err != nil { // whatever the reader's reason, it says nothing of the service
		err = object.Refuse(object.NotNow, "the service can't be started here now: %v", err)
	}
	return program, err
}

func (s *Services) compileAfresh(ctx context.Context, v *version) (*sandbox.Program, error) {
	record := v.record
	if record.Size == 0 || record.Size > guest.MaxModuleBytes {
		return nil, sandbox.NoService(fmt.Sprintf("a service has 1 to %d bytes", guest.MaxModuleBytes))
	}
	if record.IsUnvetted() {
		return nil, sandbox.NoService("it was written by a service, or came from the bucket's origin, or is a copy of such a file, and only what a publisher has sent is run")
	}
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	isModule, err := s.IsModule(ctx, record, api.Spelling{})
	if err != nil {
		return nil, err
	}
	if !isModule {
		return nil, sandbox.NoService("a service begins with WebAssembly's magic number, and exports a function _start")
	}
	return s.sandbox.Compile(ctx, record.Name.Bucket(), func(ctx context.Context) ([]byte, error) {
		answer, err := s.Reader.Open(ctx, api.Query{Name: record.Name, Version: record.Version})
		if err != nil {
			return nil, err
		}
		module, err := readAll(answer)
		if bytes.Contains(module, []byte(siteVariable)) {
			v.namesSite.Store(true)
		}
		return module, err
	})
}

// readAll returns an answer's bytes, which must not be modified, and closes it.
func readAll(answer api.Answer) ([]byte, error) {
	if answer.Rest == nil {
		return answer.First, nil
	}
	defer answer.Rest.Close()
	all := append(make([]byte, 0, answer.Span.Length), answer.First...)
	for {
		piece, err := answer.Rest.Next()
		if err == io.EOF {
			return all, nil
		}
		if err != nil {
			return nil, err
		}
		all = append(all, piece...)
	}
}
