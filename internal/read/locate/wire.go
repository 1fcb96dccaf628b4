package locate

import (
	"context"
	"encoding/binary"
	"math/big"
	"strings"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// recordWait is how long a question waits for the ledger to bring a record that the asker already has.
const recordWait = 500 * time.Millisecond

// chunks is a run of a version's chunks, from First up to End.
type chunks struct {
	Version object.Version `cbor:"1,keyasint"`
	First   int            `cbor:"2,keyasint,omitempty"`
	End     int            `cbor:"3,keyasint"`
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
	// Released is the box's position, if by then the version had been released.
	Released object.Version `cbor:"4,keyasint,omitempty"`
}

func (h holding) empty() bool {
	return len(h.Chunks) == 0 && len(h.Instead) == 0 && h.Released == 0
}

func (l *Locator) held(rec object.Record, run chunks) []byte {
	var set big.Int
	for chunk := max(0, run.First); chunk < min(run.End, rec.Chunks()) && run.First >= 0; chunk++ {
		if l.Has(rec, chunk) {
			set.SetBit(&set, chunk-run.First, 1)
		}
	}
	return set.Bytes()
}

func (l *Locator) serve(ctx context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
	if len(m.Body) == oldQuestionBytes && m.Body[0]&^oldAskWhere == 0 {
		return l.serveOld(ctx, m.Body)
	}
	q, err := wire.Decode[question](m.Body)
	if err != nil {
		return nil, err
	}
	a, err := l.answer(ctx, q[:min(len(q), version.MaxCandidates)])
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
			a.Of[i] = holding{Chunks: l.held(rec, run), Instead: l.Holders(rec)}
		} else if run.Version <= position {
			a.Of[i].Released = l.Catalog.Position()
		}
	}
	return a, nil
}

// The release before this one asks about one run at a time: two bytes of flags, the version, and the first and end chunks.
// It answers with a status, and then boxes to try instead, a line each. No question in CBOR begins with those flags.
const (
	oldQuestionBytes   = 14
	oldAskWhere        = 32
	oldHeld, oldAbsent = 1, 3
)

func (l *Locator) serveOld(ctx context.Context, in []byte) ([]byte, error) {
	run := chunks{object.Version(binary.BigEndian.Uint64(in[2:])), int(binary.BigEndian.Uint16(in[10:])), int(binary.BigEndian.Uint16(in[12:]))}
	a, err := l.answer(ctx, question{run})
	if err != nil || run.within(new(big.Int).SetBytes(a.Of[0].Chunks)) {
		return []byte{oldHeld}, err
	}
	out := []byte{oldAbsent}
	for _, box := range a.Of[0].Instead {
		out = append(append(out, box...), '\n')
	}
	return out, nil
}

func (l *Locator) exchangeOld(ctx context.Context, box roster.Box, q question) (a answer, err error) {
	for _, run := range q[:min(len(q), maxPointers)] {
		out := binary.BigEndian.AppendUint64([]byte{oldAskWhere, 0}, uint64(run.Version))
		reply, err := l.Net.Call(ctx, box, peer.Message{Kind: peer.KindHave, Body: binary.BigEndian.AppendUint32(out, uint32(run.First<<16|run.End))})
		if err != nil || len(reply.Body) == 0 {
			return a, err
		}
		var h holding
		if one := big.NewInt(1); reply.Body[0] == oldHeld {
			h.Chunks = new(big.Int).Sub(new(big.Int).Lsh(one, uint(run.End-run.First)), one).Bytes()
		}
		for name := range strings.FieldsSeq(string(reply.Body[1:])) {
			h.Instead = append(h.Instead, roster.Box(name))
		}
		a.Of = append(a.Of, h)
	}
	return a, nil
}
