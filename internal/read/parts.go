package read

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/locate"
)

// A read of a large version is chosen, sought and begun as a read of the part in which it starts.
// The other parts follow, one at a time.

const (
	// The next part is asked for when followBytes of one are left, so that its first round trips
	// don't leave the link idle.
	followBytes = 2 << 20
	// partsConfirmed bounds what a read makes sure of before its headers, so that a seek in the
	// largest version costs no more than in another.
	partsConfirmed = 32
)

var errErased = object.Refuse(object.NotNow, "the version was erased while it was being read")

// A laterParts is what a read of a large version needs after the part that it is in.
type laterParts struct {
	manifest object.Manifest
	span     object.Span
}

// take gives the next part's share of the span. It reports false if that part has no record.
func (l *laterParts) take(known *partRecords) (want locate.Want, ok bool) {
	for version, span := range l.manifest.Cut(l.span) {
		l.span = object.Span{Offset: l.span.Offset + span.Length, Length: l.span.Length - span.Length}
		return known.want(version, span)
	}
	return want, false
}

// partRecords finds parts in the catalogue, or in the excerpt that a read goes by, which may be nil.
type partRecords struct {
	catalog Catalog
	excerpt *object.Excerpt
}

func (p *partRecords) want(version object.Version, span object.Span) (want locate.Want, ok bool) {
	want.Span = span
	want.Record, ok = lookup(p.catalog, p.excerpt, version)
	if p.excerpt != nil {
		want.Also = slices.Clone(want.Record.Holders) // the box may not know where it has moved to
	}
	return want, ok
}

// hasHeardOf is false if the box is so far behind that a read would come to a part that it can't find.
func (p *partRecords) hasHeardOf(later laterParts) bool {
	if p.excerpt == nil {
		return true
	}
	position := p.catalog.Position()
	for version := range later.manifest.Cut(later.span) {
		if version > position && p.excerpt.StagedAt(version) == nil {
			return false
		}
	}
	return true
}

// An anchor is the latest of the parts that a read has yet to look up in the catalogue. Voters that
// are put back from images give numbers again, so in a read of hours a number may come to be another
// file's. While this part keeps its number, so do all before it. The zero anchor always holds.
type anchor struct {
	version object.Version
	upload  object.UploadID
}

func (p *partRecords) anchorOf(later laterParts) (a anchor) {
	for version := range later.manifest.Cut(later.span) {
		if p.excerpt == nil || p.excerpt.StagedAt(version) == nil {
			a.version = max(a.version, version)
		}
	}
	part, _ := p.catalog.Lookup(a.version)
	a.upload = part.Upload
	return a
}

func (a anchor) holdsIn(c Catalog) bool {
	part, _ := c.Lookup(a.version)
	return part.Upload == a.upload
}

func (s *seeker) partRecords() *partRecords {
	return &partRecords{catalog: s.Catalog, excerpt: s.excerpt}
}

// fillLarge is fill for a large version's plain bytes.
func (s *seeker) fillLarge(c *choice, q *api.Query, rec *object.Record) (ok bool) {
	c.way = way{}
	c.version = rec.Version
	c.span = object.Span{Length: rec.Size}
	if q.Span != nil {
		c.span = s.spanOf(q, rec)
	}
	c.later = laterParts{manifest: rec.Manifest, span: c.span}
	c.later.span.Offset = min(c.span.Offset, rec.Size-1) // an empty span may lie past the last part
	if q.Peek {
		c.later.span.Length = min(c.span.Length, 1)
	}
	known := s.partRecords()
	if !known.hasHeardOf(c.later) {
		return false
	}
	c.needs, ok = c.later.take(known)
	return ok
}

// confirmLaterParts fails with locate.ErrUnreachable if one of the next parts is behind a cut. It
// asks only where a cut is to be suspected.
func (s *seeker) confirmLaterParts(ctx context.Context, c *choice, fresh bool, limit time.Duration) error {
	doubtful, err := s.doubtfulParts(c.later, fresh)
	if len(doubtful) > 0 {
		err = s.within(ctx, s.began, limit, func(ctx context.Context) error { return s.findAll(ctx, doubtful) })
	}
	if errors.Is(err, locate.ErrUnreachable) {
		s.stalled = append(s.stalled, c.needs.Record.Version) // or the next search would find the first part, and choose this again
	}
	return err
}

func (s *seeker) doubtfulParts(later laterParts, fresh bool) (doubtful []locate.Want, _ error) {
	known := s.partRecords()
	seen := 0
	for version, span := range later.manifest.Cut(later.span) {
		want, ok := known.want(version, span)
		if !ok {
			return nil, locate.ErrUnreachable
		}
		isSuspect := !fresh || s.Locator.AllHoldersSuspect(want.Record)
		if isSuspect && !s.Locator.OnBox(want.Record, want.Span) {
			doubtful = append(doubtful, want)
		}
		seen++
		if seen == partsConfirmed {
			break
		}
	}
	return doubtful, nil
}

func (r *Reader) findAll(ctx context.Context, wants []locate.Want) error {
	searches, ctx := errgroup.WithContext(ctx)
	for _, want := range wants {
		searches.Go(func() error {
			_, err := r.Locator.Find(ctx, want)
			return err
		})
	}
	return searches.Wait()
}

// beginParts is begin for a span that goes on past the part in which it starts.
func (s *seeker) beginParts(ctx context.Context, q *api.Query, a *api.Answer, c *choice) error {
	body := &partsBody{reader: s.Reader, ctx: ctx, patience: q.Patience, known: s.partRecords(), later: c.later}
	body.anchor = body.known.anchorOf(c.later)
	body.mustSave = a.Record.Previous != 0
	if c.needs.Span.Length < object.StartBytes { // so that a seek across two parts takes one round trip
		if err := body.askForNext(); err != nil {
			return locate.ErrUnreachable
		}
	}
	first, source, rest, err := s.Fetcher.Read(s.markMiss(ctx, q, &c.needs), c.needs, q.Patience)
	if err != nil {
		body.Close()
		return err
	}
	body.current = openPart{Body: rest, want: c.needs, leftBytes: c.needs.Span.Length - int64(len(first.Data))}
	a.First = first.Data
	a.FirstRef = first.Ref
	a.Source = source
	a.Rest = body
	return nil
}

// An openPart has been asked for. Its Body is nil if it has no bytes left to give.
type openPart struct {
	api.Body
	want      locate.Want
	leftBytes int64
}

func (p *openPart) close() {
	if p.Body != nil {
		p.Close()
	}
}

// A partsBody is the rest of a read that spans parts. It implements api.Body.
type partsBody struct {
	reader   *Reader
	ctx      context.Context
	patience time.Duration
	known    *partRecords
	anchor   anchor
	// mustSave is set if there is a version to go back to. See endOnceSaved.
	mustSave      bool
	current, next openPart
	later         laterParts
}

// askForNext begins on the next part, if there is one and that has not been done.
func (b *partsBody) askForNext() error {
	if b.next.Body != nil || b.later.span.Length == 0 {
		return nil
	}
	want, ok := b.later.take(b.known)
	if !ok || !b.anchor.holdsIn(b.known.catalog) {
		return errErased
	}
	b.next = openPart{Body: b.reader.Fetcher.Follow(b.ctx, want, b.patience), want: want, leftBytes: want.Span.Length}
	return nil
}

func (b *partsBody) Next() ([]byte, error) {
	if b.current.leftBytes <= followBytes {
		if err := b.askForNext(); err != nil {
			return nil, err
		}
	}
	if b.current.leftBytes == 0 {
		if b.next.Body == nil {
			return nil, io.EOF
		}
		b.moveOn()
	}
	data, err := b.current.Next()
	b.current.leftBytes -= int64(len(data))
	if b.mustSave && b.current.leftBytes == 0 && b.next.Body == nil {
		b.reader.awaitSaved(b.current.want.Record, b.current.want.Span)
	}
	return data, err
}

func (b *partsBody) moveOn() {
	if b.mustSave {
		b.reader.Fetcher.Save(b.current.want.Record, b.current.want.Span) // only the last is waited for
	}
	b.current.close()
	b.current = b.next
	b.next = openPart{}
}

func (b *partsBody) Close() {
	b.current.close()
	b.next.close()
}
