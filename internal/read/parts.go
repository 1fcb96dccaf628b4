package read

import (
	"context"
	"io"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/locate"
)

// A read of a large version is chosen, sought and begun as a read of the part in which it starts.
// The other parts follow, one at a time.

// The next part is asked for when followBytes of one are left, so that its first round trips
// don't leave the link idle.
const followBytes = 2 << 20

var errErased = object.Refuse(object.NotNow, "the version was erased while it was being read")

// A laterParts is what a read of a large version needs after the part that it is in.
type laterParts struct {
	manifest object.Manifest
	span     object.Span
	known    *partRecords
	// isWhole says that every part must be in reach, though only some are sent.
	isWhole bool
}

// needsOthers reports whether more than the part in which the read begins must be in reach.
func (l *laterParts) needsOthers() bool { return l.isWhole || l.span.Length > 0 }

// take gives the next part's share of the span. It reports false if that part has no record.
func (l *laterParts) take() (want locate.Want, ok bool) {
	for version, span := range l.manifest.Cut(l.span) {
		l.span = object.Span{Offset: l.span.Offset + span.Length, Length: l.span.Length - span.Length}
		return l.known.want(version, span)
	}
	return want, false
}

// partRecords finds parts among those that a trusted box has told a late one of, or else in the catalogue.
type partRecords struct {
	catalog Catalog
	told    map[object.Version]*object.Record
	// isLate is set if the read goes by an excerpt.
	isLate bool
}

func (p *partRecords) want(version object.Version, span object.Span) (want locate.Want, ok bool) {
	want.Span = span
	if part := p.told[version]; part != nil {
		want.Record = *part
		ok = true
	} else {
		want.Record, ok = p.catalog.Lookup(version)
	}
	if p.isLate {
		want.Also = slices.Clone(want.Record.Holders) // the box may not know where it has moved to
	}
	return want, ok
}

// partRecordsOf reports false if the box is so far behind that it can't find every part of a span.
func (s *seeker) partRecordsOf(rec *object.Record, span object.Span) (_ *partRecords, hasAll bool) {
	p := &partRecords{catalog: s.Catalog, isLate: s.excerpt != nil}
	if !p.isLate {
		return p, true
	}
	p.told = map[object.Version]*object.Record{}
	for _, page := range rec.Manifest.PagesBeyond(s.Catalog.Position(), span) {
		parts := s.Catalog.ToldParts(rec, page)
		if parts == nil {
			return nil, false
		}
		for i := range parts {
			p.told[parts[i].Version] = &parts[i]
		}
	}
	return p, true
}

// learnParts has a late box ask for the records that a read of a large version needs, and reports whether it has them all.
func (s *seeker) learnParts(ctx context.Context, q *api.Query, rec *object.Record, limit time.Duration) (hasAll bool) {
	_, span := s.spansOfLarge(q, rec)
	_ = s.within(ctx, s.began, limit, func(ctx context.Context) error { // what has come is the answer
		for _, page := range rec.Manifest.PagesBeyond(s.Catalog.Position(), span) {
			s.Catalog.AskForParts(ctx, rec, page)
		}
		return nil
	})
	_, hasAll = s.partRecordsOf(rec, span)
	return hasAll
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
		if p.told[version] == nil {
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

// spansOfLarge gives what a client is sent of a large version, and what must be in reach for that.
func (s *seeker) spansOfLarge(q *api.Query, rec *object.Record) (sent, needed object.Span) {
	sent = object.Span{Length: rec.Size}
	if q.Span != nil {
		sent = s.spanOf(q, rec)
	}
	needed = sent
	needed.Offset = min(sent.Offset, rec.Size-1) // an empty span may lie past the last part
	if q.Peek {
		needed.Length = min(sent.Length, 1)
	}
	return sent, needed
}

// fillLarge is fill for a large version's plain bytes. A late box goes by the span alone, since it has no records of the other parts.
func (s *seeker) fillLarge(c *choice, q *api.Query, rec *object.Record, whole bool) (ok bool) {
	c.way = way{}
	c.version = rec.Version
	c.later = laterParts{manifest: rec.Manifest, isWhole: whole && s.excerpt == nil}
	c.span, c.later.span = s.spansOfLarge(q, rec)
	c.later.known, ok = s.partRecordsOf(rec, c.later.span)
	if !ok {
		return false
	}
	c.needs, ok = c.later.take()
	return ok
}

// A brokenChoice is of a large version, of which a part that it needs has proved to be out of reach.
type brokenChoice struct {
	version object.Version
	isWhole bool
}

// serveParts is serve for a choice that needs more than its first part. It makes sure of the others while it fetches the first bytes.
func (s *seeker) serveParts(ctx context.Context, q *api.Query, a *api.Answer, c *choice, fresh bool, limit time.Duration) error {
	doubtful, err := s.doubtfulParts(c, fresh)
	confirmed := make(chan error, 1)
	if len(doubtful) == 0 {
		confirmed <- err
	} else {
		asking, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			confirmed <- s.within(asking, s.began, limit, func(ctx context.Context) error { return s.Locator.FindAll(ctx, doubtful) })
		}()
	}
	if err := s.serveStart(ctx, q, a, c, fresh, limit); err != nil {
		return err
	}
	err = <-confirmed
	if isMiss(err) && !isStall(err) { // or the next search would find the first part, and choose this again
		s.broken = append(s.broken, brokenChoice{version: c.version, isWhole: c.later.isWhole})
	}
	if err != nil {
		discard(a)
	}
	return err
}

// doubtfulParts lists those that the box lacks, unless it has no reason to suspect a cut, and has lately had a sign of their holders.
func (s *seeker) doubtfulParts(c *choice, fresh bool) (doubtful []locate.Want, _ error) {
	needed := c.later.span
	if c.later.isWhole {
		needed = object.Span{Length: object.MaxVersionBytes}
	}
	for version, span := range c.later.manifest.Cut(needed) {
		want, ok := c.later.known.want(version, span)
		if !ok {
			return nil, locate.ErrUnreachable
		}
		isSure := fresh && !c.found && s.Locator.LatelyInReach(want.Record) && !s.Locator.AllHoldersSuspect(want.Record)
		if !isSure && !s.Locator.OnBox(want.Record, want.Span) {
			doubtful = append(doubtful, want)
		}
	}
	return doubtful, nil
}

// beginParts is begin for a span that goes on past the part in which it starts.
func (s *seeker) beginParts(ctx context.Context, q *api.Query, a *api.Answer, c *choice) error {
	body := &partsBody{reader: s.Reader, ctx: ctx, patience: q.Patience, later: c.later}
	body.anchor = c.later.known.anchorOf(c.later)
	body.mustSave = a.Record.Previous != 0
	if c.needs.Span.Length < object.StartBytes { // so that a seek across two parts takes one round trip
		if err := body.askForNext(); err != nil {
			return locate.ErrUnreachable
		}
	}
	first, source, rest, err := s.Fetcher.Read(ctx, c.needs, q.Patience)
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
	want, ok := b.later.take()
	if !ok || !b.anchor.holdsIn(b.reader.Catalog) {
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
