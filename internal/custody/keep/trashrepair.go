package keep

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// What a rule erased should be in the trash in two sites. A trusted holder makes sure of that soon
// after it trashes a file, and of all its files after each sweep.

const (
	// trashRepairInterval gives the other trusted holders time to hear of an erasure.
	trashRepairInterval = 15 * time.Second
	// lastTrashTime is enough to ask after some millions of files, over the longest link.
	lastTrashTime = 5 * time.Minute
)

func (k *TrustedHolder) spreadTrashToTwoSites(ctx context.Context) {
	var recent []trashFile
	for sleep.For(ctx, trashRepairInterval) {
		if !k.isActive() || k.isUnsure() || k.isLeaving() {
			continue
		}
		due := recent
		recent = k.shelf.takeNewlyTrashed()
		isSweep := k.needsReholding.Swap(false) || len(due) == maxSoon
		if isSweep {
			due = k.shelf.listTrash()
		}
		for page := range slices.Chunk(due, sweepPage) {
			k.repairTrash(ctx, page)
			if isSweep {
				sleep.For(ctx, longestPage)
			}
		}
	}
}

// repairTrash offers those of some files that only one site has to the trusted holders of others,
// and any to a trusted holder whose own is not sound.
func (k *TrustedHolder) repairTrash(ctx context.Context, files []trashFile) {
	var failed atomic.Int64
	var offers errgroup.Group
	offers.SetLimit(maxFetching)
	for i, found := range k.surveyTrash(ctx, files) {
		counted := custody.Counted(slices.Concat(found.trash, found.floor, found.kept))
		own := k.shelf.conditionOf(files[i].upload)
		isWanted := len(counted) < custody.KeptSites || own == sound && len(found.unsound) > 0
		isBestToBeHad := own == sound || own > damaged && len(counted) == 0
		if !isWanted || !isBestToBeHad || ctx.Err() != nil || failed.Load() >= maxFetching {
			continue
		}
		if own == unexplained { // whoever takes it knows why it was erased, and will say
			counted = []roster.Member{k.self}
		} else if own == cleared {
			counted = custody.Counted(found.cleared)
		}
		offers.Go(func() error {
			if k.isUnsure() || !k.offerTrash(ctx, files[i], counted, found.unsound) {
				failed.Add(1)
				k.needsReholding.Store(true)
			}
			return nil
		})
	}
	_ = offers.Wait() // none fails
}

func (k *TrustedHolder) surveyTrash(ctx context.Context, files []trashFile) []whereabouts {
	records := make([]object.Record, len(files))
	for i, h := range files {
		records[i].Upload = h.upload
	}
	return k.surveyAll(ctx, records)
}

// LastTrash implements repair.TrustedHolders.
func (k *TrustedHolder) LastTrash(ctx context.Context, box roster.Box) (int, error) {
	m, _ := k.cfg.Ledger.Roster().Lookup(box)
	if !m.Trusted {
		return 0, nil
	}
	if box == k.self.Box {
		return k.countLastTrash(ctx), ctx.Err()
	}
	_, err := call[surveyReply](ctx, k.cfg.Net, box, peer.KindKeptSurvey, survey{}, askTimeout)
	if err != nil {
		return 0, ctx.Err() // a silent box's files can't be counted, or handed on
	}
	question := survey{CountLastTrash: true}
	reply, err := call[surveyReply](ctx, k.cfg.Net, box, peer.KindKeptSurvey, question, lastTrashTime)
	if err != nil {
		const advice = "try again, or give them up with --force"
		return 0, object.Refuse(object.NotNow, "%s has not said which trash files only it has (%v); %s", box, err, advice)
	}
	return reply.LastTrash, nil
}

// countLastTrash counts the files that a rule erased and that no other trusted holder in reach
// has, and has them offered to the others.
func (k *TrustedHolder) countLastTrash(ctx context.Context) (last int) {
	isAnother := func(m roster.Member) bool { return m.Box != k.self.Box }
	for page := range slices.Chunk(k.shelf.listTrash(), sweepPage) {
		for i, found := range k.surveyTrash(ctx, page) {
			isElsewhere := slices.ContainsFunc(slices.Concat(found.trash, found.cleared, found.floor, found.kept), isAnother)
			if !isElsewhere && k.shelf.conditionOf(page[i].upload) >= cleared {
				last++
			}
		}
	}
	if last > 0 {
		k.needsReholding.Store(true)
	}
	return last
}

func (s *Shelf) listTrash() []trashFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.trash)
}

func (s *Shelf) takeNewlyTrashed() []trashFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	files := s.newlyTrashed
	s.newlyTrashed = nil
	return files
}
