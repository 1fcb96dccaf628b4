package follow

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/frames"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// snapshotLife is how long a snapshot is kept after its last page was fetched.
	snapshotLife = 20 * time.Second
	// exportTime is allowed for laying out a snapshot of a large catalogue on a busy box.
	exportTime = 20 * time.Second
	// pagesInFlight keeps a far link busy: 4 MB a round trip is 400 Mbit/s at 80 ms.
	pagesInFlight = 16
)

// A manifest describes a snapshot. Its seal covers the hash of every page,
// so each page is verified before it touches the disk, whoever passed it on.
type manifest struct {
	Mark   chain.Mark `cbor:"1,keyasint"`
	Hashes []byte     `cbor:"2,keyasint"` // the pages' SHA-256, end to end
	Seal   chain.Seal `cbor:"3,keyasint"`
}

func (m manifest) claim() chain.Claim { return chain.Summarised(m.Mark, sha256.Sum256(m.Hashes)) }

// A snapshotQuestion asks for a page of the snapshot at a position or, without one, for a manifest.
type snapshotQuestion struct {
	Position object.Version `cbor:"1,keyasint,omitempty"`
	Page     int            `cbor:"2,keyasint,omitempty"`
	// Relayed keeps ordinary boxes from passing a question round in circles.
	Relayed bool `cbor:"3,keyasint,omitempty"`
}

type snapshotAnswer struct {
	Manifest manifest `cbor:"1,keyasint,omitzero"`
	Page     []byte   `cbor:"2,keyasint,omitempty"`
}

// A snapshotCache holds the one snapshot that a box is giving out, in a file with no name.
type snapshotCache struct {
	dir string

	mu       sync.Mutex
	file     *frames.File
	places   []frames.Place
	manifest manifest
	used     time.Time
}

func (f *Follower) answerSnapshot(ctx context.Context, _ roster.Member, q snapshotQuestion) (snapshotAnswer, error) {
	if f.net.Self().Trusted {
		return f.snapshotCache.answer(f.replica, q)
	}
	// An ordinary box can't seal a snapshot, but it knows boxes that can, which an empty asker may not.
	members := f.replica.Catalog.Roster()
	f.mu.Lock()
	upstream := f.upstream
	f.mu.Unlock()
	for _, box := range upstream {
		if m, _ := members.Lookup(box); m.Trusted && !q.Relayed && !f.net.Link(box).Suspect {
			q.Relayed = true
			return wire.Ask[snapshotAnswer](ctx, f.net, box, peer.KindLedgerSnapshot, peer.Bulk, q)
		}
	}
	return snapshotAnswer{}, object.Refuse(object.NotNow, "no trusted box is within reach")
}

func (s *snapshotCache) answer(r *replica.Replica, q snapshotQuestion) (a snapshotAnswer, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used = time.Now()
	if q.Position == 0 {
		// One snapshot serves everyone for as long as the log can carry on from it.
		if _, err := r.Since(s.manifest.Mark.Position, 0); s.file == nil || err != nil || chain.Epoch(s.manifest.Mark.Position) != chain.Epoch(r.Position()) {
			if err := s.fillLocked(r); err != nil {
				s.clearLocked()
				return a, err
			}
		}
		return snapshotAnswer{Manifest: s.manifest}, nil
	}
	if q.Position != s.manifest.Mark.Position || q.Page < 0 || q.Page >= len(s.places) {
		return a, object.Refuse(object.NotFound, "that snapshot is gone")
	}
	a.Page, err = s.file.Read(s.places[q.Page])
	return a, err
}

func (s *snapshotCache) fillLocked(r *replica.Replica) (err error) {
	s.clearLocked()
	path := filepath.Join(s.dir, "snapshot")
	if s.file, err = frames.Create(path); err != nil {
		return err
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	s.manifest.Mark, err = r.Catalog.Export(func(page []byte) error {
		hash := sha256.Sum256(page)
		place, err := s.file.Append(page)
		s.places, s.manifest.Hashes = append(s.places, place), append(s.manifest.Hashes, hash[:]...)
		return err
	})
	if err == nil {
		s.manifest.Seal, err = r.Signer.Sign(s.manifest.claim())
	}
	return err
}

// clear frees the snapshot if it has been unused for so long.
func (s *snapshotCache) clear(unused time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.used) >= unused {
		s.clearLocked()
	}
}

func (s *snapshotCache) clearLocked() {
	if s.file != nil {
		_ = s.file.Close() // nothing in it is wanted
	}
	s.file, s.places, s.manifest = nil, nil, manifest{}
}

// whileAnswering gives a context that ends when a box stops answering polls. An export may take long, and no
// other box is asked meanwhile, so one that is at work must be told from one that has been paused or cut off.
func (f *Follower) whileAnswering(ctx context.Context, box roster.Box) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var polling sync.WaitGroup
	polling.Go(func() {
		defer cancel()
		for sleep.For(ctx, answerTime) {
			if _, err := f.ask(ctx, box, poll{Bare: true}, bulkTime); err != nil {
				return
			}
		}
	})
	return ctx, func() { cancel(); polling.Wait() }
}

// fetchSnapshot gets this box past a position that the log of the other can't continue from.
func (f *Follower) fetchSnapshot(ctx context.Context, box roster.Box, stuck object.Version) error {
	for !f.importing.CompareAndSwap(false, true) {
		if !sleep.For(ctx, graceTime) {
			return ctx.Err()
		}
	}
	defer f.importing.Store(false)
	if f.replica.Position() > stuck {
		return nil
	}
	ask := func(ctx context.Context, q snapshotQuestion, patience time.Duration) (snapshotAnswer, error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return wire.Ask[snapshotAnswer](ctx, f.net, box, peer.KindLedgerSnapshot, peer.Bulk, q)
	}
	answering, stop := f.whileAnswering(ctx, box)
	a, err := ask(answering, snapshotQuestion{}, exportTime)
	if stop(); err != nil {
		return err
	}
	m := a.Manifest
	if m.Mark.Position <= stuck || len(m.Hashes)%sha256.Size != 0 || !f.replica.Signer.Verify(m.claim(), m.Seal) {
		return errors.New("its snapshot is old, or no trusted box signed it")
	}
	arriving, err := f.replica.Catalog.BeginImport()
	if err != nil {
		return f.replica.Missed(m.Mark.Position, err)
	}
	defer arriving.Discard()
	hashes := slices.Collect(slices.Chunk(m.Hashes, sha256.Size))
	for first := 0; first < len(hashes); first += pagesInFlight {
		pages := make([]snapshotAnswer, min(pagesInFlight, len(hashes)-first))
		failures := make([]error, len(pages))
		var wg sync.WaitGroup
		for i := range pages {
			wg.Go(func() {
				pages[i], failures[i] = ask(ctx, snapshotQuestion{Position: m.Mark.Position, Page: first + i}, bulkTime)
			})
		}
		wg.Wait()
		if err := errors.Join(failures...); err != nil {
			return err
		}
		for i, a := range pages {
			if sha256.Sum256(a.Page) != [sha256.Size]byte(hashes[first+i]) {
				return errors.New("a page of its snapshot is not the one that was signed")
			}
			if err := arriving.Add(a.Page); err != nil {
				return f.replica.Missed(m.Mark.Position, err)
			}
		}
	}
	f.log.Info("took a snapshot of the catalogue", "from", box, "position", m.Mark.Position, "pages", len(hashes))
	return f.replica.Missed(m.Mark.Position, f.replica.Adopt(arriving, m.Mark.Position))
}
