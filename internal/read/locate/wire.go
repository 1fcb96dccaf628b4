package locate

import (
	"context"
	"math/big"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// recordWait is how long a question waits for the ledger to bring a record that the asker already has.
	recordWait = 500 * time.Millisecond
	// MaxWants is as many as one question may be about.
	MaxWants = 1024
)

// chunks is a run of a version's chunks, from First up to End.
type chunks struct {
	Version object.Version `cbor:"1,keyasint"`
	First   int            `cbor:"2,keyasint,omitempty"`
	End     int            `cbor:"3,keyasint"`
	// Kept says that the floor has failed, so that a kept copy counts too.
	Kept bool `cbor:"80,keyasint,omitempty"`
}

func (w Want) chunks() chunks {
	if w.Span.Length == 0 {
		return chunks{Version: w.Record.Version}
	}
	first, end := w.Span.Chunks()
	return chunks{Version: w.Record.Version, First: first, End: end}
}

// within reports whether a set has the whole run. Bit 0 stands for the run's first chunk.
func (c chunks) within(set *big.Int) bool {
	for i := range c.End - c.First {
		if set.Bit(i) == 0 {
			return false
		}
	}
	return true
}

// A question asks what a box has of some runs.
type question []chunks

type answer struct {
	// Of has a holding for each run in the question, up to the last of which the box knows anything.
	Of []holding `cbor:"1,keyasint,omitempty"`
}

type holding struct {
	// Chunks is the set that it has.
	Chunks []byte `cbor:"1,keyasint,omitempty"`
	// Instead are the boxes that it thinks have floor copies.
	Instead []roster.Box `cbor:"3,keyasint,omitempty"`
	// Erased is the box's position, if by then the version had been erased.
	Erased object.Version `cbor:"4,keyasint,omitempty"`
	// Nearby are other sites' demand copies of what it lacks. Only a piece's lead hears of those, so its site-mates go by this.
	Nearby []roster.Box `cbor:"5,keyasint,omitempty"`
}

func (h holding) empty() bool {
	return len(h.Chunks) == 0 && len(h.Instead) == 0 && len(h.Nearby) == 0 && h.Erased == 0
}

func (l *Locator) held(rec object.Record, run chunks) []byte {
	var set big.Int
	isWhole := run.Kept && l.Kept != nil && l.Kept(rec) || l.OnFloor != nil && l.OnFloor(rec)
	for chunk := max(0, run.First); chunk < min(run.End, rec.Chunks()) && run.First >= 0; chunk++ {
		if isWhole || l.Has(rec, chunk) {
			set.SetBit(&set, chunk-run.First, 1)
		}
	}
	return set.Bytes()
}

// nearby lists some of the boxes that gossip says have pieces of a run, which this box lacks.
func (l *Locator) nearby(rec object.Record, run chunks) (boxes []roster.Box) {
	end := min(run.End, rec.Chunks())
	for chunk := max(0, run.First); chunk < end && len(boxes) < maxPointers; chunk += object.PieceChunks - chunk%object.PieceChunks {
		last := min(end, chunk+object.PieceChunks-chunk%object.PieceChunks) - 1
		if l.Has(rec, chunk) && l.Has(rec, last) {
			continue
		}
		for _, box := range l.Nearby(rec, last) {
			if !slices.Contains(boxes, box) {
				boxes = append(boxes, box)
			}
		}
	}
	return boxes
}

func (l *Locator) serve(ctx context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
	q, err := wire.Question[question](m)
	if err != nil {
		return nil, err
	}
	a, err := l.answer(ctx, q[:min(len(q), MaxWants)])
	for len(a.Of) > 0 && a.Of[len(a.Of)-1].empty() {
		a.Of = a.Of[:len(a.Of)-1]
	}
	return wire.Encode(a), err
}

func (l *Locator) answer(ctx context.Context, q question) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, recordWait)
	defer cancel()
	a := answer{Of: make([]holding, len(q))}
	for i, run := range q {
		if run.Version > l.Catalog.Position() && l.Catalog.Await(ctx, run.Version) != nil && l.Liveness.Starved() {
			return answer{}, errBusy // it may have the bytes, and be behind with the ledger
		}
		position := l.Catalog.Position()
		if rec, ok := l.Catalog.Lookup(run.Version); ok {
			a.Of[i] = holding{Chunks: l.held(rec, run), Instead: l.Holders(rec), Nearby: l.nearby(rec, run)}
		} else if run.Version <= position {
			a.Of[i].Erased = l.Catalog.Position()
		}
	}
	return a, nil
}
