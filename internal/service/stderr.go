package service

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service/guest"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// A registrar keeps the latest maxLogEntries of maxLogs services, in memory: 26 MB at the very most.
	maxLogEntries  = 20
	maxLogs        = 64
	maxDetailBytes = 4 << 10
	// A box logs at most one failure and one success of a service in each of these.
	logFailureEvery = 50 * time.Millisecond
	logSuccessEvery = time.Second
	// logCatchUp is how long a box waits to hear of all that a log may tell of. It is more than a batch of the ledger takes.
	logCatchUp = 2 * time.Second
	// readLogTimeout is how long a publisher waits for each registrar's log.
	readLogTimeout = 4 * probeTimeout
)

// A logEntry is a call that failed, or wrote to standard error.
type logEntry struct {
	Name    object.Name    `cbor:"1,keyasint" json:"-"`
	Version object.Version `cbor:"2,keyasint" json:"version"`
	UnixMs  int64          `cbor:"3,keyasint" json:"unix_ms"`
	Box     roster.Box     `cbor:"4,keyasint,omitempty" json:"box"`
	Failure string         `cbor:"5,keyasint,omitempty" json:"failure,omitempty"`
	Stderr  string         `cbor:"6,keyasint,omitempty" json:"stderr"`
	// AsOf is how far the box that ran the call had got in the ledger.
	AsOf object.Version `cbor:"7,keyasint,omitempty" json:"-"`
}

// logLocked sends a call's standard error to the registrars, where it outlives this copy.
func (s *Services) logLocked(h *hosted, r result, stderr []byte) {
	if r.Reason == 0 && len(stderr) == 0 {
		return
	}
	last := &h.failureLogged
	every := logFailureEvery
	if r.Reason == 0 {
		last = &h.successLogged
		every = logSuccessEvery
	}
	if time.Since(*last) < every {
		return
	}
	*last = time.Now()
	entry := logEntry{
		Name:    h.name,
		Version: r.Version,
		UnixMs:  last.UnixMilli(),
		Failure: r.Detail,
		Stderr:  strings.ToValidUTF8(string(stderr), "?"),
	}
	entry.AsOf = s.Catalog.Position()
	go func() {
		for _, registrar := range s.registrarsOf(entry.Name) {
			ctx, cancel := context.WithTimeout(s.alive, tellTimeout)
			_, _ = ask[struct{}](ctx, s.Net, registrar.Box, peer.KindServiceLog, peer.Bulk, entry) // the log is best effort
			cancel()
		}
	}()
}

// logs is the latest entries of the services that this box is a registrar of.
type logs struct {
	mu sync.Mutex
	// services has the one that was written to longest ago first, and each has its oldest entry first.
	services [][]logEntry
}

func (l *logs) add(_ context.Context, from roster.Member, entry logEntry) (none struct{}, err error) {
	if len(entry.Stderr) > guest.KeptStderrBytes || len(entry.Failure) > maxDetailBytes {
		return none, object.Refuse(object.TooLarge, "that log entry is too long")
	}
	if _, err := object.ParseName(string(entry.Name)); err != nil {
		return none, err
	}
	entry.Box = from.Box
	l.mu.Lock()
	defer l.mu.Unlock()
	var entries []logEntry
	if i := l.indexLocked(entry.Name); i >= 0 {
		entries = l.services[i]
		l.services = slices.Delete(l.services, i, i+1)
	}
	entries = append(entries[max(0, len(entries)+1-maxLogEntries):], entry)
	l.services = append(l.services[max(0, len(l.services)+1-maxLogs):], entries)
	return none, nil
}

func (l *logs) indexLocked(name object.Name) int {
	return slices.IndexFunc(l.services, func(entries []logEntry) bool { return entries[0].Name == name })
}

// read answers trusted boxes alone, because only they check publishers' tokens.
func (l *logs) read(_ context.Context, from roster.Member, name object.Name) ([]logEntry, error) {
	if !from.Trusted {
		return nil, object.Refuse(object.Forbidden, "only a trusted box may read a service's log")
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := l.indexLocked(name); i >= 0 {
		return slices.Clone(l.services[i]), nil
	}
	return nil, nil
}

func (s *Services) serveStderr(w http.ResponseWriter, r *http.Request, path string) error {
	if r.Method != http.MethodGet {
		reply.WrongMethod(w, http.MethodGet)
		return nil
	}
	name, err := object.ParseName(path)
	if err != nil {
		return err
	}
	if err := s.Gate.AwaitToken(r.Context(), r.Header.Get("Authorization")); err != nil {
		return err
	}
	grant, err := s.Keyring.Authenticate(r.Context(), r.Header.Get("Authorization"))
	if err != nil {
		return err
	}
	err = cmp.Or(api.CheckHost(s.Catalog, r.Host, name.Bucket()), grant.MayPublish(name.Bucket()))
	if err != nil {
		return err
	}
	entries := []logEntry{}
	answered := false
	for _, registrar := range s.registrarsOf(name) {
		ctx, cancel := context.WithTimeout(r.Context(), readLogTimeout)
		kept, err := ask[[]logEntry](ctx, s.Net, registrar.Box, peer.KindServiceReadLog, peer.Bulk, name)
		cancel()
		answered = answered || err == nil
		entries = append(entries, slices.DeleteFunc(kept, func(e logEntry) bool { return slices.Contains(entries, e) })...)
	}
	if !answered {
		return object.Refuse(object.NotNow, "the boxes that keep this service's log can't be reached")
	}
	entries = s.heardOf(r.Context(), entries)
	err = s.Keyring.Recheck(grant)
	if err != nil {
		return err
	}
	slices.SortStableFunc(entries, func(a, b logEntry) int { return int(a.UnixMs - b.UnixMs) })
	reply.JSON(w, http.StatusOK, entries)
	return nil
}

// heardOf catches up with the boxes that wrote some entries, and leaves out those that are still ahead of this one.
// They may quote what was published after a revocation that it knows nothing of.
func (s *Services) heardOf(ctx context.Context, entries []logEntry) []logEntry {
	ctx, cancel := context.WithTimeout(ctx, logCatchUp)
	defer cancel()
	return slices.DeleteFunc(entries, func(e logEntry) bool { return s.Catalog.Await(ctx, e.AsOf) != nil })
}
