// Package apitest is what stands behind a frontend in tests: a network in memory, with no disks or peers.
package apitest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A Box is an api.Reader, api.Publisher, api.Catalog and access.Settings.
type Box struct {
	cutOff bool
	passed atomic.Int64

	// BreakAfterBytes, if set, makes every read fail at the first chunk past that many bytes.
	BreakAfterBytes int64
	// Undated is whether the box has yet to hear the date from the voters.
	Undated bool
	// Lost, if set, is the refusal of a box that has come back with an old disk.
	Lost error
	// Lag is how far Now may be behind.
	Lag time.Duration
	// Horizon is what Forgotten gives for every name.
	Horizon object.Version
	// IsInDoubt is what IsUnconfirmed gives for every position.
	IsInDoubt atomic.Bool
	// ForgottenSizes are what ForgottenSize gives.
	ForgottenSizes map[object.Name]int64

	mu       sync.Mutex
	position object.Version
	records  []object.Record // by version
	bytes    map[object.Version][]byte
	settings map[string][]byte
	buckets  map[string]object.Bucket
	freed    map[string]object.Version
}

// New makes an empty Box.
func New() *Box {
	return &Box{bytes: map[object.Version][]byte{}, settings: map[string][]byte{}, buckets: map[string]object.Bucket{}, freed: map[string]object.Version{}}
}

// CutOff makes a second box, which knows what b knows now and hears nothing more.
func (b *Box) CutOff() *Box {
	b.mu.Lock()
	defer b.mu.Unlock()
	return &Box{
		cutOff:   true,
		position: b.position,
		records:  slices.Clone(b.records),
		bytes:    maps.Clone(b.bytes),
		settings: maps.Clone(b.settings),
		buckets:  maps.Clone(b.buckets),
		freed:    maps.Clone(b.freed),
	}
}

// Open implements api.Reader.
func (b *Box) Open(_ context.Context, q api.Query) (api.Answer, error) {
	rec, known := b.Newest(q.Name)
	if q.Version != 0 {
		rec, known = b.At(q.Name, q.Version)
	}
	b.mu.Lock()
	position := b.position
	data := b.bytes[rec.Version]
	b.mu.Unlock() // q.Span may look at the catalogue
	switch {
	case max(q.Version, q.MinPosition) > position || q.MinVersion > rec.Version:
		return api.Answer{}, object.Refuse(object.NotNow, "the box is behind")
	case !known || rec.Name != q.Name:
		return api.Answer{}, object.Refuse(object.NotFound, "no such object")
	case rec.Deleted:
		return api.Answer{}, &object.Refusal{Reason: object.NotFound, Detail: "deleted", Version: rec.Version, Stale: b.cutOff}
	}
	a := api.Answer{Record: rec, Span: object.Span{Length: rec.Size}, Source: api.FromBox}
	a.Stale = q.Version == 0 && b.IsUnconfirmed(rec.Version)
	if q.Span != nil {
		a.Span = q.Span(rec)
	}
	if !q.Peek {
		rest := &body{left: data[a.Span.Offset:a.Span.End()], breakAfterBytes: b.BreakAfterBytes}
		a.First, _ = rest.Next()
		if len(rest.left) > 0 {
			a.Rest = rest
		}
	}
	return a, nil
}

type body struct {
	left                       []byte
	sentBytes, breakAfterBytes int64
}

func (b *body) Next() (chunk []byte, err error) {
	if len(b.left) == 0 {
		return nil, io.EOF
	}
	if b.breakAfterBytes > 0 && b.sentBytes >= b.breakAfterBytes {
		return nil, errors.New("no copy can be reached")
	}
	n := min(len(b.left), object.ChunkBytes)
	chunk = b.left[:n]
	b.left = b.left[n:]
	b.sentBytes += int64(n)
	return chunk, nil
}

func (*body) Close() {}

// Publish implements api.Publisher.
func (b *Box) Publish(_ context.Context, u api.Upload) (object.Record, error) {
	data, err := io.ReadAll(u.Body)
	if err == nil && u.Permit != nil {
		err = u.Permit()
	}
	if err != nil {
		return object.Record{}, err
	}
	rec := object.Record{Name: u.Name, Size: int64(len(data)), Root: object.Sum(data), MD5: md5.Sum(data), ContentType: u.ContentType, Meta: u.Meta}
	rec.Tags = u.Tags
	rec.Origin = u.Origin
	rec.Unvetted = u.Unvetted
	rec.Multipart = u.Multipart
	rec.BeganUnixMs = u.BeganUnixMs
	if u.Parts > 0 {
		rec.MD5 = u.PartsMD5
		rec.Parts = u.Parts
	}
	return b.commit(rec, u.Condition, data)
}

// Delete implements api.Publisher.
func (b *Box) Delete(_ context.Context, name object.Name, c object.Condition) (object.Record, error) {
	return b.commit(object.Record{Name: name, Deleted: true}, c, nil)
}

// Erase implements api.Publisher.
func (b *Box) Erase(_ context.Context, name object.Name, v object.Version) (object.Record, error) {
	return b.erase(name, v, nil)
}

// YieldToOrigin is Erase, with a deletion that is the origin's.
func (b *Box) YieldToOrigin(_ context.Context, name object.Name, v object.Version) (object.Record, error) {
	return b.erase(name, v, &object.Origin{})
}

func (b *Box) erase(name object.Name, v object.Version, origin *object.Origin) (object.Record, error) {
	isNewest := object.Condition{Below: v + 1}
	var deletion object.Record
	if _, isKept := b.At(name, v); isKept {
		deletion, _ = b.commit(object.Record{Name: name, Deleted: true, Origin: origin}, isNewest, nil)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.records = slices.DeleteFunc(b.records, func(r object.Record) bool { return r.Name == name && r.Version == v })
	return deletion, nil
}

func (b *Box) commit(rec object.Record, c object.Condition, data []byte) (object.Record, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	newest, _ := b.lastLocked(func(r *object.Record) bool { return r.Name == rec.Name })
	if !c.Holds(newest) {
		return object.Record{}, object.Refuse(object.ConditionFailed, "the condition does not hold")
	}
	b.position++
	rec.Version = b.position
	rec.Previous = newest.Version
	rec.PublishedUnixMs = b.Now().UnixMilli()
	rec = rec.DatedAfter(newest)
	b.records = append(b.records, rec)
	b.bytes[rec.Version] = data
	return rec, nil
}

func (b *Box) last(match func(*object.Record) bool) (object.Record, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.lastLocked(match)
}

func (b *Box) lastLocked(match func(*object.Record) bool) (object.Record, bool) {
	for i := len(b.records) - 1; i >= 0; i-- {
		if match(&b.records[i]) {
			return b.records[i], true
		}
	}
	return object.Record{}, false
}

// Forgotten implements api.Catalog.
func (b *Box) Forgotten(object.Name) object.Version { return b.Horizon }

// IsUnconfirmed implements api.Catalog.
func (b *Box) IsUnconfirmed(object.Version) bool { return b.IsInDoubt.Load() }

// ForgottenSize implements api.Catalog.
func (b *Box) ForgottenSize(name object.Name) int64 { return b.ForgottenSizes[name] }

// LatestNumber implements api.Catalog.
func (b *Box) LatestNumber(name object.Name, version object.Version) object.Version {
	named, _ := b.At(name, version)
	rec, exists := b.Newest(name)
	for exists && rec.Version > version {
		if rec.Original() == named.Original() {
			return rec.Version
		}
		rec, exists = b.Before(name, rec.Version)
	}
	return version
}

// WasCompleted implements api.Catalog, as a ledger does that remembers no completion.
func (*Box) WasCompleted(object.Name, string, object.Version) (was, isKnown bool) {
	return false, false
}

// Fresh implements api.Catalog.
func (*Box) Fresh(context.Context) bool { return true }

// IsRevokedAhead implements access.Settings.
func (*Box) IsRevokedAhead(context.Context, string) bool { return false }

// AwaitFresh implements api.Catalog.
func (*Box) AwaitFresh(context.Context) bool { return true }

// Confirm implements api.Catalog. A box that is cut off still seems fresh, as in a cut's first seconds, but can confirm nothing.
func (b *Box) Confirm(context.Context, func() bool) error {
	if b.cutOff {
		return context.DeadlineExceeded
	}
	return nil
}

// CaughtUp implements api.Catalog.
func (*Box) CaughtUp(context.Context) error { return nil }

// WithCatchUpTime implements api.Catalog.
func (*Box) WithCatchUpTime(ctx context.Context, allowed time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, allowed)
}

// Regained implements api.Catalog.
func (b *Box) Regained(context.Context) error { return b.Lost }

// Now implements api.Catalog.
func (b *Box) Now() time.Time { return time.Now().Add(time.Duration(b.passed.Load())) }

// Pass moves the box's date on.
func (b *Box) Pass(d time.Duration) { b.passed.Add(int64(d)) }

// Latest implements api.Catalog.
func (b *Box) Latest() time.Time { return b.Now().Add(b.Lag) }

// Date implements api.Catalog.
func (b *Box) Date() (time.Time, bool) { return b.Now(), !b.Undated }

// Newest implements api.Catalog.
func (b *Box) Newest(name object.Name) (object.Record, bool) {
	return b.last(func(r *object.Record) bool { return r.Name == name })
}

// Before implements api.Catalog.
func (b *Box) Before(name object.Name, v object.Version) (object.Record, bool) {
	return b.last(func(r *object.Record) bool { return r.Name == name && r.Version < v })
}

// At implements api.Catalog.
func (b *Box) At(name object.Name, v object.Version) (object.Record, bool) {
	return b.last(func(r *object.Record) bool { return r.Name == name && r.Version == v })
}

// List implements api.Catalog.
func (b *Box) List(prefix, after string, limit int) []object.Record {
	b.mu.Lock()
	defer b.mu.Unlock()
	newest := map[object.Name]object.Record{}
	for _, r := range b.records {
		if strings.HasPrefix(string(r.Name), prefix) && string(r.Name) > after {
			newest[r.Name] = r
		}
	}
	found := slices.SortedFunc(maps.Values(newest), func(a, b object.Record) int { return cmp.Compare(a.Name, b.Name) })
	return found[:min(len(found), limit)]
}

// Set implements access.Settings.
func (b *Box) Set(_ context.Context, key string, value []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settings[key] = value
	if value == nil {
		delete(b.settings, key)
	}
	return nil
}

// SetIf implements access.Settings.
func (b *Box) SetIf(_ context.Context, key string, value []byte, other string, otherValue []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !bytes.Equal(b.settings[other], otherValue) {
		return object.Refuse(object.ConditionFailed, "%s has changed", other)
	}
	b.settings[key] = value
	return nil
}

// Setting implements access.Settings.
func (b *Box) Setting(key string) ([]byte, bool) {
	value, ok := b.Settings(key)[key]
	return value, ok
}

// Settings implements access.Settings.
func (b *Box) Settings(prefix string) map[string][]byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	found := maps.Clone(b.settings)
	maps.DeleteFunc(found, func(key string, _ []byte) bool { return !strings.HasPrefix(key, prefix) })
	return found
}

// Position implements api.Catalog.
func (b *Box) Position() object.Version {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.position
}
