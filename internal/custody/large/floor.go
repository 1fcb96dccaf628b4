package large

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A part's record shows that it had its floor once, which may be hours before its version's commit.
// So the holders are asked again, and a part that has lost a copy is saved afresh from another.

// resavesPerCensus is some seconds' work. Repair may have seen to the other parts by then.
const resavesPerCensus = 16

// onFloor gives parts with the same bytes, which all have their floor now.
func (s *staging) onFloor(ctx context.Context, parts []object.Part) ([]object.Part, error) {
	parts = slices.Clone(parts)
	fewest := len(parts) + 1
	var lastProgress time.Time
	for {
		short := s.belowFloor(ctx, parts)
		if len(short) < fewest {
			fewest = len(short)
			lastProgress = time.Now()
		}
		err := s.resaveAll(ctx, short[:min(len(short), resavesPerCensus)])
		if err == nil && len(short) <= resavesPerCensus {
			return parts, nil
		}
		if errors.Is(err, api.ErrStagingEnded) {
			return nil, err
		}
		if time.Since(lastProgress) >= partPatience || err != nil && !sleep.For(ctx, retryPause) {
			return nil, object.Refuse(object.NotNow, "%d of the parts of %s are no longer on three boxes in two sites, "+
				"and could not be saved again, so nothing was published; try again (%v)", len(short), s.terms.Name, err)
		}
	}
}

// belowFloor points to those of some parts for which three boxes in two sites don't vouch.
func (s *staging) belowFloor(ctx context.Context, parts []object.Part) (short []*object.Part) {
	versions := make([]object.Version, len(parts))
	for i, part := range parts {
		versions[i] = part.Version
	}
	isShort := s.cfg.BelowFloor(ctx, versions)
	for i := range parts {
		if isShort[parts[i].Version] {
			short = append(short, &parts[i])
		}
	}
	return short
}

func (s *staging) resaveAll(ctx context.Context, parts []*object.Part) error {
	var saves errgroup.Group
	saves.SetLimit(partsAtOnce)
	for _, part := range parts {
		saves.Go(func() error { return s.resave(ctx, part) })
	}
	return saves.Wait()
}

// resave replaces a part with a new one that has its bytes. The old one goes when the staging ends.
func (s *staging) resave(ctx context.Context, part *object.Part) error {
	file, err := s.recordOf(ctx, *part)
	if err != nil {
		return err
	}
	pulling, stop := context.WithCancel(ctx)
	defer stop()
	body, pulled := io.Pipe()
	defer body.Close()
	go func() { pulled.CloseWithError(s.cfg.Pull(pulling, file, pulled)) }()
	place, _ := file.Name.Place()
	u := s.partAt(place)
	u.Size = file.Size
	u.Body = body
	saved, err := s.cfg.Files.Publish(ctx, u)
	if err == nil {
		part.Version = saved.Version
	}
	return err
}
