package fetch

import (
	"context"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/roster"
)

// Fill is Prefetch for whole pieces, in as few requests as may be. It returns once they have all been offered
// to placement or have failed, and reports whether any failed.
func (f *Fetcher) Fill(ctx context.Context, lacks []placement.Lack, soon bool) (anyFailed bool) {
	ended := make(chan object.ChunkSet, len(lacks))
	b := f.newBatch()
	for _, lack := range lacks {
		want := machine.Want{Record: lack.Record, Priority: machine.Background, Direct: true}
		want.From = f.describe(nil, []roster.Box{lack.Mate}, machine.NoReferral)
		if soon {
			want.Priority = machine.Soon
		}
		b.prefetch(&want, lack.Piece, wholePiece, func(failed object.ChunkSet) { ended <- failed })
	}
	b.send()
	for range lacks {
		select {
		case failed := <-ended:
			anyFailed = anyFailed || failed != 0
		case <-ctx.Done():
			return true
		}
	}
	return anyFailed
}
