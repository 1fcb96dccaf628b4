package large

import (
	"bytes"
	"context"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// partsAtOnce lets one part come in while those before it are sent on, synced and committed.
	partsAtOnce = 3
	// partPatience outlasts an election or a short cut, and is within the minute for which S3 tools wait.
	partPatience = 30 * time.Second
)

// A save is one part on its way to its floor.
type save struct {
	place object.PartPlace
	// The part's bytes are in buffer, if there was one to be had. Otherwise they can be read only once.
	bytes  *cut
	buffer *bytes.Buffer
	// part may be read once done is closed.
	done chan struct{}
	part object.Part
}

// Save implements api.Staging. It buffers nothing, since S3 tools send a piece again.
func (s *staging) Save(ctx context.Context, piece int, size int64, body io.Reader) ([]object.Part, error) {
	return s.saveAll(ctx, piece, &source{body: body, size: size}, nil)
}

// saveAll saves the rest of a source, which must not be empty. buffers may be nil.
func (s *staging) saveAll(ctx context.Context, piece int, from *source, buffers *buffers) (parts []object.Part, _ error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var saves []*save
	link := semaphore.NewWeighted(partsAtOnce)
	for ctx.Err() == nil && !from.hasEnded {
		next, err := s.nextSave(piece, from, buffers, saves[max(0, len(saves)-partsAtOnce):])
		if err != nil {
			fail(err)
			break
		}
		saves = append(saves, next)
		go func() {
			defer close(next.done)
			if err := s.savePart(ctx, next, link); err != nil {
				fail(partError(err))
			}
			buffers.put(next.buffer)
			next.buffer = nil
		}()
		select {
		case <-next.bytes.read:
		case <-next.done:
		}
	}
	for _, each := range saves {
		<-each.done
		parts = append(parts, each.part)
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return parts, nil
}

// nextSave cuts the next part, once it is its turn after the latest saves. If the box has no buffer
// free, it waits for one of theirs, and then goes without.
func (s *staging) nextSave(piece int, from *source, buffers *buffers, latest []*save) (*save, error) {
	length := min(s.sizes.part, s.sizes.version-from.offset)
	if from.size >= 0 {
		length = min(length, from.size-from.offset)
	}
	if length <= 0 {
		return nil, s.errTooLarge()
	}
	next := &save{place: object.PartPlace{Piece: piece, Offset: from.offset}, bytes: from.cut(length), done: make(chan struct{})}
	if len(latest) == partsAtOnce {
		<-latest[0].done
	}
	if buffers == nil {
		return next, nil
	}
	next.buffer = buffers.get()
	for i := 0; next.buffer == nil && i < len(latest); i++ {
		<-latest[i].done
		next.buffer = buffers.get()
	}
	if next.buffer == nil {
		return next, nil
	}
	if _, err := next.buffer.ReadFrom(next.bytes); err != nil {
		buffers.put(next.buffer)
		return nil, err
	}
	return next, nil
}

// savePart tries again after a refusal that may pass, for as long as the bytes can be had. It then
// has its upload's link to itself, since a thin one has time for only one part.
func (s *staging) savePart(ctx context.Context, part *save, link *semaphore.Weighted) error {
	if err := link.Acquire(ctx, 1); err != nil {
		return err
	}
	mayPass, err := s.tryPart(ctx, part)
	link.Release(1)
	if !mayPass || link.Acquire(ctx, partsAtOnce) != nil {
		return err
	}
	defer link.Release(partsAtOnce)
	for began := time.Now(); mayPass && time.Since(began) < partPatience && sleep.For(ctx, retryPause); {
		mayPass, err = s.tryPart(ctx, part)
	}
	return err
}

func (s *staging) tryPart(ctx context.Context, part *save) (mayPass bool, _ error) {
	rec, err := s.cfg.Files.Publish(ctx, part.upload(s))
	if err != nil {
		canRepeat := part.buffer != nil || !part.bytes.isBegun
		return canRepeat && object.AsRefusal(err).Reason == object.NotNow, err
	}
	part.part = object.PartOf(&rec)
	return false, nil
}

func (part *save) upload(s *staging) api.Upload {
	u := s.partAt(part.place)
	if part.buffer != nil {
		u.Size = int64(part.buffer.Len())
		u.Body = bytes.NewReader(part.buffer.Bytes())
		return u
	}
	u.Size = part.bytes.size()
	u.Body = part.bytes
	return u
}
