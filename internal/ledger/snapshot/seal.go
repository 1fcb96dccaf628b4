package snapshot

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/durable"
)

const (
	// sealFile, in the ledger's directory, has the newest checkpoint's seal. It is not synced, since it is verified when it is read.
	sealFile = "catalog.seal"
	// keptSeals covers the store's two checkpoints, and one that has just been taken.
	keptSeals = 4
	// sealWait covers a flush at each box on the way from a trusted one. After that, a box asks again every sealRetry.
	sealWait  = 10 * time.Second
	sealRetry = 20 * time.Second
	// sealSources is how many are asked each time.
	sealSources = 2
)

// An offer is a checkpoint, with a trusted box's word that it is the catalogue which its history leads to.
type offer struct {
	Manifest tables.Manifest `cbor:"1,keyasint"`
	Seal     chain.Seal      `cbor:"2,keyasint"`
	// Revoked lists the boxes to which it must not be passed on. One that is taking it can't yet read that there.
	// It is not signed: a source that leaves one out could give it the pages itself.
	Revoked []roster.Box `cbor:"3,keyasint,omitempty"`
}

func (o *offer) bars(box roster.Box) bool { return o != nil && slices.Contains(o.Revoked, box) }

func (o offer) position() object.Version { return catalog.CheckpointOf(o.Manifest).Mark.Position }

func statementOf(m tables.Manifest) chain.Statement { return chain.Checkpointed(m.Hash()) }

// seals has those of a box's own checkpoints, by their claims.
type seals struct {
	path        string
	anchor      durable.Anchor
	signer      chain.Signer
	byStatement *lru.Cache[string, chain.Seal]
}

func openSeals(dir string, signer chain.Signer, newest tables.Manifest) *seals {
	path := filepath.Join(dir, sealFile)
	s := &seals{path: path, anchor: durable.AnchorOf(path), signer: signer}
	s.byStatement, _ = lru.New[string, chain.Seal](keptSeals) // the size is valid
	seal, err := os.ReadFile(path)
	if statement := statementOf(newest); err == nil && signer.Verify(statement, seal) {
		s.byStatement.Add(string(statement), seal)
	}
	_ = os.RemoveAll(filepath.Join(dir, "pages")) // an earlier build kept a snapshot apart from the catalogue
	return s
}

// offerOf gives one of the box's own checkpoints its seal, if there is one. A trusted box makes its own.
func (s *seals) offerOf(m tables.Manifest) offer {
	statement := statementOf(m)
	if seal, known := s.byStatement.Get(string(statement)); known {
		return offer{Manifest: m, Seal: seal}
	}
	seal, err := s.signer.Sign(statement)
	if err != nil {
		return offer{Manifest: m}
	}
	s.byStatement.Add(string(statement), seal)
	return offer{Manifest: m, Seal: seal}
}

// keep takes a seal that has been verified.
func (s *seals) keep(o offer) {
	s.byStatement.Add(string(statementOf(o.Manifest)), o.Seal)
	if s.anchor.Check() == nil {
		_ = os.WriteFile(s.path, o.Seal, 0o600) // one that is lost is asked for again
	}
}

// expectsSeal reports whether others may be kept waiting for the newest checkpoint's seal.
// It comes down the same tree as the lease's renewals, so none is expected once those have stopped.
func (s *Service) expectsSeal() bool {
	return s.askingForSeal.Load() && s.Replica.Lease.Within(2*replica.RenewEvery)
}

func (s *Service) giveSeal(position object.Version) answer {
	for _, m := range s.store.Saved() {
		if o := s.seals.offerOf(m); o.position() == position {
			return answer{Seal: o.Seal, Pending: o.Seal == nil && s.expectsSeal()}
		}
	}
	return answer{Pending: s.store.Unsaved() > 0}
}

// keepSealed gets a seal for each checkpoint that this box saves, so that it can give that to a site-mate behind a cut.
func (s *Service) keepSealed(ctx context.Context) {
	for ctx.Err() == nil {
		flushed := s.Replica.Flushed.Next()
		var retry <-chan time.Time
		newest := s.seals.offerOf(s.store.Saved()[0])
		isShared := catalog.CheckpointOf(newest.Manifest).Format >= catalog.Format4 // before that, each box has its own
		if isShared && newest.Seal == nil && !s.fetchSeal(ctx, newest) {
			retry = time.After(sealRetry)
		}
		s.progressed.Raise()
		select {
		case <-flushed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

func (s *Service) fetchSeal(ctx context.Context, o offer) bool {
	s.askingForSeal.Store(true)
	defer s.askingForSeal.Store(false)
	ctx, cancel := context.WithTimeout(ctx, sealWait)
	defer cancel()
	sources := s.Sources()
	for _, box := range sources[:min(len(sources), sealSources)] {
		a, err := s.ask(ctx, box, question{SealAt: o.position()})
		if err != nil || a.Seal == nil {
			continue
		}
		if s.Replica.Signer.Verify(statementOf(o.Manifest), a.Seal) {
			s.seals.keep(offer{Manifest: o.Manifest, Seal: a.Seal})
			return true
		}
		s.Log.Debug("another box's seal does not fit this box's checkpoint", "box", box, "position", o.position())
	}
	return false
}
